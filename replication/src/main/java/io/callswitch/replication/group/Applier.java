package io.callswitch.replication.group;

import com.google.protobuf.ByteString;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** Passes a replica's snapshot and committed entries to its state machine, a bounded amount per cycle. */
final class Applier {
    private final Replica replica;
    private final RaftLog log;
    private final GroupStore store;
    private final int maxBytesPerRound;
    private long appliedIndex;
    private boolean restoring;
    private boolean waiting;

    Applier(Replica replica) {
        this.replica = replica;
        this.log = replica.log;
        this.store = log.getStore();
        this.maxBytesPerRound = replica.node.settings.flow().maxAppendBytes();
    }

    void start() {
        long snapshotIndex = log.getSnapshotIndex();
        if (snapshotIndex > 0) {
            restoring = true;
            store.readSnapshot(content -> {
                restoring = false;
                if (!replica.isRemoved()) {
                    restoreSnapshot(snapshotIndex, content);
                }
            });
        }
    }

    long getAppliedIndex() {
        return appliedIndex;
    }

    /** Returns whether the snapshot that was stored at start-up is still being read. */
    boolean isRestoring() {
        return restoring;
    }

    void restoreSnapshot(long index, ByteString content) {
        appliedIndex = index;
        replica.compactor.onSnapshotRestored(content.size());
        replica.getStateMachine().restoreSnapshot(index, content);
        replica.work.requestFlush();
    }

    void applyCommittedEntries() {
        if (restoring || waiting || replica.isRemoved()) {
            return;
        }
        int appliedBytes = 0;
        while (appliedIndex < log.getCommitIndex()) {
            if (appliedBytes >= maxBytesPerRound) {
                waiting = true;
                replica.node.scheduler.schedule(0, this::resume);
                return;
            }
            LogEntry entry = store.getCachedEntry(appliedIndex + 1);
            if (entry == null) {
                applyFromDisk(appliedIndex + 1);
                return;
            }
            appliedBytes += entry.getSerializedSize();
            applyEntry(entry);
        }
    }

    void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        long availableCount = appliedIndex - firstIndex + 1;
        if (replica.isRemoved() || firstIndex <= log.getSnapshotIndex() || availableCount <= 0) {
            replica.node.scheduler.execute(() -> callback.accept(List.of()));
        } else {
            store.readEntries(
                    firstIndex,
                    maxBytes,
                    entries -> callback.accept(entries.subList(0, (int) Math.min(entries.size(), availableCount))));
        }
    }

    private void applyFromDisk(long firstIndex) {
        waiting = true;
        store.readEntries(firstIndex, maxBytesPerRound, entries -> {
            if (firstIndex == appliedIndex + 1 && !replica.isRemoved()) {
                for (int i = 0; i < entries.size() && appliedIndex < log.getCommitIndex(); i++) {
                    applyEntry(entries.get(i));
                }
            }
            resume();
        });
    }

    private void resume() {
        waiting = false;
        replica.work.requestFlush();
    }

    private void applyEntry(LogEntry entry) {
        long index = ++appliedIndex;
        if (entry.hasPayload()) {
            replica.getStateMachine().applyEntry(index, entry.getTerm(), entry.getPayload());
        }
        replica.onEntryApplied(index, entry);
    }
}
