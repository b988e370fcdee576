package io.callswitch.archive.format;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry of a partition's log. It holds the partition's events in ({@code afterOffset}, {@code throughOffset}].
 *
 * @param writerId tells a writer's own entry from another's after a write with an unknown outcome
 * @param partitionCount the subscription's, at {@code throughOffset}
 * @param jump why {@code afterOffset} is not the previous entry's {@code throughOffset}
 * @param offsetRuns the events' offsets, as pairs of a count of absent offsets and a count of present ones, from {@code afterOffset}
 * @param latestEventTime the highest {@code time} in this entry and the earlier ones, or empty
 * @param repeatsThroughTime events up to this {@code time} may be in the archive already, under other offsets
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record Commit(
        int partition,
        long number,
        String writerId,
        Instant time,
        int partitionCount,
        long afterOffset,
        long throughOffset,
        @Nullable Jump jump,
        long[] offsetRuns,
        String latestEventTime,
        String repeatsThroughTime,
        List<FileEntry> files) {

    /** The stream could not continue at {@code fromOffset}. */
    public record Jump(Cause cause, long fromOffset) {}

    /** The reason for a {@link Jump}. */
    public enum Cause {
        RENUMBERED("a recovery or restore moved the offsets, and the cluster still had every event"),
        OFFSET_LOST("the cluster was recovered or restored with a loss of events, or replaced"),
        EXPIRED("the cluster's retention removed events before they were archived");

        private final String description;

        Cause(String description) {
            this.description = description;
        }

        public String getDescription() {
            return description;
        }
    }

    /** {@code checksum} is the sum of {@link EventFields#computeChecksum}, which an erasure keeps, unlike {@code byteCount}. */
    public record FileEntry(String key, int eventCount, long checksum, int byteCount) {}
}
