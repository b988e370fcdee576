package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.subscription.Acknowledger;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.EventType;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AcknowledgerTest {
    private final TestGateway node = new TestGateway();
    private final DeliveryLoop loop = node.gateway.getLoops().getFirst();
    private final List<Result<Subscription>> results = new ArrayList<>();
    private final Consumer<Result<Subscription>> callback = results::add;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void mergesOneAcknowledgmentPerEventAndAnswersEach(boolean byCall) {
        node.publishEvents("sales", 2000);
        long epoch = openSubscription(TestGateway.KEY, TestGateway.ALL);

        sendAcknowledgments(LongStream.rangeClosed(1, 2000)
                .<Acknowledgment>mapToObj(offset -> byCall
                        ? new Acknowledgment.OfCalls(epoch, Map.of("sales", offset))
                        : new Acknowledgment.ThroughOffset(epoch, offset))
                .toList());

        assertThat(results).hasSize(2000).allMatch(Result.Success.class::isInstance);
        assertThat(results.getLast().map(Subscription::ackedOffset)).isEqualTo(Result.of(2000L));
        assertThat(node.getMetric("ack_saves")).isEqualTo(2);
    }

    @Test
    void failsOnlyTheInvalidOnesOfMergedAcknowledgments() {
        node.publishEvents("sales", 10);
        long epoch = openSubscription(TestGateway.KEY, TestGateway.ALL);

        sendAcknowledgments(LongStream.of(1, 2, 3, 99, 4, 10, 5)
                .<Acknowledgment>mapToObj(
                        offset -> new Acknowledgment.ThroughOffset(offset == 10 ? epoch + 1 : epoch, offset))
                .toList());

        assertThat(results)
                .map(Result.Success.class::isInstance)
                .containsExactly(true, true, true, false, true, false, true);
        assertThat(results.getLast().map(Subscription::ackedOffset)).isEqualTo(Result.of(5L));
    }

    @Test
    void doesNotCountExcludedEventsAgainstTheLimitAboveTheCursor() {
        node.feed.maxAckedOffsets = 4;
        long epoch = openSubscription(
                TestGateway.KEY, Filter.newBuilder().addTypes("leg.hangup").build());
        publishHangup("support", 1);
        node.publishEvents("sales", 100);
        publishHangup("sales", 101);

        Result<Subscription> result = node.acknowledge(new Acknowledgment.OfCalls(epoch, Map.of("sales", 101L)));

        assertThat(result.map(Subscription::ackedOffsetsAboveCursor)).isEqualTo(Result.of(LongList.of(102)));
    }

    @Test
    void doesNotCountEventsThatTheCursorPassesAgainstThatLimit() {
        node.feed.maxAckedOffsets = 4;
        long epoch = openSubscription(TestGateway.KEY, TestGateway.SALES);
        node.publishEvents("support", 1);
        node.publishEvents("sales", 100);

        Result<Subscription> result = node.acknowledge(new Acknowledgment.OfCalls(epoch, Map.of("sales", 100L)));

        assertThat(result.map(Subscription::ackedOffset)).isEqualTo(Result.of(101L));
    }

    @Test
    void limitsTheRateOfSavesAndServesAnotherApplicationInTurn() {
        for (int index = 0; index < 7000; index++) {
            var key = new SubscriptionKey("desktops", "agent-" + index);
            var acknowledgment = new Acknowledgment.ThroughOffset(openSubscription(key, TestGateway.ALL), 0);
            loop.getScheduler().execute(() -> loop.acknowledge(key, acknowledgment, callback));
        }

        Result<Subscription> result = node.waitForResult(onSaved -> loop.getScheduler()
                .execute(() -> loop.acknowledge(
                        TestGateway.KEY,
                        new Acknowledgment.ThroughOffset(openSubscription(TestGateway.KEY, TestGateway.ALL), 0),
                        onSaved)));

        assertThat(result).isInstanceOf(Result.Success.class);
        assertThat(results).hasSizeLessThan(Acknowledger.BURST_SAVE_COUNT + Acknowledger.SAVES_PER_SECOND / 5);
        node.runUntil(() -> results.size() == 7000);
    }

    @Test
    void readsFloodingSocketsAtALimitedRateAndAnotherApplicationInTurn() {
        int readBytes = 64 << 10;
        List<FloodingSocket> sockets = IntStream.range(0, 1000)
                .mapToObj(_ -> new FloodingSocket("desktops", readBytes))
                .toList();
        var other = new FloodingSocket("crm", 50);
        node.simulation.runFor(2 * TestGateway.SECOND_MICROS);

        long byteCount = sockets.stream().mapToLong(socket -> socket.readCount).sum() * readBytes;
        long expectedBytes = 2 * TestGateway.SECOND_MICROS * ReadThrottle.BYTES_PER_MICROSECOND;
        assertThat(byteCount).isBetween(expectedBytes / 2, expectedBytes + 2L * readBytes);
        assertThat(other.readCount).isGreaterThan(50);
    }

    /** Always has input. */
    private final class FloodingSocket {
        final String application;
        final int readBytes;
        int readCount;

        FloodingSocket(String application, int readBytes) {
            this.readBytes = readBytes;
            this.application = application;
            scheduleRead();
        }

        private void scheduleRead() {
            loop.getScheduler()
                    .execute(() -> loop.getReadThrottle().submitRead(application, () -> {
                        readCount++;
                        scheduleRead();
                        return readBytes;
                    }));
        }
    }

    /** Returns the epoch. */
    private long openSubscription(SubscriptionKey key, Filter filter) {
        var put = Operation.Put.newBuilder()
                .setFilter(filter)
                .setStartEarliest(true)
                .setApplicationQuota(Integer.MAX_VALUE)
                .setClusterQuota(Integer.MAX_VALUE);
        node.feed.applyOperation(key, Operation.newBuilder().setPut(put));
        node.feed.applyOperation(key, Operation.newBuilder().setConnect(Operation.Connect.getDefaultInstance()));
        return node.feed.findLocal(key).consumerEpoch();
    }

    private void publishHangup(String callId, long sequence) {
        node.runOnCore(() -> node.feed.appendEvents(
                List.of(TestEvents.createEvent(TestEvents.createCall(callId, ""), sequence, EventType.LEG_HANGUP))));
    }

    private void sendAcknowledgments(List<Acknowledgment> acknowledgments) {
        loop.getScheduler()
                .execute(() -> acknowledgments.forEach(
                        acknowledgment -> loop.acknowledge(TestGateway.KEY, acknowledgment, callback)));
        node.runBriefly();
    }
}
