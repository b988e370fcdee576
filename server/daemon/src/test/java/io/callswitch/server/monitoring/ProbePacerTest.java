package io.callswitch.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.PriorityQueue;
import org.junit.jupiter.api.Test;

class ProbePacerTest {
    private static final long CLIENT_INTERVAL_MICROS = 200_000;
    private static final long DURATION_SECONDS = 20;

    private final ProbePacer pacer = new ProbePacer();

    @Test
    void doesNotDelayFewClients() {
        assertThat(measureProbeRate(300)).isEqualTo(1500);
    }

    @Test
    void limitsTheRateOfManyClients() {
        assertThat(measureProbeRate(3000)).isBetween(1900L, 2300L);
    }

    @Test
    void recoversWithinTheMaximumDelayAfterClientsThatIgnoreIt() {
        for (int count = 0; count < 100_000; count++) {
            assertThat(pacer.reserveProbe(0)).isLessThanOrEqualTo(ProbePacer.MAX_DELAY_MILLIS);
        }
        assertThat(pacer.reserveProbe(ProbePacer.MAX_DELAY_MILLIS * 1000 + 2 * ProbePacer.PROBE_INTERVAL_MICROS))
                .isZero();
    }

    private long measureProbeRate(int clientCount) {
        var probeMicros = new PriorityQueue<>(Collections.nCopies(clientCount, 0L));
        long probeCount = 0;
        for (; probeMicros.element() < DURATION_SECONDS * 1_000_000; probeCount++) {
            long nowMicros = probeMicros.remove();
            probeMicros.add(nowMicros + Math.max(CLIENT_INTERVAL_MICROS, 1000 * pacer.reserveProbe(nowMicros)));
        }
        return probeCount / DURATION_SECONDS;
    }
}
