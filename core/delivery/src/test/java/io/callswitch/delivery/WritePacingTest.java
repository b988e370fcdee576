package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.SALES;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritePacingTest {
    private static final int COMMIT_COUNT = 500;
    private static final long COMMIT_INTERVAL_MICROS = 2_000;

    private final TestGateway node = new TestGateway(1, DeliverySettings.createDefault());

    @Test
    void writesAfterEachCommitToFewStreams() {
        assertThat(deliverCommits(40)).allMatch(sink -> sink.writes.size() == COMMIT_COUNT);
    }

    @Test
    void limitsTheWritesToManyStreams() {
        int writeCount = deliverCommits(400).stream()
                .mapToInt(sink -> sink.writes.size())
                .sum();

        assertThat(writeCount).isBetween(38_000, 42_000);
    }

    @Test
    void delaysAFanOutByAtMost16Milliseconds() {
        assertThat(deliverCommits(2_000)).allMatch(sink -> sink.writes.stream().allMatch(events -> events.size() <= 9));
    }

    private List<RecordingSink> deliverCommits(int streamCount) {
        var request = new StreamRequest(new StreamRequest.Ephemeral(SALES), OptionalLong.of(0));
        List<RecordingSink> sinks = Stream.generate(() -> node.startStream(request, Long.MAX_VALUE))
                .limit(streamCount)
                .toList();
        node.runBriefly();
        for (int commit = 0; commit < COMMIT_COUNT; commit++) {
            node.submitToCore(() -> node.feed.appendEvents(node.createEvents("sales", 1)));
            node.simulation.runFor(COMMIT_INTERVAL_MICROS);
        }
        node.simulation.runFor(17_000);
        List<Long> expectedOffsets = TestGateway.listOffsets(1, COMMIT_COUNT);
        assertThat(sinks).allMatch(sink -> sink.offsets.equals(expectedOffsets));
        return sinks;
    }
}
