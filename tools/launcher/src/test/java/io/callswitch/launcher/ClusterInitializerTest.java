package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterInitializerTest {
    private static final ClusterPlan REMOTE_PLAN = ClusterPlan.createForHosts(
                    List.of("a.example", "b.example"), List.of("a.example"), List.of(), 7400)
            .withShardCount(4);

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({"s4:7401, no port", "127.0.0.2, would both have", "s4, needs TLS"})
    void changesNoFileForAnInvalidHost(String host, String expectedMessage) throws IOException {
        List<NodePlan> nodes = List.of(
                new NodePlan("a", List.of(NodeRole.SWITCH), "127.0.0.1", 7401, 7402, "a", false),
                new NodePlan("b", List.of(NodeRole.SEQUENCER, NodeRole.GATEWAY), "127.0.0.2", 7401, 7402, "b", false));
        ClusterInitializer.initializeWithoutData(new ClusterPlan(nodes, 1, new TlsPlan.Disabled(), Map.of(), 1), root);
        String config = Files.readString(root.resolve("a/node.yaml"));

        assertThatThrownBy(() -> NodeAddresses.changeHosts(root, Map.of("a", host)))
                .hasMessageContaining(expectedMessage);
        assertThat(root.resolve("a/node.yaml")).hasContent(config);
        assertThat(ClusterFile.read(root.resolve("cluster.json")).getNode("a").peerAddress())
                .isEqualTo("127.0.0.1:7402");
    }

    @Test
    void givesSequencersTheirOwnProcessesFrom24SwitchNodes() {
        assertThat(getSequencerIds(ClusterPlan.createLocal(23, 4, 7400)))
                .containsExactly("gateway-1", "gateway-2", "gateway-3");
        assertThat(getSequencerIds(ClusterPlan.createLocal(24, 4, 7400)))
                .containsExactly("sequencer-1", "sequencer-2", "sequencer-3");
    }

    @Test
    void putsOneSequencerInEachSite() {
        var sitesByHost = Map.of("s1", "a", "s2", "b", "s3", "c", "g1", "a", "g2", "a", "g3", "b");
        ClusterPlan plan = ClusterPlan.createForHosts(
                List.of("s1", "s2", "s3"), List.of("g1", "g2", "g3"), List.of(), 7400, sitesByHost);

        assertThat(getSequencerIds(plan)).containsExactly("gateway-1", "gateway-3", "sequencer-1");
        assertThat(plan.nodes().getLast())
                .isEqualTo(new NodePlan("sequencer-1", List.of(NodeRole.SEQUENCER), "s3", 7403, 7404, "c"));
        assertThat(ClusterPlan.createLocal(24, 4, 7400, List.of("a", "b", "c")).nodes())
                .filteredOn(node -> node.roles().contains(NodeRole.SEQUENCER))
                .map(NodePlan::site)
                .containsExactly("a", "b", "c");
    }

    @Test
    void refusesSitesThatOmitASwitchHostOrNameAnUnknownHost() {
        List<String> hosts = List.of("s1", "s2");
        assertThatThrownBy(() -> ClusterPlan.createForHosts(hosts, hosts, List.of(), 7400, Map.of("s1", "a")))
                .hasMessageContaining("s2 is in no site");
        assertThatThrownBy(() -> ClusterPlan.createForHosts(hosts, hosts, List.of(), 7400, Map.of("s9", "a")))
                .hasMessageContaining("s9 of site a has no node");
    }

    @Test
    void refusesRemoteHostsWithoutTlsAndWritesNothing() {
        assertThatThrownBy(() -> ClusterInitializer.initialize(REMOTE_PLAN, root))
                .hasMessageContainingAll("a.example", "TLS");
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void neverOverwritesACluster() {
        ClusterPlan plan = REMOTE_PLAN.withTls(new TlsPlan.Insecure());
        ClusterFile cluster = ClusterInitializer.initialize(plan, root);
        assertThatThrownBy(() -> ClusterInitializer.initialize(plan, root)).hasMessageContaining("already exists");
        assertThat(ClusterFile.read(root.resolve("cluster.json"))).isEqualTo(cluster);
    }

    @Test
    void writesPrivateFilesThatWorkInAnotherDirectory() throws IOException {
        ClusterFile cluster = ClusterInitializer.initialize(REMOTE_PLAN.withTls(new TlsPlan.Generated()), root);
        assertThat(cluster.getNode("gateway-1").url()).isEqualTo("https://a.example:7403");
        for (String file : List.of(
                "cluster.json", "ca/ca-key.pem", "switch-1/node.yaml", "switch-1/tls/key.pem", "phones/phones.yaml")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(root.resolve(file))))
                    .isEqualTo("rw-------");
        }
        Path moved = Files.move(root.resolve("switch-1"), root.resolve("other machine"));
        NodeConfig config = NodeConfig.read(List.of(moved.resolve("node.yaml")));
        assertThat(config.dataDir()).startsWith(moved).isNotEmptyDirectory();
        assertThat(config.tls().createClientContext().isClient()).isTrue();
        assertThat(root.resolve("phones/phones.yaml"))
                .content()
                .doesNotContain(config.cluster().secret(), cluster.token());
    }

    @Test
    void addsANodeWithTheClustersSettingsAndNoData() {
        ClusterInitializer.initialize(
                REMOTE_PLAN.withTls(new TlsPlan.Generated()).withSettings(Map.of("quotas.max_connections", "7")), root);
        ClusterInitializer.addNode(
                root, new NodePlan("switch-9", List.of(NodeRole.SWITCH), "c.example", 8001, 8002, "c"), null);
        NodeConfig config = NodeConfig.read(List.of(root.resolve("switch-9/node.yaml")));
        assertThat(config.nodeId()).isEqualTo("switch-9");
        assertThat(config.peer().listen().port()).isEqualTo(8002);
        assertThat(config.quotas().maxConnections()).isEqualTo(7);
        assertThat(config.dataDir()).doesNotExist();
        assertThat(ClusterFile.read(root.resolve("cluster.json"))
                        .getNode("switch-9")
                        .peerAddress())
                .isEqualTo("c.example:8002");
    }

    @Test
    void issuesNoCertificateFromARetiredAuthority(@TempDir Path otherRoot) throws IOException {
        ClusterInitializer.initialize(REMOTE_PLAN.withTls(new TlsPlan.Generated()), root);
        ClusterInitializer.initialize(REMOTE_PLAN.withTls(new TlsPlan.Generated()), otherRoot);
        String newAuthority = Files.readString(otherRoot.resolve("ca/ca.pem"));
        Files.writeString(root.resolve("tls/ca.pem"), newAuthority);

        assertThatThrownBy(() -> CertificateRenewal.renewCertificates(root, List.of(), null))
                .hasMessageContaining("tls/ca.pem");
        assertThatThrownBy(() -> ClusterInitializer.addTrunk(root, "carrier", 1, null))
                .hasMessageContaining("tls/ca.pem");
        assertThat(root.resolve("tls/ca.pem")).hasContent(newAuthority);
    }

    @Test
    void keepsBothAuthoritiesInARenewalDuringAChangeOfAuthority(@TempDir Path otherRoot) throws IOException {
        ClusterInitializer.initialize(REMOTE_PLAN.withTls(new TlsPlan.Generated()), root);
        ClusterInitializer.initialize(REMOTE_PLAN.withTls(new TlsPlan.Generated()), otherRoot);
        String authorities =
                Files.readString(otherRoot.resolve("ca/ca.pem")) + Files.readString(root.resolve("ca/ca.pem"));
        Files.writeString(root.resolve("tls/ca.pem"), authorities);

        CertificateRenewal.renewCertificates(root, List.of(), null);

        assertThat(root.resolve("switch-1/tls/ca.pem")).hasContent(authorities);
        assertThat(root.resolve("tls/ca.pem")).hasContent(authorities);
    }

    private static List<String> getSequencerIds(ClusterPlan plan) {
        return plan.nodes().stream()
                .filter(node -> node.roles().contains(NodeRole.SEQUENCER))
                .map(NodePlan::id)
                .toList();
    }
}
