package io.callswitch.controller;

import io.callswitch.controller.ClusterStatus.NodeStatus;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Sites;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One named site, from the reports of all nodes. */
public record SiteStatus(String name, State state, boolean votingOnly, List<NodeStatus> nodes, SiteLoss loss) {
    /** A site's condition. The public {@code status} is the constant's name in lower case. */
    public enum State {
        ONLINE,
        /** Some of its nodes are not online. */
        PARTIAL,
        DRAINING,
        /** Safe to stop. */
        DRAINED,
        /** Most of its nodes are unreachable. */
        DOWN
    }

    static List<SiteStatus> listSites(Topology topology, List<NodeStatus> allNodes, Map<String, NodeReport> reports) {
        return SiteMembers.listNamedSites(topology).stream()
                .map(site -> {
                    List<NodeStatus> nodes = allNodes.stream()
                            .filter(status -> Sites.getSite(status.node()).equals(site.name()))
                            .toList();
                    List<Integer> groupIds = reports.values().stream()
                            .flatMap(report -> report.getSiteDependenciesList().stream())
                            .filter(dependency -> dependency.getSite().equals(site.name()))
                            .flatMap(dependency -> dependency.getGroupIdsList().stream())
                            .distinct()
                            .toList();
                    return new SiteStatus(
                            site.name(),
                            site.isDown(reports::containsKey) ? State.DOWN : getState(nodes),
                            site.isVotingOnly(),
                            nodes,
                            SiteLoss.create(topology, site, groupIds, reports::containsKey));
                })
                .toList();
    }

    SiteStatus withoutLoad() {
        return new SiteStatus(
                name,
                state,
                votingOnly,
                nodes.stream().map(NodeStatus::withoutLoad).toList(),
                loss);
    }

    Stream<String> listWarnings() {
        return Stream.concat(
                state == State.DOWN
                        ? Stream.of(
                                "Site %s is down. Its replicas are not replaced until it returns or its nodes are removed."
                                        .formatted(name))
                        : Stream.empty(),
                loss.formatWarning(name).stream());
    }

    private static State getState(List<NodeStatus> nodes) {
        if (nodes.stream().allMatch(status -> status.node().getDrained())) {
            return nodes.stream().anyMatch(status -> status.state() == ClusterStatus.State.DRAINING)
                    ? State.DRAINING
                    : State.DRAINED;
        }
        return nodes.stream().allMatch(status -> status.state() == ClusterStatus.State.ONLINE)
                ? State.ONLINE
                : State.PARTIAL;
    }
}
