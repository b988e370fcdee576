package io.callswitch.shard;

/**
 * The timeouts and caps of call ownership.
 *
 * @param tickMicros the interval at which timeouts and resends are checked
 * @param resendMicros how long a request, directive or publication waits for its reply before it is resent
 * @param offlineTimeoutMicros how long a request waits for an owner before it is refused with {@code call_offline}
 * @param unknownTimeoutMicros how long a request that may have run is retried before {@code outcome_unknown}
 * @param lockTimeoutMicros how long a request waits for a locked call, or a join for its other source
 * @param maintenanceMicros how long bookkeeping waits for another entry before it gets its own
 * @param applyDelayMicros how long a follower may leave a committed entry unapplied, so that it applies many together
 */
public record ShardSettings(
        long tickMicros,
        long resendMicros,
        long offlineTimeoutMicros,
        long unknownTimeoutMicros,
        long lockTimeoutMicros,
        long maintenanceMicros,
        long applyDelayMicros,
        Retention retention,
        Limits limits,
        Overload overload) {

    /** The rest of the heap holds requests, log entries, the node's other roles and the collector's headroom. */
    private static final int MEMORY_BUDGET_HEAP_PERCENT = 40;

    public static ShardSettings createDefault() {
        long memoryBytes = Runtime.getRuntime().maxMemory() / 100 * MEMORY_BUDGET_HEAP_PERCENT;
        return new ShardSettings(
                100_000,
                500_000,
                1_700_000,
                5_000_000,
                1_100_000,
                5_000_000,
                1_500_000,
                new Retention(15 * 60_000_000L, 24 * 3_600_000_000L),
                new Limits(64 << 20, 8192, 32 << 20, 16_000_000, memoryBytes, 64 << 20, 128 << 20),
                new Overload(12_000, 60));
    }

    public ShardSettings withRetention(Retention newRetention) {
        return new ShardSettings(
                tickMicros,
                resendMicros,
                offlineTimeoutMicros,
                unknownTimeoutMicros,
                lockTimeoutMicros,
                maintenanceMicros,
                applyDelayMicros,
                newRetention,
                limits,
                overload);
    }

    public ShardSettings withLimits(Limits newLimits) {
        return new ShardSettings(
                tickMicros,
                resendMicros,
                offlineTimeoutMicros,
                unknownTimeoutMicros,
                lockTimeoutMicros,
                maintenanceMicros,
                applyDelayMicros,
                retention,
                newLimits,
                overload);
    }

    /**
     * When the cluster refuses new calls.
     *
     * @param targetDelayMicros the queueing delay at which an overloaded owner holds its commits. An action passes several queues, and must reach its consumers within 200 ms.
     * @param coldTargetFactor the multiple of that delay which a new process adds. It is slow until it has compiled the code of its first traffic, and then catches up by itself.
     */
    public record Overload(long targetDelayMicros, int coldTargetFactor) {}

    /**
     * The lifetimes of request ids. They seed the cluster settings, and apply to a shard until its log has lifetimes.
     *
     * @param outcomeMicros how long a closed call is stored
     * @param creationMicros how long the request id of a creation is stored
     */
    public record Retention(long outcomeMicros, long creationMicros) {}

    /**
     * The caps, past which requests are refused with {@code overloaded}.
     *
     * @param pendingRequestBytes the memory of one node's unanswered requests
     * @param queuedTaskCount the length of each queue of one shard's owner
     * @param outcomeBytes the size of the stored outcomes of one call or conference
     * @param creationCount the number of one shard's stored creation ids, which bounds its snapshot
     * @param memoryBytes the estimated heap of all of one node's replicas and their snapshots
     * @param softBacklogBytes the size of one shard's unpublished events at which new calls are refused
     * @param hardBacklogBytes the size of those events at which only what ends a leg is accepted
     */
    public record Limits(
            long pendingRequestBytes,
            int queuedTaskCount,
            long outcomeBytes,
            int creationCount,
            long memoryBytes,
            long softBacklogBytes,
            long hardBacklogBytes) {}
}
