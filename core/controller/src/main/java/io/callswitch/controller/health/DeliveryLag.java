package io.callswitch.controller.health;

import java.util.ArrayDeque;

/** Measures how long ago the first event that this node has not delivered was known to exist. It compares no clocks. */
final class DeliveryLag {
    /** Bounds the queue, and lets an offset of a lost generation expire. */
    private static final long MAX_LAG_MICROS = 5_000_000;

    private final ArrayDeque<Observation> observations = new ArrayDeque<>();

    private record Observation(long offset, long timeMicros) {}

    /** Records that a replica of the feed has applied {@code offset}. */
    void recordOffset(long offset, long nowMicros) {
        if (observations.isEmpty() || offset > observations.getLast().offset()) {
            observations.add(new Observation(offset, nowMicros));
        }
    }

    /** Forgets the offsets through {@code deliveredOffset}, and returns the age of the next one. */
    long measureLagMicros(long deliveredOffset, long nowMicros) {
        observations.removeIf(observation ->
                observation.offset() <= deliveredOffset || nowMicros - observation.timeMicros() > MAX_LAG_MICROS);
        return observations.isEmpty() ? 0 : nowMicros - observations.getFirst().timeMicros();
    }
}
