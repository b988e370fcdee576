package io.callswitch.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Release;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PeerNetworkTest {
    private static final Channel<StringValue> REQUESTS = new Channel<>(Channel.Id.REQUESTS, StringValue.parser());
    private static final Channel<StringValue> TRUNK = new Channel<>(Channel.Id.TRUNK, StringValue.parser());

    private final List<Peer> peers = new ArrayList<>();
    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> resumeSignal = new CompletableFuture<>();
    private NetworkSettings settings = NetworkSettings.createDefault();

    @AfterEach
    void closePeers() {
        resumeSignal.complete(true);
        peers.forEach(peer -> peer.scheduler.close());
        assertThat(fatalErrors).isEmpty();
    }

    @Test
    void deliversMessagesOfAnySizeInOrderToAPeerThatOnlyDialedIn() {
        Peer listener = startPeer("a");
        Peer dialer = startPeer("b");
        dialer.connectTo(listener);
        List<String> texts = IntStream.of(0, 1, 20_000, 5, 3_000_000, 9)
                .mapToObj("x"::repeat)
                .toList();
        listener.scheduler.runAndWait(
                () -> texts.forEach(text -> listener.network.send("b", REQUESTS, StringValue.of(text))));
        dialer.waitForMessages(texts.stream().map(text -> "a:" + text).toList());
    }

    @Test
    void deliversCompressedAndUncompressedBatchesInOrder() {
        Peer listener = startPeer("a");
        Peer dialer = startPeer("b");
        dialer.connectTo(listener);
        listener.scheduler.runAndWait(() -> {
            listener.network.getFormats().raiseActiveFormat(4);
            listener.network.setDistantNodes(Map.of("b", "west"));
        });
        List<String> texts = IntStream.of(0, 20_000, 5, 500, 3_000_000, 700_000, 9)
                .mapToObj("x"::repeat)
                .toList();
        texts.forEach(text -> listener.sendText("b", REQUESTS, text));
        dialer.waitForMessages(texts.stream().map(text -> "a:" + text).toList());
    }

    @Test
    void deliversToItselfOutsideTheSendCall() {
        Peer peer = startPeer("a");
        peer.scheduler.runAndWait(() -> {
            peer.network.send("a", REQUESTS, StringValue.of("self"));
            assertThat(peer.messages).isEmpty();
        });
        peer.waitForMessages(List.of("a:self"));
    }

    @Test
    void connectsEveryPairWhenBothSidesDial() {
        List<Peer> nodes =
                IntStream.range(0, 5).mapToObj(index -> startPeer("n" + index)).toList();
        nodes.forEach(node -> nodes.forEach(node::dial));
        await().untilAsserted(() -> {
            nodes.forEach(node -> nodes.forEach(target -> node.sendText(target.id, REQUESTS, "")));
            nodes.forEach(node -> assertThat(node.messages).contains("n0:", "n1:", "n2:", "n3:", "n4:"));
        });
    }

    @Test
    void reconnectsToARestartedListener() {
        Peer listener = startPeer("a");
        Peer dialer = startPeer("trunk:t");
        dialer.connectTo(listener);
        listener.scheduler.close();
        var restarted = new Peer(createCredentials("a"), listener.port);
        await().until(() -> restarted.listConnections("trunk:t").size() == 1);
        restarted.sendText(restarted.listConnections("trunk:t").getFirst(), TRUNK, "again");
        dialer.waitForMessages(List.of("a:again"));
    }

    @ParameterizedTest
    @CsvSource({"other-cluster,node-secret", "cluster,wrong", "cluster,trunk-secret"})
    void refusesNodeWithWrongCredentials(String clusterId, String clusterSecret) {
        assertRefused(
                new PeerCredentials("b", clusterId, new NodeSecrets(clusterSecret, "trunk-secret", Map.of()), null));
    }

    @ParameterizedTest
    @CsvSource({
        "trunk:t, 2, wrong, t, 2",
        "trunk:t, 2, node-secret, t, 2",
        "trunk:t, 2, trunk-secret, other, 2",
        "trunk:t, 1, trunk-secret, t, 1",
        "trunk:t, 2, trunk-secret, t, 1",
        "b, 2, trunk-secret, b, 2"
    })
    void refusesWrongOrRevokedTrunkKey(
            String id, int claimedVersion, String trunkSecret, String trunkName, int version) {
        var key = new TrunkKey(
                claimedVersion,
                TrunkKey.deriveKey(trunkSecret, trunkName, version).secret());
        assertRefused(new PeerCredentials(id, "cluster", key, null));
    }

    private void assertRefused(PeerCredentials credentials) {
        Peer listener = startPeer("a");
        new Peer(credentials, 0).dial(listener);
        await().until(() -> listener.getMetric("peer_connection_failures") > 0);
        assertThat(listener.getMetric("peer_connections")).isZero();
    }

    @Test
    void reportsAPeerWithNoCommonFormatAtBothEnds() {
        var laterRelease = new Release("later", 98, 99);
        Peer listener = startPeer("a");
        Peer dialer = startPeer("b", laterRelease);
        dialer.dial(listener);

        listener.waitForRefusal("b", laterRelease);
        dialer.waitForRefusal("a", Release.CURRENT);
        assertThat(listener.getMetric("peer_connections")).isZero();
    }

    @Test
    void servesAnOlderTrunkUntilTheActiveFormatExcludesIt() {
        Peer trunk = startPeer("trunk:t", new Release("earlier", 7, 7));
        Peer node = startPeer("a", new Release("later", 7, 8));
        trunk.connectTo(node);

        node.scheduler.runAndWait(() -> node.network.getFormats().raiseActiveFormat(8));
        trunk.waitForRefusal("a", new Release("later", 7, 8));
        assertThat(node.listConnections("trunk:t")).isEmpty();
    }

    @Test
    void refusesFormat2AlsoIfTheStoredStateNamesIt() {
        var oldRelease = new Release("0.2.0", 2, 2);
        Peer node = startPeer("a");
        node.scheduler.runAndWait(() -> node.network.getFormats().raiseActiveFormat(2));

        startPeer("trunk:t", oldRelease).dial(node);
        node.waitForRefusal("trunk:t", oldRelease);
        startPeer("c", Release.CURRENT).connectTo(node);
        startPeer("trunk:u", new Release("0.3.0", 2, 3)).connectTo(node);
    }

    @Test
    void findsANodeAtItsConfiguredAddressIfAnotherNodeHasItsStoredOne() {
        Peer movedNode = startPeer("a");
        Peer otherNode = startPeer("b");
        Peer dialer = startPeer("c");
        dialer.scheduler.runAndWait(() -> {
            dialer.network.addPeer("a", "localhost:" + movedNode.port);
            dialer.network.addPeer("a", "127.0.0.1:" + otherNode.port);
        });

        await().until(() -> dialer.isWritable("a"));
    }

    @Test
    void keepsAConnectionForEachInstanceOfATrunk() {
        Peer node = startPeer("a");
        List<Peer> instances = List.of(startPeer("trunk:t"), startPeer("trunk:t"));
        instances.forEach(instance -> instance.connectTo(node));
        await().until(() -> node.listConnections("trunk:t").size() == 2);

        node.listConnections("trunk:t").forEach(connectionId -> node.sendText(connectionId, TRUNK, "directive"));

        instances.forEach(instance -> instance.waitForMessages(List.of("a:directive")));
    }

    @Test
    void limitsATrunkToItsChannel() {
        Peer node = startPeer("a");
        Peer trunk = startPeer("trunk:t");
        trunk.connectTo(node);
        trunk.sendText("a", TRUNK, "signal");
        trunk.sendText("a", REQUESTS, "command");
        await().until(() -> node.getMetric("peer_connection_failures") > 0);
        assertThat(node.messages).singleElement().asString().matches("trunk:t/[0-9a-f]{8}:signal");
    }

    @Test
    void dropsMessagesForAPeerThatStopsReading() {
        Peer sender = startPeer("a");
        Peer paused = startPeer("b");
        sender.connectTo(paused);
        paused.scheduler.execute(resumeSignal::join);
        String mebibyte = "x".repeat(1 << 20);
        for (int index = 0; index < 100; index++) {
            sender.sendText("b", REQUESTS, mebibyte);
        }
        assertThat(sender.isWritable("b")).isFalse();
        assertThat(sender.getMetric("peer_dropped_messages")).isGreaterThan(50);
    }

    @Test
    void closesAnUnresponsiveConnectionAndReconnects() {
        settings = new NetworkSettings(50_000, 10, 1024, 4096, 4096, Release.CURRENT);
        Peer node = startPeer("a");
        Peer paused = startPeer("b");
        node.connectTo(paused);
        paused.scheduler.execute(resumeSignal::join);
        await().untilAsserted(
                        () -> assertThat(node.getMetric("peer_connections")).isZero());
        resumeSignal.complete(true);
        await().untilAsserted(
                        () -> assertThat(node.getMetric("peer_connections")).isOne());
    }

    @Test
    void survivesRandomFrames() throws IOException {
        Peer node = startPeer("a");
        var random = new Random(1);
        int connectionCount = 200;
        for (int index = 0; index < connectionCount; index++) {
            var bytes = new byte[Frames.HEADER_BYTES + random.nextInt(64)];
            random.nextBytes(bytes);
            if (random.nextBoolean()) {
                ByteBuffer.wrap(bytes).putInt(bytes.length - Frames.HEADER_BYTES);
            }
            try (var socket = new Socket(InetAddress.getLoopbackAddress(), node.port)) {
                socket.getOutputStream().write(bytes);
                assertThat(socket.getInputStream().read()).isEqualTo(-1);
            }
        }
        assertThat(node.getMetric("peer_connection_failures")).isEqualTo(connectionCount);
        startPeer("b").connectTo(node);
    }

    private Peer startPeer(String id) {
        return new Peer(createCredentials(id), 0);
    }

    private Peer startPeer(String id, Release release) {
        settings = new NetworkSettings(1_000_000, 5, 1024, 4096, 4096, release);
        return startPeer(id);
    }

    private static PeerCredentials createCredentials(String id) {
        PeerSecrets secrets = Trunks.isTrunk(id)
                ? TrunkKey.deriveKey("trunk-secret", Trunks.toTrunkName(id), 2)
                : new NodeSecrets("node-secret", "trunk-secret", Map.of("t", 2));
        return new PeerCredentials(id, "cluster", secrets, null);
    }

    private final class Peer {
        final List<String> messages = new CopyOnWriteArrayList<>();
        final String id;
        final EventLoopScheduler scheduler;
        final PeerNetwork network;
        final int port;

        Peer(PeerCredentials credentials, int requestedPort) {
            id = credentials.peerId();
            scheduler = EventLoopScheduler.start(id, fatalErrors::add);
            network = new PeerNetwork(scheduler, credentials, settings, Map.of());
            for (var channel : List.of(REQUESTS, TRUNK)) {
                network.registerReceiver(channel, (sender, message) -> messages.add(sender + ":" + message.getValue()));
            }
            port = network.listen(new HostPort("127.0.0.1", requestedPort));
            peers.add(this);
        }

        void dial(Peer target) {
            scheduler.execute(() -> network.addPeer(target.id, "localhost:" + target.port));
        }

        void connectTo(Peer target) {
            dial(target);
            await().until(() ->
                    isWritable(target.id) && !target.listConnections(id).isEmpty());
        }

        /** Returns the writable connections of all processes that have the peer id {@code peerId}. */
        List<String> listConnections(String peerId) {
            return scheduler.callAndWait(() -> network.getFormats().getConnectedPeers().keySet().stream()
                    .filter(connectionId -> connectionId.equals(peerId) || connectionId.startsWith(peerId + "/"))
                    .filter(network::isWritable)
                    .toList());
        }

        boolean isWritable(String peerId) {
            return scheduler.callAndWait(() -> network.isWritable(peerId));
        }

        void sendText(String peerId, Channel<StringValue> channel, String text) {
            scheduler.runAndWait(() -> network.send(peerId, channel, StringValue.of(text)));
        }

        void waitForMessages(List<String> expected) {
            await().until(() -> messages.size() >= expected.size());
            assertThat(messages).isEqualTo(expected);
        }

        void waitForRefusal(String peerId, Release release) {
            await().until(() -> scheduler
                    .callAndWait(network.getFormats()::listRefusedPeers)
                    .equals(Map.of(peerId, release)));
        }

        double getMetric(String metricName) {
            Map<String, Double> values = new HashMap<>();
            scheduler.runAndWait(() -> network.registerMetrics(
                    (_, name, _, _, collector) -> collector.accept((value, _) -> values.put(name, value))));
            return values.get(metricName);
        }
    }
}
