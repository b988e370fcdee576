package io.callswitch.feed.segment;

import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The retained events before a run that began at another replica's latest checkpoint, while they are copied. The store serves the later events meanwhile.
 *
 * <p>The two runs share a directory, and only this object knows where they meet. On the disk they are one run with a gap, whose later segments are
 * detached. So a restart, or anything else that makes the later run recover, needs no other state. After a restart, {@link #resume} finds the gap again. Otherwise
 * the replica waits for the copy, as after damage.
 */
public final class Backfill {
    private final SegmentDirectory directory;
    private final CallCheckpoints checkpoints;
    private final SegmentLog owner;
    private final SegmentRun run;
    private final FeedSettings settings;
    private @Nullable SegmentLog earlierLog;
    private long runVersion;

    Backfill(SegmentDirectory directory, CallCheckpoints checkpoints, SegmentLog owner, FeedSettings settings) {
        this.directory = directory;
        this.checkpoints = checkpoints;
        this.owner = owner;
        this.run = owner.getRun();
        this.settings = settings;
    }

    /** Continues at {@code checkpoint}, whose sender retains earlier events. Has no effect if the store has a later segment, or a backfill. */
    public void startAt(Checkpoint checkpoint) {
        long firstOffset = checkpoint.getFirstOffset();
        if (findEarlierLog() == null
                && run.getLastOffset() + 1 < firstOffset
                && run.getDetachedOffset() == Long.MAX_VALUE) {
            checkpoints.installCopy(firstOffset, checkpoint.getLiveCalls());
            run.skipTo(firstOffset, Lineage.restoreLineage(checkpoint));
            openEarlierLog();
        }
    }

    /** Continues after the first gap of a recovered store, if a checkpoint of live calls ends that gap. */
    public void resume() {
        var _ = run.getActive();
        long firstOffset = run.getDetachedOffset();
        if (firstOffset != Long.MAX_VALUE && checkpoints.findFloor(firstOffset) == firstOffset) {
            run.skipToDetachedSegments();
            if (run.getFirstOffset() == firstOffset) {
                openEarlierLog();
            }
        }
    }

    private void openEarlierLog() {
        runVersion = run.getVersion();
        earlierLog =
                new SegmentLog(directory, checkpoints, settings, /* servesSnapshots= */ false, run.getFirstOffset());
        earlierLog.recordSkip(owner.getSkippedOffset());
        var _ = earlierLog.getLastOffset();
        removeThrough(run.getFloorOffset());
    }

    /** Returns the log from which another replica can copy the events after {@code afterOffset}, or null if they have yet to be backfilled. */
    public @Nullable SegmentLog findSourceLog(long afterOffset) {
        SegmentLog log = findEarlierLog();
        if (log == null || !lacksEventsAfter(afterOffset)) {
            return owner;
        }
        return afterOffset + 1 >= log.getFirstOffset() && afterOffset < log.getLastOffset() ? log : null;
    }

    /** Returns the last offset that was copied, or -1 if no backfill is running. */
    public long findCopiedOffset() {
        SegmentLog log = findEarlierLog();
        return log == null ? -1 : log.getLastOffset();
    }

    /** Returns whether the event after {@code afterOffset} has yet to be backfilled. */
    public boolean lacksEventsAfter(long afterOffset) {
        return findEarlierLog() != null && afterOffset < run.getFirstOffset() - 1;
    }

    /** Throws a {@link ProblemException} that tells a client to use another replica, if {@link #lacksEventsAfter}. */
    public void requireEventsAfter(long afterOffset) {
        if (lacksEventsAfter(afterOffset)) {
            throw new ProblemException(describeAbsence(run.getFirstOffset() - 1));
        }
    }

    public static Problem describeAbsence(long lastOffset) {
        return new Problem(
                ErrorCode.UNAVAILABLE,
                "This gateway is still copying the events through offset " + lastOffset + ". Use another one.");
    }

    /** Applies {@code change}, which adds copied events after {@code afterOffset}, to the log that lacks them. */
    public void addCopy(long afterOffset, Consumer<SegmentLog> change) {
        SegmentLog log = findEarlierLog();
        if (log == null || !lacksEventsAfter(afterOffset)) {
            change.accept(owner);
            return;
        }
        change.accept(log);
        if (log.getLastOffset() + 1 == run.getFirstOffset()) {
            earlierLog = null;
            run.prependRun(log.getRun());
            owner.recordSkip(log.getSkippedOffset());
        }
    }

    /** Continues from another replica's oldest checkpoint. Every event before it has expired. */
    public void installOldestCheckpoint(long afterOffset, Checkpoint checkpoint) {
        if (lacksEventsAfter(afterOffset) && checkpoint.getFirstOffset() >= run.getFirstOffset()) {
            owner.recordSkip(run.getFirstOffset() - 1);
            discardIfExpired(checkpoint.getFirstOffset() - 1);
        } else {
            addCopy(afterOffset, log -> log.installCheckpoint(checkpoint));
        }
    }

    /** Turns the events that remain into an ordinary gap, which the replicas can abandon. */
    public void cancel() {
        if (findEarlierLog() != null) {
            closeEarlierLog();
            run.reloadSegments();
        }
    }

    /** Expires the earlier events through {@code floorOffset}, so that they leave space for the copied ones. */
    void removeThrough(long floorOffset) {
        discardIfExpired(floorOffset);
        SegmentLog log = findEarlierLog();
        if (log != null) {
            log.removeThrough(floorOffset);
        }
    }

    private void discardIfExpired(long floorOffset) {
        if (findEarlierLog() != null && floorOffset >= run.getFirstOffset() - 1) {
            closeEarlierLog();
            directory.deleteBefore(run.getFirstOffset(), checkpoints);
        }
    }

    private @Nullable SegmentLog findEarlierLog() {
        if (earlierLog != null && run.getVersion() != runVersion) {
            closeEarlierLog();
        }
        return earlierLog;
    }

    private void closeEarlierLog() {
        Objects.requireNonNull(earlierLog).getRun().getActive().syncAndClose();
        earlierLog = null;
    }
}
