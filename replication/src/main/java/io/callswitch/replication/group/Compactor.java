package io.callswitch.replication.group;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.proto.LogEntry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica takes a snapshot. The threshold is the group's share of the node's log budget, or twice its
 * last snapshot if that is more, which bounds the write amplification. Captures and saves of all groups take turns.
 */
final class Compactor {
    /** How long a leader keeps entries for a reachable follower that is catching up from them. */
    private static final int MAX_DEFERRAL_TICKS = 100;

    private final Replica replica;
    private final NodeContext node;
    private final RaftLog log;

    /** Differs between replicas, so that groups with equal traffic do not reach their thresholds together. */
    private final double thresholdFactor;

    private long appliedBytes;
    private long snapshotBytes;
    private boolean requested;
    private boolean queued;
    private boolean saving;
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

    Compactor(Replica replica) {
        this.replica = replica;
        this.node = replica.node;
        this.log = replica.log;
        this.thresholdFactor = node.scheduler.getRandom().nextDouble(0.75, 1.25);
    }

    boolean isSaving() {
        return saving;
    }

    /** Takes a snapshot soon, whatever the size of the log. */
    void requestSnapshot() {
        requested = true;
        replica.work.requestTicks();
    }

    void onEntryApplied(LogEntry entry) {
        appliedBytes += entry.getSerializedSize();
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
            node.snapshotJobs.submitJob(this::captureSnapshot);
        }
        return queued || capture != null;
    }

    private long getThresholdBytes() {
        var settings = node.settings.snapshots();
        long shareBytes = Math.min(settings.nodeLogBytes() / node.replicaCount, settings.maxGroupLogBytes());
        return (long) (thresholdFactor * Math.max(shareBytes, 2 * snapshotBytes));
    }

    private boolean canCapture() {
        return !replica.isRemoved() && replica.getAppliedIndex() > log.getSnapshotIndex();
    }

    private void captureSnapshot(Runnable completion) {
        queued = false;
        if (canCapture()) {
            long index = replica.getAppliedIndex();
            ByteString configuration =
                    log.getMembersAt(index).getConfiguration().toByteString();
            var header = new SnapshotHeader(index, log.getStore().getTerm(index), configuration);
            requested = false;
            appliedBytes = 0;
            node.incrementCounter(Counter.SNAPSHOTS_CAPTURED);
            capture = new Capture(header, replica.getStateMachine().captureSnapshot());
            queueSaveIfAllowed(capture);
        }
        completion.run();
    }

    private void queueSaveIfAllowed(Capture pending) {
        long index = pending.header.index();
        boolean deferred = pending.deferralTicks < MAX_DEFERRAL_TICKS && replica.isSendingEntriesThrough(index);
        if (!deferred && replica.getStateMachine().canCompactThrough(index)) {
            queued = true;
            node.snapshotJobs.submitJob(this::saveSnapshot);
        }
    }

    private void saveSnapshot(Runnable completion) {
        Capture saved = capture;
        capture = null;
        if (saved == null || replica.isRemoved() || replica.snapshotReceiver.isInstalling()) {
            queued = false;
            completion.run();
            return;
        }
        saving = true;
        log.getStore().saveSnapshot(saved.header, saved::encodeContent, () -> {
            saving = false;
            queued = false;
            snapshotBytes = saved.size;
            log.adoptSnapshot();
            replica.work.requestFlush();
            completion.run();
        });
    }
}
