package io.callswitch.trunkclient;

/**
 * A trunk's timeouts and limits.
 *
 * @param resendIntervalMicros how long a signal waits for its confirmation before it is sent again
 * @param probeIntervalMicros how often the trunk asks whether a leg still exists, in case it has missed the release
 * @param ackDelayMicros how long the acknowledgment of a directive waits for others
 * @param finishedLegCapacity how many finished legs the trunk remembers, so that a late directive does not ring them again and their bills can be corrected
 * @param site the site in which the trunk runs, or empty
 * @param instanceName a label of this process, or empty. A silent instance counts as dead once a later one has its name.
 * @param adoptionTimeoutMicros how long after this process's death its legs wait for another to adopt them. With 0, they end once the nodes are sure of its death.
 */
public record TrunkSettings(
        long heartbeatIntervalMicros,
        long resendIntervalMicros,
        long probeIntervalMicros,
        long ackDelayMicros,
        int finishedLegCapacity,
        String site,
        String instanceName,
        long adoptionTimeoutMicros) {
    public static TrunkSettings createDefault() {
        return new TrunkSettings(1_000_000, 250_000, 300_000_000, 40_000, 500_000, "", "", 0);
    }

    public TrunkSettings withProbeIntervalMicros(long intervalMicros) {
        return copyWith(intervalMicros, site, instanceName, adoptionTimeoutMicros);
    }

    public TrunkSettings withSite(String newSite) {
        return copyWith(probeIntervalMicros, newSite, instanceName, adoptionTimeoutMicros);
    }

    public TrunkSettings withInstanceName(String name) {
        return copyWith(probeIntervalMicros, site, name, adoptionTimeoutMicros);
    }

    public TrunkSettings withAdoptionTimeoutMicros(long timeoutMicros) {
        return copyWith(probeIntervalMicros, site, instanceName, timeoutMicros);
    }

    private TrunkSettings copyWith(long newProbeMicros, String newSite, String newName, long newAdoptionMicros) {
        return new TrunkSettings(
                heartbeatIntervalMicros,
                resendIntervalMicros,
                newProbeMicros,
                ackDelayMicros,
                finishedLegCapacity,
                newSite,
                newName,
                newAdoptionMicros);
    }
}
