package io.callswitch.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.transport.RoundClock;
import io.callswitch.transport.RoundIntervals;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoundAlignmentTest {
    private long nowMicros;
    private final RoundClock clock = new RoundClock(() -> nowMicros, () -> nowMicros, RoundIntervals.DEFAULT);
    private final RoundAlignment alignment = new RoundAlignment(clock, "b");

    @Test
    void takesTheTimeOfTheNodeWithTheLowestId() {
        var reference = new RoundAlignment(
                new RoundClock(() -> nowMicros, () -> nowMicros + 50_000, RoundIntervals.DEFAULT), "a");
        alignment.addNode("a");
        alignment.addNode("c");

        alignment.handleReply("c", reference.answerRequest(alignment.createRequest()));
        assertThat(clock.getTimeMicros()).isEqualTo(nowMicros);
        alignment.handleReply("a", reference.answerRequest(alignment.createRequest()));
        assertThat(clock.getTimeMicros()).isEqualTo(nowMicros + 50_000);
    }

    @ParameterizedTest
    @CsvSource({"6, 3000", "18, 3000", "19, 6000", "72, 6000", "73, 12000", "144, 12000", "1000, 24000"})
    void lengthensTheRoundsOfALargeCluster(int nodeCount, long expectedMicros) {
        IntStream.range(1, nodeCount).forEach(index -> alignment.addNode("node-" + index));

        assertThat(clock.getIntervalMicros()).isEqualTo(expectedMicros);
    }
}
