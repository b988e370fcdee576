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
    private static final long LEADER_PRIORITY_MICROS = 100_000;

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
                requestReplay();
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

    /** Calls wait for a leader's replay, but a follower acknowledges new entries during its own, so that one waits. */
    private void requestReplay() {
        NodeContext node = group.getNode();
        waiting = true;
        if (isStartingLeader()) {
            node.followerReplayMicros = node.scheduler.getMonotonicMicros() + LEADER_PRIORITY_MICROS;
        }
        node.replayReads.submitJob(completion -> {
            boolean yields =
                    !replica.hasWonElection() && node.scheduler.getMonotonicMicros() < node.followerReplayMicros;
            if (yields || group.isClosed() || !group.getStateMachine().canApplyEntry()) {
                node.scheduler.schedule(yields ? LEADER_PRIORITY_MICROS : PAUSE_MICROS, this::resume);
                completion.run();
            } else {
                applyFromDisk(log.getAppliedIndex() + 1, completion);
            }
        });
    }

    private void applyFromDisk(long firstIndex, Runnable completion) {
        store.readRecords(firstIndex, maxBytesPerCycle, entries -> {
            if (firstIndex == log.getAppliedIndex() + 1 && !group.isClosed()) {
                for (int i = 0;
                        i < entries.size()
                                && log.getAppliedIndex() < log.getCommitIndex()
                                && group.getStateMachine().canApplyEntry();
                        i++) {
                    applyEntry(entries.get(i));
                }
            }
            resume();
            completion.run();
        });
    }

    /** An established leader that reads from disk may do so for long, and must not starve the followers. */
    private boolean isStartingLeader() {
        return replica.hasWonElection() && !replica.isLeader();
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
