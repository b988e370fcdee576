package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionedStreamTest extends PartitionFixture {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void holdsAJoinUntilOnlyItsSourceIsAcknowledged(boolean live) {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = live ? connectAll() : List.of();
        node.publishEvents("c0-1", 2);
        node.publishEvents("c1-1", 1);
        node.publishEvents("c0-2", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        node.publishEvents("c1-2", 1);
        streams = live ? streams : connectAll();

        acknowledge(streams, 0, 1);
        node.simulation.runFor(2 * SECOND_MICROS);
        assertThat(streams.get(0).offsets).containsExactly(1L, 2L, 4L);
        assertThat(streams.get(0).ackRequests).endsWith(2L);
        assertThat(streams.get(1).offsets).containsExactly(3L);
        assertThat(streams.get(1).position).as("the offset of its heartbeats").isEqualTo(4);
        assertThat(node.feed
                        .findLocal(KEY.withPartition(1))
                        .holder()
                        .connection()
                        .getStatus()
                        .hasAwaitedPartition())
                .isTrue();

        acknowledge(streams, 0, 2);
        assertThat(streams.get(1).offsets).containsExactly(3L, 5L, 6L);
        assertThat(streams.get(2).offsets).isEmpty();
    }

    @Test
    void keepsOrderThroughOmittedJoinsAndSplitsOfAPartitionWithNoConsumer() {
        node.createSubscription(HOLDS, CAUSAL);
        List<RecordingSink> streams = connectAll();
        streams.get(1).disconnect();
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        publishEvent(TestEvents.createSplit(createCall("c1-2"), 2, createCall("c1-3"), createCall("c1-4")));
        publishJoin("c2-1", "c1-4", "c2-2");
        node.publishEvents("c2-9", 1);
        node.publishEvents("c2-2", 1);
        assertThat(streams.get(2).offsets).containsExactly(5L);

        acknowledge(streams, 2, 5);
        RecordingSink reconnected = connect(2);
        assertThat(reconnected.offsets).isEmpty();
        acknowledge(streams, 0, 1);
        assertThat(reconnected.offsets).containsExactly(6L);
    }

    @Test
    void releasesAJoinWhenItsSourceIsAcknowledgedByCall() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-2", 1);
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        long epoch = streams.getFirst().consumerEpoch;

        assertThat(node.acknowledge(KEY.withPartition(0), new Acknowledgment.OfCalls(epoch, Map.of("c1-2", 1L))))
                .extracting("problem.code")
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        node.acknowledge(KEY.withPartition(0), new Acknowledgment.OfCalls(epoch, Map.of("c0-1", 1L)));
        assertThat(streams.get(1).offsets).containsExactly(3L);
    }

    @Test
    void findsAnEarlierSourceAfterABurstThatExceedsTheRecentPages() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        node.publishEvents("c2-1", 2000);
        publishJoin("c1-1", "c0-1", "c1-2");
        assertThat(node.getMetric("page_reads")).isPositive();
        assertThat(streams.get(1).offsets).isEmpty();

        acknowledge(streams, 0, 1);
        assertThat(streams.get(1).offsets).containsExactly(2002L);
    }

    @Test
    void acceptsEitherOrderForAnExistingSubscriptionWithOnePartition() {
        node.createSubscription(ALL);

        assertThat(node.<Subscription>waitForResult(callback -> node.submitToCore(
                        () -> node.feed.put(KEY, ALL, new Partitioning(1, /* causal= */ false), true, 1, callback))))
                .isInstanceOf(Result.Success.class);
    }

    @Test
    void neverWaitsInCallOrder() {
        node.createSubscription(ALL, CALL_ORDER);
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");

        assertThat(connect(1).offsets).containsExactly(2L);
    }

    @Test
    void pausesAtTheLimitOfUnacknowledgedCallsAndRequestsAcknowledgments() {
        node.createSubscription(HOLDS, CAUSAL);
        List<RecordingSink> streams = connectAll();
        IntStream.rangeClosed(1, 300).forEach(number -> node.publishEvents("c0-" + number, 1));
        RecordingSink stream = streams.getFirst();
        assertThat(stream.offsets).hasSizeLessThan(300).endsWith(stream.ackRequests.getLast());

        acknowledge(streams, 0, stream.ackRequests.getLast());
        assertThat(stream.offsets).isEqualTo(TestGateway.listOffsets(1, 300));
    }

    @Test
    void endsEveryPartitionOnASeekAndOnTheExpiryOfOne() {
        node.createSubscription(ALL, CALL_ORDER);
        node.publishEvents("c0-1", 4);
        List<RecordingSink> beforeSeek = connectAll();
        node.runOnCore(() -> node.feed.seek(KEY, 1, _ -> {}));
        assertThat(beforeSeek).extracting("supersededCause").containsOnly(FeedListener.Cause.SEEK);

        List<RecordingSink> streams = connectAll();
        assertThat(streams).extracting("afterOffset").containsOnly(1L);
        acknowledge(streams, 0, 4);
        node.feed.floorOffset = 2;
        node.simulation.runFor(SECOND_MICROS);
        assertThat(streams).extracting("closingProblem.code").containsOnly(ErrorCode.CURSOR_EXPIRED);
        assertThat(connect(0).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void forwardSeekOfOnePartitionSkipsOnlyItsUnacknowledgedEventsAndReleasesTheirJoin() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        node.publishEvents("c0-2", 1);
        node.publishEvents("c0-3", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        acknowledgeCalls(streams.getFirst(), Map.of("c0-3", 1L));

        node.runOnCore(() -> node.feed.seek(KEY.withPartition(0), 1, _ -> {}));

        assertThat(streams).extracting("supersededCause").containsExactly(FeedListener.Cause.SEEK, null, null);
        assertThat(streams.get(1).offsets).containsExactly(4L);
        assertThat(connect(0).offsets).containsExactly(2L);
    }

    @Test
    void holdsAJoinForASourceThatASeekOfItsPartitionReplays() {
        node.createSubscription(HOLDS, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        acknowledge(streams, 0, 1);

        node.runOnCore(() -> node.feed.seek(KEY.withPartition(0), 0, _ -> {}));
        publishJoin("c1-1", "c0-1", "c1-2");
        node.publishEvents("c1-2", 1);
        assertThat(streams.get(1).offsets).isEmpty();

        RecordingSink replay = connect(0);
        assertThat(replay.offsets).containsExactly(1L);
        acknowledge(List.of(replay), 0, 1);
        assertThat(streams.get(1).offsets).containsExactly(3L);
    }

    @Test
    void reportsOnlyThePartitionThatDoesNotAcknowledgeAsStalled() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        node.publishEvents("c1-1", 1);
        publishJoin("c1-2", "c0-1", "c1-3");
        publishJoin("c0-2", "c1-3", "c0-3");
        acknowledge(streams, 1, 2);
        for (int second = 0; second < 12; second++) {
            acknowledge(streams, 0, 0);
            node.simulation.runFor(SECOND_MICROS);
        }
        assertThat(listStatuses()).containsExactly("stalled: true", "awaited_partition: 0", "");

        acknowledge(streams, 0, 1);
        node.simulation.runFor(SECOND_MICROS);
        assertThat(listStatuses().getFirst()).isEqualTo("awaited_partition: 1");
    }

    @ParameterizedTest
    @ValueSource(ints = {SubscriptionKey.NO_PARTITION, 3})
    void refusesAMissingOrUnknownPartition(int partition) {
        node.createSubscription(ALL, CAUSAL);
        ErrorCode expected = partition == 3 ? ErrorCode.PARTITION_NOT_FOUND : ErrorCode.INVALID_REQUEST;
        RecordingSink running = connect(0);

        assertThat(connect(partition).refusal.code()).isEqualTo(expected);
        assertThat(node.acknowledge(
                        KEY.withPartition(partition), new Acknowledgment.ThroughOffset(running.consumerEpoch, 0)))
                .extracting("problem.code")
                .isEqualTo(expected);
        assertThat(running.hasEnded()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void holdsAJoinForAnAncestorWhoseDescendantIsAcknowledgedByCall(boolean live, boolean filtered) {
        node.createSubscription(filtered ? HOLDS : ALL, CAUSAL);
        List<RecordingSink> streams = live ? connectAll() : List.of();
        node.publishEvents("c0-1", 1);
        publishJoin("c0-1", "c0-2", "c0-3");
        publishEvent(TestEvents.createSplit(createCall("c0-3"), 2, createCall("c0-4"), createCall("c0-5")));
        node.publishEvents("c0-4", 1);
        publishJoin("c1-1", "c0-4", "c1-2");
        node.publishEvents("c1-2", 1);
        streams = live ? streams : connectAll();

        acknowledgeCalls(streams.getFirst(), Map.of("c0-3", 2L, "c0-4", 1L));
        assertThat(streams.get(1).offsets).isEmpty();

        acknowledgeCalls(streams.getFirst(), Map.of("c0-1", 1L));
        assertThat(streams.get(1).offsets).endsWith(6L);
    }

    @Test
    void holdsAJoinForTheOldestOfManyUnacknowledgedAncestors() {
        node = new TestGateway(1, DeliverySettings.createDefault());
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        Map<String, Long> descendants = new HashMap<>();
        for (int number = 2; number <= 100; number++) {
            publishJoin("c0-" + (number - 1), "c0-a" + number, "c0-" + number);
            descendants.put("c0-" + number, 1L);
        }
        publishJoin("c1-1", "c0-100", "c1-2");

        acknowledgeCalls(streams.getFirst(), descendants);
        assertThat(streams.get(1).offsets).isEmpty();

        acknowledgeCalls(streams.getFirst(), Map.of("c0-1", 1L));
        assertThat(streams.get(1).offsets).containsExactly(101L);
    }
}
