package io.callswitch.controller.health;

/** The moving average of the fraction of time in which a thread is busy. */
final class Utilization {
    private static final double SAMPLE_WEIGHT = 0.2;

    private long previousBusyMicros;
    private double fraction;

    /** {@code busyMicros} is a total since the start of the process. */
    void addSample(long busyMicros, long intervalMicros) {
        double sample = (double) (busyMicros - previousBusyMicros) / Math.max(1, intervalMicros);
        fraction += SAMPLE_WEIGHT * (Math.clamp(sample, 0, 1) - fraction);
        previousBusyMicros = busyMicros;
    }

    double getFraction() {
        return fraction;
    }
}
