package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import java.util.function.LongConsumer;

/** Replaces a replica's state with a snapshot: the stored one at start-up, or one that a leader has sent. */
final class SnapshotInstaller {
    private static final long RETRY_DELAY_MICROS = 5_000;

    private final GroupContext group;
    private final RaftLog log;
    private final Compactor compactor;
    private final LongConsumer installedIndexListener;

    private boolean installing;

    SnapshotInstaller(GroupContext group, Compactor compactor, LongConsumer installedIndexListener) {
        this.group = group;
        this.log = group.getLog();
        this.compactor = compactor;
        this.installedIndexListener = installedIndexListener;
    }

    void restoreStoredSnapshot() {
        if (log.isRestoring()) {
            log.getStore().readSnapshot(content -> {
                if (!group.isClosed()) {
                    restoreSnapshot(content);
                }
            });
        }
    }

    /** Returns whether a received snapshot is being installed. The log must not change meanwhile, even in a later term. */
    boolean isInstalling() {
        return installing;
    }

    boolean canInstall() {
        return !log.isSavingSnapshot() && !log.isRestoring();
    }

    void installSnapshot(SnapshotHeader header, ByteString content) {
        installing = true;
        if (log.getCommitIndex() < log.getLastIndex()) {
            log.commitProvenEntries(group.getStateMachine().readLastIndexesByTerm(content));
            group.requestFlush();
        }
        saveWhenPrepared(header, content);
    }

    private void saveWhenPrepared(SnapshotHeader header, ByteString content) {
        if (group.isClosed()) {
            return;
        }
        if (!canInstall() || !group.getStateMachine().prepareForSnapshot(log.getCommitIndex())) {
            group.getNode().scheduler.schedule(RETRY_DELAY_MICROS, () -> saveWhenPrepared(header, content));
            return;
        }
        log.saveSnapshot(header, () -> content, () -> {
            installing = false;
            group.getNode().incrementCounter(Counter.SNAPSHOTS_INSTALLED);
            restoreSnapshot(content);
            installedIndexListener.accept(header.index());
        });
    }

    private void restoreSnapshot(ByteString content) {
        log.markApplied(log.getSnapshotIndex());
        compactor.onSnapshotRestored(content.size());
        group.getStateMachine().restoreSnapshot(log.getSnapshotIndex(), content);
        group.requestFlush();
    }
}
