package io.callswitch.delivery;

/** Estimates what one stream costs its gateway per second, in units of one delivered event. */
final class StreamCost {
    /** Heartbeats, acknowledgments and memory. */
    private static final long IDLE_COST = 50;

    private static final long WRITE_COST = 8;
    /** The actual writes are not counted, because a busy gateway makes fewer of them and would look less loaded. */
    private static final long MAX_WRITES_PER_SECOND = 200;

    private long eventCount;
    private long intervalStartMicros;

    StreamCost(long nowMicros) {
        intervalStartMicros = nowMicros;
    }

    void recordEvents(int count) {
        eventCount += count;
    }

    /** Returns the cost since the previous call. */
    long sampleCost(long nowMicros) {
        long eventRate =
                eventCount * 1_000_000 / Math.max(StreamBalancer.TICK_MICROS / 2, nowMicros - intervalStartMicros);
        eventCount = 0;
        intervalStartMicros = nowMicros;
        return IDLE_COST + eventRate + WRITE_COST * Math.min(eventRate, MAX_WRITES_PER_SECOND);
    }
}
