package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A period of constant mean rates. The activities' weights divide the part of {@code eventsPerSecond} that the named rates leave. */
public record Phase(
        double seconds,
        double eventsPerSecond,
        Map<String, Double> flowsPerSecond,
        Map<String, Double> activitiesPerSecond,
        @Nullable Burst burst) {
    public Phase {
        checkKey(seconds > 0, "seconds", "must be positive");
        checkKey(eventsPerSecond >= 0, "events_per_second", "must not be negative");
        activitiesPerSecond = Objects.requireNonNullElse(activitiesPerSecond, Map.of());
        activitiesPerSecond.forEach(
                (name, rate) -> checkKey(rate >= 0, "activities_per_second." + name, "must not be negative"));
        checkPresent(flowsPerSecond, "flows_per_second");
        flowsPerSecond.forEach((name, rate) -> checkKey(rate >= 0, "flows_per_second." + name, "must not be negative"));
    }

    /** Multiplies the rates by {@code factor} during the last {@code seconds} of every {@code intervalSeconds}. */
    public record Burst(double intervalSeconds, double seconds, double factor) {
        public Burst {
            checkKey(
                    0 < seconds && seconds < intervalSeconds, "seconds", "must be positive and below interval_seconds");
            checkKey(factor >= 1, "factor", "must be at least 1");
        }
    }

    /** Returns the multiplier of the rates at {@code elapsedSeconds}. */
    public double getRateFactor(double elapsedSeconds) {
        return burst != null && elapsedSeconds % burst.intervalSeconds >= burst.intervalSeconds - burst.seconds
                ? burst.factor
                : 1;
    }

    public double getMaxRateFactor() {
        return burst == null ? 1 : burst.factor;
    }
}
