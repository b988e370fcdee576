package io.callswitch.server.admin;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.controller.TokenRegistry;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.Secrets;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Creates, lists and revokes bearer tokens. */
public record TokenRoutes(Scheduler core, ClusterAdmin admin, TokenRegistry registry, TokenRestrictions restrictions) {
    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/tokens", Scope.ADMIN, this::listTokens);
        router.addRoute(HttpMethod.POST, "/v1/tokens", Scope.ADMIN, this::createToken);
        router.addRoute(HttpMethod.DELETE, "/v1/tokens/{token_id}", Scope.ADMIN, this::revokeToken);
    }

    private void listTokens(Exchange exchange) {
        exchange.respondJson(200, Json.writeObject(generator -> {
            generator.writeArrayPropertyStart("tokens");
            for (TokenRecord token : registry.listTokens()) {
                writeTokenProperties(generator.writeStartObject(), token);
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }));
    }

    private void createToken(Exchange exchange) {
        var fields = new RequestFields(
                exchange.readJsonObject(), List.of("application", "scopes", "tenant", "redact", "expires_at"));
        String secret = Secrets.generateToken();
        TokenRecord unrestricted = TokenRegistry.createRecord(
                        secret,
                        fields.requireString(
                                "application", "[\\w.-]{1,64}", "1 to 64 letters, digits, '.', '_' or '-'"),
                        fields.requireEnums("scopes", Principal.ALL_SCOPES),
                        exchange.getScheduler().getWallMicros())
                .toBuilder()
                .setTenant(TenantRoutes.parseTenant(exchange, fields).orElse(Tenants.DEFAULT))
                .build();
        requireTenantScopes(unrestricted);
        TokenRecord token = restrictions.restrictToken(unrestricted, fields);
        byte[] body = Json.writeObject(
                generator -> writeTokenProperties(generator.writeStringProperty("token", secret), token));
        AdminChanges.submitChange(
                exchange,
                core,
                admin,
                guarded -> guarded.addToken(token, result -> exchange.respond(result.map(_ -> body))));
    }

    /** The scopes {@code admin} and {@code metrics} reach the whole cluster. */
    private static void requireTenantScopes(TokenRecord token) {
        if (!Tenants.selectCreationTenant(token.getTenant()).equals(Tenants.DEFAULT)
                && !Collections.disjoint(token.getScopesList(), List.of(Scope.ADMIN, Scope.METRICS))) {
            throw RequestFields.createProblem(
                    "scopes",
                    "can have admin or metrics only if tenant is default or *, because they reach every tenant");
        }
    }

    private void revokeToken(Exchange exchange) {
        String tokenId = exchange.getPathParameter("token_id");
        byte[] body = Json.writeObject(generator ->
                generator.writeStringProperty("token_id", tokenId).writeStringProperty("result", "revoked"));
        core.execute(() -> admin.revokeToken(tokenId, result -> exchange.respond(result.map(_ -> body))));
    }

    private static void writeTokenProperties(JsonGenerator generator, TokenRecord token) {
        generator.writeStringProperty("token_id", token.getTokenId());
        generator.writeStringProperty("application", token.getApplication());
        generator.writeStringProperty("tenant", Tenants.formatId(token.getTenant()));
        Json.writeStrings(
                generator,
                "scopes",
                token.getScopesList().stream().map(Json::formatEnum).toList());
        TokenRestrictions.writeProperties(generator, token);
        generator.writeStringProperty(
                "created_at",
                Instant.EPOCH
                        .plus(token.getCreatedAtMicros(), ChronoUnit.MICROS)
                        .toString());
    }
}
