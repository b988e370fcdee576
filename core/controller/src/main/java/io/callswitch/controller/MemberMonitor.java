package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs on the controller's leader: marks nodes as lost or returned, and finishes removals. */
final class MemberMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(MemberMonitor.class);

    private final Replication replication;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private final ControllerSettings settings;
    private final SettingsRegistry clusterSettings;
    private final SiteMonitor sites;
    private final Map<String, Long> mismatchSinceMicros = new HashMap<>();
    private boolean collecting;

    MemberMonitor(
            Replication replication,
            ControllerReplica replica,
            ChangeSubmitter submitter,
            ReportCollector collector,
            ControllerSettings settings,
            SettingsRegistry clusterSettings,
            SiteMonitor sites) {
        this.replication = replication;
        this.replica = replica;
        this.submitter = submitter;
        this.collector = collector;
        this.settings = settings;
        this.clusterSettings = clusterSettings;
        this.sites = sites;
    }

    /** A leader that is not {@code online} is on the minority side of a partition, and judges no other node. */
    void onTick(long nowMicros, boolean online) {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        if (log == null || !log.isLeader() || !online) {
            mismatchSinceMicros.clear();
            return;
        }
        for (Member member : replica.getTopology().getMembersList()) {
            updateLostMark(member, nowMicros);
            String nodeId = Topologies.getId(member);
            if (member.getJoining() && replication.isReachable(nodeId)) {
                changeTopology(topology -> TopologyChanges.setJoining(topology, nodeId, false), nodeId, "has joined");
            }
            if (member.getRemoving() && !collecting) {
                collecting = true;
                collector.collectReports(this::finishRemovals);
            }
        }
    }

    private void updateLostMark(Member member, long nowMicros) {
        String nodeId = Topologies.getId(member);
        boolean unreachable = !replication.isReachable(nodeId);
        // The other sites carry the load of one that is down, and must not also copy all of its replicas.
        if (unreachable == member.getLost() || member.getRemoving() || (unreachable && sites.isInDownSite(member))) {
            mismatchSinceMicros.remove(nodeId);
            return;
        }
        long elapsedMicros = nowMicros - mismatchSinceMicros.computeIfAbsent(nodeId, _ -> nowMicros);
        long lostTimeoutMicros = clusterSettings.getSettings().getValue(ClusterSetting.LOST_NODE_TIMEOUT);
        if (elapsedMicros >= (unreachable ? lostTimeoutMicros : settings.balanceDelayMicros())) {
            changeTopology(
                    topology -> TopologyChanges.setLost(topology, nodeId, unreachable),
                    nodeId,
                    unreachable ? "is lost" : "has returned");
        }
    }

    private void finishRemovals(Map<String, NodeReport> reports) {
        collecting = false;
        for (Member member : replica.getTopology().getMembersList()) {
            String nodeId = Topologies.getId(member);
            if (member.getRemoving() && NodeReports.hasLeftAllGroups(nodeId, replica.getTopology(), reports)) {
                changeTopology(topology -> TopologyChanges.finishRemoval(topology, nodeId), nodeId, "is removed");
            }
        }
    }

    private void changeTopology(UnaryOperator<Topology> edit, String nodeId, String description) {
        if (submitter.isIdle()) {
            submitter.submitChange(
                    state -> ControllerChange.newBuilder().setTopology(edit.apply(state.getTopology())), result -> {
                        if (result instanceof Result.Success<Long>) {
                            LOG.info("Node {} {}", nodeId, description);
                        }
                    });
        }
    }
}
