package io.callswitch.transport;

/**
 * The intervals between a busy thread's rounds. See {@code journal/decisions/round-interval.md}.
 *
 * @param nearMicros the interval while the round trips between nodes are short
 * @param distantMicros the interval while an event spends most of its latency in the network
 */
public record RoundIntervals(long nearMicros, long distantMicros) {
    public static final RoundIntervals DEFAULT = new RoundIntervals(3_000, 12_000);

    public static RoundIntervals createFixed(long intervalMicros) {
        return new RoundIntervals(intervalMicros, intervalMicros);
    }
}
