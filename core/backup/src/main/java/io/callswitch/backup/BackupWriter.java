package io.callswitch.backup;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.backup.proto.BackupOrigin;
import io.callswitch.backup.proto.BackupState;
import io.callswitch.backup.proto.EventChunk;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.recovery.TermHistory;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Messages;
import java.util.Comparator;
import java.util.function.LongConsumer;

/**
 * Brings a backup directory up to date. It copies the new events, reads the state, copies the few events up to that
 * state, and only then replaces the previous state and deletes the files that have expired. So an interruption at any
 * point leaves the previous backup whole. Every method blocks.
 */
public final class BackupWriter {
    /** An interrupted backup copies at most this much again. */
    private static final long FILE_BYTES = 64 << 20;

    /** Bounds the time that a run spends on the files of earlier runs. */
    private static final long MAX_VERIFIED_BYTES = 4 * FILE_BYTES;

    private static final int MAX_STATE_ATTEMPTS = 5;
    private static final long MAX_OFFSET = (1L << 53) - 1;

    private final BackupDirectory directory;
    private final Cluster cluster;
    private BackupOrigin origin = BackupOrigin.getDefaultInstance();
    private long copiedEventCount;

    /** The results of {@link BackupSource}, from any gateway. */
    public interface Cluster {
        byte[] readEvents(long afterOffset);

        byte[] readState();
    }

    /** A finished backup, which holds {@code eventCount} events through {@code endOffset}. */
    public record Summary(
            long endOffset, long eventCount, long copiedEventCount, int subscriptionCount, int tokenCount) {}

    public BackupWriter(Disk disk, Cluster cluster) {
        directory = new BackupDirectory(disk);
        this.cluster = cluster;
    }

    /** Runs once. {@code progressListener} gets the number of remaining events between two files. */
    public Summary writeBackup(LongConsumer progressListener) {
        EventChunk bounds = parseChunk(cluster.readEvents(MAX_OFFSET));
        adoptOrigin(bounds.getOrigin());
        rejectEarlierGeneration(bounds.getGeneration());
        rejectRollback();
        rejectExpiredRollback(bounds.getFloorOffset());
        long verifiedFileOffset = deleteDamagedFiles(bounds.getFloorOffset());
        copyEvents(bounds.getFloorOffset(), bounds.getEndOffset(), progressListener);
        for (int attempt = 0; attempt < MAX_STATE_ATTEMPTS; attempt++) {
            BackupState state = readClusterState();
            long startOffset = BackupDirectory.getStartOffset(state);
            FeedSnapshot feed = state.getFeed();
            copyEvents(startOffset, feed.getEndOffset(), progressListener);
            if (directory.findCoveredOffset(startOffset) >= feed.getEndOffset()) {
                directory.writeFile(
                        BackupDirectory.STATE_NAME,
                        state.toBuilder()
                                .setVerifiedFileOffset(verifiedFileOffset)
                                .build());
                directory.listEventFiles().stream()
                        .filter(file -> file.lastOffset() <= startOffset)
                        .forEach(file -> directory.disk().delete(file.getName()));
                return new Summary(
                        feed.getEndOffset(),
                        feed.getEndOffset() - feed.getFloorOffset(),
                        copiedEventCount,
                        feed.getSubscriptionsCount(),
                        state.getTokensCount());
            }
        }
        throw new BackupException(
                "Events expire before the backup can copy them. Raise the retention, and repeat the backup.");
    }

    private void adoptOrigin(BackupOrigin clusterOrigin) {
        BackupDirectory.requireKnownFormat(clusterOrigin);
        if (!directory.disk().exists(BackupDirectory.ORIGIN_NAME)) {
            if (!directory.disk().listDirectory("").stream().allMatch(BackupDirectory.TEMPORARY_NAME::equals)) {
                throw new BackupException("The directory is not empty and holds no backup. Use a new directory.");
            }
            directory.writeFile(BackupDirectory.ORIGIN_NAME, clusterOrigin);
        }
        origin = directory.readLastRecord(BackupDirectory.ORIGIN_NAME, BackupOrigin.parser());
        BackupDirectory.requireKnownFormat(origin);
        requireSameOrigin(clusterOrigin);
    }

    private void requireSameOrigin(BackupOrigin clusterOrigin) {
        if (!clusterOrigin.equals(origin)) {
            throw new BackupException("The directory holds a backup of cluster " + origin.getClusterId()
                    + (clusterOrigin.getClusterId().equals(origin.getClusterId())
                            ? " from before a recovery"
                            : ", but this is cluster " + clusterOrigin.getClusterId())
                    + ". Use a new directory.");
        }
    }

    /** A recovery of the controller or of shards keeps the origin, but may have lost what the directory still has. */
    private void rejectEarlierGeneration(int generation) {
        if (generation > 0
                && directory.disk().exists(BackupDirectory.STATE_NAME)
                && directory
                                .readLastRecord(BackupDirectory.STATE_NAME, BackupState.parser())
                                .getGeneration()
                        < generation) {
            throw new BackupException("The directory holds a backup of cluster " + origin.getClusterId()
                    + " from before a recovery. Use a new directory.");
        }
    }

    /** A cluster whose disks were all rolled back has the same origin, but gives the same offsets to other events. */
    private void rejectRollback() {
        directory.listEventFiles().stream()
                .max(Comparator.comparingLong(BackupDirectory.EventFile::lastOffset))
                .ifPresent(file -> {
                    long offset = file.lastOffset();
                    EventChunk current = parseChunk(cluster.readEvents(offset - 1));
                    EventBatch stored =
                            BackupDirectory.toBatch(directory.readLastRecord(file.getName(), EventChunk.parser()));
                    if (stored.getLastOffset() != offset) {
                        throw BackupDirectory.createDamageError(file.getName());
                    }
                    if (current.getFloorOffset() < offset
                            && !BackupDirectory.toBatch(current)
                                    .sliceThrough(offset)
                                    .equals(stored.sliceAfter(offset - 1))) {
                        throw createRollbackError(offset);
                    }
                });
    }

    /** Once the backup's last event has expired, only the feed's terms show a rollback. */
    private void rejectExpiredRollback(long floorOffset) {
        if (!directory.disk().exists(BackupDirectory.STATE_NAME)) {
            return;
        }
        FeedSnapshot stored = directory
                .readLastRecord(BackupDirectory.STATE_NAME, BackupState.parser())
                .getFeed();
        if (floorOffset >= stored.getEndOffset()
                && TermHistory.isRolledBack(stored, readClusterState().getFeed())) {
            throw createRollbackError(stored.getEndOffset());
        }
    }

    /**
     * Verifies the next files in rotation, and deletes the damaged ones, whose events are then copied again. Returns the
     * first offset of the last file that it verified.
     */
    private long deleteDamagedFiles(long floorOffset) {
        long previousOffset = directory.disk().exists(BackupDirectory.STATE_NAME)
                ? directory
                        .readLastRecord(BackupDirectory.STATE_NAME, BackupState.parser())
                        .getVerifiedFileOffset()
                : 0;
        var files = directory.listEventFiles().stream()
                .filter(file -> file.lastOffset() > floorOffset)
                .sorted(Comparator.comparing(file -> file.firstOffset() <= previousOffset))
                .iterator();
        long verifiedOffset = previousOffset;
        long verifiedBytes = 0;
        while (files.hasNext() && verifiedBytes < MAX_VERIFIED_BYTES) {
            BackupDirectory.EventFile file = files.next();
            verifiedBytes += directory.readFileSize(file);
            verifiedOffset = file.firstOffset();
            if (!directory.isIntact(file)) {
                directory.disk().delete(file.getName());
            }
        }
        return verifiedOffset;
    }

    private static BackupException createRollbackError(long offset) {
        return new BackupException("The cluster does not have the backup's event at offset " + offset
                + ", so its disks were rolled back. Run callswitch recover --force, and use a new directory.");
    }

    private BackupState readClusterState() {
        BackupState state =
                Messages.parseMessage(BackupState.parser(), UnsafeByteOperations.unsafeWrap(cluster.readState()));
        requireSameOrigin(state.getOrigin());
        return state;
    }

    /** Copies the events in the range that no file holds, except for those that expire first. */
    private void copyEvents(long afterOffset, long endOffset, LongConsumer progressListener) {
        long offset = directory.findCoveredOffset(afterOffset);
        while (offset < endOffset) {
            offset = directory.findCoveredOffset(copyFile(offset, endOffset));
            if (offset < endOffset) {
                progressListener.accept(endOffset - offset);
            }
        }
    }

    /** Writes at most one file of consecutive events, and returns the offset after which to continue. */
    private long copyFile(long afterOffset, long endOffset) {
        long firstOffset = 0;
        long offset = afterOffset;
        try (DiskFile file = directory.createTemporaryFile()) {
            while (offset < endOffset && file.getSize() < FILE_BYTES) {
                byte[] encoded = cluster.readEvents(offset);
                EventChunk chunk = parseChunk(encoded);
                requireSameOrigin(chunk.getOrigin());
                if (chunk.getEventCount() == 0 || (firstOffset != 0 && chunk.getFirstOffset() != offset + 1)) {
                    // The file's events have expired too.
                    return Math.max(offset + 1, chunk.getFloorOffset());
                }
                firstOffset = firstOffset == 0 ? chunk.getFirstOffset() : firstOffset;
                offset = chunk.getFirstOffset() + chunk.getEventCount() - 1;
                BackupDirectory.appendRecord(file, encoded);
            }
            directory.commitTemporaryFile(file, new BackupDirectory.EventFile(firstOffset, offset).getName());
        }
        copiedEventCount += offset - firstOffset + 1;
        return offset;
    }

    private static EventChunk parseChunk(byte[] encoded) {
        return Messages.parseMessage(EventChunk.parser(), UnsafeByteOperations.unsafeWrap(encoded));
    }
}
