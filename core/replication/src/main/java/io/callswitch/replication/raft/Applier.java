package io.callswitch.replication.raft;

import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.EntryRecord;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** Passes a replica's committed entries to its state machine, a bounded amount per cycle. */
final class Applier {
    private static final long PAUSE_MICROS = 5_000;

    private final GroupContext group;
    private final RaftLog log;
    private final GroupStore store;
    private final int maxBytesPerCycle;
    private final Replica replica;

    private boolean waiting;

    Applier(GroupContext group, Replica replica) {
        this.replica = replica;
        this.group = group;
        this.log = group.getLog();
        this.store = log.getStore();
        this.maxBytesPerCycle = group.getNode().settings.flow().maxAppendBytes();
    }

    void applyCommittedEntries() {
        if (log.isRestoring() || waiting || group.isClosed()) {
            return;
        }
        int appliedBytes = 0;
        while (log.getAppliedIndex() < log.getCommitIndex()) {
            boolean paused = !group.getStateMachine().canApplyEntry();
            if (paused || appliedBytes >= maxBytesPerCycle) {
                waiting = true;
                group.getNode().scheduler.schedule(paused ? PAUSE_MICROS : 0, this::resume);
                return;
            }
            EntryRecord entry = store.findCachedRecord(log.getAppliedIndex() + 1);
            if (entry == null) {
                applyFromDisk(log.getAppliedIndex() + 1);
                return;
            }
            appliedBytes += entry.getRecordBytes();
            applyEntry(entry);
        }
    }

    void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        long availableCount = log.getAppliedIndex() - firstIndex + 1;
        if (group.isClosed() || firstIndex <= log.getSnapshotIndex() || availableCount <= 0) {
            group.getNode().scheduler.execute(() -> callback.accept(List.of()));
        } else {
            store.readEntries(
                    firstIndex,
                    maxBytes,
                    entries -> callback.accept(entries.subList(0, (int) Math.min(entries.size(), availableCount))));
        }
    }

    private void applyFromDisk(long firstIndex) {
        waiting = true;
        store.readEntries(firstIndex, maxBytesPerCycle, entries -> {
            if (firstIndex == log.getAppliedIndex() + 1 && !group.isClosed()) {
                for (int i = 0;
                        i < entries.size()
                                && log.getAppliedIndex() < log.getCommitIndex()
                                && group.getStateMachine().canApplyEntry();
                        i++) {
                    applyEntry(EntryRecord.encode(group.getGroupId(), firstIndex + i, entries.get(i)));
                }
            }
            resume();
        });
    }

    private void resume() {
        waiting = false;
        group.requestFlush();
    }

    private void applyEntry(EntryRecord entry) {
        long index = log.getAppliedIndex() + 1;
        int recordBytes = entry.getRecordBytes();
        boolean hasPayload = entry.hasPayload();
        log.markApplied(index);
        if (hasPayload) {
            StateMachine stateMachine = group.getStateMachine();
            stateMachine.applyEntry(
                    index, entry.getTerm(), stateMachine.retainsPayloads() ? entry.copyPayload() : entry.wrapPayload());
        } else {
            Messages.requireKnownFields(entry.parseEntry());
        }
        replica.onEntryApplied(index, recordBytes, hasPayload);
    }
}
