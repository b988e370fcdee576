package io.callswitch.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.feed.FeedSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        NodeConfig config = readConfig(MINIMAL_CONFIG, "settings: {feed: {retention_micros: 5}}");
        FeedSettings defaults = FeedSettings.createDefault();
        assertThat(config.settings().feed()).isEqualTo(defaults.withRetention(5, defaults.maxStoredBytes()));
    }

    @Test
    void acceptsAPublicAddressWithTheOptOut() throws IOException {
        NodeConfig config = readConfig(MINIMAL_CONFIG, "{allow_plaintext: true, http: {listen: '[::]:80'}}");
        assertThat(config.http().listen()).hasToString("[::]:80");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            http: {lisen: 1} | http.lisen: unknown key; expected one of [cors_origins, listen,
            http: {listen: nowhere} | http.listen: expected host:port
            http: {listen: 7401} | http.listen: expected host:port
            http: {listen: '0.0.0.0:1'} | http.listen: 0.0.0.0:1 is not a loopback address
            peer: {listen: '0.0.0.0:1'} | peer.listen: 0.0.0.0:1 is not a loopback address
            http: {cors_origins: ['https://a/']} | http.cors_origins: expected "*" or scheme
            roles: [router] | roles.0: expected one of [switch, sequencer, gateway]
            roles: switch | roles: expected a list
            node_id: 'trunk:a' | node_id: must have 1 to 64
            cluster: {secret: short} | cluster.secret: must have at least 32 characters
            quotas: {max_connections: many} | quotas.max_connections: expected an integer
            threads: {delivery_count: 0} | threads.delivery_count: must be from 1 to 256, but is 0
            settings: {feed: {segment_bytes: -1}} | settings.feed.segment_bytes: must not be negative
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

    private NodeConfig readConfig(String content, String override) throws IOException {
        return NodeConfig.read(List.of(
                Files.writeString(directory.resolve("node.yaml"), content),
                Files.writeString(directory.resolve("overrides.yaml"), override)));
    }
}
