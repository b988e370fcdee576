package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import java.util.List;
import java.util.function.Consumer;

/** One node's part in recovering groups whose majority of disks is lost or restored. */
public interface GroupRecovery {
    /** Describes each stored replica, including those that a recovery has closed. */
    StorageReport inspectStorage();

    /** Passes the snapshot of a closed replica, if it has one, and each later payload. Stops early if the log is compacted. */
    void readStoredLog(
            int groupId,
            Consumer<ByteString> snapshotConsumer,
            Consumer<ByteString> payloadConsumer,
            Runnable callback);

    /** Returns the generation of the latest recovery of any group, or 0. */
    int getLatestGeneration();

    /**
     * Saves {@code reservation}, unless its generation or a later one is reserved or in use. Runs {@code callback} once
     * the reservation that {@link #inspectStorage} returns is durable.
     */
    void reserveGeneration(Reservation reservation, Runnable callback);

    /** Spreads {@code seeds} to every node. Their generation must be reserved on a majority of the switch nodes. */
    void seedGroups(List<GroupSeed> seeds);

    /** Returns the cause of a recovered group's latest generation. */
    RecoveryCause getCause(int groupId);

    /** Returns the peers that exchange heartbeats with this node, also those that it does not know as members. */
    List<String> listReachablePeerIds();

    /** Returns whether the witness check has finished. Some or all replicas may still be closed. */
    boolean isStarted();

    /** Returns whether the node has started, but its replicas stay closed because its directory is a copy or outdated. */
    boolean isWaitingAsCopy();

    /** Opens the replicas of a copy, of which the operator knows that it holds the original's last state. */
    void confirmMove();
}
