package io.callswitch.server.admin;

import io.callswitch.controller.LostSites;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** The recovery of groups whose majority of disks is lost or restored. Every node serves it. */
public record RecoveryRoutes(Scheduler core, ClusterRecovery recovery) {
    private static final String PLAN_ID = "plan_id";
    private static final String FORCE = "force";
    private static final String LOST_SITES = "lost_sites";

    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/recovery", Scope.ADMIN, this::readPlan);
        router.addRoute(HttpMethod.POST, "/v1/recovery", Scope.ADMIN, this::executePlan);
        router.addRoute(HttpMethod.POST, "/v1/recovery/moved", Scope.ADMIN, this::confirmMove);
    }

    private void readPlan(Exchange exchange) {
        String force = Objects.requireNonNullElse(exchange.getQueryParameter(FORCE), "false");
        if (!force.matches("true|false")) {
            throw RequestFields.createProblem(FORCE, "must be true or false");
        }
        var lostSites = new LostSites(Set.copyOf(exchange.getQueryParameters().getOrDefault("lost_site", List.of())));
        core.execute(() -> recovery.readPlan(
                Boolean.parseBoolean(force), lostSites, plan -> exchange.respondJson(200, renderPlan(plan))));
    }

    private void executePlan(Exchange exchange) {
        var fields = new RequestFields(exchange.readJsonObject(), List.of(PLAN_ID, FORCE, LOST_SITES));
        String planId = fields.requireString(PLAN_ID, "[0-9a-f]{16}", "the plan_id of GET /v1/recovery");
        boolean forced = fields.readFlag(FORCE);
        var lostSites = fields.hasField(LOST_SITES)
                ? new LostSites(fields.requireArray(LOST_SITES, JsonNode::isString, "site names").stream()
                        .map(JsonNode::stringValue)
                        .collect(Collectors.toSet()))
                : LostSites.NONE;
        core.execute(() -> recovery.executePlan(
                planId, forced, lostSites, result -> exchange.respond(result.map(RecoveryRoutes::renderPlan))));
    }

    private void confirmMove(Exchange exchange) {
        core.execute(() -> recovery.confirmMove(result -> exchange.respond(result.map(
                nodeIds -> Json.writeObject(generator -> Json.writeStrings(generator, "node_ids", nodeIds))))));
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
            Json.writeStrings(generator, "copied_node_ids", plan.copiedNodeIds());
            Json.writeStrings(generator, "outdated_node_ids", plan.outdatedNodeIds());
            Json.writeStrings(generator, "removed_node_ids", plan.removedNodeIds());
            Json.writeStrings(generator, "consequences", plan.describeConsequences());
            Json.writeStrings(generator, "warnings", plan.warnings());
        });
    }
}
