package io.callswitch.trunkclient;

/**
 * A trunk's timeouts and limits.
 *
 * @param resendIntervalMicros how long a signal waits for its confirmation before it is sent again
 * @param probeIntervalMicros how often the trunk asks whether a leg still exists, in case it has missed the release
 * @param ackDelayMicros how long the acknowledgment of a directive waits for others
 * @param finishedLegCapacity how many finished legs the trunk remembers, so that a late directive does not ring them again and their bills can be corrected
 * @param site the site in which the trunk runs, or empty
 */
public record TrunkSettings(
        long heartbeatIntervalMicros,
        long resendIntervalMicros,
        long probeIntervalMicros,
        long ackDelayMicros,
        int finishedLegCapacity,
        String site) {
    public static TrunkSettings createDefault() {
        return new TrunkSettings(1_000_000, 250_000, 300_000_000, 40_000, 500_000, "");
    }

    public TrunkSettings withProbeIntervalMicros(long intervalMicros) {
        return new TrunkSettings(
                heartbeatIntervalMicros,
                resendIntervalMicros,
                intervalMicros,
                ackDelayMicros,
                finishedLegCapacity,
                site);
    }

    public TrunkSettings withSite(String newSite) {
        return new TrunkSettings(
                heartbeatIntervalMicros,
                resendIntervalMicros,
                probeIntervalMicros,
                ackDelayMicros,
                finishedLegCapacity,
                newSite);
    }
}
