package io.callswitch.controller.recovery;

import io.callswitch.controller.Topologies;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.replication.proto.StoredReplica;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the groups that can never elect a leader again. A node that does not answer may still have its disk, so a disk
 * counts as lost only if its node answers with another storage id or an unconfirmed copy, or is being removed.
 */
final class RecoveryPlanner {
    private static final Comparator<Survivor> PROGRESS_ORDER = Comparator.<Survivor>comparingLong(
                    survivor -> survivor.replica().getCommitTerm())
            .thenComparingLong(survivor -> survivor.replica().getCommitIndex());

    private final Topology topology;
    private final boolean forced;
    private final List<String> unresponsiveNodeIds;
    private final Map<String, NodeReport> reports;
    private final CommitEvidence evidence;
    private final Map<Integer, List<Survivor>> survivorsByGroup = new HashMap<>();

    private record Survivor(String nodeId, StoredReplica replica) {}

    private RecoveryPlanner(Topology topology, Map<String, NodeReport> reports, boolean forced) {
        this.topology = topology;
        this.reports = reports;
        this.forced = forced;
        this.unresponsiveNodeIds = findUnresponsiveNodeIds(topology, reports);
        this.evidence = new CommitEvidence(reports);
        // After a rollback, one term may have had two leaders, so a forced recovery cannot rely on terms.
        reports.forEach((nodeId, report) -> report.getStorage()
                .getReplicasList()
                .forEach(replica -> survivorsByGroup
                        .computeIfAbsent(replica.getGroupId(), _ -> new ArrayList<>())
                        .add(new Survivor(nodeId, forced ? replica : evidence.raiseCommitIndex(replica)))));
    }

    static RecoveryPlan createPlan(Topology topology, Map<String, NodeReport> reports, boolean forced) {
        var planner = new RecoveryPlanner(topology, reports, forced);
        List<GroupPlacement> candidates = topology.getPlacementsList().stream()
                .filter(placement -> forced || !planner.hasLeader(placement.getGroupId()))
                .toList();
        List<RecoveryPlan.LostGroup> groups = candidates.stream()
                .flatMap(placement -> planner.planGroup(placement).stream())
                .toList();
        List<String> warnings = new ArrayList<>();
        if (!candidates.isEmpty() && !planner.unresponsiveNodeIds.isEmpty()) {
            warnings.add(("%s did not answer. Start every node first, with an empty data directory if its disk is lost."
                            + " %d groups are left out, because they may still have a majority of their disks;"
                            + " of a recovered group, whatever an unresponsive node holds is discarded.")
                    .formatted(String.join(", ", planner.unresponsiveNodeIds), candidates.size() - groups.size()));
        }
        return new RecoveryPlan(
                groups,
                findNodeIds(reports, StorageReport::getUnconfirmedCopy),
                planner.findOutdatedNodeIds(),
                warnings);
    }

    private List<String> findOutdatedNodeIds() {
        Set<String> nodeIds = new TreeSet<>(findNodeIds(reports, StorageReport::getOutdatedCopy));
        for (GroupPlacement placement : topology.getPlacementsList()) {
            findSeed(placement.getGroupId())
                    .ifPresent(seed -> nodeIds.addAll(evidence.findOutdatedMajority(seed.replica())));
        }
        return List.copyOf(nodeIds);
    }

    static List<String> findUnresponsiveNodeIds(Topology topology, Map<String, NodeReport> reports) {
        return topology.getMembersList().stream()
                .filter(member -> !member.getRemoving())
                .map(Topologies::getId)
                .filter(nodeId -> !reports.containsKey(nodeId))
                .toList();
    }

    static List<String> findNodeIds(Map<String, NodeReport> reports, Predicate<StorageReport> condition) {
        return reports.entrySet().stream()
                .filter(entry -> condition.test(entry.getValue().getStorage()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean hasLeader(int groupId) {
        return reports.values().stream()
                .anyMatch(report -> report.getLedGroupIdsList().contains(groupId));
    }

    private Optional<RecoveryPlan.LostGroup> planGroup(GroupPlacement placement) {
        int groupId = placement.getGroupId();
        List<Survivor> survivors = survivorsByGroup.getOrDefault(groupId, List.of());
        Optional<List<GroupMember>> voters = survivors.stream()
                .filter(survivor -> !survivor.replica().getSuperseded())
                .max(PROGRESS_ORDER)
                .map(survivor -> survivor.replica().getVotersList());
        List<String> lostNodeIds = voters.map(members -> findMajority(members, this::isLost))
                .orElseGet(() -> hasUnresponsiveHolder(groupId) ? List.of() : placement.getVoterIdsList());
        // A forced recovery also needs a report from a voter of every majority, which limits the entries that it
        // discards.
        if (lostNodeIds.isEmpty()
                && (!forced || findMajority(voters.orElse(List.of()), _ -> true).isEmpty())) {
            return Optional.empty();
        }
        return findSeed(groupId)
                .or(() -> placement.getVoterIdsList().stream()
                        .filter(reports::containsKey)
                        .findFirst()
                        .map(nodeId -> new Survivor(nodeId, StoredReplica.getDefaultInstance())))
                .map(seed -> new RecoveryPlan.LostGroup(
                        groupId,
                        findCause(groupId, lostNodeIds),
                        lostNodeIds,
                        seed.nodeId(),
                        getStorage(seed.nodeId()).getStorageId(),
                        seed.replica().getCommitIndex(),
                        findLatestGeneration()));
    }

    private RecoveryCause findCause(int groupId, List<String> lostNodeIds) {
        List<StorageReport> copies = lostNodeIds.stream()
                .map(this::getStorage)
                .filter(StorageReport::getUnconfirmedCopy)
                .toList();
        // A disk may have served before a witness showed it to be outdated.
        if (forced && (copies.isEmpty() || copies.stream().anyMatch(StorageReport::getOutdatedCopy))) {
            return RecoveryCause.FORCED;
        }
        // An outdated disk is merely lost, unless the group or the feed, which decides about calls, continues from a
        // copy.
        boolean continuesFromCopy = isSeedCopied(groupId) || isSeedCopied(Groups.FEED);
        return copies.stream().anyMatch(copy -> continuesFromCopy || !copy.getOutdatedCopy())
                ? RecoveryCause.COPIED_DIRECTORIES
                : RecoveryCause.LOST_DISKS;
    }

    private boolean isSeedCopied(int groupId) {
        return findSeed(groupId)
                .filter(seed -> getStorage(seed.nodeId()).getUnconfirmedCopy())
                .isPresent();
    }

    private Optional<Survivor> findSeed(int groupId) {
        return survivorsByGroup.getOrDefault(groupId, List.of()).stream()
                .max(PROGRESS_ORDER.thenComparing(
                        survivor -> !getStorage(survivor.nodeId()).getUnconfirmedCopy()));
    }

    private int findLatestGeneration() {
        return reports.values().stream()
                .mapToInt(report -> report.getStorage().getSeedGeneration())
                .max()
                .orElse(0);
    }

    /** Returns the voters that are not unresponsive and meet {@code condition}, or none if the others are still a majority. */
    private List<String> findMajority(List<GroupMember> voters, Predicate<GroupMember> condition) {
        List<String> nodeIds = voters.stream()
                .filter(voter -> !isUnresponsive(voter.getNodeId()) && condition.test(voter))
                .map(GroupMember::getNodeId)
                .sorted()
                .toList();
        return voters.size() - nodeIds.size() < Topologies.getMajority(voters.size()) ? nodeIds : List.of();
    }

    private boolean isLost(GroupMember voter) {
        StorageReport storage = getStorage(voter.getNodeId());
        return storage.getStorageId() != voter.getStorageId() || storage.getUnconfirmedCopy();
    }

    /** The placement may be ahead of the members, so any node with a suitable role may hold a replica. */
    private boolean hasUnresponsiveHolder(int groupId) {
        return topology.getMembersList().stream()
                .anyMatch(member -> Topologies.hasRole(member, Topologies.getVoterRole(groupId))
                        && isUnresponsive(Topologies.getId(member)));
    }

    private boolean isUnresponsive(String nodeId) {
        return unresponsiveNodeIds.contains(nodeId);
    }

    private StorageReport getStorage(String nodeId) {
        return reports.getOrDefault(nodeId, NodeReport.getDefaultInstance()).getStorage();
    }
}
