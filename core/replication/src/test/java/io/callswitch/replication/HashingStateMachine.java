package io.callswitch.replication;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** Keeps a hash of all applied payloads, and reports each state to the {@link Invariants}. */
final class HashingStateMachine implements StateMachine {
    /** Several chunks under {@link ReplicationSettings#createSmall}. */
    private static final int SNAPSHOT_BYTES = 4500;

    final ReplicatedLog log;
    boolean compactionAllowed = true;
    boolean acceptingEntries = true;
    boolean readyForPromotion = true;
    long lastIndex;
    long hash;
    int resumeCount;
    int unknownOutcomeCount;
    boolean removed;

    private final String nodeId;
    private final Invariants invariants;
    private final Map<Long, ByteString> proposals = new HashMap<>();
    private boolean leading;

    HashingStateMachine(String nodeId, ReplicatedLog log, Invariants invariants) {
        this.nodeId = nodeId;
        this.log = log;
        this.invariants = invariants;
    }

    long proposePayload(ByteString payload) {
        long index = log.propose(payload);
        proposals.put(index, payload);
        return index;
    }

    /** Starts a read, which must see every entry that any replica has applied by now. */
    void startRead() {
        long minIndex = invariants.getHighestAppliedIndex(log.getGroupId());
        log.confirmLeadership(confirmed ->
                Invariants.check(!confirmed || lastIndex >= minIndex, "LinearizableRead", lastIndex, minIndex));
    }

    @Override
    public void applyEntry(long index, long term, ByteString payload) {
        Invariants.check(index > lastIndex && !removed, "ApplyOrder", index, lastIndex, removed);
        Invariants.check(!leading || payload.equals(proposals.remove(index)), "LeaderAppliesItsProposals", index);
        lastIndex = index;
        hash = (hash * 1_000_003 + payload.hashCode()) * 31 + term;
        invariants.recordState(log.getGroupId(), index, hash);
    }

    @Override
    public Supplier<ByteString> captureSnapshot() {
        byte[] content = ByteBuffer.allocate(SNAPSHOT_BYTES)
                .putLong(lastIndex)
                .putLong(SNAPSHOT_BYTES - Long.BYTES, hash)
                .array();
        return () -> ByteString.copyFrom(content);
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        ByteBuffer buffer = ByteBuffer.wrap(content.toByteArray());
        long snapshotLastIndex = buffer.getLong();
        Invariants.check(
                lastIndex <= snapshotLastIndex && snapshotLastIndex <= index && !leading,
                "SnapshotCoversItsIndex",
                lastIndex,
                snapshotLastIndex,
                index);
        lastIndex = snapshotLastIndex;
        hash = buffer.getLong(SNAPSHOT_BYTES - Long.BYTES);
        invariants.recordState(log.getGroupId(), lastIndex, hash);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        Invariants.check(!leading, "LeadershipCallbacksAlternate", term);
        leading = true;
        invariants.recordLeader(log.getGroupId(), term, nodeId);
    }

    @Override
    public void onLeadershipLost() {
        Invariants.check(leading && !log.isLeader(), "LeadershipCallbacksAlternate", log.getTerm());
        leading = false;
        unknownOutcomeCount += proposals.size();
        proposals.clear();
    }

    @Override
    public void onProposalsResumed() {
        resumeCount++;
    }

    @Override
    public boolean canCompactThrough(long index) {
        return compactionAllowed;
    }

    @Override
    public boolean canAcceptEntries() {
        return acceptingEntries;
    }

    @Override
    public boolean isReadyForPromotion() {
        return readyForPromotion;
    }

    @Override
    public boolean needsImmediateCommits() {
        return log.getGroupId() < 0;
    }

    @Override
    public void onRemoved() {
        removed = true;
    }
}
