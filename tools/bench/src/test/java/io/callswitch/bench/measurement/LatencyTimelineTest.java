package io.callswitch.bench.measurement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LatencyTimelineTest {
    private final LatencyTimeline thread = new LatencyTimeline();
    private final LatencyTimeline total = new LatencyTimeline();

    @Test
    void neverUnderstatesMaximumLatencyOfSecond() {
        IntStream.range(0, 3).forEach(_ -> thread.recordAction(0, 444_400));
        total.addAll(thread);

        assertThat(total.collectLatencies(0, 0).getTotalCount()).isEqualTo(3);
        assertThat(total.getLatency(0, 0).max()).isBetween(444.4, 444.4 * 1.01);
    }

    @Test
    void endsRecoveryAtLastLateActionOfPeriod() {
        thread.recordAction(1_000_000, 7_500_000);
        thread.recordAction(8_000_000, 8_900_000);
        thread.recordAction(20_000_000, 22_000_000);
        total.addAll(thread);

        assertThat(total.getRecoveryMillis(3_000_000, 20_000_000)).isEqualTo(4_500);
        assertThat(total.getRecoveryMillis(8_000_000, 20_000_000)).isZero();
    }

    @Test
    void endsCatchUpAtTheFirstGapAfterTheLastLateAction() {
        var timeline = new LatencyTimeline();
        timeline.recordAction(9_000_000, 14_000_000);
        timeline.recordAction(14_000_000, 14_500_000);
        timeline.recordAction(14_700_000, 14_800_000);
        timeline.recordAction(17_000_000, 17_300_000);

        assertThat(timeline.getCatchUpMillis(10_000_000, 20_000_000)).isEqualTo(4_500);
        assertThat(timeline.countBehindActions(10_000_000, 14_500_000)).isEqualTo(2);
        assertThat(timeline.getCatchUpMillis(15_000_000, 20_000_000)).isZero();
    }
}
