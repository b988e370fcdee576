package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.testkit.SimulatedMetrics;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.TlsIdentity;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.NodeSecrets;
import io.callswitch.transport.peer.PeerCredentials;
import io.callswitch.transport.peer.PeerNetwork;
import io.netty.handler.ssl.ClientAuth;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MutualTlsTest {
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final SimulatedMetrics metrics = new SimulatedMetrics();

    @AutoClose
    private final EventLoopScheduler scheduler = EventLoopScheduler.start("peers", fatalErrors::add);

    @TempDir
    Path root;

    @ParameterizedTest
    @CsvSource({
        "trusted, trusted, 127.0.0.1, 1",
        "foreign, trusted, 127.0.0.1, 0",
        "trusted, foreign, 127.0.0.1, 0",
        "trusted, trusted, other.example, 0"
    })
    void connectsOnlyIfBothCertificatesAreValid(
            String dialerIssuer, String listenerIssuer, String listenerHost, int expectedCount) {
        List.of("trusted", "foreign").forEach(name -> getAuthority(name).generateAuthority());
        PeerNetwork listener = createNetwork("a", listenerIssuer, listenerHost);
        PeerNetwork dialer = createNetwork("b", dialerIssuer, "127.0.0.1");
        listener.registerMetrics(metrics);
        int port = listener.listen(new HostPort("127.0.0.1", 0));
        scheduler.execute(() -> dialer.addPeer("a", "127.0.0.1:" + port));

        await().until(() -> getMetric("peer_connections") + getMetric("peer_connection_failures") > 0);
        assertThat(getMetric("peer_connections")).isEqualTo(expectedCount);
        assertThat(fatalErrors).isEmpty();
    }

    private PeerNetwork createNetwork(String id, String issuer, String host) {
        var files = new TlsFiles(
                getAuthority("trusted").getCertificateFile(), root.resolve(id + ".pem"), root.resolve(id + "-key.pem"));
        getAuthority(issuer).issueCertificate(id, List.of(host), files);
        var identity = new TlsIdentity(
                files.createServerContext(ClientAuth.REQUIRE), files.createClientContext(), Instant.MAX);
        var credentials = new PeerCredentials(
                id, "cluster", new NodeSecrets("node-secret", "trunk-secret", Map.of()), () -> identity);
        return new PeerNetwork(scheduler, credentials, NetworkSettings.createDefault(), Map.of());
    }

    private CertificateAuthority getAuthority(String name) {
        return new CertificateAuthority(root.resolve(name));
    }

    private double getMetric(String name) {
        return scheduler.callAndWait(() -> metrics.getValue(name));
    }
}
