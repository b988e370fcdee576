package io.callswitch.replication.raft;

/** Decides when one group sends, syncs and applies its entries. Any delay is safe. */
public interface Pacing {
    /** Runs {@code release}, which sends and syncs a leader's new entries, when no more entries should join them. */
    void scheduleRelease(Runnable release);

    /** Runs {@code callback} once the appended entries are durable. */
    void runAfterSync(Runnable callback);

    /** Runs or skips {@code announcement}, which reports commits to other members before the next append or probe does. */
    void offerCommitAnnouncement(Runnable announcement);

    /** Returns how many committed entries a follower applies together while more appends follow. A tick applies the rest. */
    int getApplyBatchSize();
}
