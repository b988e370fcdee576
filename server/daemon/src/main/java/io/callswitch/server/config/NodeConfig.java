package io.callswitch.server.config;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;
import static io.callswitch.config.InvalidKeyException.checkRange;

import io.callswitch.assembly.NodeSettings;
import io.callswitch.config.ConfigException;
import io.callswitch.config.ConfigFiles;
import io.callswitch.config.InvalidKeyException;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.RoundIntervals;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.peer.NodeSecrets;
import java.net.IDN;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import tools.jackson.databind.node.ObjectNode;

/**
 * The content of {@code node.yaml}, after {@link KeyAliases}. {@code docs/operators/configuration.md} describes each key.
 *
 * @param clusterSettings this node's seeds of the replicated settings
 * @param internal the modules' own sizes and timeouts, which tests shrink; their names are not a public interface
 */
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
        Map<String, String> clusterSettings,
        NodeSettings internal) {
    public static final String NODE_ID_RULE =
            "must have 1 to 64 letters, digits, '.', '_' or '-', and start with a letter or digit";

    private static final Pattern NODE_ID_SYNTAX = Pattern.compile("[A-Za-z0-9][\\w.-]{0,63}");
    private static final Pattern ORIGIN_SYNTAX = Pattern.compile("\\*|([a-z][a-z0-9+.-]*://)([^/\\s]+)/?");
    private static final int MIN_SECRET_LENGTH = 32;

    /** The variables of shells and template engines, and the texts that examples use. */
    private static final Pattern PLACEHOLDER =
            Pattern.compile("(?i)\\$[{(]|\\{\\{|^\\$\\w+$|^%\\w+%$|^<.*>$|(change|replace)[-_ ]?(me|this)");

    private static final Duration MIN_REQUEST_TIMEOUT = Duration.ofMillis(100);
    private static final Duration MAX_REQUEST_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration MAX_ROUND_INTERVAL = Duration.ofMillis(50);

    public NodeConfig {
        checkPresent(nodeId, "node_id");
        checkKey(isValidNodeId(nodeId), "node_id", NODE_ID_RULE);
        checkKey(!roles.isEmpty(), "roles", "must list at least one of switch, sequencer and gateway");
        checkPresent(dataDir, "data_dir");
        var _ = parseSeeds(clusterSettings);
        ConfigFiles.toTree(internal)
                .forEachEntry((module, section) -> section.forEachEntry((key, value) ->
                        checkKey(value.asDouble(0) >= 0, "internal." + module + "." + key, "must not be negative")));
        if (tls != null) {
            checkPresent(tls.caCertificate(), "tls.ca_certificate");
            checkPresent(tls.certificate(), "tls.certificate");
            checkPresent(tls.privateKey(), "tls.private_key");
        } else if (!allowPlaintext) {
            String reason = " is not a loopback address; add the tls section, or set allow_plaintext: true";
            checkKey(http.listen().isLoopback() || http.certificate() != null, "http.listen", http.listen() + reason);
            checkKey(peer.listen().isLoopback(), "peer.listen", peer.listen() + reason);
        }
    }

    /** Reads {@code files}, of which a later one overrides the earlier ones, or throws a {@link ConfigException}. */
    public static NodeConfig read(List<Path> files) {
        Map<String, Object> defaults = Map.of(
                "roles",
                List.of(),
                "cluster",
                Map.of("min_trunk_key_versions", Map.of(), "seeds", Map.of()),
                "http",
                new Http(
                        new HostPort("127.0.0.1", 7401),
                        List.of(),
                        Duration.ofSeconds(5),
                        50_000,
                        /* certificate= */ null,
                        /* privateKey= */ null),
                "peer",
                new Peer(new HostPort("127.0.0.1", 7402), Map.of()),
                "allow_plaintext",
                false,
                "warm_up_new_cluster",
                true,
                "quotas",
                new Quotas(10_000, 10_000),
                "threads",
                new Threads(
                        Math.max(1, Runtime.getRuntime().availableProcessors() / 2),
                        Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4),
                        /* pinEventLoops= */ true,
                        /* roundInterval= */ null),
                "log_level",
                Level.INFO,
                "internal",
                NodeSettings.createDefault());
        ObjectNode defaultTree = ConfigFiles.toTree(defaults);
        defaultTree.putObject("cluster_settings");
        return ConfigFiles.readFiles(files, KeyAliases::readTree, defaultTree, NodeConfig.class);
    }

    /** Returns the files for HTTPS, or null for plain HTTP. Its own certificate is tested against no authority. */
    public @Nullable TlsFiles getHttpTlsFiles() {
        Path certificate = http.certificate();
        return certificate == null
                ? tls
                : new TlsFiles(certificate, certificate, Objects.requireNonNull(http.privateKey()));
    }

    public ClusterSettings getSettingSeeds() {
        return parseSeeds(clusterSettings);
    }

    private static ClusterSettings parseSeeds(Map<String, String> textsByKey) {
        Map<ClusterSetting, Long> values = new EnumMap<>(ClusterSetting.class);
        textsByKey.forEach((key, text) -> {
            String path = "cluster_settings." + key;
            ClusterSetting setting = InvalidKeyException.parseKey(path, () -> ClusterSetting.parseKey(key));
            values.put(setting, InvalidKeyException.parseKey(path, () -> setting.parseValue(text)));
        });
        return new ClusterSettings(values);
    }

    public static boolean isValidNodeId(String nodeId) {
        return NODE_ID_SYNTAX.matcher(nodeId).matches();
    }

    /** What every node of one cluster shares. {@code seeds} maps node ids to peer addresses. */
    public record Cluster(
            String id,
            String secret,
            @Nullable String previousSecret,
            String trunkSecret,
            Map<String, Integer> minTrunkKeyVersions,

            Map<String, HostPort> seeds) {

        public Cluster {
            checkPresent(id, "id");
            checkSecret(secret, "secret");
            checkSecret(trunkSecret, "trunk_secret");
            checkKey(!trunkSecret.equals(secret), "trunk_secret", "must differ from cluster.secret");
            if (previousSecret != null) {
                checkSecret(previousSecret, "previous_secret");
                checkKey(
                        !trunkSecret.equals(previousSecret),
                        "previous_secret",
                        "must differ from cluster.trunk_secret");
            }
        }

        public NodeSecrets toSecrets() {
            return new NodeSecrets(
                    previousSecret == null ? List.of(secret) : List.of(secret, previousSecret),
                    trunkSecret,
                    minTrunkKeyVersions);
        }

        private static void checkSecret(String secret, String key) {
            checkPresent(secret, key);
            checkKey(
                    !PLACEHOLDER.matcher(secret).find(),
                    key,
                    "looks like a placeholder that was not replaced; generate a secret with `openssl rand -hex 32`");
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

    /** The listener for applications. {@code certificate} and {@code privateKey} replace those of the {@code tls} section. */
    public record Http(
            HostPort listen,
            List<String> corsOrigins,
            Duration requestTimeout,
            int maxConnections,
            @Nullable Path certificate,
            @Nullable Path privateKey) {
        public Http {
            if (certificate != null || privateKey != null) {
                checkPresent(certificate, "certificate");
                checkPresent(privateKey, "private_key");
            }
            corsOrigins = corsOrigins.stream().map(Http::normalizeOrigin).toList();
            checkRange(requestTimeout, MIN_REQUEST_TIMEOUT, MAX_REQUEST_TIMEOUT, "request_timeout");
            checkRange(maxConnections, 1, Integer.MAX_VALUE, "max_connections");
        }

        /** Returns the form in which a browser sends {@code origin}. */
        private static String normalizeOrigin(String origin) {
            Matcher matcher = ORIGIN_SYNTAX.matcher(origin.toLowerCase(Locale.ROOT));
            checkKey(
                    matcher.matches(),
                    "cors_origins",
                    "expected \"*\" or scheme://host[:port] with no path, but found \"" + origin + "\"");
            String scheme = matcher.group(1);
            return scheme == null
                    ? origin
                    : (scheme + IDN.toASCII(matcher.group(2)))
                            .replaceFirst("^(http://.*):80$|^(https://.*):443$", "$1$2");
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

    /** The most threads for a gateway's clients and for a switch node's shards, whether a busy event loop gets a CPU of its own, and the interval of a busy node's rounds, which follows the load if it is null. */
    public record Threads(
            int deliveryCount,
            int shardLoopCount,
            boolean pinEventLoops,
            @Nullable Duration roundInterval) {
        public Threads {
            checkRange(deliveryCount, 1, 256, "delivery_count");
            checkRange(shardLoopCount, 1, 64, "shard_loop_count");
            if (roundInterval != null) {
                checkRange(roundInterval, Duration.ZERO, MAX_ROUND_INTERVAL, "round_interval");
            }
        }

        public RoundIntervals toRoundIntervals() {
            return roundInterval == null
                    ? RoundIntervals.DEFAULT
                    : RoundIntervals.createFixed(TimeUnit.MICROSECONDS.convert(roundInterval));
        }
    }
}
