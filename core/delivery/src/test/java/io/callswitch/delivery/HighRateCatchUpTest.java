package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.SALES;
import static io.callswitch.delivery.TestGateway.listOffsets;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HighRateCatchUpTest {
    private static final int EVENTS_PER_COMMIT = 6;
    private static final int COMMIT_COUNT = 600;
    private static final long END_OFFSET = (long) EVENTS_PER_COMMIT * COMMIT_COUNT;

    private final TestGateway node = new TestGateway(1, DeliverySettings.createSmall());

    @BeforeEach
    void publishAtAHighRate() {
        for (int count = 0; count < COMMIT_COUNT; count++) {
            commitEvents(count % 2 == 0 ? "sales" : "support");
        }
    }

    @Test
    void rendersStoredEventsOnceForFilteredAndUnfilteredReaders() {
        RecordingSink unfiltered = startStream(ALL, 0, Long.MAX_VALUE);
        List<RecordingSink> sinks = startReplays(4);
        node.runUntil(() -> node.getMetric("live_streams") == sinks.size() + 1);

        List<Long> expected = listOffsets(1, END_OFFSET).stream()
                .filter(offset -> (offset - 1) / EVENTS_PER_COMMIT % 2 == 0)
                .toList();
        assertThat(sinks).allSatisfy(sink -> assertThat(sink.offsets).isEqualTo(expected));
        // Streams alternate between the two loops.
        assertThat(sinks.get(1).writes.getFirst().getFirst())
                .isSameAs(unfiltered.writes.getFirst().getFirst());
    }

    @Test
    void resumesABrieflyBlockedStreamBeforeTheReplays() {
        RecordingSink blocked = startStream(ALL, END_OFFSET, 0);
        List<RecordingSink> replays = startReplays(28);
        for (int count = 0; count < 5; count++) {
            commitEvents("sales");
        }

        blocked.drainBuffer(Long.MAX_VALUE);
        node.runUntil(() -> blocked.position == node.feed.events.size());

        assertThat(blocked.offsets).isEqualTo(listOffsets(END_OFFSET + 1, blocked.position));
        assertThat(replays).allSatisfy(sink -> assertThat(sink.position).isLessThan(END_OFFSET));
    }

    private void commitEvents(String queue) {
        node.submitToCore(() -> node.feed.appendEvents(node.createEvents(queue, EVENTS_PER_COMMIT)));
        node.simulation.runFor(2000);
    }

    private List<RecordingSink> startReplays(int count) {
        return Stream.generate(() -> startStream(SALES, 0, Long.MAX_VALUE))
                .limit(count)
                .toList();
    }

    private RecordingSink startStream(Filter filter, long afterOffset, long bufferCapacity) {
        return node.startStream(
                new StreamRequest(new StreamRequest.Ephemeral(filter), OptionalLong.of(afterOffset)), bufferCapacity);
    }
}
