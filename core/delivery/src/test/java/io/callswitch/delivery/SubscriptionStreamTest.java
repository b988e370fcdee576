package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment.OfCalls;
import io.callswitch.delivery.subscription.Acknowledgment.ThroughOffset;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.proto.Operation;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionStreamTest {
    private final TestGateway node = new TestGateway();

    @Test
    void refusesAMissingSubscription() {
        assertThat(node.connectConsumer().refusal.code()).isEqualTo(ErrorCode.SUBSCRIPTION_NOT_FOUND);
    }

    @Test
    void fencesTheOlderConnectionAndResumesAfterTheCursor() {
        node.createSubscription(ALL);
        node.publishEvents("sales", 5);
        RecordingSink older = node.connectConsumer();
        node.acknowledge(new ThroughOffset(older.consumerEpoch, 3));
        RecordingSink newer = node.connectConsumer();

        assertThat(older.supersededCause).isEqualTo(FeedListener.Cause.CONNECT);
        assertThat(newer.consumerEpoch).isGreaterThan(older.consumerEpoch);
        assertThat(newer.offsets).containsExactly(4L, 5L);
        assertThat(node.acknowledge(new ThroughOffset(older.consumerEpoch, 5)))
                .extracting("problem.code")
                .isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
    }

    @Test
    void endsTheStreamOnSeekAndOnDelete() {
        node.createSubscription(ALL);
        RecordingSink beforeSeek = node.connectConsumer();
        node.runOnCore(() -> node.feed.seek(KEY, 0, _ -> {}));
        RecordingSink beforeDelete = node.connectConsumer();
        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));

        assertThat(beforeSeek.supersededCause).isEqualTo(FeedListener.Cause.SEEK);
        assertThat(beforeDelete.supersededCause).isEqualTo(FeedListener.Cause.DELETE);
    }

    @ParameterizedTest
    @CsvSource({"1, CURSOR_EXPIRED", "3, CURSOR_CONFLICT", "6, INVALID_REQUEST"})
    void rejectsAnInvalidOffsetWithoutSupersedingTheConsumer(long afterOffset, ErrorCode expectedCode) {
        node.createSubscription(ALL);
        node.publishEvents("sales", 5);
        RecordingSink running = node.connectConsumer();
        node.acknowledge(new ThroughOffset(running.consumerEpoch, 4));
        node.feed.floorOffset = 2;

        assertThat(node.connectConsumer(afterOffset).refusal.code()).isEqualTo(expectedCode);
        assertThat(running.hasEnded()).isFalse();
    }

    @Test
    void acceptsAnOffsetBelowTheCursorOnlyIfNoMatchingEventLiesBetween() {
        node.createSubscription(SALES);
        node.publishEvents("sales", 2);
        node.publishEvents("support", 300);
        node.publishEvents("sales", 1);
        node.acknowledge(new ThroughOffset(node.connectConsumer().consumerEpoch, 302));

        assertThat(node.connectConsumer(1).refusal.code()).isEqualTo(ErrorCode.CURSOR_CONFLICT);
        assertThat(node.connectConsumer(2).offsets).containsExactly(303L);
    }

    @Test
    void checksTheOffsetAgainstAnAcknowledgmentThatTheGatewayHadNotApplied() {
        node.createSubscription(ALL);
        node.publishEvents("sales", 5);
        var acknowledge = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(node.connectConsumer().consumerEpoch)
                .setThroughOffset(4);
        node.feed.commitWithoutApplying(
                () -> node.feed.applyOperation(KEY, Operation.newBuilder().setAcknowledge(acknowledge)));

        assertThat(node.connectConsumer(2).refusal.code()).isEqualTo(ErrorCode.CURSOR_CONFLICT);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void doesNotLetAStalledConnectDisplaceANewerOne(long afterOffset) {
        node.createSubscription(ALL);
        node.feed.commitWithoutApplying(() -> {
            node.feed.appendEvents(node.createEvents("sales", 1));
            node.feed.applyOperation(KEY, Operation.newBuilder().setConnect(Operation.Connect.getDefaultInstance()));
        });

        assertThat(node.connectConsumer(afterOffset).refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.feed.findLocal(KEY).consumerEpoch()).isEqualTo(1);
    }

    @Test
    void dropsTheConnectOfAClosedSocket() {
        node.createSubscription(ALL);
        RecordingSink running = node.connectConsumer();
        node.startStream(new StreamRequest(new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty()), 1)
                .disconnect();
        node.runBriefly();

        assertThat(running.hasEnded()).isFalse();
        assertThat(node.gateway.getStreamCount()).isEqualTo(1);
    }

    @Test
    void redeliversOnlyTheUnacknowledgedEventsOfEachCall() {
        node.createSubscription(ALL);
        node.publishEvents("sales", 2);
        node.publishEvents("support", 3);
        node.acknowledge(new OfCalls(node.connectConsumer().consumerEpoch, Map.of("sales", 1L, "support", 2L)));

        assertThat(node.connectConsumer().offsets).containsExactly(2L, 5L);
    }

    @Test
    void advancesTheCursorOverFilteredOutOffsets() {
        node.createSubscription(SALES.toBuilder().addQueues("billing").build());
        node.publishEvents("support", 100);
        node.publishEvents("sales", 1);
        node.publishEvents("support", 100);
        node.publishEvents("billing", 1);
        node.publishEvents("sales", 1);
        long epoch = node.connectConsumer().consumerEpoch;

        assertThat(node.acknowledge(new OfCalls(epoch, Map.of("sales", 2L))).map(Subscription::ackedOffset))
                .isEqualTo(Result.of(201L));
        assertThat(node.acknowledge(new OfCalls(epoch, Map.of("billing", 1L))).map(Subscription::ackedOffset))
                .isEqualTo(Result.of(203L));
    }

    @Test
    void pausesNewEventsAtTheLimitOfSingleAcknowledgmentsButRedeliversTheGap() {
        int limit = DeliverySettings.createSmall().pauseAckedOffsets();
        node.createSubscription(ALL);
        RecordingSink first = node.connectConsumer();
        node.publishEvents("support", 1);
        node.publishEvents("sales", limit);
        node.acknowledge(new OfCalls(first.consumerEpoch, Map.of("sales", (long) limit)));
        node.publishEvents("sales", 2);
        assertThat(first.offsets).isEqualTo(listOffsets(1, limit + 1L));

        RecordingSink second = node.connectConsumer();
        assertThat(second.offsets).containsExactly(1L);

        node.acknowledge(new OfCalls(second.consumerEpoch, Map.of("support", 1L)));
        assertThat(second.offsets).containsExactly(1L, limit + 2L, limit + 3L);
    }

    @Test
    void closesAPausedStreamWhoseGapHasExpired() {
        int limit = DeliverySettings.createSmall().pauseAckedOffsets();
        node.createSubscription(ALL);
        RecordingSink sink = node.connectConsumer();
        node.publishEvents("support", 1);
        node.publishEvents("sales", limit);
        node.feed.floorOffset = 1;

        node.acknowledge(new OfCalls(sink.consumerEpoch, Map.of("sales", (long) limit)));

        assertThat(sink.hasEnded()).isTrue();
    }

    @Test
    void reconnectsABlockedStreamWhoseExpiredEventsWereAllAcknowledged() {
        node.createSubscription(ALL);
        RecordingSink blocked =
                node.startStream(new StreamRequest(new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty()), 0);
        node.runBriefly();
        node.publishEvents("sales", 1000);
        node.acknowledge(new ThroughOffset(blocked.consumerEpoch, 999));
        node.feed.floorOffset = 999;

        blocked.drainBuffer(Long.MAX_VALUE);
        node.runUntil(blocked::hasEnded);

        assertThat(blocked.closingProblem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.connectConsumer(blocked.position).offsets).containsExactly(1000L);
    }

    @Test
    void resumesAPausedStreamAfterAnotherGatewayFailedToAdvanceTheCursor() {
        long lastOffset = DeliverySettings.createSmall().pauseAckedOffsets() + 1L;
        node.createSubscription(SALES);
        node.publishEvents("support", 1);
        node.publishEvents("sales", (int) lastOffset);
        var acknowledge = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(node.connectConsumer().consumerEpoch)
                .setMaxAckedOffsets(Integer.MAX_VALUE)
                .addAllOffsets(listOffsets(2, lastOffset));
        node.runOnCore(
                () -> node.feed.applyOperation(KEY, Operation.newBuilder().setAcknowledge(acknowledge)));

        RecordingSink sink = node.connectConsumer();
        node.simulation.runFor(2 * StreamRequest.DEFAULT_HEARTBEAT_MICROS);

        assertThat(sink.offsets).containsExactly(lastOffset + 1);
    }

    @ParameterizedTest
    @CsvSource({"sales, true", "support, false"})
    void supersedesTheConsumerOnlyIfItsConcurrentAcknowledgmentLeavesTheOffsetValid(String queue, boolean conflicts) {
        node.createSubscription(SALES);
        node.publishEvents(queue, 5);
        RecordingSink running = node.connectConsumer();
        var acknowledge = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(running.consumerEpoch)
                .setThroughOffset(4);
        node.feed.commitWithoutApplying(
                () -> node.feed.applyOperation(KEY, Operation.newBuilder().setAcknowledge(acknowledge)));

        RecordingSink second = node.connectConsumer(0);

        assertThat(second.ready).isEqualTo(!conflicts);
        assertThat(running.hasEnded()).isEqualTo(!conflicts);
    }

    @Test
    void seeksToTheEarliestEventWhileRetentionAdvances() {
        node.createSubscription(ALL);
        node.publishEvents("sales", 5);
        // The first entry precedes the read of the end offset, and the second precedes the seek.
        node.feed.commitWithoutApplying(
                () -> node.submitToCore(() -> node.feed.commitWithoutApplying(() -> node.feed.floorOffset = 2)));

        Result<Subscription> result =
                node.waitForResult(callback -> node.gateway.seekToBoundary(KEY, /* earliest= */ true, callback));

        assertThat(result.map(Subscription::ackedOffset)).isEqualTo(Result.of(2L));
    }
}
