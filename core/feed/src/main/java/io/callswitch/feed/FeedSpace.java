package io.callswitch.feed;

import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.SpaceLimit;
import io.callswitch.feed.proto.SpaceReport;
import io.callswitch.feed.store.EventStore;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Quantity;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.DiskBudget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one replica's events within its disk. Replicas report their disks to the leader, which derives the size cap and
 * the admission of new events from a majority of the voters. Neither therefore depends on which voter leads, and one
 * small or full disk costs only its own replica. A lack of free space never expires an event.
 */
final class FeedSpace {
    private static final int TICKS_PER_REPORT = 10;

    /** A voter that has not reported must not lower the cap. */
    private static final SpaceReport UNKNOWN_DISK =
            SpaceReport.newBuilder().setTotalBytes(Quantity.UNLIMITED).build();

    private final Replication replication;
    private final ClusterView cluster;
    private final DiskBudget budget;
    private final EventStore store;
    private final BiConsumer<String, FeedMessage> sendMessage;
    private final Map<String, SpaceReport> reportsByNodeId = new HashMap<>();
    private @Nullable String leaderId;
    private SpaceReport sentReport = UNKNOWN_DISK;
    private int ticksSinceReport;
    private long majorityDiskBytes = Quantity.UNLIMITED;
    private boolean majorityLow;

    /** Whether {@code leaderId} has answered a report, which it does only once it has committed an entry of its term. */
    private boolean hasLeaderLimit;

    FeedSpace(
            Replication replication,
            ClusterView cluster,
            DiskBudget budget,
            EventStore store,
            BiConsumer<String, FeedMessage> sendMessage) {
        this.replication = replication;
        this.cluster = cluster;
        this.budget = budget;
        this.store = store;
        this.sendMessage = sendMessage;
    }

    /** Returns whether a leader must leave new events in their shards' backlogs. */
    boolean isRefusingEvents() {
        return majorityLow || budget.isExhausted();
    }

    /** Returns whether {@code nodeId} has reported to this leader that it serves no consumer, as with a full disk. */
    boolean isUnavailable(String nodeId) {
        return getReport(nodeId).getUnavailable();
    }

    void onTick(ReplicatedLog log, boolean reportsUnavailable) {
        sendReportIfDue(log, reportsUnavailable);
        majorityLow = false;
        if (log.isLeader() || (!hasLeaderLimit && budget.isExhausted())) {
            evaluateVoters(log);
        }
        store.setSpaceLimits(computeMaxStoredBytes(), budget.isLow());
        if (budget.isExhausted()) {
            // If a majority is exhausted, the leader cannot commit the floor that a lowered cap calls for.
            store.removeThrough(store.getSizeFloorOffset());
        }
    }

    void handleReport(String senderId, SpaceReport report) {
        reportsByNodeId.put(senderId, report);
    }

    /** Runs on the leader. {@code storedFloorOffset} is the committed retention floor, as an offset of the store. */
    void sendLimit(String senderId, long storedFloorOffset) {
        var limit = SpaceLimit.newBuilder()
                .setMajorityDiskBytes(majorityDiskBytes)
                .setFloorOffset(storedFloorOffset)
                .setLocalFloorOffset(store.getLocalFloorOffset());
        sendMessage.accept(
                senderId, FeedMessage.newBuilder().setSpaceLimit(limit).build());
    }

    /** The leader's floor tells a restarted replica what it must hold, and an exhausted one, which appends no entry, what it may delete. */
    void handleLimit(SpaceLimit limit, long appliedFloorOffset, long storedEndOffset, boolean isLeader) {
        hasLeaderLimit = true;
        majorityDiskBytes = limit.getMajorityDiskBytes();
        if (budget.isExhausted()) {
            // Segments that wait for a copy of earlier events cannot be deleted, and this disk has no space for that
            // copy.
            store.removeThrough(Math.min(limit.getFloorOffset(), storedEndOffset));
            return;
        }
        long leaderFloorOffset = Math.max(limit.getFloorOffset(), limit.getLocalFloorOffset());
        store.restoreFloor(leaderFloorOffset);
        if (!isLeader && !budget.isLow()) {
            // The leader commits its own floor. That of another replica may have passed it while the disk was
            // exhausted.
            store.lowerFloor(Math.max(leaderFloorOffset, appliedFloorOffset));
        }
        store.requireEventsAfter(limit.getFloorOffset());
    }

    private void sendReportIfDue(ReplicatedLog log, boolean unavailable) {
        String currentLeaderId = replication.getLeaderId(Groups.FEED);
        if (!Objects.equals(currentLeaderId, leaderId)) {
            leaderId = currentLeaderId;
            hasLeaderLimit = false;
            reportsByNodeId.clear();
            sentReport = UNKNOWN_DISK;
            majorityDiskBytes = Quantity.UNLIMITED;
        }
        SpaceReport report = SpaceReport.newBuilder()
                .setTotalBytes(budget.getTotalBytes())
                .setLow(budget.isLow())
                .setUnavailable(unavailable)
                .build();
        if (++ticksSinceReport >= TICKS_PER_REPORT || !report.equals(sentReport)) {
            ticksSinceReport = 0;
            sentReport = report;
            // With a majority exhausted, no leader commits an entry, so each replica has to derive the size cap itself.
            List<String> receiverIds = currentLeaderId == null || !hasLeaderLimit
                    ? log.getMembers().stream()
                            .map(ReplicatedLog.MemberStatus::nodeId)
                            .toList()
                    : List.of(currentLeaderId);
            for (String nodeId : receiverIds) {
                sendMessage.accept(
                        nodeId, FeedMessage.newBuilder().setSpaceReport(report).build());
            }
        }
    }

    private void evaluateVoters(ReplicatedLog log) {
        List<String> voterIds = log.getMembers().stream()
                .filter(ReplicatedLog.MemberStatus::voter)
                .map(ReplicatedLog.MemberStatus::nodeId)
                .toList();
        int minorityCount = (voterIds.size() - 1) / 2;
        // A change of members passes through other sets of voters, and what expires meanwhile is gone for good.
        majorityDiskBytes = Math.max(findMajorityDiskBytes(voterIds), findMajorityDiskBytes(log.getDesiredVoterIds()));
        long unusableCount = voterIds.stream()
                .filter(id -> getReport(id).getLow() || !replication.isReachable(id))
                .count();
        majorityLow = unusableCount > minorityCount
                && voterIds.stream().anyMatch(id -> getReport(id).getLow());
    }

    private long findMajorityDiskBytes(List<String> nodeIds) {
        return nodeIds.stream()
                .mapToLong(id -> getReport(id).getTotalBytes())
                .sorted()
                .skip((nodeIds.size() - 1) / 2)
                .findFirst()
                .orElse(Quantity.UNLIMITED);
    }

    private SpaceReport getReport(String nodeId) {
        return reportsByNodeId.getOrDefault(nodeId, UNKNOWN_DISK);
    }

    long computeMaxStoredBytes() {
        if (!cluster.hasCurrentSettings()) {
            return Quantity.UNLIMITED;
        }
        return Math.min(
                cluster.getSettings().getValue(ClusterSetting.MAX_EVENT_STORAGE),
                majorityDiskBytes / 100 * cluster.getSettings().getValue(ClusterSetting.MAX_EVENT_DISK_PERCENT));
    }
}
