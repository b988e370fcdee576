package io.callswitch.server.admin;

import io.callswitch.controller.ClusterRecovery;
import io.callswitch.controller.RecoveryPlan;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** The recovery of groups that have lost a majority of their disks. Every node serves it. */
public record RecoveryRoutes(Scheduler core, ClusterRecovery recovery) {
    private static final String PLAN_ID = "plan_id";

    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/recovery", Scope.ADMIN, this::readPlan);
        router.addRoute(HttpMethod.POST, "/v1/recovery", Scope.ADMIN, this::executePlan);
    }

    private void readPlan(Exchange exchange) {
        core.execute(() -> recovery.readPlan(plan -> exchange.respondJson(200, renderPlan(plan))));
    }

    private void executePlan(Exchange exchange) {
        String planId = new RequestFields(exchange.readJsonObject(), List.of(PLAN_ID))
                .requireString(PLAN_ID, "[0-9a-f]{16}", "the plan_id of GET /v1/recovery");
        core.execute(
                () -> recovery.executePlan(planId, result -> exchange.respond(result.map(RecoveryRoutes::renderPlan))));
    }

    private static byte[] renderPlan(RecoveryPlan plan) {
        return Json.writeObject(generator -> {
            generator.writeStringProperty(PLAN_ID, plan.getId());
            generator.writeArrayPropertyStart("groups");
            for (RecoveryPlan.LostGroup group : plan.groups()) {
                generator.writeStartObject();
                generator.writeStringProperty("name", group.getName());
                Json.writeStrings(generator, "lost_node_ids", group.lostNodeIds());
                generator.writeStringProperty("seed_node_id", group.seedNodeId());
                generator.writeNumberProperty("commit_index", group.commitIndex());
                generator.writeEndObject();
            }
            generator.writeEndArray();
            Json.writeStrings(generator, "consequences", plan.describeConsequences());
            Json.writeStrings(generator, "warnings", plan.warnings());
        });
    }
}
