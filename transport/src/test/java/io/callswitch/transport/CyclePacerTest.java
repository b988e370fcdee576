package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CyclePacerTest {
    private static final long INTERVAL_NANOS = 1000;
    private final CyclePacer pacer = new CyclePacer(INTERVAL_NANOS, 0);

    @Test
    void delaysOnlyAfterTheBurstAndRecoversWhenIdle() {
        for (int cycle = 0; cycle < CyclePacer.BURST_CYCLES; cycle++) {
            assertThat(pacer.getDelayNanos(0)).isZero();
        }
        assertThat(pacer.getDelayNanos(0)).isEqualTo(INTERVAL_NANOS);
        assertThat(pacer.getDelayNanos(INTERVAL_NANOS + 300)).isEqualTo(700);
        assertThat(pacer.getDelayNanos(100 * INTERVAL_NANOS)).isZero();
    }
}
