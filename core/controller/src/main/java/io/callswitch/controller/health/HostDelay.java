package io.callswitch.controller.health;

import io.callswitch.controller.proto.HealthProbe;
import java.util.List;

/**
 * The mean delay of a node's probes and syncs. A host that withholds CPU time raises it even while the node is idle and each delay is
 * too short to count as slow. See {@code journal/decisions/slow-relays.md}.
 */
final class HostDelay {
    /** On virtual machines, this is the mean at about 30% steal time. */
    private static final long MIN_STARVED_MICROS = 10_000;

    private static final int MIN_STARVED_RATIO = 3;

    /** The cap keeps one long pause from looking like a lasting shortage. */
    private static final long MAX_SAMPLE_MICROS = 50_000;

    private static final int SAMPLE_COUNT = 20;

    private long meanMicros;

    void addSample(long delayMicros) {
        meanMicros += (Math.min(delayMicros, MAX_SAMPLE_MICROS) - meanMicros) / SAMPLE_COUNT;
    }

    long getMeanMicros() {
        return meanMicros;
    }

    /** Returns whether the mean is high, and several times that of more than half of {@code neighbors}. One that reports no mean is not among those. */
    boolean isStarved(List<HealthProbe> neighbors) {
        long fasterCount = neighbors.stream()
                .filter(probe ->
                        probe.hasMeanDelayMicros() && probe.getMeanDelayMicros() <= meanMicros / MIN_STARVED_RATIO)
                .count();
        return meanMicros >= MIN_STARVED_MICROS && 2 * fasterCount > neighbors.size();
    }
}
