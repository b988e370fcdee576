package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.subscription.Operations;
import io.callswitch.protocol.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyTest {
    private final TestGateway node = new TestGateway();
    private long attemptCount;

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void waitsForTheReconnectOfAnInstanceWithUnacknowledgedEvents(int resetCount) {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        node.publishEvents("sales", 3);

        for (int count = 0; count < resetCount; count++) {
            active.disconnect();
            node.simulation.runFor(SECOND_MICROS);
            var resumed =
                    new ConsumerIdentity("active", ++attemptCount, "", /* standby= */ false, /* balanced= */ true);
            active = node.openStream(new StreamRequest.Durable(KEY, resumed), OptionalLong.of(3));
        }

        assertThat(standby.offsets).isEmpty();
        assertThat(active.ready).isTrue();
    }

    @Test
    void movesAClaimedPartitionWithUnacknowledgedEventsOnlyOnceItsHolderIsAStandby() {
        node.createSubscription(ALL, new Partitioning(2, /* causal= */ false));
        node.publishEvents("c0-1", 3);
        List<RecordingSink> holders = startInstance("first", 2);
        int partition = holders.getFirst().offsets.isEmpty() ? 1 : 0;
        RecordingSink successor = connectBalanced("second", partition, /* standby= */ true);
        assertThat(holders.get(partition).releaseRequested).isTrue();

        holders.get(partition).disconnect();
        node.simulation.runFor(SECOND_MICROS);
        assertThat(successor.ready).as("successor after the reset").isFalse();
        RecordingSink resumed = connectBalanced("first", partition, /* standby= */ false);
        assertThat(resumed.releaseRequested).isTrue();

        resumed.disconnect();
        assertThat(connectBalanced("first", partition, /* standby= */ true).ready)
                .isFalse();
        assertThat(successor.ready).isTrue();
    }

    @Test
    void takesThePartitionOfAStoppedInstanceWhoseLastAcknowledgmentTheGatewayHadNotApplied() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        node.publishEvents("sales", 3);
        var acknowledgment = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(active.consumerEpoch)
                .setThroughOffset(2)
                .setWallMicros(1);
        node.feed.commitWithoutApplying(
                () -> node.feed.applyOperation(KEY, Operation.newBuilder().setAcknowledge(acknowledgment)));

        active.disconnect();
        node.simulation.runFor(5 * SECOND_MICROS / 2);

        assertThat(standby.offsets).containsExactly(3L);
    }

    @Test
    void waitsForAnInstanceWhoseReconnectIsResetBeforeItsReadyMessage() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        node.publishEvents("sales", 3);
        active.disconnect();

        RecordingSink resumed = startBalanced("active", 0, /* standby= */ false);
        node.feed.entryBeforeConnect = resumed::disconnect;
        node.simulation.runFor(SECOND_MICROS);

        assertThat(resumed.ready).isFalse();
        assertThat(standby.offsets).isEmpty();
    }

    @Test
    void takesThePartitionOfADisconnectedInstanceAtOnceIfEveryEventIsAcknowledged() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        node.publishEvents("sales", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(active.consumerEpoch, 3));

        active.disconnect();
        node.simulation.runFor(SECOND_MICROS / 2);

        assertThat(standby.ready).isTrue();
    }

    @Test
    void endsNoConnectionWhoseAcknowledgmentTheGatewayHadNotApplied() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        node.runOnCore(() -> node.gateway.setDraining(true));
        node.runUntil(active::hasEnded);
        node.feed.commitWithoutApplying(() -> node.feed.applyOperation(
                KEY,
                Operation.newBuilder()
                        .setAcknowledge(Operation.Acknowledge.newBuilder()
                                .setConsumerEpoch(active.consumerEpoch)
                                .setWallMicros(1))));

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS + 2 * SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection()).isNotNull();

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection()).isNull();
    }

    @Test
    void waitsForTheConsumerToDisconnectAndThenStartsOneStandbyAtTheCursor() {
        node.createSubscription(ALL);
        RecordingSink active = node.connectConsumer();
        var standby = new ConsumerIdentity("", 0, "", /* standby= */ true, /* balanced= */ false);
        List<RecordingSink> standbys = List.of(
                node.connectPartition(0, standby), node.connectPartition(SubscriptionKey.NO_PARTITION, standby));
        node.publishEvents("sales", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(active.consumerEpoch, 2));
        node.simulation.runFor(20 * SECOND_MICROS);
        assertThat(standbys).allMatch(sink -> !sink.ready && sink.standbyCount > 10);

        active.disconnect();
        node.simulation.runFor(SECOND_MICROS / 2);
        assertThat(standbys).extracting("offsets").containsExactlyInAnyOrder(List.of(3L), List.of());
        assertThat(standbys).noneMatch(RecordingSink::hasEnded);

        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));
        assertThat(standbys).allMatch(RecordingSink::hasEnded);
    }

    @Test
    void startsAtTheCursorIfThatPassesTheOffsetOfAWaitingStandby() {
        node.createSubscription(ALL);
        RecordingSink active = node.connectConsumer();
        var identity = new ConsumerIdentity("", 0, "", /* standby= */ true, /* balanced= */ false);
        RecordingSink standby = node.openStream(new StreamRequest.Durable(KEY, identity), OptionalLong.of(0));
        node.publishEvents("sales", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(active.consumerEpoch, 2));

        active.disconnect();
        node.simulation.runFor(SECOND_MICROS);

        assertThat(standby.offsets).containsExactly(3L);
    }

    @Test
    void startsAWaitingStandbyAtTheCursorOfABackwardSeek() {
        node.createSubscription(ALL);
        RecordingSink active = node.connectConsumer();
        node.publishEvents("sales", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(active.consumerEpoch, 2));
        var identity = new ConsumerIdentity("", 0, "", /* standby= */ true, /* balanced= */ false);
        RecordingSink standby = node.openStream(new StreamRequest.Durable(KEY, identity), OptionalLong.of(2));

        node.runOnCore(() -> node.feed.seek(KEY, 0, _ -> {}));
        node.simulation.runFor(SECOND_MICROS);

        assertThat(standby.offsets).containsExactly(1L, 2L, 3L);
    }

    @Test
    void keepsThePartitionOfAnAcknowledgingConsumerWhoseGatewayDrains() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);

        node.runOnCore(() -> node.gateway.setDraining(true));
        node.runUntil(active::hasEnded);
        node.runOnCore(() -> node.gateway.setDraining(false));

        assertTakeoverAfterLastAcknowledgment(active);
    }

    @Test
    void keepsThePartitionOfAnAcknowledgingConsumerWithABacklogWhoseProxyDisconnects() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        node.publishEvents("sales", 3);
        node.simulation.runFor(3 * SECOND_MICROS);

        active.disconnect();

        assertTakeoverAfterLastAcknowledgment(active);
    }

    @Test
    void ignoresTheLateDisconnectOfASupersededConsumer() {
        node.createSubscription(ALL);
        long supersededEpoch = node.connectConsumer().consumerEpoch;
        node.connectConsumer();

        node.runOnCore(() -> node.feed.reportConnection(KEY, supersededEpoch, null, _ -> {}));

        assertThat(node.feed.findLocal(KEY).holder().connection()).isNotNull();
    }

    @Test
    void movesOnlyThePartitionsThatEvenOutTheInstances() {
        node.createSubscription(ALL, new Partitioning(7, /* causal= */ false));
        List<RecordingSink> first = startInstance("first", 7);
        List<RecordingSink> second = startInstance("second", 7);
        assertThat(first).filteredOn("releaseRequested", true).hasSize(3);
        assertThat(second).noneMatch(sink -> sink.ready);

        for (int partition = 0; partition < 7; partition++) {
            if (first.get(partition).releaseRequested) {
                first.get(partition).disconnect();
                assertThat(connectBalanced("first", partition, /* standby= */ true).ready)
                        .isFalse();
            }
        }
        node.simulation.runFor(SECOND_MICROS);
        assertThat(second).filteredOn("ready", true).hasSize(3).noneMatch(sink -> sink.releaseRequested);
    }

    @Test
    void takesThePartitionOfABalancedConsumerOnlyOnceItStopsAcknowledging() {
        node.createSubscription(ALL);
        RecordingSink frozen = connectBalanced("frozen", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        for (int count = 0; count < 10; count++) {
            node.acknowledge(new Acknowledgment.ThroughOffset(frozen.consumerEpoch, 0));
            node.simulation.runFor(SECOND_MICROS);
        }
        assertThat(standby.ready).isFalse();

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(standby.ready).isTrue();
        assertThat(connectBalanced("frozen", 0, /* standby= */ false).refusal.code())
                .isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
    }

    @Test
    void givesAFrozenInstanceNoOtherPartitionAfterTakingItsOwn() {
        node.createSubscription(ALL, new Partitioning(2, /* causal= */ false));
        connectBalanced("frozen", 0, /* standby= */ true);
        RecordingSink held = connectBalanced("healthy", 1, /* standby= */ true);
        RecordingSink frozenStandby = connectBalanced("frozen", 1, /* standby= */ true);
        RecordingSink healthyStandby = connectBalanced("healthy", 0, /* standby= */ true);
        for (int count = 0; count < 35; count++) {
            node.acknowledge(KEY.withPartition(1), new Acknowledgment.ThroughOffset(held.consumerEpoch, 0));
        }

        assertThat(healthyStandby.ready).isTrue();
        assertThat(held.releaseRequested).isFalse();
        assertThat(frozenStandby.closingProblem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsABlockedSocketAndTheEndOfAStreamThatTheGatewayClosed() {
        node.createSubscription(ALL);
        RecordingSink slow =
                node.startStream(new StreamRequest(new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty()), 1);
        node.publishEvents("sales", 1);
        node.publishEvents("sales", 1);
        node.runUntil(
                () -> node.feed.findLocal(KEY).holder().connection().getStatus().getSocketBlocked());
        slow.drainBuffer(Long.MAX_VALUE);
        node.runUntil(() ->
                !node.feed.findLocal(KEY).holder().connection().getStatus().getSocketBlocked());

        node.runOnCore(() -> node.gateway.setDraining(true));
        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS - SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection()).isNotNull();
        node.simulation.runFor(3 * SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection()).isNull();
    }

    @Test
    void takesThePartitionOfAFrozenConsumerAtTheLimitOfAcknowledgmentsAboveTheCursor() {
        long limit = DeliverySettings.createSmall().pauseAckedOffsets();
        node.createSubscription(
                TestGateway.SALES.toBuilder().addQueues("support").build());
        RecordingSink frozen = connectBalanced("frozen", 0, /* standby= */ true);
        node.publishEvents("support", 1);
        node.publishEvents("sales", (int) limit);
        node.acknowledge(new Acknowledgment.OfCalls(frozen.consumerEpoch, Map.of("sales", limit)));
        long lastAckMicros = node.feed.findLocal(KEY).holder().lastAckMicros();
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS + SECOND_MICROS);

        assertThat(standby.ready).isTrue();
        assertThat(node.feed.findLocal(KEY).holder().lastAckMicros()).isEqualTo(lastAckMicros);
    }

    @Test
    void closesAStreamWhoseConnectionTheLeaderHasEnded() {
        node.createSubscription(ALL);
        RecordingSink active = node.connectConsumer();

        node.runOnCore(() -> node.feed.reportConnection(KEY, active.consumerEpoch, null, _ -> {}));
        node.simulation.runFor(SECOND_MICROS);

        assertThat(active.closingProblem).extracting("code").isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsNoSessionTimeoutForAnUnbalancedConnectionOfThePreviousProcess(boolean balanced) {
        node.createSubscription(ALL);
        var previous = new ConsumerIdentity("previous", 0, "", /* standby= */ true, balanced);
        node.runOnCore(() -> node.feed.applyOperation(
                KEY, Operation.newBuilder().setConnect(Operations.createConnect(previous, "gateway-1", 0))));

        node.simulation.runFor(2 * SECOND_MICROS);

        assertThat(node.feed.findLocal(KEY).holder().connection() != null).isEqualTo(balanced);
    }

    @Test
    void reportsTheFullSocketOfALiveStreamThatHasNoFurtherEvent() {
        node.createSubscription(ALL);
        RecordingSink slow = node.startStream(
                new StreamRequest(new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty(), 60 * SECOND_MICROS), 1);
        node.runBriefly();
        node.publishEvents("sales", 1);

        node.simulation.runFor(2 * SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection().getStatus().getSocketBlocked())
                .isTrue();

        slow.drainBuffer(Long.MAX_VALUE);
        node.simulation.runFor(2 * SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).holder().connection().getStatus().getSocketBlocked())
                .isFalse();
    }

    @Test
    void takesNoPartitionWhoseAcknowledgmentTheGatewayHadNotApplied() {
        node.createSubscription(ALL);
        RecordingSink active = connectBalanced("active", 0, /* standby= */ true);
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        node.simulation.runFor(4 * SECOND_MICROS);
        node.feed.entryBeforeConnect = () -> node.feed.applyOperation(
                KEY,
                Operation.newBuilder()
                        .setAcknowledge(Operation.Acknowledge.newBuilder()
                                .setConsumerEpoch(active.consumerEpoch)
                                .setWallMicros(1)));

        node.simulation.runFor(3 * SECOND_MICROS);
        assertThat(List.of(active, standby)).noneMatch(RecordingSink::hasEnded);

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(standby.ready).isTrue();
    }

    private void assertTakeoverAfterLastAcknowledgment(RecordingSink active) {
        RecordingSink standby = connectBalanced("standby", 0, /* standby= */ true);
        for (int count = 0; count < 15; count++) {
            node.simulation.runFor(SECOND_MICROS);
            node.acknowledge(new Acknowledgment.ThroughOffset(active.consumerEpoch, 0));
        }
        assertThat(standby.ready).isFalse();

        node.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS + SECOND_MICROS);
        assertThat(standby.ready).isTrue();
    }

    private List<RecordingSink> startInstance(String instanceId, int partitionCount) {
        List<RecordingSink> sinks = IntStream.range(0, partitionCount)
                .mapToObj(partition -> startBalanced(instanceId, partition, /* standby= */ true))
                .toList();
        node.runBriefly();
        return sinks;
    }

    private RecordingSink connectBalanced(String instanceId, int partition, boolean standby) {
        RecordingSink sink = startBalanced(instanceId, partition, standby);
        node.runBriefly();
        return sink;
    }

    private RecordingSink startBalanced(String instanceId, int partition, boolean standby) {
        var consumer = new ConsumerIdentity(instanceId, ++attemptCount, "", standby, /* balanced= */ true);
        return node.startStream(
                new StreamRequest(
                        new StreamRequest.Durable(KEY.withPartition(partition), consumer), OptionalLong.empty()),
                Long.MAX_VALUE);
    }
}
