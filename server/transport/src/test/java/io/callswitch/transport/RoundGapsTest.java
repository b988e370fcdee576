package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoundGapsTest {
    private long nowMicros;
    private final RoundGaps gaps =
            new RoundGaps(new RoundClock(() -> nowMicros, () -> nowMicros, RoundIntervals.createFixed(3_000)));

    @Test
    void givesEachTaskItsOwnGapWithinTheMaximumDelay() {
        gaps.onSyncEnded();
        nowMicros += 2_000;

        assertThat(LongStream.generate(() -> gaps.reserveGap(8_000)).limit(5))
                .containsExactly(1_500L, 4_500L, 7_500L, 8_000L, 8_000L);
    }

    @Test
    void delaysNothingOnAnIdleThread() {
        assertThat(gaps.reserveGap(8_000)).isZero();

        gaps.onSyncEnded();
        nowMicros += 6_000;
        assertThat(gaps.reserveGap(8_000)).isZero();
    }
}
