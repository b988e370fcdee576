package io.callswitch.replication;

import io.callswitch.replication.proto.GroupRestart;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import java.util.List;

/** One node's part in restarting groups that have lost a majority of their disks. */
public interface GroupRecovery {
    /** Describes each stored replica, including those that a restart has closed. */
    StorageReport inspectStorage();

    /**
     * Saves {@code reservation}, unless its generation or a later one is reserved or in use. Runs {@code callback} once
     * the reservation that {@link #inspectStorage} returns is durable.
     */
    void reserveGeneration(Reservation reservation, Runnable callback);

    /** Spreads {@code restarts} to every node. Their generation must be reserved on a majority of the switch nodes. */
    void restartGroups(List<GroupRestart> restarts);
}
