package io.callswitch.replication.group;

import io.callswitch.protocol.Generations;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.peer.RestartTable;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupRestart;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.replication.proto.StoredReplica;
import io.callswitch.storage.Storage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies restarts to a node's stored replicas. The seed continues from its committed entries as the only voter. Every
 * other replica of an earlier generation is superseded: it stays on disk, closed, until the new leader rebuilds it.
 */
final class ReplicaRecovery implements GroupRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRecovery.class);

    private final String nodeId;
    private final Storage storage;
    private final RestartTable restarts;

    ReplicaRecovery(String nodeId, Storage storage, RestartTable restarts) {
        this.nodeId = nodeId;
        this.storage = storage;
        this.restarts = restarts;
    }

    @Override
    public StorageReport inspectStorage() {
        var report = StorageReport.newBuilder()
                .setStorageId(storage.getStorageId())
                .setReservation(restarts.getReservation());
        for (int groupId : ReplicaHost.getStoredGroupIds(storage)) {
            var log = new RaftLog(groupId, storage.openGroup(groupId));
            boolean superseded = !isCurrent(groupId, log.getTerm());
            // Entries that one recovery has given up must not return with the next.
            if (!superseded
                    || log.getCommitIndex() <= restarts.getRestart(groupId).getCommitIndex()) {
                report.addReplicas(StoredReplica.newBuilder()
                        .setGroupId(groupId)
                        .setSuperseded(superseded)
                        .setCommitIndex(log.getCommitIndex())
                        .setCommitTerm(log.getStore().getTerm(log.getCommitIndex()))
                        .addAllVoters(log.getMembers().getVoters()));
            }
        }
        return report.build();
    }

    @Override
    public void reserveGeneration(Reservation reservation, Runnable callback) {
        restarts.reserveGeneration(reservation);
        storage.runAfterSync(callback);
    }

    @Override
    public void restartGroups(List<GroupRestart> newRestarts) {
        restarts.addRestarts(newRestarts);
    }

    /** Returns whether {@code term} is of the latest generation that this node knows for the group. */
    boolean isCurrent(int groupId, long term) {
        return Generations.getGeneration(term) == restarts.getRestart(groupId).getGeneration();
    }

    /** Returns whether this node is the seed of {@code restart} and has now started its generation in {@code log}. */
    boolean restartIfSeed(GroupRestart restart, RaftLog log) {
        if (restart.getSeedStorageId() != storage.getStorageId() || isCurrent(restart.getGroupId(), log.getTerm())) {
            return false;
        }
        LOGGER.warn(
                "{} restarts group {} after index {}, in generation {}",
                nodeId,
                restart.getGroupId(),
                log.getCommitIndex(),
                restart.getGeneration());
        var configuration = log.getMembers().getConfiguration().toBuilder()
                .clearMembers()
                .addMembers(GroupMember.newBuilder()
                        .setNodeId(nodeId)
                        .setStorageId(storage.getStorageId())
                        .setVoter(true));
        if (configuration.getDesiredVotersCount() == 0) {
            configuration.addDesiredVoters(nodeId);
        }
        // A later leader may have replaced the other entries, and other groups may have acted on its version.
        log.truncateAfter(log.getCommitIndex());
        // The entry precedes the term, so that a crash between the two repeats the restart.
        long term = Generations.getFirstTerm(restart.getGeneration());
        log.appendEntry(new Members(configuration.build()).toEntry(term));
        log.setTermAndVote(term, storage.getStorageId());
        return true;
    }
}
