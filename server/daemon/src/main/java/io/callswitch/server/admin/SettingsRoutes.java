package io.callswitch.server.admin;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/** Shows and changes the cluster's settings. Every node serves them. */
public record SettingsRoutes(Scheduler core, ClusterAdmin admin, ClusterView cluster) {
    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/settings", Scope.ADMIN, this::listSettings);
        router.addRoute(HttpMethod.PUT, "/v1/settings/{name}", Scope.ADMIN, this::putSetting);
    }

    private void listSettings(Exchange exchange) {
        core.execute(() -> exchange.respondJson(200, Json.writeObject(this::writeSettings)));
    }

    private void putSetting(Exchange exchange) {
        String name = exchange.getPathParameter("name");
        if (!ClusterSetting.listKeys().contains(name)) {
            throw new ProblemException(
                    ErrorCode.NOT_FOUND,
                    "The cluster has no such setting; expected one of " + ClusterSetting.listKeys() + ".");
        }
        ClusterSetting setting = ClusterSetting.parseKey(name);
        long value = parseValue(setting, new RequestFields(exchange.readJsonObject(), List.of("value")));
        byte[] body = Json.writeObject(generator -> writeSetting(generator, setting, value));
        AdminChanges.submitChange(
                exchange,
                core,
                admin,
                guarded -> guarded.changeSettings(
                        ClusterSettings.DEFAULTS.withValue(setting, value),
                        result -> exchange.respond(result.map(_ -> body))));
    }

    private static long parseValue(ClusterSetting setting, RequestFields fields) {
        try {
            return setting.parseValue(fields.requireString("value", ".{1,64}", "a string of 1 to 64 characters"));
        } catch (IllegalArgumentException exception) {
            throw RequestFields.createProblem(setting.getKey(), "is invalid: " + exception.getMessage());
        }
    }

    private void writeSettings(JsonGenerator generator) {
        generator.writeArrayPropertyStart("settings");
        for (ClusterSetting setting : ClusterSetting.values()) {
            generator.writeStartObject();
            writeSetting(generator, setting, cluster.getSettings().getValue(setting));
            generator.writeEndObject();
        }
        generator.writeEndArray();
        generator.writeBooleanProperty("current", cluster.hasCurrentSettings());
    }

    private static void writeSetting(JsonGenerator generator, ClusterSetting setting, long value) {
        generator.writeStringProperty("name", setting.getKey());
        generator.writeStringProperty("value", setting.formatValue(value));
        generator.writeStringProperty("default", setting.formatValue(setting.getDefaultValue()));
    }
}
