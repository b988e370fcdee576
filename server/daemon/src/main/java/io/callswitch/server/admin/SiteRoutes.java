package io.callswitch.server.admin;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.controller.ClusterStatus;
import io.callswitch.controller.ClusterStatus.NodeStatus;
import io.callswitch.controller.SiteAssignment;
import io.callswitch.controller.SiteLoss;
import io.callswitch.controller.SiteStatus;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The assignment of nodes to sites, and the drains of whole sites. Every node serves them. */
record SiteRoutes(Scheduler core, ClusterAdmin admin) {
    void register(Router router) {
        router.addRoute(HttpMethod.POST, "/v1/sites", Scope.ADMIN, exchange -> {
            List<SiteAssignment> assignments = new RequestFields(exchange.readJsonObject(), List.of("sites"))
                    .requireArray("sites", JsonNode::isObject, "objects").stream()
                            .map(SiteRoutes::parseAssignment)
                            .toList();
            changeSites(exchange, (guarded, callback) -> guarded.assignSites(assignments, callback), "saved");
        });
        router.addRoute(HttpMethod.POST, "/v1/sites/{site}/drain", Scope.ADMIN, exchange -> {
            String site = exchange.getPathParameter("site");
            changeSites(exchange, (guarded, callback) -> guarded.drainSite(site, callback), "drained");
        });
        router.addRoute(HttpMethod.POST, "/v1/sites/{site}/undrain", Scope.ADMIN, exchange -> {
            String site = exchange.getPathParameter("site");
            changeSites(exchange, (guarded, callback) -> guarded.undrainSite(site, callback), "undrained");
        });
    }

    static void writeSiteStatus(JsonGenerator generator, SiteStatus site) {
        List<NodeStatus> nodes = site.nodes();
        generator.writeStartObject();
        generator.writeStringProperty("name", site.name());
        generator.writeStringProperty("status", Json.formatEnum(site.state()));
        generator.writeBooleanProperty("voting_only", site.votingOnly());
        generator.writeNumberProperty("node_count", nodes.size());
        generator.writeNumberProperty(
                "online_node_count",
                nodes.stream()
                        .filter(node -> node.state() == ClusterStatus.State.ONLINE)
                        .count());
        generator.writeNumberProperty(
                "call_count", nodes.stream().mapToLong(NodeStatus::callCount).sum());
        generator.writeNumberProperty(
                "owned_shard_count",
                nodes.stream().mapToInt(NodeStatus::ownedShardCount).sum());
        generator.writeNumberProperty(
                "consumer_count",
                nodes.stream().mapToInt(NodeStatus::consumerCount).sum());
        SiteLoss loss = site.loss();
        generator.writeObjectPropertyStart("loss_stops");
        generator.writeNumberProperty("shard_count", loss.shardCount());
        generator.writeBooleanProperty("feed", loss.feed());
        generator.writeBooleanProperty("controller", loss.controller());
        generator.writeBooleanProperty("streams", loss.streams());
        generator.writeBooleanProperty("cluster", loss.cluster());
        generator.writeEndObject();
        generator.writeEndObject();
    }

    private static SiteAssignment parseAssignment(JsonNode site) {
        var fields = new RequestFields(site, List.of("name", "nodes", "voting_only"));
        return new SiteAssignment(
                fields.requireString("name", Sites.NAME_PATTERN, Sites.NAME_RULE),
                fields.hasField("nodes")
                        ? fields.requireArray("nodes", JsonNode::isString, "node ids").stream()
                                .map(JsonNode::stringValue)
                                .toList()
                        : List.of(),
                fields.hasField("voting_only") ? fields.readFlag("voting_only") : null);
    }

    private void changeSites(
            Exchange exchange, BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation, String resultName) {
        byte[] body = Json.writeObject(generator -> generator.writeStringProperty("result", resultName));
        AdminChanges.submitChange(exchange, core, admin, operation, body);
    }
}
