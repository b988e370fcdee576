package io.callswitch.shard.admission;

/** Separates the queueing in a latency from its constant parts, such as a sync or the offset of a clock. Those are its recent minimum. */
final class ExcessDelay {
    /** A lasting step of 30 ms, such as that of a slower disk, becomes part of the minimum in a minute. */
    private static final double MINIMUM_RISE_MICROS_PER_MICRO = 0.0005;

    private double minMicros = Double.POSITIVE_INFINITY;

    /** Returns by how much {@code latencyMicros} exceeds the minimum. */
    long addSample(long latencyMicros) {
        minMicros = Math.min(minMicros, (double) latencyMicros);
        return latencyMicros - (long) minMicros;
    }

    void ageMinimum(long elapsedMicros) {
        minMicros += MINIMUM_RISE_MICROS_PER_MICRO * elapsedMicros;
    }

    void clearMinimum() {
        minMicros = Double.POSITIVE_INFINITY;
    }
}
