package io.callswitch.server.config;

import io.callswitch.config.ConfigException;
import io.callswitch.config.ConfigFiles;
import io.callswitch.protocol.Quantity;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;

/** Rewrites the keys of {@code node.yaml} that are not components of {@link NodeConfig} to those that are. */
final class KeyAliases {
    private static final long MAX_DELAY_MICROS = 600_000_000;

    /** The keys of release 0.1.0 with their replacements. A section follows its keys. */
    private static final List<Map.Entry<String, String>> REPLACED_KEYS = List.of(
            Map.entry("http.request_timeout_ms", "http.request_timeout"),
            Map.entry("threads.round_interval_micros", "threads.round_interval"),
            Map.entry("settings.feed.retention_micros", "cluster_settings.event_retention"),
            Map.entry("settings.feed.max_stored_bytes", "cluster_settings.max_event_storage"),
            Map.entry("settings.feed.max_disk_percent", "cluster_settings.max_event_disk_percent"),
            Map.entry("settings.feed.max_subscriptions", "cluster_settings.max_subscriptions"),
            Map.entry("settings.shard.retention.outcome_micros", "cluster_settings.request_id_lifetime"),
            Map.entry("settings.shard.retention.creation_micros", "cluster_settings.creation_id_lifetime"),
            Map.entry("settings.shard.trunk_timeout_micros", "cluster_settings.trunk_timeout"),
            Map.entry("settings.controller.lost_node_timeout_micros", "cluster_settings.lost_node_timeout"),
            Map.entry("settings", "internal"));

    /** The {@code init} of release 0.1.0 wrote this key into every file. The controller's state has its value. */
    private static final JsonPointer SHARD_COUNT_KEY = toPointer("cluster.shard_count");

    /** The documented keys that set one value of a module. */
    private static final List<Alias> MODULE_KEYS = List.of(
            exposeDuration("stop_timeout", "controller.stop_timeout_micros"),
            exposeDuration("overload_delay", "shard.overload.target_delay_micros"),
            exposeCount("delivery.max_streams"),
            exposeCount("delivery.max_starting_streams"),
            exposeCount("delivery.max_pending_queries"));

    private KeyAliases() {}

    /** Reads {@code file} and rewrites its keys, or throws a {@link ConfigException}. */
    static ObjectNode readTree(Path file) {
        ObjectNode tree = ConfigFiles.readTree(file);
        if (!tree.at(SHARD_COUNT_KEY).isMissingNode()) {
            removeKey(tree, SHARD_COUNT_KEY);
        }
        for (var entry : REPLACED_KEYS) {
            if (!tree.at(toPointer(entry.getKey())).isMissingNode()) {
                throw new ConfigException(file + ": " + entry.getKey() + ": was replaced by " + entry.getValue());
            }
        }
        MODULE_KEYS.forEach(alias -> alias.moveValue(file, tree));
        for (String name : tree.path("delivery").propertyNames()) {
            List<String> knownKeys = MODULE_KEYS.stream()
                    .map(Alias::key)
                    .filter(key -> key.startsWith("delivery."))
                    .toList();
            throw new ConfigException(file + ": delivery." + name + ": unknown key; expected one of " + knownKeys);
        }
        return tree;
    }

    private static Alias exposeCount(String key) {
        return new Alias(
                key,
                "internal." + key,
                value -> LongNode.valueOf(Quantity.COUNT.parseValue(value.asString(""), 1, Integer.MAX_VALUE)));
    }

    private static Alias exposeDuration(String key, String moduleKey) {
        return new Alias(
                key,
                "internal." + moduleKey,
                value -> LongNode.valueOf(Quantity.DURATION.parseValue(value.asString(""), 0, MAX_DELAY_MICROS)));
    }

    private static JsonPointer toPointer(String key) {
        return JsonPointer.compile("/" + key.replace('.', '/'));
    }

    /** Also removes the sections that this leaves empty. */
    private static void removeKey(ObjectNode tree, JsonPointer key) {
        var section = (ObjectNode) tree.at(key.head());
        section.remove(key.last().getMatchingProperty());
        if (section.isEmpty() && !key.head().matches()) {
            removeKey(tree, key.head());
        }
    }

    private record Alias(String key, String targetKey, UnaryOperator<JsonNode> convertValue) {
        void moveValue(Path file, ObjectNode tree) {
            JsonNode value = tree.at(toPointer(key));
            if (value.isMissingNode()) {
                return;
            }
            removeKey(tree, toPointer(key));
            if (value.isNull()) {
                return;
            }
            JsonPointer target = toPointer(targetKey);
            if (!tree.at(target).isMissingNode()) {
                throw new ConfigException(
                        file + ": " + key + ": is another name of " + targetKey + "; remove one of them");
            }
            try {
                tree.withObject(target.head()).set(target.last().getMatchingProperty(), convertValue.apply(value));
            } catch (IllegalArgumentException | JacksonException exception) {
                throw new ConfigException(file + ": " + key + ": " + exception.getMessage(), exception);
            }
        }
    }
}
