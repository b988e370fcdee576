package io.callswitch.replication.peer;

import io.callswitch.replication.proto.GroupSeed;
import java.util.Collection;
import java.util.List;

/** What heartbeats carry for disaster recovery. */
public interface RecoveryGossip {
    Collection<GroupSeed> getSeeds();

    /** Takes the seeds of a peer's announcement. */
    void addSeeds(List<GroupSeed> seeds);

    /** Returns whether the local data directory is outdated, or a copy that nothing has confirmed yet. */
    boolean isUnconfirmedCopy();

    /** Returns whether a peer has seen a later state of the local disk, in this boot or an earlier one. */
    boolean isOutdated();

    /** Stores the evidence of a rollback with the next batch. */
    void markOutdated(String reason);

    /** Returns the generation of the latest recovery from restored disks in which the local disk has run, or 0. */
    int getRestoreGeneration();
}
