package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.ConsumerIdentity;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientBarriersTest extends PartitionFixture {
    @BeforeEach
    void activateFormat4() {
        node.environment.network().getFormats().raiseActiveFormat(4);
    }

    @Override
    RecordingSink connect(int partition) {
        return connectAfter(partition, OptionalLong.empty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void listsAJoinBeforeItsEventAndFreesItOnceItsSourceIsAcknowledgedByCall(boolean live) {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = live ? connectAll() : List.of();
        node.publishEvents("c0-2", 1);
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        node.publishEvents("c1-3", 1);
        streams = live ? streams : connectAll();
        RecordingSink stream = streams.get(1);

        assertThat(stream.offsets).containsExactly(3L, 4L);
        assertThat(stream.barrierLists.getLast().callIds()).containsExactly("c1-2");
        assertThat(stream.barrierLists.getLast().eventCount()).isZero();
        assertThat(streams.get(0).awaitedCallIds).containsExactly("c0-1");

        acknowledgeCalls(streams.get(0), Map.of("c0-1", 1L));
        assertThat(listDelayedCalls(stream)).isEmpty();
    }

    @Test
    void freesALaterJoinBeforeAnEarlierOne() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        node.publishEvents("c2-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        publishJoin("c1-3", "c2-1", "c1-4");

        acknowledge(streams, 2, 2);
        assertThat(listDelayedCalls(streams.get(1))).containsExactly("c1-2");
    }

    @Test
    void listsADescendantOfADelayedCallThroughAnOmittedJoin() {
        node.createSubscription(HOLDS, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        node.publishEvents("c1-2", 1);
        publishJoin("c1-3", "c1-2", "c1-4");
        node.publishEvents("c1-4", 1);

        assertThat(listDelayedCalls(streams.get(1))).containsExactly("c1-2", "c1-4");
    }

    @Test
    void listsTheTargetsOfALiveSplitOfADelayedCall() {
        List<RecordingSink> streams = startWithDelayedJoin();
        publishEvent(TestEvents.createSplit(createCall("c1-2"), 2, createCall("c1-3"), createCall("c1-4")));
        node.publishEvents("c1-4", 1);

        assertThat(listDelayedCalls(streams.get(1))).contains("c1-2", "c1-4");
    }

    @Test
    void stopsAtTheEndOfTheWindowUntilTheOldestBarrierIsCleared() {
        List<RecordingSink> streams = startWithDelayedJoin();
        IntStream.range(0, 100).forEach(_ -> node.publishEvents("c1-3", 5));
        assertThat(streams.get(1).offsets).hasSizeBetween(10, 400);

        acknowledge(streams, 0, 1);
        assertThat(streams.get(1).offsets).isEqualTo(TestGateway.listOffsets(2, 502));
    }

    @Test
    void resumedStreamListsTheCallsOfItsEarlierConnectionAndOpensNoSecondWindow() {
        List<RecordingSink> streams = startWithDelayedJoin();
        RecordingSink resumed = connectAfter(1, OptionalLong.of(2));
        node.publishEvents("c1-3", 1);
        assertThat(resumed.barrierLists).extracting("callIds").containsOnly(List.of("c1-2"));
        assertThat(resumed.offsets).isEmpty();

        acknowledge(streams, 0, 1);
        assertThat(listDelayedCalls(resumed)).isEmpty();
        assertThat(resumed.offsets).containsExactly(3L);
    }

    @Test
    void resumedStreamFreesACallThatWasClearedWhileItWasDisconnected() {
        List<RecordingSink> streams = startWithDelayedJoin();
        streams.get(1).disconnect();
        acknowledge(streams, 0, 1);

        assertThat(connectAfter(1, OptionalLong.of(2)).barrierLists)
                .containsExactly(new RecordingSink.BarrierList(List.of(), 2, 0));
    }

    @Test
    void fullScannerFreesOnlyTheCallsThatItHasReached() {
        node.createSubscription(HOLDS, CAUSAL);
        IntStream.rangeClosed(1, 300).forEach(number -> node.publishEvents("c0-" + number, 1));
        RecordingSink source = connect(0);
        RecordingSink resumed = connectAfter(1, OptionalLong.of(300));
        assertThat(resumed.barrierLists.getLast().completeOffset()).isBetween(1L, 299L);

        acknowledge(List.of(source), 0, source.ackRequests.getLast());
        assertThat(resumed.barrierLists.getLast().completeOffset()).isEqualTo(300);
    }

    @Test
    void freesACallOnceAFullSocketIsWritable() {
        List<RecordingSink> streams = startWithDelayedJoin();
        streams.get(1).drainBuffer(0);
        acknowledge(streams, 0, 1);
        assertThat(listDelayedCalls(streams.get(1))).containsExactly("c1-2");

        streams.get(1).drainBuffer(Long.MAX_VALUE);
        node.runBriefly();
        assertThat(listDelayedCalls(streams.get(1))).isEmpty();
    }

    @Test
    void reportsAConsumerThatDelaysACallAsWaitingAndNotAsStalled() {
        List<RecordingSink> streams = startWithDelayedJoin();
        acknowledge(streams, 1, 1);
        node.simulation.runFor(12 * SECOND_MICROS);

        assertThat(listStatuses()).containsExactly("stalled: true", "awaited_partition: 0", "");
    }

    @Test
    void waitsAtABarrierAndListsNoCallBeforeFormat4() {
        node = new TestGateway();
        List<RecordingSink> streams = startWithDelayedJoin();
        assertThat(streams.get(1).offsets).isEmpty();

        acknowledge(streams, 0, 1);
        assertThat(streams.get(1).offsets).containsExactly(2L);
        assertThat(streams.get(1).barrierLists).extracting("callIds").containsOnly(List.of());
    }

    /** Offset 2 starts the call c1-2, and waits for offset 1 of partition 0. */
    private List<RecordingSink> startWithDelayedJoin() {
        node.createSubscription(ALL, CAUSAL);
        List<RecordingSink> streams = connectAll();
        node.publishEvents("c0-1", 1);
        publishJoin("c1-1", "c0-1", "c1-2");
        return streams;
    }

    private RecordingSink connectAfter(int partition, OptionalLong afterOffset) {
        return node.openStream(
                new StreamRequest.Durable(
                        KEY.withPartition(partition), new ConsumerIdentity("", 0), /* clientBarriers= */ true),
                afterOffset);
    }

    private static List<String> listDelayedCalls(RecordingSink stream) {
        return stream.barrierLists.getLast().callIds();
    }
}
