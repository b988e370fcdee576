package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica takes a snapshot. The threshold is the group's share of the node's log budget. It is higher after a large
 * snapshot, which bounds the write amplification. Captures and saves of all groups take turns.
 */
final class Compactor {
    /** How long a leader keeps entries for a reachable follower that is catching up from them. */
    private static final int MAX_DEFERRAL_TICKS = 100;

    private static final int MIN_LOG_BYTES_PER_SNAPSHOT_BYTE = 2;
    private static final int TARGET_LOG_BYTES_PER_SNAPSHOT_BYTE = 8;

    /** How far the target may raise a group's share, since a restart replays the log. */
    private static final int MAX_SHARE_FACTOR = 3;

    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final LongSupplier replicatedIndex;

    /** Differs between replicas, so that groups with equal traffic do not reach their thresholds together. */
    private final double thresholdFactor;

    private long appliedBytes;
    private long snapshotBytes;
    private boolean requested;
    private boolean queued;
    private @Nullable Capture capture;

    /** A captured state that is not saved yet. */
    private static final class Capture {
        final SnapshotHeader header;
        final Supplier<ByteString> content;
        int deferralTicks;
        /** Written on the worker, and read after its callback. */
        int size;

        Capture(SnapshotHeader header, Supplier<ByteString> content) {
            this.header = header;
            this.content = content;
        }

        ByteString encodeContent() {
            ByteString encoded = content.get();
            size = encoded.size();
            return encoded;
        }
    }

    /** {@code replicatedIndex} is the last index that no reachable member will ask this replica for. */
    Compactor(GroupContext group, LongSupplier replicatedIndex) {
        this.replicatedIndex = replicatedIndex;
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.thresholdFactor = node.scheduler.getRandom().nextDouble(0.75, 1.25);
    }

    /** Takes a snapshot soon, whatever the size of the log. */
    void requestSnapshot() {
        requested = true;
        group.requestTicks();
    }

    void onEntryApplied(int recordBytes) {
        appliedBytes += recordBytes;
    }

    void onSnapshotRestored(int size) {
        appliedBytes = 0;
        snapshotBytes = size;
        capture = null;
    }

    /** Returns whether a snapshot is in progress. */
    boolean onTick() {
        if (queued) {
            return true;
        }
        if (capture != null) {
            capture.deferralTicks++;
            queueSaveIfAllowed(capture);
        } else if ((requested || appliedBytes >= getThresholdBytes()) && canCapture()) {
            queued = true;
            node.snapshotJobs.submitJob(
                    completion -> node.scheduler.runBetweenRounds(() -> captureSnapshot(completion)));
        }
        return queued || capture != null;
    }

    private long getThresholdBytes() {
        var settings = node.settings.snapshots();
        long shareBytes = Math.min(settings.nodeLogBytes() / node.replicaCount, settings.maxGroupLogBytes());
        long targetBytes = Math.clamp(
                TARGET_LOG_BYTES_PER_SNAPSHOT_BYTE * snapshotBytes, shareBytes, MAX_SHARE_FACTOR * shareBytes);
        return (long) (thresholdFactor * Math.max(targetBytes, MIN_LOG_BYTES_PER_SNAPSHOT_BYTE * snapshotBytes));
    }

    private boolean canCapture() {
        return !group.isClosed() && log.getAppliedIndex() > log.getSnapshotIndex();
    }

    private void captureSnapshot(Runnable completion) {
        queued = false;
        if (canCapture()) {
            long index = log.getAppliedIndex();
            ByteString configuration =
                    log.getMembersAt(index).getConfiguration().toByteString();
            var header = new SnapshotHeader(index, log.getStore().getTerm(index), configuration);
            requested = false;
            appliedBytes = 0;
            node.incrementCounter(Counter.SNAPSHOTS_CAPTURED);
            capture = new Capture(header, group.getStateMachine().captureSnapshot());
            queueSaveIfAllowed(capture);
        }
        completion.run();
    }

    private void queueSaveIfAllowed(Capture pending) {
        long index = pending.header.index();
        boolean deferred = pending.deferralTicks < MAX_DEFERRAL_TICKS && replicatedIndex.getAsLong() < index;
        if (!deferred && group.getStateMachine().canCompactThrough(index)) {
            queued = true;
            node.snapshotJobs.submitJob(this::saveSnapshot);
        }
    }

    private void saveSnapshot(Runnable completion) {
        Capture saved = capture;
        capture = null;
        if (saved == null || group.isClosed() || log.isSavingSnapshot()) {
            queued = false;
            completion.run();
            return;
        }
        log.saveSnapshot(saved.header, saved::encodeContent, () -> {
            queued = false;
            snapshotBytes = saved.size;
            group.requestFlush();
            completion.run();
        });
    }
}
