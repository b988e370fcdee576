package io.callswitch.replication;

import io.callswitch.replication.group.Members;
import io.callswitch.replication.group.RaftLog;
import io.callswitch.replication.group.ReplicaHost;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.storage.Storage;
import java.util.List;

/**
 * Restarts a group that has lost a majority of its disks from the replica of one stopped node. Of the surviving
 * replicas, learners included, choose the one with the highest last term, and then the highest last index.
 */
public final class GroupRecovery {
    /** Exceeds any number of elections that the lost voters can plausibly have held without this replica. */
    private static final long TERM_INCREMENT = 10_000;

    /**
     * What one node holds of one group.
     *
     * @param commitIndex the last index that this replica knows to be committed
     */
    public record Report(int groupId, List<String> voterNodeIds, long commitIndex, long lastIndex, long lastTerm) {
        /** Returns what a recovery from this replica may lose. */
        public String describeLoss() {
            String loss = "Group %d (voters %s): any entry that was committed after index %d of term %d is lost."
                    .formatted(groupId, String.join(", ", voterNodeIds), lastIndex, lastTerm);
            return commitIndex == lastIndex
                    ? loss
                    : loss
                            + " Entries %d to %d take effect, though they may never have been confirmed."
                                    .formatted(commitIndex + 1, lastIndex);
        }
    }

    private GroupRecovery() {}

    /** Describes each stored replica. Changes nothing, so {@code storage} need not be active. */
    public static List<Report> inspectGroups(Storage storage) {
        return ReplicaHost.getStoredGroupIds(storage).stream()
                .map(groupId -> createReport(groupId, new RaftLog(groupId, storage.openGroup(groupId))))
                .toList();
    }

    /**
     * Makes {@code nodeId}, the owner of the active {@code storage}, the group's only voter. Once started, it adds the
     * desired members again. The change is durable after {@link Storage#runAfterSync}.
     *
     * @return the replica's state before the change
     */
    public static Report recoverGroup(Storage storage, String nodeId, int groupId) {
        if (!ReplicaHost.getStoredGroupIds(storage).contains(groupId)) {
            throw new IllegalArgumentException("Node %s holds no replica of group %d".formatted(nodeId, groupId));
        }
        var log = new RaftLog(groupId, storage.openGroup(groupId));
        Report report = createReport(groupId, log);
        var configuration = log.getMembers().getConfiguration().toBuilder()
                .clearMembers()
                .addMembers(GroupMember.newBuilder()
                        .setNodeId(nodeId)
                        .setStorageId(storage.getStorageId())
                        .setVoter(true));
        log.setTermAndVote(log.getTerm() + TERM_INCREMENT, storage.getStorageId());
        log.appendEntry(new Members(configuration.build()).toEntry(log.getTerm()));
        return report;
    }

    private static Report createReport(int groupId, RaftLog log) {
        return new Report(
                groupId,
                log.getMembers().getVoterNodeIds(),
                log.getCommitIndex(),
                log.getLastIndex(),
                log.getLastTerm());
    }
}
