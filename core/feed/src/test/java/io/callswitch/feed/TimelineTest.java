package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class TimelineTest {
    private static final long SECOND = 1_000_000;
    private final Timeline timeline = new Timeline(List.of());

    @Test
    void expiresTheLastEventsBeforeAnIdlePeriod() {
        timeline.recordTime(1, 0);
        timeline.recordTime(11, 3200 * SECOND);

        assertThat(timeline.findLastOffsetBefore(0, 20)).isZero();
        assertThat(timeline.findLastOffsetBefore(100 * SECOND, 20)).isEqualTo(10);
    }

    @Test
    void keepsAWeekWithinItsErrorBoundInBoundedSamples() {
        long lastOffset = 7 * 86_400;
        for (long offset = 1; offset <= lastOffset; offset++) {
            timeline.recordTime(offset, offset * SECOND);
        }
        assertThat(timeline.getSamples()).hasSizeLessThanOrEqualTo(2048);
        for (long ageSeconds = 1; ageSeconds < lastOffset; ageSeconds += 1 + ageSeconds / 10) {
            long offset = lastOffset - ageSeconds;
            assertThat(timeline.getAgeMicros(offset, lastOffset * SECOND))
                    .isBetween(ageSeconds * SECOND, ageSeconds * SECOND * 33 / 32);
            assertThat(timeline.findLastOffsetBefore(offset * SECOND, lastOffset))
                    .isBetween(offset - 2 - ageSeconds / 32, offset);
        }
    }
}
