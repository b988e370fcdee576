package io.callswitch.server.documents;

import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** Serves {@code /openapi.json} and {@code /asyncapi.json}, each with its own copy of the shared schemas. */
public final class ApiDocumentRoutes {
    private static final List<String> SCHEMA_FILE_NAMES =
            List.of("common", "commands", "calls", "events", "subscriptions", "cluster");

    private ApiDocumentRoutes() {}

    /** Renders the documents in the background, since that would delay the node's start. */
    public static void register(Router router) {
        CompletableFuture<ObjectNode> schemas = CompletableFuture.supplyAsync(ApiDocumentRoutes::readSchemas);
        for (String name : List.of("openapi", "asyncapi")) {
            CompletableFuture<byte[]> json = schemas.thenApply(value -> renderDocument(name, value));
            router.addPublicRoute(
                    HttpMethod.GET, "/" + name + ".json", exchange -> exchange.respondJson(200, json.join()));
        }
    }

    private static ObjectNode readSchemas() {
        ObjectNode schemas = JsonMapper.shared().createObjectNode();
        SCHEMA_FILE_NAMES.forEach(name -> schemas.setAll(readResource("schemas/" + name)));
        return schemas;
    }

    private static byte[] renderDocument(String name, ObjectNode schemas) {
        ObjectNode document = readResource(name);
        document.withObjectProperty("components").set("schemas", schemas);
        return JsonMapper.shared().writeValueAsBytes(document);
    }

    private static ObjectNode readResource(String name) {
        String path = "/api/" + name + ".yaml";
        return YAMLMapper.shared()
                .readValue(
                        Objects.requireNonNull(ApiDocumentRoutes.class.getResourceAsStream(path), path),
                        ObjectNode.class);
    }
}
