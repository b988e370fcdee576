package io.callswitch.server.config;

import io.callswitch.protocol.Quantity;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonPointer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Rewrites the keys of {@code node.yaml} that are not components of {@link NodeConfig} to those that are. */
final class KeyAliases {
    private static final long MAX_DELAY_MICROS = 600_000_000;

    /** The keys of release 0.1.0, whose names held their units. */
    private static final List<Alias> FORMER_KEYS = List.of(
            renameKey("http.request_timeout_ms", "http.request_timeout", "ms"),
            renameKey("threads.round_interval_micros", "threads.round_interval", "us"),
            renameKey("settings.feed.retention_micros", "cluster_settings.event_retention", "us"),
            renameKey("settings.feed.max_stored_bytes", "cluster_settings.max_event_storage", "B"),
            renameKey("settings.feed.max_disk_percent", "cluster_settings.max_event_disk_percent", ""),
            renameKey("settings.feed.max_subscriptions", "cluster_settings.max_subscriptions", ""),
            renameKey("settings.shard.retention.outcome_micros", "cluster_settings.request_id_lifetime", "us"),
            renameKey("settings.shard.retention.creation_micros", "cluster_settings.creation_id_lifetime", "us"),
            renameKey("settings.shard.trunk_timeout_micros", "cluster_settings.trunk_timeout", "us"),
            renameKey("settings.controller.lost_node_timeout_micros", "cluster_settings.lost_node_timeout", "us"),
            new Alias("settings.delivery.round_bytes", "settings.delivery.fan_out_bytes", UnaryOperator.identity()),
            new Alias("settings", "internal", UnaryOperator.identity()));

    /** The keys of release 0.1.0 that have no successor. */
    private static final List<String> OBSOLETE_KEYS = List.of(
            "cluster.shard_count",
            "threads.core_cycle_interval_micros",
            "threads.delivery_cycle_interval_micros",
            "settings.shard.overload.max_delay_micros",
            "settings.shard.overload.interval_micros",
            "settings.shard.overload.min_queued_count",
            "settings.shard.overload.warm_up_request_count",
            "settings.delivery.writes_per_second",
            "settings.delivery.max_round_interval_micros");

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
        OBSOLETE_KEYS.stream()
                .map(KeyAliases::toPointer)
                .filter(key -> !tree.at(key).isMissingNode())
                .forEach(key -> removeKey(tree, key));
        FORMER_KEYS.forEach(alias -> alias.moveValue(file, tree));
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

    private static Alias renameKey(String key, String targetKey, String unit) {
        return new Alias(key, targetKey, value -> StringNode.valueOf(value.asString("") + unit));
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
