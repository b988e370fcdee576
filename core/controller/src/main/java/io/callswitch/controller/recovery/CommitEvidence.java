package io.callswitch.controller.recovery;

import io.callswitch.controller.Topologies;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.PublishedEntry;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.replication.proto.StoredReplica;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Compares the shards' logs with the entries that any replica of the feed holds, all of which were committed. */
final class CommitEvidence {
    private final Map<String, NodeReport> reports;
    private final Map<Integer, List<PublishedEntry>> entriesByShard;

    CommitEvidence(Map<String, NodeReport> reports) {
        this.reports = reports;
        entriesByShard = reports.values().stream()
                .flatMap(report -> report.getStorage().getPublishedEntriesList().stream())
                .collect(Collectors.groupingBy(PublishedEntry::getShard));
    }

    /**
     * Returns {@code replica} with the highest commit index that is proven. A log that ends in a term is a prefix of the log of
     * that term's leader, which is committed through each published entry of the term.
     */
    StoredReplica raiseCommitIndex(StoredReplica replica) {
        long provenIndex = getEntries(replica).stream()
                .filter(entry -> entry.getTerm() == replica.getLastTerm())
                .mapToLong(entry -> Math.min(
                        replica.getLastIndex(),
                        Generation.ofTerm(entry.getTerm()).toLogIndex(entry.getPublicationIndex())))
                .max()
                .orElse(0);
        return replica.getSuperseded() || provenIndex <= replica.getCommitIndex()
                ? replica
                : replica.toBuilder()
                        .setCommitIndex(provenIndex)
                        .setCommitTerm(replica.getLastTerm())
                        .build();
    }

    /** Returns the voters of {@code newestReplica} that lack a published entry, or none if they could not elect a leader. */
    List<String> findOutdatedMajority(StoredReplica newestReplica) {
        List<String> nodeIds = newestReplica.getVotersList().stream()
                .filter(voter -> lacksPublishedEntry(voter, newestReplica.getGroupId()))
                .map(GroupMember::getNodeId)
                .toList();
        return nodeIds.size() >= Topologies.getMajority(newestReplica.getVotersCount()) ? nodeIds : List.of();
    }

    private boolean lacksPublishedEntry(GroupMember voter, int groupId) {
        StorageReport storage = reports.getOrDefault(voter.getNodeId(), NodeReport.getDefaultInstance())
                .getStorage();
        // An open replica may have grown between its report and that of the feed.
        return storage.getUnconfirmedCopy()
                && storage.getStorageId() == voter.getStorageId()
                && storage.getReplicasList().stream()
                        .anyMatch(replica -> replica.getGroupId() == groupId && endsBeforePublishedEntry(replica));
    }

    private boolean endsBeforePublishedEntry(StoredReplica replica) {
        long lastIndex = Generation.ofTerm(replica.getLastTerm()).toPublicationIndex(replica.getLastIndex());
        return replica.getLastIndex() > 0
                && getEntries(replica).stream().anyMatch(entry -> entry.getPublicationIndex() > lastIndex);
    }

    private List<PublishedEntry> getEntries(StoredReplica replica) {
        return entriesByShard.getOrDefault(replica.getGroupId(), List.of());
    }
}
