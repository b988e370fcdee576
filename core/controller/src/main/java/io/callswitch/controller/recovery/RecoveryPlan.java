package io.callswitch.controller.recovery;

import io.callswitch.controller.Topologies;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.proto.RecoveryCause;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;

/**
 * What a recovery would do now.
 *
 * @param groups the groups that have a majority of lost or copied disks, or all groups if the recovery is forced
 * @param copiedNodeIds the nodes that keep their replicas closed, because their data directories are copies
 * @param outdatedNodeIds those of {@code copiedNodeIds} of which another node has seen a later state
 * @param warnings what the operator should know or do first
 * @param removedNodeIds the members in the sites that the operator has named as lost
 */
public record RecoveryPlan(
        List<LostGroup> groups,
        List<String> copiedNodeIds,
        List<String> outdatedNodeIds,
        List<String> warnings,
        List<String> removedNodeIds) {
    public RecoveryPlan(
            List<LostGroup> groups, List<String> copiedNodeIds, List<String> outdatedNodeIds, List<String> warnings) {
        this(groups, copiedNodeIds, outdatedNodeIds, warnings, List.of());
    }

    RecoveryPlan withRemovedNodes(List<String> nodeIds) {
        return new RecoveryPlan(groups, copiedNodeIds, outdatedNodeIds, warnings, nodeIds);
    }

    /**
     * Returns an id that changes with each recovery, and with the groups, their seeds or the seeds' content. The seed of a
     * group that may be serving does not count.
     */
    public String getId() {
        long hash = removedNodeIds.isEmpty() ? 0 : removedNodeIds.hashCode();
        for (LostGroup group : groups) {
            hash = 31 * (31 * hash + group.groupId()) + group.cause().getNumber();
            // With generation 0, the id equals that of release 0.2.0.
            hash += 31L * group.latestGeneration();
            if (group.cause() != RecoveryCause.FORCED) {
                hash = 31 * (31 * hash + group.seedStorageId()) + group.commitIndex();
            }
        }
        return HexFormat.of().toHexDigits(hash);
    }

    /** Returns what may be lost, and how clients will notice. */
    public List<String> describeConsequences() {
        List<String> consequences = new ArrayList<>();
        for (LostGroup group : groups) {
            consequences.addAll(group.describeConsequences());
        }
        if (!removedNodeIds.isEmpty()) {
            consequences.add(
                    "Nodes: " + String.join(", ", removedNodeIds)
                            + " are removed for good. If they still run behind a partition, they serve as a second cluster until they reach this one.");
        }
        return consequences.stream().distinct().toList();
    }

    /**
     * One group, and the replica from which it continues.
     *
     * @param commitIndex the last entry that is kept, or 0 if no replica has survived
     * @param latestGeneration the generation of the cluster's latest recovery, or 0
     */
    public record LostGroup(
            int groupId,
            RecoveryCause cause,
            List<String> lostNodeIds,
            String seedNodeId,
            long seedStorageId,
            long commitIndex,
            int latestGeneration) {
        public String getName() {
            return Topologies.describeGroup(groupId);
        }

        private List<String> describeConsequences() {
            return switch (groupId) {
                case Groups.CONTROLLER ->
                    List.of(
                            "Controller: later changes of nodes, drains and tokens are undone, so a revoked token may be valid again.");
                case Groups.FEED ->
                    List.of(
                            commitIndex == 0
                                    ? "Feed: every subscription is lost, and so is every event that the shards have compacted."
                                    : "Feed: later changes of subscriptions are undone, so acknowledged events may be delivered again.",
                            cause == RecoveryCause.FORCED
                                    ? "Feed: offsets jump to a new range. A consumer that names any earlier offset gets cursor_expired."
                                    : "Feed: offsets jump to a new range. A consumer that is ahead of the seed gets cursor_expired,"
                                            + " and so does every consumer if the shards cannot publish the missing events again.");
                default ->
                    List.of(
                            "Shards: a confirmed action is lost if it reached neither the seed nor the feed.",
                            cause == RecoveryCause.LOST_DISKS
                                    ? "Shards: a call whose latest state the seed lacks is ended, with the reason data_loss."
                                    : "Shards: every live call is ended, with the reason data_loss.",
                            "Shards: a retry whose outcome may be lost gets request_expired, but a creation runs again unless its id is a UUIDv7.");
            };
        }
    }
}
