package io.callswitch.network;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Int64Value;
import io.callswitch.network.proto.Payload;
import io.callswitch.network.proto.RoutingMessage;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedNetwork;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every node sends the simulated time to every other twice a second, and a and b to each other every millisecond. */
class RoutedNetworkTest {
    private static final Channel<Int64Value> CHANNEL = new Channel<>(Channel.Id.REQUESTS, Int64Value.parser());
    private static final List<String> NODE_IDS = List.of("a", "b", "c", "d", "e", "f", "g", "h");
    private static final long SECOND = 1_000_000;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNetwork network = simulation.getNetwork();
    private final Map<String, RoutedNetwork> nodes = new HashMap<>();
    private final Map<String, List<Long>> sendTimesByPair = new HashMap<>();

    @BeforeEach
    void startNodes() {
        network.setConditions(LinkConditions.createDefault().withDelay(2_000, 5_000));
        NODE_IDS.forEach(simulation::addMachine);
        NODE_IDS.forEach(this::startNode);
        simulation.runFor(7 * SECOND);
    }

    @AfterEach
    void verifyOrder() {
        sendTimesByPair.forEach(
                (pair, times) -> assertThat(times).as(pair).isSorted().doesNotHaveDuplicates());
    }

    @Test
    void sendsNothingOfItsOwnOverHealthyLinks() {
        List<Envelope> routingMessages = recordRoutingMessages();
        simulation.runFor(20 * SECOND);
        assertThat(routingMessages).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void relaysBothDirectionsWithinFourTicksOfCut(boolean outbound, boolean inbound) {
        if (outbound) {
            network.blockLink("a", "b");
        }
        if (inbound) {
            network.blockLink("b", "a");
        }
        simulation.runFor(400_000);
        assertLosslessFor(5 * SECOND);
    }

    @Test
    void returnsToHealedLinkWithoutLoss() {
        cutLinks("a", "b");
        assertThat(nodes.get("a").isRelayed("b")).isTrue();
        network.heal();
        assertLosslessFor(2 * SECOND);
        assertThat(nodes.get("a").isRelayed("b")).isFalse();
        assertThat(nodes.get("b").isRelayed("a")).isFalse();
    }

    @Test
    void keepsRelayWhileDirectLinkAnswersLate() {
        network.setConditions("a", "b", LinkConditions.createDefault().withDelay(600_000, 600_000));
        simulation.runFor(SECOND);
        assertLosslessFor(5 * SECOND);
        assertThat(nodes.get("a").isRelayed("b")).isTrue();
    }

    @Test
    void relaysACongestedDistantLinkThroughAThirdSiteAndReturnsLater() {
        nodes.get("a").setDistantNodes(Map.of("b", "west", "c", "west", "d", "central"));
        List<Envelope> routingMessages = recordRoutingMessages();

        growQueue("a", "b");

        assertThat(routingMessages)
                .filteredOn(envelope -> ((RoutingMessage) envelope.message()).hasPayload())
                .isNotEmpty()
                .allMatch(envelope ->
                        envelope.senderId().equals("d") || envelope.receiverId().equals("d"));
        network.setConditions("a", "b", LinkConditions.createDefault().withDelay(2_000, 5_000));
        assertLosslessFor(10 * SECOND);
        assertThat(nodes.get("a").isRelayed("b")).isTrue();
        assertThat(nodes.get("b").isRelayed("a")).isTrue();
        assertLosslessFor(12 * SECOND);
        assertThat(nodes.get("a").isRelayed("b")).isFalse();
        assertThat(nodes.get("b").isRelayed("a")).isFalse();
    }

    @Test
    void keepsACongestedLinkToANearbyNode() {
        growQueue("a", "b");

        assertThat(nodes.get("a").isRelayed("b")).isFalse();
    }

    @Test
    void dropsDirectMessageThatRelayedOnesHaveOvertaken() {
        long staleMicros = simulation.getNowMicros() - 1;
        cutLinks("a", "b");
        network.injectMessage(new Envelope("a", "b", CHANNEL.id(), Int64Value.of(staleMicros)), 0);
        assertLosslessFor(SECOND);
        assertThat(simulation.getCounterTotals()).containsEntry("relay_dropped_messages", 1.0);
    }

    @Test
    void dropsRelayedMessageThatDirectOnesHaveOvertaken() {
        List<Envelope> routingMessages = recordRoutingMessages();
        cutLinks("a", "b");
        Envelope stale = routingMessages.stream()
                .filter(envelope -> envelope.message() instanceof RoutingMessage message
                        && message.hasPayload()
                        && message.hasOriginId())
                .findFirst()
                .orElseThrow();
        network.heal();
        simulation.runFor(2 * SECOND);

        network.injectMessage(stale, 0);

        assertLosslessFor(SECOND);
        assertThat(simulation.getCounterTotals()).containsEntry("relay_dropped_messages", 1.0);
    }

    @Test
    void holdsAtMostOneMebibyteWhileItLeavesRelay() {
        cutLinks("a", "b");
        network.heal();
        List<Envelope> routingMessages = recordRoutingMessages();
        do {
            routingMessages.clear();
            simulation.runFor(3_000);
        } while (routingMessages.stream()
                .anyMatch(envelope ->
                        envelope.senderId().equals("a") && ((RoutingMessage) envelope.message()).hasPayload()));
        assertThat(nodes.get("a").isRelayed("b")).isTrue();

        var channel = new Channel<>(Channel.Id.JOINS, BytesValue.parser());
        nodes.get("a").send("b", channel, BytesValue.of(ByteString.copyFrom(new byte[1 << 20])));

        assertThat(nodes.get("a").isRelayed("b")).isFalse();
    }

    @Test
    void forwardsNothingToNonMember() {
        simulation.addMachine("trunk").start(Environment::network);
        simulation.runFor(SECOND);
        assertThat(nodes.get("d").isWritable("trunk")).isTrue();
        List<Envelope> routingMessages = recordRoutingMessages();

        RoutingMessage.Builder message = createPayloadMessage(ByteString.EMPTY).setDestinationId("trunk");
        nodes.get("c").send("d", RoutedNetwork.CHANNEL, message.build());
        simulation.runFor(SECOND);

        assertThat(routingMessages).extracting(Envelope::receiverId).containsExactly("d");
    }

    @Test
    void reachesEveryNodeThroughTheOnlyRemainingLink() {
        cutLinks("a", "b", "c", "d", "e", "f", "g");
        long startMicros = simulation.getNowMicros();
        assertLosslessFor(SECOND);
        for (String peerId : NODE_IDS.subList(1, NODE_IDS.size())) {
            assertThat(getSendTimes("a", peerId).getLast()).isGreaterThan(startMicros);
            assertThat(getSendTimes(peerId, "a").getLast()).isGreaterThan(startMicros);
        }
    }

    @Test
    void replacesRelayThatLosesPower() {
        cutLinks("a", "b", "c", "d", "e", "f", "g");
        network.unblockLink("a", "c");
        network.unblockLink("c", "a");
        simulation.runFor(2 * SECOND);
        simulation.getMachine("h").losePower();
        simulation.runFor(700_000);
        assertLosslessFor(SECOND);
    }

    @Test
    void reachesPeerThatRestartsDuringCut() {
        cutLinks("a", "b");
        simulation.getMachine("b").crash();
        simulation.runFor(3 * SECOND);
        startNode("b");
        simulation.runFor(1_200_000);
        assertLosslessFor(SECOND);
    }

    @Test
    void acceptsDirectMessagesOfRestartedPeerThatKnowsNoMember() {
        network.setConditions(LinkConditions.createDefault().withDelay(10_000, 10_000));
        cutLinks("a", "b");
        simulation.getMachine("a").crash();
        network.heal();
        // The relay delivers the last payloads of the previous process after the new one has connected.
        Network restarted = simulation.getMachine("a").start(environment -> new RoutedNetwork(environment, 100_000));
        simulation.runFor(SECOND);
        long sendMicros = simulation.getNowMicros();
        restarted.send("b", CHANNEL, Int64Value.of(sendMicros));
        simulation.runFor(SECOND);
        assertThat(getSendTimes("a", "b").getLast()).isEqualTo(sendMicros);
    }

    @Test
    void usesAtMostOneRelay() {
        network.partition(List.of("a"), List.of("b", "d", "e", "f", "g", "h"));
        cutLinks("b", "c");
        int messageCount = getSendTimes("a", "b").size();
        simulation.runFor(5 * SECOND);
        assertThat(getSendTimes("a", "b")).hasSize(messageCount);
    }

    @Test
    void forwardsNothingToFullConnection() {
        cutLinks("a", "b");
        NODE_IDS.forEach(relayId -> network.setWritable(relayId, "b", false));
        simulation.runFor(10_000);
        int messageCount = getSendTimes("a", "b").size();
        simulation.runFor(200_000);
        assertThat(getSendTimes("a", "b")).hasSize(messageCount);
    }

    @Test
    void probesDeadNodeOncePerSecond() {
        simulation.getMachine("h").losePower();
        simulation.runFor(3 * SECOND);
        List<Envelope> routingMessages = recordRoutingMessages();
        simulation.runFor(10 * SECOND);
        // Each of 7 nodes sends 1 direct probe, and 3 that take two hops.
        assertThat(routingMessages).hasSizeBetween(1, 10 * 7 * 7);
    }

    @Test
    void ignoresNonMemberAsOriginAndAsRelay() {
        Network removedNode = simulation.addMachine("removed").start(Environment::network);
        RoutingMessage.Builder message = createPayloadMessage(Int64Value.of(-1).toByteString());
        removedNode.send(
                "c", RoutedNetwork.CHANNEL, message.setDestinationId("b").build());
        removedNode.send("b", RoutedNetwork.CHANNEL, message.setOriginId("a").build());
        simulation.runFor(SECOND);
        assertThat(sendTimesByPair.values()).noneMatch(times -> times.contains(-1L));
    }

    @Test
    void dropsMalformedPayload() {
        RoutingMessage.Builder message = createPayloadMessage(ByteString.copyFrom(new byte[] {8}));
        nodes.get("c")
                .send("d", RoutedNetwork.CHANNEL, message.setDestinationId("b").build());
        assertLosslessFor(SECOND);
    }

    private static RoutingMessage.Builder createPayloadMessage(ByteString content) {
        return RoutingMessage.newBuilder()
                .setPayload(Payload.newBuilder()
                        .setChannelNumber(CHANNEL.id().getNumber())
                        .setContent(content));
    }

    private List<Envelope> recordRoutingMessages() {
        List<Envelope> envelopes = new ArrayList<>();
        network.addInterceptor(envelope -> envelope.channelId() != Channel.Id.ROUTING || envelopes.add(envelope));
        return envelopes;
    }

    private void cutLinks(String nodeId, String... peerIds) {
        network.partition(List.of(nodeId), List.of(peerIds));
        simulation.runFor(SECOND);
    }

    /** Delays the link by up to 900 ms, in steps that never leave it inactive. */
    private void growQueue(String senderId, String receiverId) {
        for (long delayMicros = 10_000; delayMicros <= 900_000; delayMicros += 10_000) {
            network.setConditions(
                    senderId, receiverId, LinkConditions.createDefault().withDelay(delayMicros, delayMicros));
            simulation.runFor(50_000);
        }
    }

    /** Asserts that a and b receive every message that they send each other in the next {@code durationMicros}. */
    private void assertLosslessFor(long durationMicros) {
        long startMicros = simulation.getNowMicros();
        simulation.runFor(durationMicros + 100_000);
        for (List<Long> times : List.of(getSendTimes("a", "b"), getSendTimes("b", "a"))) {
            long previousMicros = startMicros;
            for (long sendMicros : times) {
                assertThat(sendMicros - previousMicros).isLessThan(1_500);
                previousMicros = Math.max(previousMicros, sendMicros);
            }
            assertThat(previousMicros).isGreaterThan(startMicros + durationMicros);
        }
    }

    private List<Long> getSendTimes(String senderId, String receiverId) {
        return sendTimesByPair.computeIfAbsent(senderId + " to " + receiverId, _ -> new ArrayList<>());
    }

    private void startNode(String nodeId) {
        nodes.put(nodeId, simulation.getMachine(nodeId).start(environment -> {
            var routed = new RoutedNetwork(environment, 100_000);
            routed.registerReceiver(
                    CHANNEL,
                    (senderId, message) -> getSendTimes(senderId, nodeId).add(message.getValue()));
            for (String peerId : NODE_IDS) {
                routed.addPeer(peerId, peerId + ":1");
                boolean busy = List.of("ab", "ba").contains(nodeId + peerId);
                environment
                        .scheduler()
                        .scheduleRepeating(
                                busy ? 1_000 : SECOND / 2,
                                () -> routed.send(peerId, CHANNEL, Int64Value.of(simulation.getNowMicros())));
            }
            return routed;
        }));
    }

    @Test
    void dropsTheRequestsOfARemovedNode() {
        nodes.get("a").removePeer("b");
        simulation.runFor(SECOND);
        sendTimesByPair.clear();
        simulation.runFor(5 * SECOND);
        assertThat(sendTimesByPair)
                .hasSize(NODE_IDS.size() * NODE_IDS.size() - 1)
                .doesNotContainKey("b to a");
    }
}
