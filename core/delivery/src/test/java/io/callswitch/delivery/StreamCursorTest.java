package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static io.callswitch.delivery.TestGateway.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.protocol.ErrorCode;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class StreamCursorTest {
    private final TestGateway node = new TestGateway();

    @Test
    void deliversBacklogThenLiveEventsWithNoGap() {
        node.publishEvents("sales", 500);
        RecordingSink sink = node.streamEvents(ALL, 7);
        node.publishEvents("sales", 5);

        assertThat(sink.offsets).isEqualTo(listOffsets(8, 505));
        assertThat(node.getMetric("live_streams")).isEqualTo(1);
    }

    @Test
    void startsAtCommittedEndWithoutAnOffset() {
        node.feed.commitWithoutApplying(() -> node.feed.appendEvents(node.createEvents("sales", 3)));
        RecordingSink sink = node.openStream(new StreamRequest.Ephemeral(ALL), OptionalLong.empty());
        node.publishEvents("sales", 1);

        assertThat(sink.afterOffset).isEqualTo(3);
        assertThat(sink.offsets).containsExactly(4L);
    }

    @Test
    void rejectsOnlyOffsetsThatTheFeedItselfHasNotReached() {
        node.feed.commitWithoutApplying(() -> node.feed.appendEvents(node.createEvents("sales", 10)));

        assertThat(node.streamEvents(ALL, 9).offsets).containsExactly(10L);
        assertThat(node.streamEvents(ALL, 11).refusal.code()).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void refusesOffsetBelowRetention() {
        node.publishEvents("sales", 10);
        node.feed.floorOffset = 5;

        assertThat(node.streamEvents(ALL, 4).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(node.streamEvents(ALL, 5).offsets).isEqualTo(listOffsets(6, 10));
    }

    @Test
    void startsAtTheOldestRetainedEventUnlessResuming() {
        node.publishEvents("sales", 10);
        node.feed.floorOffset = 5;
        var earliest = new StreamRequest.Ephemeral("crm", ALL, /* startEarliest= */ true);

        assertThat(node.openStream(earliest, OptionalLong.empty()).offsets).isEqualTo(listOffsets(6, 10));
        assertThat(node.openStream(earliest, OptionalLong.of(8)).offsets).isEqualTo(listOffsets(9, 10));
        assertThat(node.openStream(earliest, OptionalLong.of(4)).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void followsAFloorThatMovesBeforeTheFirstReadOfTheOldestEvent() {
        node.publishEvents("sales", 1000);
        var earliest = new StreamRequest.Ephemeral("crm", ALL, /* startEarliest= */ true);
        RecordingSink unread = node.startStream(new StreamRequest(earliest, OptionalLong.empty()), 0);
        RecordingSink partlyRead = node.startStream(new StreamRequest(earliest, OptionalLong.empty()), 1);
        node.runBriefly();

        node.feed.floorOffset = 900;
        unread.drainBuffer(Long.MAX_VALUE);
        partlyRead.drainBuffer(Long.MAX_VALUE);
        node.runBriefly();

        assertThat(unread.offsets).isEqualTo(listOffsets(901, 1000));
        assertThat(partlyRead.closingProblem.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void advancesAnIdleFilterByHeartbeats() {
        RecordingSink sink = node.streamEvents(SALES, 0);
        node.publishEvents("support", 9);
        node.simulation.runFor(2 * SECOND_MICROS);

        assertThat(sink.heartbeats.getLast()).isEqualTo(new RecordingSink.Heartbeat(9, 0));
    }

    @Test
    void resumesFromEveryHeartbeatOfACatchUp() {
        for (int iteration = 0; iteration < 10; iteration++) {
            node.publishEvents("support", 600);
            node.publishEvents("sales", 3);
        }
        List<Long> expected = ReferenceFilter.findMatchingOffsets(SALES, node.feed.events, 0);
        RecordingSink sink = node.startStream(
                new StreamRequest(new StreamRequest.Ephemeral(SALES), OptionalLong.of(0), 500), Long.MAX_VALUE);
        node.runUntil(() -> sink.offsets.equals(expected));
        sink.disconnect();

        assertThat(sink.heartbeats.stream()
                        .map(RecordingSink.Heartbeat::eventCount)
                        .distinct())
                .hasSizeGreaterThan(5);
        for (RecordingSink.Heartbeat heartbeat : List.copyOf(sink.heartbeats)) {
            RecordingSink resumed = node.streamEvents(SALES, heartbeat.scannedOffset());
            assertThat(resumed.offsets).isEqualTo(expected.subList(heartbeat.eventCount(), expected.size()));
            resumed.disconnect();
        }
    }

    @Test
    void reportsExpiryToAConsumerThatWasBlockedPastRetention() {
        RecordingSink sink = node.streamEvents(ALL, 0);
        node.publishEvents("sales", 10);
        sink.drainBuffer(0);
        node.runBriefly();
        node.publishEvents("sales", 1000);
        node.simulation.runFor(5 * TestGateway.SECOND_MICROS);
        node.feed.floorOffset = 500;
        sink.drainBuffer(Long.MAX_VALUE);
        node.runBriefly();

        assertThat(sink.offsets).isEqualTo(listOffsets(1, 10));
        assertThat(sink.position).isEqualTo(10);
        assertThat(sink.closingProblem.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void sendsNothingBeforeTheOffsetWhenALaggingGatewayInstallsASnapshot() {
        node.publishEvents("sales", 10);
        node.feed.commitWithoutApplying(() -> {
            node.feed.setAvailable(false);
            node.feed.events.addAll(node.createEvents("sales", 40));
            node.feed.appendEvents(node.createEvents("sales", 10));
            node.feed.setAvailable(true);
        });

        assertThat(node.streamEvents(ALL, 30).refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.streamEvents(ALL, 30).offsets).isEqualTo(listOffsets(31, 60));
        assertThat(node.streamEvents(ALL, 5).offsets).isEqualTo(listOffsets(6, 60));
    }

    @Test
    void closesStreamsWhileTheFeedIsLostAndThenServesTheSkippedOffsets() {
        RecordingSink sink = node.streamEvents(ALL, 0);
        node.runOnCore(() -> node.feed.setAvailable(false));

        assertThat(sink.closingProblem.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.streamEvents(ALL, 0).refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);

        node.feed.events.addAll(node.createEvents("sales", 5));
        node.runOnCore(() -> node.feed.setAvailable(true));
        assertThat(node.streamEvents(ALL, sink.position).offsets).isEqualTo(listOffsets(1, 5));
    }

    @Test
    void closesAFewStreamsAtATimeWhileDraining() {
        for (int index = 0; index < 39; index++) {
            node.streamEvents(SALES, 0);
        }
        int streamCount = node.gateway.getStreamCount();

        node.submitToCore(() -> node.gateway.setDraining(true));

        node.simulation.runUntil(() -> node.gateway.getStreamCount() < streamCount, 10_000);
        assertThat(node.gateway.getStreamCount()).isGreaterThan(streamCount - 5);
        node.simulation.runUntil(() -> node.gateway.getStreamCount() == 0, 1_000_000);
    }

    @Test
    void closesAndRefusesStreamsWhileDraining() {
        RecordingSink sink = node.streamEvents(SALES, 0);
        node.publishEvents("support", 4);
        node.runOnCore(() -> node.gateway.setDraining(true));

        assertThat(sink.closingProblem.detail()).contains("draining");
        assertThat(sink.position).isEqualTo(4);
        assertThat(node.streamEvents(ALL, 0).refusal.code()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(node.gateway.getStreamCount()).isZero();

        node.runOnCore(() -> node.gateway.setDraining(false));
        assertThat(node.streamEvents(ALL, 0).ready).isTrue();
    }
}
