package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static io.callswitch.delivery.TestGateway.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.fanout.FanOut;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Event;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoadTest {
    private static final DeliverySettings SETTINGS = DeliverySettings.createSmall();

    private TestGateway node = new TestGateway(1, SETTINGS);

    @Test
    void givesStreamsWithEqualFiltersTheSameList() {
        List<RecordingSink> sinks = startStreams(3, SALES, Long.MAX_VALUE);
        node.runBriefly();
        node.publishEvents("sales", 5);

        List<FeedEvent> events = sinks.getFirst().writes.getFirst();
        assertThat(events).hasSize(5);
        assertThat(sinks.get(2).writes.getFirst()).isSameAs(events);
        assertThat(sinks.get(1).writes.getFirst().getFirst().getJson())
                .as("JSON on the other loop")
                .isSameAs(events.getFirst().getJson());
    }

    @Test
    void encodesALargeLivePageOnceForAllLoops() {
        List<RecordingSink> sinks = startStreams(2, ALL, Long.MAX_VALUE);
        node.runBriefly();

        node.publishEvents("sales", 12);

        assertThat(sinks.getFirst().encodedPages)
                .singleElement()
                .isSameAs(sinks.getLast().encodedPages.getFirst());
    }

    @Test
    void catchesUpOnALoopWhoseEveryCycleHasAFullFanOut() {
        // The whole backlog stays recent, so that only the budget limits the reader.
        node = new TestGateway(
                1,
                new DeliverySettings(
                        SETTINGS.maxStreams(),
                        SETTINGS.maxStartingStreams(),
                        SETTINGS.pageBytes(),
                        SETTINGS.stepBytes(),
                        /* recentBytes= */ Integer.MAX_VALUE,
                        SETTINGS.pageCacheBytes(),
                        SETTINGS.turnMicros(),
                        SETTINGS.pauseAckedOffsets(),
                        SETTINGS.maxPendingQueries(),
                        SETTINGS.maxResponseBytes()));
        node.publishEvents("sales", 1000);
        RecordingSink sink = startStreams(1, ALL, Long.MAX_VALUE).getFirst();
        FanOut fanOut = node.gateway.getLoops().getFirst().getFanOut();

        while (node.feed.events.size() < 20_000 && node.getMetric("live_streams") == 0) {
            int endOffset = node.feed.events.size();
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 60)));
            node.runUntil(() -> node.feed.events.size() > endOffset && fanOut.getOffset() >= endOffset - 60);
        }

        assertThat(node.getMetric("live_streams")).isEqualTo(1);
        assertThat(sink.offsets).isEqualTo(listOffsets(1, sink.position));
    }

    @Test
    void writesEachCommitOnceToEachStreamWithNoDelay() {
        List<RecordingSink> sinks = startStreams(10, ALL, Long.MAX_VALUE);
        node.runBriefly();
        for (int commitCount = 1; commitCount <= 500; commitCount++) {
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 3)));
            node.simulation.runFor(1000);
            assertThat(node.getMetric("writes")).isEqualTo(10 * commitCount);
        }

        assertThat(sinks).allSatisfy(sink -> assertThat(sink.offsets).isEqualTo(listOffsets(1, 1500)));
    }

    @Test
    void resumesABrieflyBlockedStreamFromMemoryAtAHighRate() {
        RecordingSink sink = startStreams(1, ALL, Long.MAX_VALUE).getFirst();
        node.runBriefly();
        int commitCount = 1300;

        for (int millis = 0; millis < commitCount; millis++) {
            sink.drainBuffer(millis >= 1100 && millis < 1200 ? 0 : Long.MAX_VALUE);
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 3)));
            node.simulation.runFor(1000);
        }

        assertThat(sink.offsets).isEqualTo(listOffsets(1, 3L * commitCount));
        assertThat(node.getMetric("blocks")).isPositive();
        assertThat(node.getMetric("page_reads")).isZero();
    }

    @Test
    void runsNoFanOutWithNoStream() {
        node.publishEvents("sales", 102);

        assertThat(node.getMetric("fan_outs")).isZero();
        assertThat(node.getMetric("latency_seconds_count")).isEqualTo(102);
        assertThat(node.streamEvents(ALL, 101).offsets).containsExactly(102L);
    }

    @Test
    void admitsTheLimitOfTheWholeGatewayOnOneLoop() {
        node.publishEvents("sales", 300);
        var request = new StreamRequest(new StreamRequest.Ephemeral(ALL), OptionalLong.of(0));
        List<RecordingSink> sinks = IntStream.rangeClosed(0, SETTINGS.maxStartingStreams())
                .mapToObj(_ -> new RecordingSink(node.gateway.getLoops().getFirst(), request, Long.MAX_VALUE))
                .toList();
        node.runBriefly();

        assertThat(sinks).filteredOn(sink -> sink.ready).hasSize(SETTINGS.maxStartingStreams());
    }

    @Test
    void servesLiveStreamsFirstAndCatchUpReadersInTurn() {
        node.publishEvents("sales", 20_000);
        RecordingSink live = node.streamEvents(ALL, 20_000);
        List<RecordingSink> readers = LongStream.range(0, 12)
                .mapToObj(index -> node.startStream(
                        new StreamRequest(new StreamRequest.Ephemeral(ALL), OptionalLong.of(index * 1500)),
                        Long.MAX_VALUE))
                .toList();
        node.runUntil(() -> readers.stream().anyMatch(reader -> reader.offsets.size() >= 2000));
        node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 1)));
        node.runUntil(() -> !live.offsets.isEmpty());

        assertThat(readers)
                .allSatisfy(reader -> assertThat(reader.offsets.size()).isBetween(250, 2500));
    }

    @Test
    void letsReadersCatchUpWhenEqualSharesWouldBeSlowerThanTheFeed() {
        node.publishEvents("support", 30_000);
        for (int index = 0; index < 30; index++) {
            node.startStream(
                    new StreamRequest(new StreamRequest.Ephemeral(SALES), OptionalLong.of(index * 1000L)),
                    Long.MAX_VALUE);
        }
        for (int step = 0; step < 20_000 && node.getMetric("live_streams") < 4; step++) {
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("support", 16)));
            node.simulation.runFor(1000);
        }

        assertThat(node.getMetric("live_streams")).isGreaterThanOrEqualTo(4);
    }

    @Test
    void admitsAReconnectStormUpToTheLimitAndReadsItsBacklogOncePerLoop() {
        node.publishEvents("sales", 300);
        long pageCount =
                node.feed.events.stream().mapToLong(Event::getSerializedSize).sum() / SETTINGS.pageBytes() + 1;
        List<RecordingSink> sinks = startStreams(100, ALL, Long.MAX_VALUE);
        node.runUntil(() -> sinks.stream().allMatch(sink -> sink.hasEnded() || sink.position == 300));

        assertThat(sinks).filteredOn(sink -> sink.ready).hasSize(SETTINGS.maxStartingStreams());
        assertThat(sinks).filteredOn(sink -> !sink.ready).allMatch(sink -> sink.refusal.code() == ErrorCode.OVERLOADED);
        assertThat(node.getMetric("page_reads")).isLessThanOrEqualTo(2.0 * pageCount);
        assertThat(node.streamEvents(ALL, 0).offsets).hasSize(300);
    }

    @Test
    void mergesReadersThatAreSpreadOverABacklogIntoOneScan() {
        node.publishEvents("support", 30_000);
        long pageCount =
                node.feed.events.stream().mapToLong(Event::getSerializedSize).sum() / SETTINGS.pageBytes();
        for (int index = 0; index < 30; index++) {
            node.startStream(
                    new StreamRequest(new StreamRequest.Ephemeral(SALES), OptionalLong.of(index * 1000L)),
                    Long.MAX_VALUE);
        }
        node.runUntil(() -> node.getMetric("live_streams") == 30);

        // Separate scans would read the backlog 7.5 times on each of the two loops.
        assertThat(node.getMetric("page_reads") / 2 / pageCount).isLessThan(3);
    }

    @Test
    void admitsAnotherApplicationAndGivesItsReaderAnEqualShare() {
        var eventCounts = IntStream.rangeClosed(1, 8)
                .map(this::countReplayedEventsBesideAnotherReader)
                .summaryStatistics();

        // With equal shares per stream, the replays would have received 16,000 events on each loop.
        assertThat(eventCounts.getMax()).isLessThan(10_000);
    }

    private int countReplayedEventsBesideAnotherReader(int seed) {
        node = new TestGateway(seed, SETTINGS);
        node.publishEvents("sales", 40_000);
        List<RecordingSink> replays = LongStream.rangeClosed(0, SETTINGS.maxStartingStreams())
                .mapToObj(index -> startReplay("archive", index * 1000))
                .toList();
        RecordingSink other = startReplay("crm", 35_000);
        node.runUntil(() -> other.hasEnded() || other.offsets.size() >= 1000);

        assertThat(replays)
                .filteredOn(RecordingSink::hasEnded)
                .singleElement()
                .matches(sink -> sink.refusal.detail().contains("archive"));
        assertThat(other.hasEnded()).isFalse();
        return replays.stream().mapToInt(sink -> sink.offsets.size()).sum();
    }

    @Test
    void isBusyOnlyWhileManyStreamsCatchUp() {
        node.publishEvents("sales", 300);
        DeliveryLoop loop = node.gateway.getLoops().getFirst();
        var request = new StreamRequest(new StreamRequest.Ephemeral(ALL), OptionalLong.of(0));
        List<RecordingSink> sinks = IntStream.range(0, 30)
                .mapToObj(_ -> new RecordingSink(loop, request, Long.MAX_VALUE))
                .toList();
        node.runUntil(() -> sinks.stream().allMatch(sink -> sink.position > 0));
        assertThat(loop.isBusy()).isTrue();

        node.runUntil(() -> node.getMetric("live_streams") == sinks.size());
        node.runBriefly();
        assertThat(loop.isBusy()).isFalse();
    }

    @Test
    void refusesStreamsPastTheLimit() {
        for (int index = 0; index < SETTINGS.maxStreams(); index++) {
            assertThat(node.streamEvents(ALL, 0).ready).isTrue();
        }

        assertThat(node.streamEvents(ALL, 0).refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void losesNothingWhenALoopFallsBehindTheFeed() {
        RecordingSink sink = node.streamEvents(ALL, 0);
        node.publishEvents("sales", 2000);

        assertThat(node.getMetric("page_reads")).isPositive();
        assertThat(sink.offsets).isEqualTo(listOffsets(1, 2000));
    }

    @Test
    void retainsNoEventsForConsumersThatNeverRead() {
        int bufferCapacity = 4096;
        List<RecordingSink> blocked = startStreams(20, ALL, bufferCapacity);
        RecordingSink observer = node.streamEvents(ALL, 0);
        List<WeakReference<FeedEvent>> references = new ArrayList<>();
        for (int iteration = 0; iteration < 1000; iteration++) {
            node.publishEvents("sales", 20);
            observer.writes.forEach(events -> events.forEach(event -> references.add(new WeakReference<>(event))));
            observer.writes.clear();
        }
        System.gc();

        assertThat(references).hasSize(20_000);
        assertThat(references.stream()
                        .filter(reference -> !reference.refersTo(null))
                        .count())
                .isLessThan(200);
        assertThat(blocked).allSatisfy(sink -> assertThat(sink.bufferedBytes).isLessThan(2L * bufferCapacity));
        assertThat(blocked).allSatisfy(sink -> assertThat(sink.heartbeats).isEmpty());
        assertThat(node.getMetric("blocked_streams")).isEqualTo(20);
        assertThat(node.getMetric("page_reads")).isZero();
    }

    @Test
    void freesCachedPagesAfterACatchUp() {
        node.publishEvents("sales", 3000);
        RecordingSink sink = node.streamEvents(ALL, 0);
        node.runUntil(() -> sink.position == 3000);
        assertThat(node.getMetric("cached_bytes")).isBetween(1.0, (double) SETTINGS.pageCacheBytes());

        node.simulation.runFor(5 * SECOND_MICROS);
        assertThat(node.getMetric("cached_bytes")).isZero();
    }

    @Test
    void readsABacklogForManyApplicationsAboutAsOftenAsForOne() {
        assertThat(countPageReads(SETTINGS.maxStartingStreams())).isLessThan(1.5 * countPageReads(1));
    }

    @Test
    void refusesLargeFiltersOnlyToTheApplicationThatHasUsedItsBudget() {
        node = new TestGateway(1, DeliverySettings.createDefault());
        List<String> values =
                IntStream.range(0, 1000).mapToObj(index -> "value-" + index).toList();
        Filter filter =
                Filter.newBuilder().addAllAgentIds(values).addAllQueues(values).build();
        List<RecordingSink> sinks = startStreams(700, filter, Long.MAX_VALUE);
        node.runBriefly();

        assertThat(node.streamEvents(filter, 0).refusal).extracting("code").isEqualTo(ErrorCode.OVERLOADED);
        assertThat(node.openStream(
                                new StreamRequest.Ephemeral("crm", filter, /* startEarliest= */ false),
                                OptionalLong.empty())
                        .ready)
                .isTrue();
        sinks.forEach(RecordingSink::disconnect);
        node.runBriefly();
        assertThat(node.streamEvents(filter, 0).ready).isTrue();
    }

    private double countPageReads(int applicationCount) {
        node = new TestGateway(1, SETTINGS);
        node.publishEvents("support", 60_000);
        for (int index = 0; index < SETTINGS.maxStartingStreams(); index++) {
            startReplay("application-" + index % applicationCount, index * 1800L);
        }
        node.runUntil(() -> node.getMetric("live_streams") == SETTINGS.maxStartingStreams());
        return node.getMetric("page_reads");
    }

    private List<RecordingSink> startStreams(int count, Filter filter, long bufferCapacity) {
        var request = new StreamRequest(new StreamRequest.Ephemeral(filter), OptionalLong.of(0));
        return IntStream.range(0, count)
                .mapToObj(_ -> node.startStream(request, bufferCapacity))
                .toList();
    }

    private RecordingSink startReplay(String application, long afterOffset) {
        var source = new StreamRequest.Ephemeral(application, SALES, /* startEarliest= */ false);
        return node.startStream(new StreamRequest(source, OptionalLong.of(afterOffset)), Long.MAX_VALUE);
    }
}
