package io.callswitch.controller.health;

import java.util.ArrayDeque;

/** Measures how long the oldest applied event has waited for its delivery. A lag in applying it is left out, since the feed's leader or a relay may be the cause. */
final class DeliveryLag {
    private static final int MAX_SAMPLE_COUNT = 50;

    private final ArrayDeque<Sample> undeliveredSamples = new ArrayDeque<>();

    private record Sample(long appliedOffset, long timeMicros) {}

    /** Called on every tick, so the result is a lower bound that is up to one tick too short. */
    long measureLagMicros(long appliedOffset, long deliveredOffset, long nowMicros) {
        if (undeliveredSamples.size() < MAX_SAMPLE_COUNT) {
            undeliveredSamples.add(new Sample(appliedOffset, nowMicros));
        }
        undeliveredSamples.removeIf(sample -> sample.appliedOffset() <= deliveredOffset);
        return undeliveredSamples.isEmpty()
                ? 0
                : nowMicros - undeliveredSamples.getFirst().timeMicros();
    }
}
