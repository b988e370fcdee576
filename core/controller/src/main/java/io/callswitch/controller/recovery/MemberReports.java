package io.callswitch.controller.recovery;

import io.callswitch.controller.LostSites;
import io.callswitch.controller.Topologies;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.runtime.Messages;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest topology that any answering node has, and the reports of its members.
 *
 * @param removedNodeIds the members of lost sites, which {@code topology} marks as being removed
 * @param blocker why this node cannot decide anything from them, or null
 */
record MemberReports(
        Topology topology,
        Map<String, NodeReport> reports,
        List<String> removedNodeIds,
        @Nullable String blocker) {
    static MemberReports selectNewest(ControllerState localState, Map<String, NodeReport> answers) {
        var newest = answers.entrySet().stream()
                .filter(answer -> answer.getValue().getStateVersion() > localState.getVersion())
                .max(Comparator.comparingLong(answer -> answer.getValue().getStateVersion()));
        Topology topology = newest.map(answer -> Messages.parseMessage(
                        Topology.parser(), answer.getValue().getStorage().getTopology()))
                .orElse(localState.getTopology());
        Map<String, NodeReport> reports = new TreeMap<>(answers);
        reports.keySet().removeIf(nodeId -> Topologies.findMember(topology, nodeId) == null);
        // This node does not dial a member that it does not know, so such a member may well be running.
        boolean incomplete = topology.getMembersCount() == 0
                || RecoveryPlanner.findUnresponsiveNodeIds(topology, reports).stream()
                        .anyMatch(nodeId -> Topologies.findMember(localState.getTopology(), nodeId) == null);
        return new MemberReports(
                topology,
                reports,
                List.of(),
                newest.filter(_ -> incomplete)
                        .map(answer -> "This node has missed changes of the cluster. Send the request to "
                                + answer.getKey() + ".")
                        .orElse(null));
    }

    MemberReports removeSites(LostSites sites) {
        String problem = blocker != null ? blocker : sites.findBlocker(topology, reports.keySet());
        return problem != null
                ? new MemberReports(topology, reports, List.of(), problem)
                : new MemberReports(sites.startRemoval(topology), reports, sites.listNodeIds(topology), null);
    }

    RecoveryPlan createPlan(boolean forced) {
        return blocker == null
                ? RecoveryPlanner.createPlan(topology, reports, forced).withRemovedNodes(removedNodeIds)
                : new RecoveryPlan(List.of(), List.of(), List.of(), List.of(blocker));
    }
}
