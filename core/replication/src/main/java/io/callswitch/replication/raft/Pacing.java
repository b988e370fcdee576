package io.callswitch.replication.raft;

/** Decides when one replica sends, syncs and applies entries, and so how large its batches are. */
public interface Pacing {
    /** Called on the leader after each proposal. The pacing must release it eventually. */
    void onProposed(Proposals proposals);

    /** Called on the leader at the end of a cycle in which it has unreleased proposals. */
    default void onFlush(Proposals proposals) {}

    /** Runs {@code callback} once the appended entries are durable. */
    void runAfterSync(Runnable callback);

    /** Returns whether a new commit index gets a message of its own, instead of waiting for the next append. */
    boolean sendsCommitIndexAtOnce();

    /** Returns how many committed entries a busy follower may collect before it applies them. A tick applies the rest. */
    int getApplyBatchSize();

    /** The entries that a leader has appended, and has not yet released to its followers and its disk. */
    interface Proposals {
        long getUnreleasedCount();

        /** Causes {@link Pacing#onFlush} at the end of this cycle. */
        void requestFlush();

        /** Sends the entries and syncs them. */
        void releaseAndSync();

        /** Sends the entries. The caller syncs the storage, and then runs the result. */
        Runnable releaseEntries();
    }
}
