package io.callswitch.feed;

/**
 * The feed's limits and timeouts.
 *
 * @param segmentBytes the size at which a segment is sealed
 * @param blockBytes the size of the events that are compressed and read together
 * @param cacheBytes half of the bound on the events that are applied but not yet written
 * @param maxHoldbackBytes the size of the events that may wait for a join's source
 * @param maxAckedOffsets the limit on one subscription's acknowledged offsets above its cursor
 * @param operationTimeoutMicros how long a subscription operation waits for its commit
 * @param leaderlessTimeoutMicros how long a replica stays available without a leader
 * @param maxPlainBytesPerSecond the rate above which log entries are compressed; below it, that would only cost CPU
 * @param segmentsPerCheckpoint the least distance between periodic checkpoints of the live calls
 * @param trailingLogMicros the least time for which the log keeps an applied entry, so that a new leader can serve a replica that is slightly behind it
 */
public record FeedSettings(
        long segmentBytes,
        int blockBytes,
        int cacheBytes,
        long maxHoldbackBytes,
        int maxAckedOffsets,
        long operationTimeoutMicros,
        long leaderlessTimeoutMicros,
        long maxPlainBytesPerSecond,
        int segmentsPerCheckpoint,
        long trailingLogMicros) {
    public static FeedSettings createDefault() {
        return new FeedSettings(
                64L << 20, 32 << 10, 32 << 20, 64L << 20, 65_536, 5_000_000, 800_000, 16 << 20, 16, 2_000_000);
    }

    public FeedSettings withSizes(long segmentBytes, int blockBytes, int cacheBytes, long maxHoldbackBytes) {
        return new FeedSettings(
                segmentBytes,
                blockBytes,
                cacheBytes,
                maxHoldbackBytes,
                maxAckedOffsets,
                operationTimeoutMicros,
                leaderlessTimeoutMicros,
                /* maxPlainBytesPerSecond= */ cacheBytes,
                segmentsPerCheckpoint,
                /* trailingLogMicros= */ 0);
    }

    public FeedSettings withSegmentsPerCheckpoint(int segmentCount) {
        return new FeedSettings(
                segmentBytes,
                blockBytes,
                cacheBytes,
                maxHoldbackBytes,
                maxAckedOffsets,
                operationTimeoutMicros,
                leaderlessTimeoutMicros,
                maxPlainBytesPerSecond,
                segmentCount,
                trailingLogMicros);
    }
}
