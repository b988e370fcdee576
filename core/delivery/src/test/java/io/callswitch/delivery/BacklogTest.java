package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts the work of one loop whose streams are behind. */
class BacklogTest {
    private static final int AGENT_COUNT = 500;

    private TestGateway node = new TestGateway(1, DeliverySettings.createDefault());

    @Test
    void keepsItsStreamsLiveThroughABurstAndWritesLessOften() {
        List<RecordingSink> sinks = startAgentStreams(0);
        node.runBriefly();
        publishAgentEvents(200);

        assertThat(node.getMetric("live_streams")).isEqualTo(AGENT_COUNT);
        assertEachHasItsEvents(sinks, 200);
        assertThat(node.getMetric("writes")).isLessThanOrEqualTo(AGENT_COUNT);
    }

    @Test
    void readsABacklogOnceForAllFiltersAndWritesItInFewBatches() {
        publishAgentEvents(200);
        long byteCount =
                node.feed.events.stream().mapToLong(Event::getSerializedSize).sum();
        node.simulation.runFor(10 * TestGateway.SECOND_MICROS);
        publishAgentEvents(1);

        List<RecordingSink> sinks = startAgentStreams(0);
        node.runUntil(() -> node.getMetric("live_streams") == AGENT_COUNT);

        assertEachHasItsEvents(sinks, 201);
        assertThat(node.getMetric("writes")).isLessThanOrEqualTo(2.0 * AGENT_COUNT);
        assertThat(node.getMetric("page_reads"))
                .isBetween(
                        1.0,
                        1.1
                                * (double) byteCount
                                / DeliverySettings.createDefault().pageBytes());
    }

    @Test
    void spendsMostOfItsTimeOnTheOneScanThatServesScatteredStreams() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 60_000);
        Filter rare = Filter.newBuilder().addQueues("support").build();
        for (int index = 0; index < 32; index++) {
            startStream(rare, index < 24 ? 0 : 5_000L * (index - 23));
        }

        node.runUntil(() -> node.getMetric("live_streams") == 32);

        assertThat(node.getMetric("page_reads") / countPages(0)).isBetween(1.0, 1.4);
    }

    @Test
    void servesTheLastSecondsFromMemory() {
        publishAgentEvents(10);
        node.simulation.runFor(3 * TestGateway.SECOND_MICROS);
        publishAgentEvents(1);
        node.feed.readsStalled = true;

        List<RecordingSink> sinks = startAgentStreams(0);
        node.runBriefly();

        assertEachHasItsEvents(sinks, 11);
    }

    @Test
    void sendsALiveEventWhileTheLastWritesOfAStormContinue() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 10);
        RecordingSink live = startStream(ALL, 10);
        node.runBriefly();
        List<RecordingSink> storm =
                Stream.generate(() -> startStream(SALES, 0)).limit(30).toList();
        node.runUntil(() -> storm.stream().anyMatch(sink -> sink.position > 0));

        node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 1)));
        node.runUntil(() -> live.position == 11);

        assertThat(storm).anyMatch(sink -> sink.position == 0);
        node.runBriefly();
        assertThat(storm).allSatisfy(sink -> assertThat(sink.offsets).isEqualTo(listOffsets(1, 11)));
    }

    @Test
    void finishesAShortLagBesideManyLongOnes() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 30_000);
        List<RecordingSink> replays =
                Stream.generate(() -> startStream(SALES, 0)).limit(30).toList();
        RecordingSink recent = startStream(SALES, 29_000);

        node.runUntil(() -> recent.position == 30_000);

        assertThat(replays).allSatisfy(sink -> assertThat(sink.position).isLessThan(3000));
    }

    /** The replays select few events, so each of their steps exceeds a turn. From a lag of 27,000, the recent stream's group is also minor. */
    @ParameterizedTest
    @ValueSource(ints = {10_000, 40_000})
    void givesAShortLagMostOfTheTime(int lagEventCount) {
        List<Event> events = IntStream.range(0, 200_000)
                .mapToObj(index -> node.createEvents(index % 100 == 0 ? "support" : "sales", 1)
                        .getFirst())
                .toList();
        node.runOnCore(() -> node.feed.appendEvents(events));
        Filter rare = Filter.newBuilder().addQueues("support").build();
        List<RecordingSink> replays =
                Stream.generate(() -> startStream(rare, 0)).limit(60).toList();
        RecordingSink recent = startStream(ALL, 200_000 - lagEventCount);

        node.runUntil(() -> recent.position == 200_000);

        assertThat(replays).allSatisfy(sink -> assertThat(sink.position).isLessThan(160_000));
    }

    /** The feed grows by one event for each two that the loop reads, so a group with a third of the time falls further behind. */
    @Test
    void catchesUpWithLittleMoreCapacityThanTheFeedsRate() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 20_000);
        startStream(SALES, 20_000);
        Filter rare = Filter.newBuilder().addQueues("support").build();
        IntStream.range(0, 10).forEach(index -> startStream(rare, 1000L * index));

        for (int count = 0; count < 1500 && node.getMetric("live_streams") < 11; count++) {
            double pageCount = 2 * countPages(20_000);
            node.runUntil(() -> node.getMetric("page_reads") > pageCount || node.getMetric("live_streams") == 11);
            long endOffset = node.feed.events.size() + 50L;
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 50)));
            node.runUntil(() -> node.feed.events.size() == endOffset);
        }

        assertThat(node.getMetric("live_streams")).isEqualTo(11);
    }

    @Test
    void preparesTheNextPagesOfAnUnfilteredStreamWhileItsSocketIsFull() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 5000);
        RecordingSink sink =
                node.startStream(new StreamRequest(new StreamRequest.Ephemeral(ALL), OptionalLong.of(4550)), 1);
        List<Long> encodedOffsets = new ArrayList<>();
        PageEncoder encoder = sink.encoder;
        sink.encoder = events -> {
            events.forEach(event -> encodedOffsets.add(event.getOffset()));
            return encoder.encodeEvents(events);
        };
        node.runBriefly();
        assertThat(sink.position).isLessThan(4700);
        assertThat(encodedOffsets).contains(sink.position + 100);

        sink.drainBuffer(Long.MAX_VALUE);
        node.runBriefly();

        assertThat(sink.offsets).isEqualTo(listOffsets(4551, 5000));
        assertThat(encodedOffsets).doesNotHaveDuplicates();
    }

    @Test
    void limitsTheWorkOfManyShortLagsTogether() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 60_000);
        Filter rare = Filter.newBuilder().addQueues("support").build();
        IntStream.range(0, 32).forEach(index -> startStream(rare, index < 16 ? 0 : 30_000 + 900L * index));

        node.runUntil(() -> node.getMetric("live_streams") == 32);

        assertThat(node.getMetric("page_reads") / countPages(0)).isBetween(1.0, 2.2);
    }

    @Test
    void rendersStoredEventsOnceForFilteredAndUnfilteredStreams() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 2000);
        RecordingSink unfiltered = startStream(ALL, 0);
        RecordingSink filtered = startStream(SALES, 0);
        node.runUntil(() -> node.getMetric("live_streams") == 2);

        assertThat(filtered.offsets).isEqualTo(unfiltered.offsets).hasSize(2000);
        assertThat(filtered.writes.getFirst().getFirst().getJson())
                .isSameAs(unfiltered.writes.getFirst().getFirst().getJson());
    }

    @Test
    void passesAnEventThatIsLargerThanTheCache() {
        DeliverySettings settings = DeliverySettings.createSmall();
        node = new TestGateway(1, settings);
        node.publishEvents("sales", 10);
        node.publishEvents("q".repeat(settings.pageCacheBytes()), 1);
        node.publishEvents("sales", 2000);

        RecordingSink sink = startStream(ALL, 0);
        node.runUntil(() -> sink.position == 2011);

        assertThat(sink.offsets).isEqualTo(listOffsets(1, 2011));
    }

    @Test
    void replayOfOneCallReadsOnlyThePagesWithItsEvents() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        for (int sequence = 1; sequence <= 3; sequence++) {
            node.publishEvents("sales", 5000);
            Event event =
                    TestEvents.createEvent(TestEvents.createCall("c9-zzzz", "support"), sequence, EventType.LEG_HELD);
            node.runOnCore(() -> node.feed.appendEvents(List.of(event)));
        }
        node.publishEvents("sales", 5000);

        RecordingSink sink =
                startStream(Filter.newBuilder().addCallIds("c9-zzzz").build(), 0);
        node.runUntil(() -> node.getMetric("live_streams") == 1);

        assertThat(sink.offsets).containsExactly(5001L, 10_002L, 15_003L);
        assertThat(node.getMetric("page_reads")).isLessThan(10);
    }

    @Test
    void reportsTheGrowthOfABacklogButNotItsLength() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 5000);
        node.feed.readsStalled = true;
        startStream(SALES, 0);
        node.runBriefly();
        assertThat(node.gateway.getDeliveredOffset()).isEqualTo(5000);

        node.publishEvents("sales", 100);
        assertThat(node.gateway.getDeliveredOffset()).isEqualTo(5000);

        IntStream.range(0, 10).forEach(_ -> startStream(SALES, 5100));
        node.runBriefly();
        assertThat(node.gateway.getDeliveredOffset())
                .as("with one stream in eleven behind")
                .isEqualTo(5100);
    }

    @Test
    void timesOnlyTheEventsForWhichALaggingStreamHasWaited() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        node.publishEvents("sales", 5000);
        double previousCount = node.getMetric("latency_seconds_count");
        RecordingSink sink = startStream(SALES, 0);
        node.runUntil(() -> sink.position > 0);

        node.publishEvents("sales", 100);

        assertThat(sink.position).isEqualTo(5100);
        assertThat(node.getMetric("latency_seconds_count") - previousCount).isEqualTo(100);
    }

    @Test
    void refusesNewStreamsWhileItsLiveOnesAreLate() {
        node = new TestGateway(1, DeliverySettings.createSmall());
        RecordingSink live = startStream(SALES, 0);
        node.runBriefly();
        node.feed.readsStalled = true;
        node.publishEvents("sales", 2000);
        node.runBriefly();

        RecordingSink refused = startStream(SALES, 2000);
        node.runBriefly();

        assertThat(refused.refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(live.hasEnded()).isFalse();
        assertThat(node.gateway.getDeliveredOffset()).isZero();
    }

    @Test
    void sendsSeveralStepsOfLiveEventsInOneCycle() {
        RecordingSink sink = startStream(ALL, 0);
        node.runBriefly();
        List<Event> events = node.createEvents("sales", 50_000);

        node.submitToCore(() -> node.feed.appendEvents(events));
        node.runUntil(() -> sink.position > 0);

        assertThat(sink.position).isEqualTo(events.size());
        assertThat(sink.writes).hasSizeGreaterThan(1);
    }

    /** Returns the size of the events after {@code afterOffset}, in pages of the small settings. */
    private double countPages(long afterOffset) {
        long byteCount = node.feed.events.stream()
                .skip(afterOffset)
                .mapToLong(Event::getSerializedSize)
                .sum();
        return (double) byteCount / DeliverySettings.createSmall().pageBytes();
    }

    private static void assertEachHasItsEvents(List<RecordingSink> sinks, int eventsPerAgent) {
        for (int agent = 0; agent < AGENT_COUNT; agent++) {
            assertThat(sinks.get(agent).offsets)
                    .isEqualTo(LongStream.iterate(agent + 1, offset -> offset + AGENT_COUNT)
                            .limit(eventsPerAgent)
                            .boxed()
                            .toList());
        }
    }

    private void publishAgentEvents(int eventsPerAgent) {
        List<Event> events = IntStream.range(0, eventsPerAgent * AGENT_COUNT)
                .mapToObj(index -> TestEvents.createEvent(
                        TestEvents.createCall("c" + index, "sales", "a" + index % AGENT_COUNT), 1, EventType.LEG_HELD))
                .toList();
        node.runOnCore(() -> node.feed.appendEvents(events));
    }

    private List<RecordingSink> startAgentStreams(long afterOffset) {
        return IntStream.range(0, AGENT_COUNT)
                .mapToObj(agent ->
                        startStream(Filter.newBuilder().addAgentIds("a" + agent).build(), afterOffset))
                .toList();
    }

    private RecordingSink startStream(Filter filter, long afterOffset) {
        return new RecordingSink(
                node.gateway.getLoops().getFirst(),
                new StreamRequest(new StreamRequest.Ephemeral(filter), OptionalLong.of(afterOffset)),
                Long.MAX_VALUE);
    }
}
