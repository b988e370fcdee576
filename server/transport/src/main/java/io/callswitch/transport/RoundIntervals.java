package io.callswitch.transport;

/** The range of the interval between a busy thread's rounds. See journal/decisions/load-following-rounds.md. */
public record RoundIntervals(long minMicros, long maxMicros) {
    public static final RoundIntervals DEFAULT = new RoundIntervals(3_000, 24_000);

    public static RoundIntervals createFixed(long intervalMicros) {
        return new RoundIntervals(intervalMicros, intervalMicros);
    }
}
