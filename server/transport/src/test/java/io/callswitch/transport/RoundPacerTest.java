package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RoundPacerTest {
    private long nowMicros;
    private final RoundPacer pacer =
            new RoundPacer(new RoundClock(() -> nowMicros, () -> nowMicros, RoundIntervals.createFixed(1000)), 0);

    @Test
    void startsExactlyOneRoundPerIntervalAfterABurst() {
        List<Long> startTimes = new ArrayList<>();
        for (; nowMicros < 6000; nowMicros++) {
            pacer.requestRound();
            if (pacer.tryStartRound()) {
                startTimes.add(nowMicros);
                pacer.closeRound();
            }
        }

        assertThat(startTimes).containsExactly(0L, 1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 1000L, 2000L, 3000L, 4000L, 5000L);
    }
}
