package io.callswitch.controller.health;

import java.util.ArrayDeque;

/** Measures how long ago one offset of the feed was where another one is now. */
public final class OffsetLag {
    private static final int MAX_SAMPLE_COUNT = 50;

    private final ArrayDeque<Sample> unreachedSamples = new ArrayDeque<>();

    private record Sample(long leadingOffset, long timeMicros) {}

    /** Called on every tick, so the result is a lower bound that is up to one tick too short. */
    public long measureLagMicros(long leadingOffset, long trailingOffset, long nowMicros) {
        if (unreachedSamples.size() < MAX_SAMPLE_COUNT) {
            unreachedSamples.add(new Sample(leadingOffset, nowMicros));
        }
        unreachedSamples.removeIf(sample -> sample.leadingOffset() <= trailingOffset);
        return unreachedSamples.isEmpty()
                ? 0
                : nowMicros - unreachedSamples.getFirst().timeMicros();
    }
}
