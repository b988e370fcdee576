package io.callswitch.server.admin;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.json.FallbackJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.controller.ClusterAdmin;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** Creates, reads, changes and deletes tenants. Every node serves them. */
public record TenantRoutes(Scheduler core, ClusterAdmin admin, ClusterView cluster) {
    /** No sum over all tenants overflows, and a JSON number holds it exactly. */
    private static final long MAX_LIMIT = 1_000_000_000_000L;

    /** Their public names are those of the message's fields. */
    private static final List<FieldDescriptor> LIMIT_FIELDS = TenantRecord.getDescriptor().getFields().stream()
            .filter(field -> field.getName().startsWith("max_"))
            .toList();

    public void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/tenants", this::listTenants);
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/tenants/{tenant_id}", this::getTenant);
        router.addRoute(HttpMethod.PUT, "/v1/tenants/{tenant_id}", Scope.ADMIN, this::putTenant);
        router.addRoute(HttpMethod.DELETE, "/v1/tenants/{tenant_id}", Scope.ADMIN, this::deleteTenant);
    }

    /** Returns the tenant that the field {@code tenant} names, or else the one that the request names. It may be {@link Tenants#ALL}. */
    static Optional<String> parseTenant(Exchange exchange, RequestFields fields) {
        return fields.hasField("tenant")
                ? Optional.of(Tenants.parseId(
                        fields.requireString("tenant", "\\*|" + Tenants.ID_PATTERN, "* or " + Tenants.ID_RULE)))
                : Optional.of(exchange.getPrincipal().getTenant()).filter(_ -> exchange.namesTenant());
    }

    private void listTenants(Exchange exchange) {
        exchange.respondJson(200, Json.writeObject(generator -> {
            generator.writeArrayPropertyStart("tenants");
            for (TenantRecord tenant :
                    listVisibleTenants(exchange.getPrincipal()).values()) {
                writeTenant(generator.writeStartObject(), tenant);
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }));
    }

    private void getTenant(Exchange exchange) {
        String id = parseId(exchange);
        TenantRecord tenant = listVisibleTenants(exchange.getPrincipal()).get(id);
        if (tenant == null) {
            throw new ProblemException(ErrorCode.TENANT_NOT_FOUND, "the cluster has no tenant " + Tenants.formatId(id));
        }
        exchange.respondJson(200, Json.writeObject(generator -> writeTenant(generator, tenant)));
    }

    private void putTenant(Exchange exchange) {
        var builder = TenantRecord.newBuilder().setId(parseId(exchange));
        JsonNode body = exchange.readJsonObject();
        var fields = new RequestFields(
                body,
                Stream.concat(LIMIT_FIELDS.stream().map(FieldDescriptor::getName), Stream.of("fallback"))
                        .toList());
        if (fields.hasField("fallback")) {
            setFallback(builder, body.path("fallback"));
        }
        for (FieldDescriptor field : LIMIT_FIELDS) {
            if (fields.hasField(field.getName())) {
                builder.setField(field, fields.requireNonNegativeInteger(field.getName(), MAX_LIMIT));
            }
        }
        TenantRecord tenant = builder.build();
        String restore = exchange.getQueryParameter("restore");
        if (restore != null && !restore.matches("true|false")) {
            throw RequestFields.createProblem("restore", "must be true or false");
        }
        AdminChanges.submitChange(
                exchange,
                core,
                admin,
                (guarded, callback) -> guarded.putTenant(tenant, "true".equals(restore), callback),
                Json.writeObject(generator -> writeTenant(generator, tenant)));
    }

    private void setFallback(TenantRecord.Builder tenant, JsonNode json) {
        if (!json.isObject()) {
            throw RequestFields.createProblem("fallback", "must be a JSON object");
        }
        tenant.setFallbackJson(json.toString())
                .setFallback(FallbackJson.parseFallback(
                        RequestObject.parseBody(tenant.getFallbackJsonBytes().toByteArray())));
        for (Command command : Fallbacks.listCommands(tenant.getFallback())) {
            String trunk = command.getTrunk();
            boolean isUsable = cluster.getTrunkNames().contains(trunk)
                    && Tenants.canAccess(Trunks.getTenant(trunk, cluster.getTenantsByTrunk()), tenant.getId());
            if (!isUsable && !List.of("", Trunks.MANUAL, Trunks.SIMULATOR).contains(trunk)) {
                throw new ProblemException(
                        ErrorCode.TRUNK_NOT_FOUND,
                        "fallback names the trunk \"" + trunk + "\", which tenant " + Tenants.formatId(tenant.getId())
                                + " does not have.");
            }
        }
    }

    private void deleteTenant(Exchange exchange) {
        String id = parseId(exchange);
        AdminChanges.submitChange(
                exchange,
                core,
                admin,
                (guarded, callback) -> guarded.removeTenant(id, callback),
                Json.writeObject(generator -> generator
                        .writeStringProperty("id", Tenants.formatId(id))
                        .writeStringProperty("result", "deleted")));
    }

    /** An operator sees every tenant, and any other sender its own. A token that redacts sees no fallback. */
    private NavigableMap<String, TenantRecord> listVisibleTenants(Principal principal) {
        NavigableMap<String, TenantRecord> tenants = new TreeMap<>(cluster.getTenants());
        tenants.putIfAbsent(Tenants.DEFAULT, TenantRecord.getDefaultInstance());
        if (!principal.isOperator()) {
            tenants.keySet().removeIf(id -> !Tenants.canAccess(principal.getTenant(), id));
        }
        if (principal.redaction() != Redaction.NONE) {
            tenants.replaceAll((_, tenant) -> tenant.toBuilder().clearFallback().build());
        }
        return tenants;
    }

    private static String parseId(Exchange exchange) {
        String id = exchange.getPathParameter("tenant_id");
        if (!id.matches(Tenants.ID_PATTERN)) {
            throw RequestFields.createProblem("The tenant id", "must be " + Tenants.ID_RULE);
        }
        return Tenants.parseId(id);
    }

    private static void writeTenant(JsonGenerator generator, TenantRecord tenant) {
        generator.writeStringProperty("id", Tenants.formatId(tenant.getId()));
        if (tenant.hasFallback()) {
            generator.writeName("fallback").writeRawValue(tenant.getFallbackJson());
        }
        for (FieldDescriptor field : LIMIT_FIELDS) {
            if (tenant.hasField(field)) {
                generator.writeNumberProperty(field.getName(), (Long) tenant.getField(field));
            }
        }
    }
}
