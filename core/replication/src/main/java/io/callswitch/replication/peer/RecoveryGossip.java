package io.callswitch.replication.peer;

import io.callswitch.replication.proto.GroupSeed;
import java.util.Collection;
import java.util.List;

/** What heartbeats carry for disaster recovery. */
public interface RecoveryGossip {
    Collection<GroupSeed> getSeeds();

    /** Takes the seeds of a peer's announcement. */
    void addSeeds(List<GroupSeed> seeds);

    /** Returns whether the local data directory is a copy that nothing has confirmed yet. */
    boolean isUnconfirmedCopy();

    /**
     * Handles a report that the local disk was rolled back, from a peer whose directory is an unconfirmed copy.
     *
     * @return whether the local directory is a copy too, and so keeps its data for a recovery
     */
    boolean markOutdatedIfCopy();
}
