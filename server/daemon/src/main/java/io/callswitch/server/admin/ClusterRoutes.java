package io.callswitch.server.admin;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.controller.ClusterStatus;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.callswitch.transport.HostPort;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** The cluster's status, drains and membership. Every node serves them. */
public record ClusterRoutes(Scheduler core, ClusterAdmin admin, String clusterId, BooleanSupplier hasTenants) {
    private static final String NODE_ID = "node_id";

    public void register(Router router) {
        new SiteRoutes(core, admin).register(router);
        new TrunkRoutes(core, admin).register(router);
        // Any application may read the status, because SDKs find the other nodes in it.
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/cluster", this::readStatus);
        router.addRoute(
                HttpMethod.POST,
                "/v1/nodes/{node_id}/drain",
                Scope.ADMIN,
                exchange -> changeNode(
                        exchange,
                        (guarded, callback) -> guarded.drainNode(exchange.getPathParameter(NODE_ID), callback),
                        "drained"));
        router.addRoute(
                HttpMethod.POST,
                "/v1/nodes/{node_id}/undrain",
                Scope.ADMIN,
                exchange -> changeNode(
                        exchange,
                        (guarded, callback) -> guarded.undrainNode(exchange.getPathParameter(NODE_ID), callback),
                        "undrained"));
        router.addRoute(
                HttpMethod.DELETE,
                "/v1/nodes/{node_id}",
                Scope.ADMIN,
                exchange -> changeNode(
                        exchange,
                        (guarded, callback) -> guarded.removeNode(exchange.getPathParameter(NODE_ID), callback),
                        "removed"));
        router.addRoute(HttpMethod.PUT, "/v1/nodes/{node_id}", Scope.ADMIN, exchange -> {
            ClusterNode node = parseNode(exchange);
            changeNode(exchange, (guarded, callback) -> guarded.putNode(node, callback), "saved");
        });
    }

    private void readStatus(Exchange exchange) {
        boolean showsAllWarnings = exchange.getPrincipal().isOperator();
        boolean showsLoad = showsAllWarnings || !hasTenants.getAsBoolean();
        core.execute(() -> admin.readStatus(status -> exchange.respondJson(
                200,
                Json.writeObject(generator ->
                        writeStatus(generator, showsLoad ? status : status.withoutLoad(), showsAllWarnings)))));
    }

    private void changeNode(
            Exchange exchange, BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation, String resultName) {
        String nodeId = exchange.getPathParameter(NODE_ID);
        byte[] body = Json.writeObject(
                generator -> generator.writeStringProperty("id", nodeId).writeStringProperty("result", resultName));
        AdminChanges.submitChange(exchange, core, admin, operation, body);
    }

    private static ClusterNode parseNode(Exchange exchange) {
        String nodeId = exchange.getPathParameter(NODE_ID);
        if (!NodeConfig.isValidNodeId(nodeId)) {
            throw RequestFields.createProblem("The node id", NodeConfig.NODE_ID_RULE);
        }
        var fields = new RequestFields(
                exchange.readJsonObject(), List.of("roles", "peer_address", "url", "site", "failure_domain"));
        String siteField = fields.hasField("site") ? "site" : "failure_domain";
        String site =
                fields.hasField(siteField) ? fields.requireString(siteField, Sites.NAME_PATTERN, Sites.NAME_RULE) : "";
        return ClusterNode.newBuilder()
                .setId(nodeId)
                .addAllRoles(NodeRole.toRoles(fields.requireEnums("roles", List.of(NodeRole.values()))))
                .setPeerAddress(parsePeerAddress(fields).toString())
                .setUrl(fields.requireString(
                        "url", "https?://[\\w.:\\[\\]-]{1,300}", "http://host:port or https://host:port"))
                .setSite(site)
                .build();
    }

    private static HostPort parsePeerAddress(RequestFields fields) {
        try {
            return HostPort.valueOf(fields.requireString("peer_address", ".{1,300}", "host:port"));
        } catch (IllegalArgumentException exception) {
            throw RequestFields.createProblem("peer_address", "is invalid: " + exception.getMessage());
        }
    }

    private void writeStatus(JsonGenerator generator, ClusterStatus status, boolean showsAllWarnings) {
        generator.writeStringProperty("cluster_id", clusterId);
        generator.writeArrayPropertyStart("nodes");
        status.nodes().forEach(node -> writeNodeStatus(generator, node));
        generator.writeEndArray();
        generator.writeArrayPropertyStart("sites");
        status.sites().forEach(site -> SiteRoutes.writeSiteStatus(generator, site));
        generator.writeEndArray();
        generator.writeNumberProperty("shard_count", status.shardCount());
        generator.writeNumberProperty("offline_shard_count", status.offlineShardCount());
        generator.writeStringProperty("controller_leader", status.controllerLeaderId());
        generator.writeStringProperty("feed_leader", status.feedLeaderId());
        generator.writeNumberProperty("feed_offset", status.feedOffset());
        generator.writeNumberProperty("active_format", status.activeFormat());
        generator.writeStringProperty("state_version", Long.toString(status.stateVersion()));
        Json.writeStrings(generator, "warnings", showsAllWarnings ? status.warnings() : status.publicWarnings());
    }

    private static void writeNodeStatus(JsonGenerator generator, ClusterStatus.NodeStatus status) {
        ClusterNode node = status.node();
        generator.writeStartObject();
        generator.writeStringProperty("id", node.getId());
        Json.writeStrings(
                generator,
                "roles",
                node.getRolesList().stream().map(Json::formatEnum).toList());
        generator.writeStringProperty("status", Json.formatEnum(status.state()));
        if (status.release() != null) {
            generator.writeStringProperty("version", status.release().version());
        }
        generator.writeStringProperty("url", node.getUrl());
        generator.writeStringProperty("peer_address", node.getPeerAddress());
        generator.writeStringProperty("site", Sites.getSite(node));
        generator.writeStringProperty("failure_domain", Sites.getSite(node));
        generator.writeBooleanProperty("drained", node.getDrained());
        generator.writeNumberProperty("call_count", status.callCount());
        generator.writeNumberProperty("owned_shard_count", status.ownedShardCount());
        generator.writeNumberProperty("replica_count", status.replicaCount());
        generator.writeNumberProperty("consumer_count", status.consumerCount());
        generator.writeNumberProperty("feed_offset", status.feedOffset());
        generator.writeEndObject();
    }
}
