package io.callswitch.server.config;

import static io.callswitch.server.config.InvalidKeyException.checkKey;
import static io.callswitch.server.config.InvalidKeyException.checkPresent;
import static io.callswitch.server.config.InvalidKeyException.checkRange;

import io.callswitch.node.NodeSettings;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;

/** The content of {@code node.yaml}. {@code docs/configuration.md} describes each key. */
public record NodeConfig(
        String nodeId,
        List<NodeRole> roles,
        Path dataDir,
        Cluster cluster,
        Http http,
        Peer peer,
        @Nullable TlsFiles tls,
        boolean allowPlaintext,
        boolean warmUpNewCluster,
        Quotas quotas,
        Threads threads,
        Level logLevel,
        NodeSettings settings) {
    public static final String NODE_ID_RULE =
            "must have 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or digit";

    private static final Pattern NODE_ID_SYNTAX = Pattern.compile("[A-Za-z0-9][\\w.-]{0,63}");
    private static final int MIN_SECRET_LENGTH = 32;
    private static final long MAX_TIMEOUT_MILLIS = 600_000;
    private static final long MAX_CYCLE_INTERVAL_MICROS = 50_000;

    public NodeConfig {
        checkPresent(nodeId, "node_id");
        checkKey(isValidNodeId(nodeId), "node_id", NODE_ID_RULE);
        checkKey(!roles.isEmpty(), "roles", "must list at least one of switch, sequencer and gateway");
        checkPresent(dataDir, "data_dir");
        ConfigFiles.toTree(settings)
                .forEachEntry((module, section) -> section.forEachEntry((key, value) ->
                        checkKey(value.asDouble(0) >= 0, "settings." + module + "." + key, "must not be negative")));
        if (tls != null) {
            checkPresent(tls.caCertificate(), "tls.ca_certificate");
            checkPresent(tls.certificate(), "tls.certificate");
            checkPresent(tls.privateKey(), "tls.private_key");
        } else if (!allowPlaintext) {
            String reason = " is not a loopback address; add the tls section, or set allow_plaintext: true";
            checkKey(http.listen().isLoopback(), "http.listen", http.listen() + reason);
            checkKey(peer.listen().isLoopback(), "peer.listen", peer.listen() + reason);
        }
    }

    /** Reads {@code files}, of which a later one overrides the earlier ones, or throws a {@link ConfigException}. */
    public static NodeConfig read(List<Path> files) {
        Map<String, Object> defaults = Map.of(
                "roles",
                List.of(),
                "cluster",
                Map.of("min_trunk_key_versions", Map.of(), "shard_count", 0, "seeds", Map.of()),
                "http",
                new Http(new HostPort("127.0.0.1", 7401), List.of(), 5000, 50_000),
                "peer",
                new Peer(new HostPort("127.0.0.1", 7402), Map.of()),
                "allow_plaintext",
                false,
                "warm_up_new_cluster",
                true,
                "quotas",
                new Quotas(10_000, 10_000),
                "threads",
                new Threads(Math.max(1, Runtime.getRuntime().availableProcessors() / 4), 0, 0, 1000),
                "log_level",
                Level.INFO,
                "settings",
                NodeSettings.createDefault());
        return ConfigFiles.readFiles(files, defaults, NodeConfig.class);
    }

    public static boolean isValidNodeId(String nodeId) {
        return NODE_ID_SYNTAX.matcher(nodeId).matches();
    }

    /** What every node of one cluster shares. {@code seeds} maps node ids to peer addresses. */
    public record Cluster(
            String id,
            String secret,
            String trunkSecret,
            Map<String, Integer> minTrunkKeyVersions,
            int shardCount,
            Map<String, HostPort> seeds) {
        public static final int MAX_SHARD_COUNT = 4096;

        public Cluster {
            checkPresent(id, "id");
            checkSecret(secret, "secret");
            checkSecret(trunkSecret, "trunk_secret");
            checkKey(!trunkSecret.equals(secret), "trunk_secret", "must differ from cluster.secret");
            checkRange(shardCount, 1, MAX_SHARD_COUNT, "shard_count");
        }

        private static void checkSecret(String secret, String key) {
            checkPresent(secret, key);
            checkKey(
                    secret.length() >= MIN_SECRET_LENGTH,
                    key,
                    "must have at least " + MIN_SECRET_LENGTH + " characters");
        }

        @Override
        public String toString() {
            return id;
        }
    }

    /** The listener for applications. */
    public record Http(HostPort listen, List<String> corsOrigins, long requestTimeoutMs, int maxConnections) {
        public Http {
            for (String origin : corsOrigins) {
                checkKey(
                        origin.matches("\\*|[a-z][a-z0-9+.-]*://[^/\\s]+"),
                        "cors_origins",
                        "expected \"*\" or scheme://host[:port] with no path, but found \"" + origin + "\"");
            }
            checkRange(requestTimeoutMs, 100, MAX_TIMEOUT_MILLIS, "request_timeout_ms");
            checkRange(maxConnections, 1, Integer.MAX_VALUE, "max_connections");
        }
    }

    /** The listener for nodes and trunks. {@code dialAddresses} replaces other nodes' advertised addresses. */
    public record Peer(HostPort listen, Map<String, HostPort> dialAddresses) {}

    /** The limits of each application on this node. */
    public record Quotas(int maxConnections, int maxRequestsPerSecond) {
        public Quotas {
            checkRange(maxConnections, 1, Integer.MAX_VALUE, "max_connections");
            checkRange(maxRequestsPerSecond, 1, Integer.MAX_VALUE, "max_requests_per_second");
        }
    }

    /** The thread count of a gateway, and the pacing of each kind of thread. */
    public record Threads(
            int deliveryCount,
            long coreCycleIntervalMicros,
            long deliveryCycleIntervalMicros,
            long roundIntervalMicros) {
        public Threads {
            checkRange(deliveryCount, 1, 256, "delivery_count");
            checkRange(roundIntervalMicros, 0, MAX_CYCLE_INTERVAL_MICROS, "round_interval_micros");
            checkRange(coreCycleIntervalMicros, 0, MAX_CYCLE_INTERVAL_MICROS, "core_cycle_interval_micros");
            checkRange(deliveryCycleIntervalMicros, 0, MAX_CYCLE_INTERVAL_MICROS, "delivery_cycle_interval_micros");
        }
    }
}
