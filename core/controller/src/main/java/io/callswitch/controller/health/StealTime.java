package io.callswitch.controller.health;

import io.callswitch.controller.proto.HealthProbe;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * The recent part of a machine's demand for CPU time that its host withholds. Unlike a delay, it stays high after the node's work has
 * moved, and admission does not hide it. See {@code journal/decisions/starved-hosts.md}.
 */
final class StealTime {
    private static final double MIN_STARVED_FRACTION = 0.4;
    private static final double MIN_STARVED_RATIO = 1.5;
    private static final int SAMPLE_INTERVAL_TICKS = 5;
    private static final double SAMPLE_WEIGHT = 0.25;

    private final DoubleSupplier sampler;
    private long tickCount;
    private double fraction;

    StealTime(DoubleSupplier sampler) {
        this.sampler = sampler;
    }

    void onTick() {
        if (++tickCount % SAMPLE_INTERVAL_TICKS == 0) {
            fraction += SAMPLE_WEIGHT * (sampler.getAsDouble() - fraction);
        }
    }

    double getFraction() {
        return fraction;
    }

    /** Returns whether the fraction is high, and well above that of at least half of {@code neighbors}. One that reports none is not among those. */
    boolean isStarved(List<HealthProbe> neighbors) {
        long fasterCount = neighbors.stream()
                .filter(probe -> probe.hasStealFraction() && probe.getStealFraction() <= fraction / MIN_STARVED_RATIO)
                .count();
        return fraction >= MIN_STARVED_FRACTION && fasterCount > 0 && 2 * fasterCount >= neighbors.size();
    }
}
