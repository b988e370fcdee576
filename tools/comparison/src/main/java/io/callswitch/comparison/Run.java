package io.callswitch.comparison;

import org.jspecify.annotations.Nullable;

/** A finished run, with either a {@code measurement} or the {@code error} that prevented it. */
record Run(
        String system,
        RunPlan plan,
        @Nullable Measurement measurement,
        @Nullable String error) {
    boolean sustainsRate() {
        return measurement != null && measurement.sustainsRate();
    }
}
