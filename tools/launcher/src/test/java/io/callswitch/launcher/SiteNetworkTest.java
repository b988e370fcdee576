package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.transport.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SiteNetworkTest {
    private static final int READ_TIMEOUT_MILLIS = 30_000;

    @AutoClose
    private final SiteNetwork network = new SiteNetwork(new SiteNetwork.Layout(
            List.of("east", "west"), List.of(new SiteDistance(List.of("west", "east"), 60, /* mbitPerSecond= */ 8))));

    @AutoClose
    private Socket east;

    @AutoClose
    private Socket west;

    @BeforeEach
    void connectSites() throws IOException {
        try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            HostPort relay = network.connectServers("east", "west", new HostPort("127.0.0.1", server.getLocalPort()));
            east = new Socket(relay.host(), relay.port());
            west = server.accept();
        }
        east.setSoTimeout(READ_TIMEOUT_MILLIS);
        west.setSoTimeout(READ_TIMEOUT_MILLIS);
    }

    @Test
    void delaysLimitsAndCountsEachDirection() throws IOException {
        assertThat(timeTransfer(west, east, 1)).isGreaterThanOrEqualTo(Duration.ofMillis(30));
        assertThat(timeTransfer(east, west, 50_000)).isGreaterThanOrEqualTo(Duration.ofMillis(30 + 45));
        assertThat(network.getServerBytes("west", "east")).isEqualTo(1);
        assertThat(network.getServerBytes("east", "west")).isEqualTo(50_000);

        network.setSlowdown("west", "east", Double.POSITIVE_INFINITY, Duration.ofMillis(100));
        assertThat(timeTransfer(west, east, 1)).isGreaterThanOrEqualTo(Duration.ofMillis(130));
    }

    @Test
    void oneWayCutHoldsOnlyItsDirectionUntilItEnds() throws IOException {
        timeTransfer(east, west, 1);
        network.setCut("east", List.of("west"), /* outbound= */ true, /* inbound= */ false);
        east.getOutputStream().write(7);
        timeTransfer(west, east, 1);
        west.setSoTimeout(200);
        assertThatThrownBy(west.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);

        network.setCut("east", List.of("west"), /* outbound= */ false, /* inbound= */ false);
        west.setSoTimeout(READ_TIMEOUT_MILLIS);
        assertThat(west.getInputStream().read()).isEqualTo(7);
    }

    @Test
    void cutOfSiteAffectsClientsOfItsServersButNotItsOwnClients() {
        network.setCut("east", List.of("west"), /* outbound= */ true, /* inbound= */ true);
        for (boolean fromDialer : List.of(true, false)) {
            assertThat(network.findPath("east", "west", /* dialerIsServer= */ false)
                            .isCut(fromDialer))
                    .isFalse();
            assertThat(network.findPath("west", "east", /* dialerIsServer= */ false)
                            .isCut(fromDialer))
                    .isTrue();
            assertThat(network.findPath("east", "west", /* dialerIsServer= */ true)
                            .isCut(fromDialer))
                    .isTrue();
        }
    }

    @Test
    void refusesRepeatedSiteAndSiteWithoutNodes() {
        assertThatThrownBy(() -> new SiteNetwork.Layout(List.of("a", "a"), List.of()))
                .hasMessageContaining("repeat a name");
        ClusterPlan plan =
                ClusterPlan.createLocal(1, 1, 7400, network.getLayout().names());
        assertThatThrownBy(() -> network.getLayout().requireNodeInEachSite(plan))
                .hasMessageContaining("west would have no node");
    }

    private static Duration timeTransfer(Socket sender, Socket receiver, int byteCount) throws IOException {
        long startNanos = System.nanoTime();
        sender.getOutputStream().write(new byte[byteCount]);
        assertThat(receiver.getInputStream().readNBytes(byteCount)).hasSize(byteCount);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }
}
