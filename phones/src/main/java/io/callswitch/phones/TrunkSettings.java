package io.callswitch.phones;

/**
 * A trunk's timeouts and limits.
 *
 * @param resendIntervalMicros how long a signal waits for its confirmation before it is sent again
 * @param finishedLegCapacity how many finished legs the trunk remembers, so that a late directive does not ring them again
 */
public record TrunkSettings(long heartbeatIntervalMicros, long resendIntervalMicros, int finishedLegCapacity) {
    public static TrunkSettings createDefault() {
        return new TrunkSettings(1_000_000, 250_000, 500_000);
    }
}
