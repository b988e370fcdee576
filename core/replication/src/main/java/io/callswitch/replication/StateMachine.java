package io.callswitch.replication;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.function.Supplier;

/** The state that one replica derives from its group's log. No method is called from inside {@link ReplicatedLog#propose}. */
public interface StateMachine {
    /**
     * Applies a committed payload, which may be a slice of a larger array. Indexes ascend, and skip the entries that
     * replication itself adds.
     */
    void applyEntry(long index, long term, ByteString payload);

    /** Returns whether there is room for the effects of another committed entry. While false, applying pauses. */
    default boolean canApplyEntry() {
        return true;
    }

    /** Returns whether the next {@link #applyEntry} uses its payload after the call, and so needs a copy. */
    default boolean retainsPayloads() {
        return true;
    }

    /**
     * Captures the applied state quickly. The result is evaluated later, on a worker, so it must not read state that
     * changes afterwards.
     */
    Supplier<ByteString> captureSnapshot();

    /** Replaces the whole state with a snapshot that covers the log through {@code index}. */
    void restoreSnapshot(long index, ByteString content);

    /** Called once this replica leads {@code term} and has applied an entry of that term, and so every earlier one. */
    default void onLeadershipAcquired(long term) {}

    /** Called before any entry of another leader is applied. Unapplied proposals now have an unknown outcome. */
    default void onLeadershipLost() {}

    /** Called when {@link ReplicatedLog#canPropose} is true again within one term, after an abandoned transfer or
     * {@link ReplicatedLog#requestResumeCallback}. */
    default void onProposalsResumed() {}

    /**
     * Called when a transfer has made {@link ReplicatedLog#canPropose} false. A state machine that proposes from another thread runs
     * {@code callback} once its last proposal is appended, so that the transfer leaves none with an unknown outcome.
     */
    default void stopProposals(Runnable callback) {
        callback.run();
    }

    /**
     * Returns whether the log through {@code index} may be dropped. A snapshot captured at {@code index} is neither
     * saved nor sent until then, so every replica holds the entries that the state machine still has to read.
     */
    default boolean canCompactThrough(long index) {
        return true;
    }

    /**
     * Returns the last committed index of each term that the received snapshot {@code content} names. The local entries that this
     * proves to be committed are applied while {@link #prepareForSnapshot} is false.
     */
    default Map<Long, Long> readLastIndexesByTerm(ByteString content) {
        return Map.of();
    }

    /**
     * Starts to save the data of the local entries through {@code commitIndex} that a snapshot does not hold, and returns whether
     * that is done. It is called until then, and only then does a received snapshot replace those entries.
     */
    default boolean prepareForSnapshot(long commitIndex) {
        return true;
    }

    /** Returns whether this replica has the data outside the log that it needs before its promotion to voter. */
    default boolean isReadyForPromotion() {
        return true;
    }

    /**
     * Returns whether this replica still copies old data outside the log, although it can vote and lead. A change of the voters
     * must leave a majority without such replicas.
     */
    default boolean hasPartialData() {
        return false;
    }

    /**
     * Returns whether a replica that does not lead may append entries and campaign. While false, it still votes and
     * installs snapshots, and the leader resends the entries later.
     */
    default boolean canAcceptEntries() {
        return true;
    }

    /** Returns whether this replica may campaign in a group of {@code voterCount} voters. */
    default boolean canLead(int voterCount) {
        return canAcceptEntries();
    }

    /**
     * Returns whether the leader sends new entries and each new commit index at the end of the cycle.
     * Otherwise entries wait for the node's next round, and the other replicas get the commit index with the next
     * entry, or within two ticks, and apply several entries together. The result must be constant.
     */
    default boolean needsImmediateCommits() {
        return false;
    }

    /** Returns whether a learner must notice its isolation as quickly as a voter. The result must be constant. */
    default boolean hasTimeCriticalLearners() {
        return false;
    }

    /** Called when this node stops being a member. No other method is called afterwards. */
    default void onRemoved() {}

    /** Creates the state machine of each group that the node holds at start-up or is added to later. */
    interface Factory {
        StateMachine createStateMachine(ReplicatedLog log);
    }
}
