package io.callswitch.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.assembly.NodeSettings;
import io.callswitch.config.ConfigException;
import io.callswitch.config.ConfigFiles;
import io.callswitch.config.SecretFiles;
import io.callswitch.protocol.ClusterSetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

class NodeConfigTest {
    private static final String MINIMAL_CONFIG = """
            node_id: switch-1
            roles: [switch]
            data_dir: data
            cluster:
              id: test
              secret: aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa
              trunk_secret: bbbbbbbbbbbbbbbbbbbbbbbbbbbbbbbb
              shard_count: 4
            """;

    @TempDir
    Path directory;

    @Test
    void readsAFileWithAByteOrderMarkAndCarriageReturns() throws IOException {
        NodeConfig config = readConfig("\uFEFF" + MINIMAL_CONFIG.replace("\n", "\r\n"), "{}");
        assertThat(config.nodeId()).isEqualTo("switch-1");
        assertThat(config.dataDir()).isEqualTo(directory.resolve("data"));
        assertThat(config.http().listen().isLoopback()).isTrue();
        assertThat(config.toString()).doesNotContain("aaaa", "bbbb");
    }

    @Test
    void overridesOneModuleSettingAndKeepsTheOthers() throws IOException {
        NodeConfig config = readConfig(MINIMAL_CONFIG, "internal: {shard: {resend_micros: 5}}");

        ObjectNode expected = ConfigFiles.toTree(NodeSettings.createDefault());
        expected.withObjectProperty("shard").put("resend_micros", 5L);
        assertThat(ConfigFiles.toTree(config.internal())).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cluster: {seeds: {previous_secret: %s}}",
                "peer: {dial_addresses: {secret: %s}}",
                "cluster: {min_trunk_key_versions: {trunk_secret: %s}}"
            })
    void omitsAMisplacedSecretFromTheError(String override) {
        String secret = "c".repeat(32);
        assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG, override.formatted(secret)))
                .hasMessageContaining("secret: expected")
                .hasMessageNotContaining(secret);
    }

    @Test
    void readsDurationsAndSizes() throws IOException {
        NodeConfig config = readConfig(MINIMAL_CONFIG, """
                cluster_settings: {event_retention: 48h, max_event_storage: 64GiB, max_event_disk_percent: 80}
                threads: {round_interval: 5ms}
                delivery: {max_streams: 7}
                stop_timeout: 10s
                """);

        assertThat(config.getSettingSeeds().explicitValues())
                .isEqualTo(Map.of(
                        ClusterSetting.EVENT_RETENTION,
                        172_800_000_000L,
                        ClusterSetting.MAX_EVENT_STORAGE,
                        64L << 30,
                        ClusterSetting.MAX_EVENT_DISK_PERCENT,
                        80L));
        assertThat(config.threads().roundInterval()).hasMillis(5);
        assertThat(config.internal().delivery().maxStreams()).isEqualTo(7);
        assertThat(config.internal().controller().stopTimeoutMicros()).isEqualTo(10_000_000);
    }

    @Test
    void ignoresTheShardCountThatTheFirstReleaseWrote() throws IOException {
        assertThat(readConfig(MINIMAL_CONFIG, "cluster: {shard_count: 7}").cluster())
                .isEqualTo(readConfig(MINIMAL_CONFIG, "{}").cluster());
    }

    @Test
    void readsASecretFromAFileAsAnEditorSavesIt() throws IOException {
        String secret = "0123456789abcdef".repeat(4);
        Path secretFile = Files.writeString(directory.resolve("secret.txt"), "\uFEFF" + secret + "\r\n");

        assertThat(readConfig(MINIMAL_CONFIG, "cluster: {secret_file: secret.txt}")
                        .cluster()
                        .secret())
                .isEqualTo(secret);
        Path configFile =
                Files.writeString(directory.resolve("other.yaml"), "cluster: {previous_secret_file: secret.txt}");
        assertThat(SecretFiles.listSourceFiles(List.of(configFile))).containsExactly(configFile, secretFile);
    }

    @ParameterizedTest
    @CsvSource({
        "HTTPS://CRM.Example.com, https://crm.example.com",
        "https://crm.example.com:443/, https://crm.example.com",
        "http://[::1]:80, http://[::1]",
        "http://crm.example.com:443, http://crm.example.com:443",
        "https://m\u00fcnchen.example:8443, https://xn--mnchen-3ya.example:8443",
        "*, *"
    })
    void convertsAnOriginToTheFormThatBrowsersSend(String origin, String expected) throws IOException {
        assertThat(readConfig(MINIMAL_CONFIG, "http: {cors_origins: ['" + origin + "']}")
                        .http()
                        .corsOrigins())
                .containsExactly(expected);
    }

    @Test
    void acceptsAPublicAddressWithTheOptOut() throws IOException {
        NodeConfig config = readConfig(MINIMAL_CONFIG, "{allow_plaintext: true, http: {listen: '[::]:80'}}");
        assertThat(config.http().listen()).hasToString("[::]:80");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            http: {lisen: 1} | http.lisen: unknown key; expected one of [certificate, cors_origins, listen,
            http: {listen: nowhere} | http.listen: expected host:port
            http: {listen: 7401} | http.listen: expected host:port
            http: {listen: '0.0.0.0:1'} | http.listen: 0.0.0.0:1 is not a loopback address
            peer: {listen: '0.0.0.0:1'} | peer.listen: 0.0.0.0:1 is not a loopback address
            http: {cors_origins: ['https://a/b']} | http.cors_origins: expected "*" or scheme
            roles: [router] | roles.0: expected one of [switch, sequencer, gateway]
            roles: switch | roles: expected a list
            node_id: 'trunk:a' | node_id: must have 1 to 64
            cluster: {secret: '${CALLSWITCH_CLUSTER_SECRET_OF_PRODUCTION}'} | cluster.secret: looks like a placeholder
            cluster: {secret: '{{ .Values.callswitch.cluster.secret }}'} | cluster.secret: looks like a placeholder
            cluster: {trunk_secret: $CALLSWITCH_TRUNK_SECRET_OF_PRODUCTION} | cluster.trunk_secret: looks like a placeholder
            cluster: {secret: CHANGE_ME_CHANGE_ME_CHANGE_ME_CHANGE_ME} | cluster.secret: looks like a placeholder
            cluster: {secret_file: absent} | cluster.secret_file: Cannot read
            cluster: {secret_file: absent, secret: a} | cluster.secret_file: replaces cluster.secret; remove one
            cluster: {secret: short} | cluster.secret: must have at least 32 characters
            quotas: {max_connections: many} | quotas.max_connections: expected an integer
            threads: {delivery_count: 0} | threads.delivery_count: must be from 1 to 256, but is 0
            internal: {feed: {segment_bytes: -1}} | internal.feed.segment_bytes: must not be negative
            threads: {round_interval: 5} | threads.round_interval: expected a duration such as
            threads: {round_interval: 1s} | threads.round_interval: must be from 0 to 50ms, but is 1s
            threads: {round_interval_micros: 5} | threads.round_interval_micros: was replaced by threads.round_interval
            settings: {feed: {retention_micros: 5}} | settings.feed.retention_micros: was replaced by cluster_settings.event_retention
            settings: {feed: {segment_bytes: 5}} | settings: was replaced by internal
            {stop_timeout: 1s, internal: {controller: {stop_timeout_micros: 5}}} | stop_timeout: is another name of
            stop_timeout: [1] | stop_timeout: expected a duration such as
            delivery: {max_stream: 1} | delivery.max_stream: unknown key; expected one of [delivery.max_streams,
            cluster_settings: {retention: 1h} | cluster_settings.retention: unknown key; expected one of [event_retention,
            cluster_settings: {max_event_storage: 64GB} | cluster_settings.max_event_storage: expected a size such as
            cluster_settings: {event_retention: 0} | cluster_settings.event_retention: must be from 1s to unlimited
            """)
    void namesTheFileAndKeyOfAnError(String override, String expectedMessage) {
        assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG, override))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(directory.resolve("overrides.yaml") + ": " + expectedMessage);
    }

    @Test
    void namesAMissingKey() {
        assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG.replace("data_dir: data", ""), "{}"))
                .hasMessageEndingWith("node.yaml: data_dir: is required");
    }

    @Test
    void reportsTheLineOfASyntaxErrorWithoutQuotingSecrets() {
        assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG.replace("  secret:", "     secret:"), "{}"))
                .hasMessageContainingAll("node.yaml", "line 6")
                .hasMessageNotContaining("aaaa");
    }

    @ParameterizedTest
    @CsvSource({"node_id, 1", "data_dir, 3"})
    void namesTheLineOfANonBreakingSpace(String key, int lineNumber) {
        assertThatThrownBy(() -> readConfig(MINIMAL_CONFIG.replace(key + ": ", key + ":\u00A0"), "{}"))
                .hasMessageEndingWith("(line " + lineNumber + " has a non-breaking space, U+00A0)");
    }

    private NodeConfig readConfig(String content, String override) throws IOException {
        return NodeConfig.read(List.of(
                Files.writeString(directory.resolve("node.yaml"), content),
                Files.writeString(directory.resolve("overrides.yaml"), override)));
    }
}
