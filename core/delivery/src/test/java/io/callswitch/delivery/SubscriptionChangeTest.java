package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SubscriptionChangeTest extends PartitionFixture {
    private static final Filter SUPPORT =
            Filter.newBuilder().addQueues("support").build();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void appliesTheOldFilterUpToTheChangeAndTheNewOneAfterIt(boolean live) {
        node.createSubscription(SALES);
        RecordingSink stream = live ? node.connectConsumer() : null;
        node.publishEvents("sales", 1);
        node.publishEvents("support", 1);
        node.runOnCore(() -> {
            node.feed.applyOperation(
                    KEY,
                    Operation.newBuilder()
                            .setChange(Operation.Change.newBuilder().setFilter(SUPPORT)));
            node.feed.appendEvents(node.createEvents("support", 1));
        });
        stream = live ? stream : node.connectConsumer();
        node.simulation.runFor(2 * SECOND_MICROS);
        assertThat(stream.position).as("the offset of its heartbeats").isEqualTo(2);
        node.publishEvents("sales", 1);
        assertThat(stream.offsets).containsExactly(1L);
        assertThat(stream.ackRequests).containsExactly(2L);

        node.acknowledge(new Acknowledgment.ThroughOffset(stream.consumerEpoch, 2));
        assertThat(stream.closingProblem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.connectConsumer(1).offsets)
                .as("after a stored offset from before the change")
                .containsExactly(3L);
    }

    @Test
    void finishesForAConsumerThatAcknowledgesOnlyEvents() {
        node.createSubscription(SALES);
        RecordingSink stream = node.connectConsumer();
        node.publishEvents("sales", 1);
        node.publishEvents("support", 1);
        change(Operation.Change.newBuilder().setFilter(SUPPORT));
        node.simulation.runFor(3 * SECOND_MICROS);
        assertThat(node.feed.findLocal(KEY).ackedOffset()).isZero();

        node.acknowledge(new Acknowledgment.ThroughOffset(stream.consumerEpoch, 1));
        node.runUntil(stream::hasEnded);
        assertThat(node.feed.findLocal(KEY).filter()).isEqualTo(SUPPORT);
    }

    @Test
    void secondChangeKeepsTheOffsetOfTheFirstAndAChangeBackCancelsBoth() {
        node.createSubscription(SALES);
        RecordingSink stream = node.connectConsumer();
        node.publishEvents("sales", 1);
        change(Operation.Change.newBuilder().setFilter(SUPPORT));
        node.publishEvents("sales", 1);

        Subscription pending = change(Operation.Change.newBuilder().setPartitionCount(3));
        assertThat(pending.pendingChange())
                .extracting("afterOffset", "filter", "partitionCount")
                .containsExactly(1L, SUPPORT, 3);
        node.createSubscription(SALES);
        node.createSubscription(SUPPORT, CAUSAL);

        change(Operation.Change.newBuilder().setFilter(SALES).setPartitionCount(1));
        assertThat(stream.hasEnded()).isTrue();
        assertThat(node.connectConsumer(1).offsets).containsExactly(2L);
    }

    @Test
    void seekPastAPendingChangeFinishesIt() {
        node.createSubscription(ALL);
        node.publishEvents("c0-1", 1);
        change(Operation.Change.newBuilder().setPartitionCount(3));
        node.publishEvents("c1-1", 2);

        node.runOnCore(() -> node.feed.seek(KEY, 2, _ -> {}));
        assertThat(connect(1).offsets).containsExactly(3L);
    }

    @Test
    void refusesARemovedPartitionAndIgnoresALateAcknowledgmentOfAMovedCall() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c3-1", 1);
        change(Operation.Change.newBuilder().setPartitionCount(2));
        IntStream.range(0, 3).forEach(partition -> acknowledge(streams, partition, 1));

        assertThat(connect(2).refusal.code()).isEqualTo(ErrorCode.PARTITION_NOT_FOUND);
        acknowledgeCalls(streams.getFirst(), Map.of("c3-1", 1L));
    }

    @Test
    void letsAConsumerReconnectWhosePartitionIsRemovedRightAfterItsConnect() {
        node.createSubscription(ALL, CAUSAL);
        node.publishEvents("c0-1", 1);
        change(Operation.Change.newBuilder().setPartitionCount(2));
        node.feed.operationAfterConnect =
                () -> node.feed.applyOperation(KEY, Operation.newBuilder().setSeekOffset(1));

        RecordingSink stream = connect(2);

        assertThat(node.feed.findLocal(KEY).partitioning().count()).isEqualTo(2);
        assertThat(stream.supersededCause).isNull();
        assertThat(stream.closingProblem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    /** Each consumer stores the offset of its last event, acknowledges late, and resumes after the stored offset. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void deliversEachEventOnceThroughRandomChanges(long seed) {
        var random = new Random(seed);
        node.createSubscription(ALL);
        List<RecordingSink> allStreams = new ArrayList<>();
        Map<Integer, RecordingSink> streams = new HashMap<>();
        Map<Integer, Long> storedOffsets = new HashMap<>();
        List<Long> expectedOffsets = new ArrayList<>();
        Filter filter = ALL;
        for (int step = 0; step < 330; step++) {
            boolean active = step < 300;
            Subscription current = node.feed.findLocal(KEY);
            if (active && current.pendingChange() == null && random.nextInt(5) == 0) {
                filter = random.nextBoolean()
                        ? ALL
                        : Filter.newBuilder()
                                .addQueues("c" + random.nextInt(6) + "-1")
                                .build();
                change(Operation.Change.newBuilder().setFilter(filter).setPartitionCount(random.nextInt(1, 5)));
            }
            String callId = "c" + random.nextInt(6) + "-1";
            if (active) {
                node.publishEvents(callId, 1);
                if (filter.equals(ALL) || filter.getQueues(0).equals(callId)) {
                    expectedOffsets.add(node.feed.getEndOffset());
                }
            }
            for (int index = 0; index < node.feed.findLocal(KEY).partitioning().count(); index++) {
                RecordingSink stream = streams.get(index);
                if (stream == null || stream.hasEnded()) {
                    if (stream != null && !stream.offsets.isEmpty()) {
                        storedOffsets.put(index, stream.offsets.getLast());
                    }
                    var source = new StreamRequest.Durable(KEY.withPartition(index), new ConsumerIdentity("", 0));
                    Long stored = storedOffsets.get(index);
                    streams.put(
                            index,
                            node.openStream(source, stored == null ? OptionalLong.empty() : OptionalLong.of(stored)));
                    allStreams.add(streams.get(index));
                    assertThat(streams.get(index).refusal).isNull();
                } else if (!active || random.nextInt(3) == 0) {
                    node.acknowledge(
                            KEY.withPartition(index),
                            new Acknowledgment.ThroughOffset(stream.consumerEpoch, stream.position));
                }
            }
        }

        assertThat(allStreams).hasSizeGreaterThan(20);
        assertThat(allStreams.stream()
                        .flatMap(stream -> stream.offsets.stream())
                        .sorted())
                .isEqualTo(expectedOffsets);
    }

    private Subscription change(Operation.Change.Builder change) {
        Result<Subscription> result = node.waitForResult(
                callback -> node.submitToCore(() -> node.feed.change(KEY, change.build(), callback)));
        return ((Result.Success<Subscription>) result).value();
    }
}
