package io.callswitch.server.admin;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.controller.TrunkStatus;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** The trunks and their instances. Every node serves them. */
record TrunkRoutes(Scheduler core, ClusterAdmin admin) {
    private static final String TRUNK = "trunk";

    void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/trunks", exchange -> {
            exchange.getPrincipal().requireAnyScope(List.of(Scope.ADMIN, Scope.METRICS));
            core.execute(() -> admin.readStatus(status -> exchange.respondJson(200, Json.writeObject(generator -> {
                generator.writeArrayPropertyStart("trunks");
                status.trunks().forEach(trunk -> writeTrunk(generator, trunk));
                generator.writeEndArray();
            }))));
        });
        router.addRoute(HttpMethod.PUT, "/v1/trunks/{trunk}", Scope.ADMIN, exchange -> {
            String name = exchange.getPathParameter(TRUNK);
            if (!NodeConfig.isValidNodeId(name) || name.equals(Trunks.MANUAL)) {
                throw RequestFields.createProblem(
                        "The trunk name", NodeConfig.NODE_ID_RULE + ", and must not be " + Trunks.MANUAL);
            }
            var fields = new RequestFields(exchange.readJsonObject(), List.of("tenant"));
            Optional<String> tenant = TenantRoutes.parseTenant(exchange, fields);
            changeTrunk(
                    exchange,
                    tenant.isPresent()
                            ? (guarded, callback) -> guarded.assignTrunk(name, tenant.get(), callback)
                            : (guarded, callback) -> guarded.addTrunk(name, callback),
                    "added");
        });
        router.addRoute(HttpMethod.DELETE, "/v1/trunks/{trunk}", Scope.ADMIN, exchange -> {
            String name = exchange.getPathParameter(TRUNK);
            changeTrunk(exchange, (guarded, callback) -> guarded.removeTrunk(name, callback), "removed");
        });
    }

    private void changeTrunk(
            Exchange exchange, BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation, String resultName) {
        byte[] body = Json.writeObject(generator -> generator
                .writeStringProperty("name", exchange.getPathParameter(TRUNK))
                .writeStringProperty("result", resultName));
        AdminChanges.submitChange(exchange, core, admin, operation, body);
    }

    private static void writeTrunk(JsonGenerator generator, TrunkStatus trunk) {
        generator.writeStartObject();
        generator.writeStringProperty("name", trunk.name());
        generator.writeStringProperty("tenant", Tenants.formatId(trunk.tenant()));
        generator.writeStringProperty("status", Json.formatEnum(trunk.getState()));
        generator.writeNumberProperty("lost_leg_count", trunk.lostLegCount());
        generator.writeNumberProperty("adopted_leg_count", trunk.adoptedLegCount());
        generator.writeArrayPropertyStart("instances");
        trunk.instances().forEach(instance -> writeInstance(generator, instance));
        generator.writeEndArray();
        generator.writeEndObject();
    }

    private static void writeInstance(JsonGenerator generator, TrunkStatus.Instance instance) {
        InstanceReport report = instance.report();
        InstanceStatus status = report.getStatus();
        generator.writeStartObject();
        generator.writeStringProperty("id", InstanceKey.formatId(report.getInstanceId()));
        generator.writeStringProperty("name", status.getName());
        generator.writeStringProperty("site", status.getSite());
        generator.writeStringProperty("status", Json.formatEnum(report.getState()));
        generator.writeNumberProperty("leg_count", status.getLegCount());
        generator.writeNumberProperty("unconfirmed_leg_count", status.getUnconfirmedLegCount());
        generator.writeNumberProperty("signal_count", status.getSignalCount());
        generator.writeNumberProperty("linked_node_count", instance.linkedNodeCount());
        generator.writeNumberProperty("uptime_seconds", TimeUnit.MICROSECONDS.toSeconds(status.getUptimeMicros()));
        generator.writeNumberProperty("silence_ms", TimeUnit.MICROSECONDS.toMillis(report.getInactiveMicros()));
        generator.writeEndObject();
    }
}
