package io.callswitch.replication;

/**
 * The timeouts and sizes of replication. Timeouts in ticks stretch when the local node is paused or overloaded, because
 * a late tick still counts as one.
 */
public record ReplicationSettings(Timing timing, Flow flow, Snapshots snapshots) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;

    public static ReplicationSettings createDefault() {
        return new ReplicationSettings(
                new Timing(100_000, 5, 5, 10, 30_000, 3_000_000, 1_500_000),
                new Flow(256 * KIB, 8 * MIB, 16 * MIB, 64 * MIB),
                new Snapshots(128 * MIB, 32 * MIB, 10_000, 256 * KIB, 32 * MIB));
    }

    /** Returns the default timing with sizes so small that light traffic reaches every limit and takes snapshots. */
    public static ReplicationSettings createSmall() {
        return new ReplicationSettings(
                createDefault().timing(),
                new Flow(KIB, 8 * KIB, 64 * KIB, 8 * KIB),
                new Snapshots(32 * KIB, 8 * KIB, 10_000, 2 * KIB, 4 * MIB));
    }

    /**
     * Failure detection and elections.
     *
     * @param tickMicros the interval of heartbeats between the voters of a group; the same on every node
     * @param failureTicks the ticks without a message after which such a peer is unreachable, unless it was recently late
     * @param slowHeartbeatTicks the least interval of heartbeats between all other nodes
     * @param witnessTicks how long a starting node waits for witnesses beyond the required majorities
     * @param campaignStepMicros the delay between the campaigns of voters that are adjacent in order of preference
     * @param genesisDelayMicros how long the other voters of a new group wait for the preferred leader to start
     * @param diskStallMicros the duration of one sync after which a node stops leading
     */
    public record Timing(
            long tickMicros,
            int failureTicks,
            int slowHeartbeatTicks,
            int witnessTicks,
            long campaignStepMicros,
            long genesisDelayMicros,
            long diskStallMicros) {
        public long getFailureMicros() {
            return tickMicros * failureTicks;
        }
    }

    /**
     * Flow control of one group.
     *
     * @param maxAppendBytes the entry bytes after which a message, a disk read or one cycle's application of entries ends
     * @param maxInFlightBytes the unacknowledged bytes per follower at which sending pauses
     * @param maxUnappliedBytes the proposed and unapplied bytes at which proposals pause
     * @param maxFanOutBytesPerSecond the traffic of one member above which it is given no further learner
     */
    public record Flow(int maxAppendBytes, int maxInFlightBytes, int maxUnappliedBytes, long maxFanOutBytesPerSecond) {}

    /**
     * Snapshot policy and transfer.
     *
     * @param nodeLogBytes the log size, shared equally by a node's groups, at which they take snapshots
     * @param maxGroupLogBytes the cap on one group's share of {@code nodeLogBytes}
     * @param spacingMicros the pause between two captures or saves on one node
     * @param chunkBytes the size of one message of a transfer
     * @param transferBytesPerSecond the rate limit of one transfer
     */
    public record Snapshots(
            long nodeLogBytes,
            long maxGroupLogBytes,
            long spacingMicros,
            int chunkBytes,
            long transferBytesPerSecond) {}
}
