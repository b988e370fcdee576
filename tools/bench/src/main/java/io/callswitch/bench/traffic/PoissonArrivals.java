package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Phase;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.random.RandomGenerator;

/** The times of a Poisson process whose rate follows the phases and their bursts, drawn by thinning. */
final class PoissonArrivals {
    private final TrafficPlan plan;
    private final RandomGenerator random;
    private final List<Phase> phases;
    private final double[] ratesByPhase;
    private final double maxRate;
    private double elapsedSeconds;

    PoissonArrivals(TrafficPlan plan, RandomGenerator random, ToDoubleFunction<Phase> rate) {
        this.plan = plan;
        this.random = random;
        phases = plan.workload().phases();
        ratesByPhase = phases.stream().mapToDouble(rate).toArray();
        maxRate = phases.stream()
                .mapToDouble(phase -> rate.applyAsDouble(phase) * phase.getMaxRateFactor())
                .max()
                .orElseThrow();
    }

    /** Returns the next arrival, in seconds from the start of the warm-up, or infinity if there is none. */
    double drawNextSeconds() {
        while (maxRate > 0) {
            elapsedSeconds += random.nextExponential() / maxRate;
            int index = plan.findPhaseIndex(elapsedSeconds);
            if (random.nextDouble(maxRate)
                    < ratesByPhase[index] * phases.get(index).getRateFactor(elapsedSeconds)) {
                return elapsedSeconds;
            }
            if (index == phases.size() - 1 && ratesByPhase[index] == 0) {
                break;
            }
        }
        return Double.POSITIVE_INFINITY;
    }
}
