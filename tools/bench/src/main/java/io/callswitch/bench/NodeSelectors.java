package io.callswitch.bench;

import io.callswitch.bench.workload.Fault;
import io.callswitch.launcher.FaultTargets;
import io.callswitch.launcher.LaunchException;
import io.callswitch.server.config.NodeRole;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Resolves the names by which faults refer to nodes. */
record NodeSelectors(Map<String, List<NodeRole>> rolesByNodeId) {
    private static final List<String> NAMES = List.of(
            Fault.FEED_LEADER,
            Fault.FEED_FOLLOWER,
            Fault.EACH_NODE,
            Fault.ALL_NODES,
            Fault.SWITCH_NODES,
            Fault.GATEWAY_NODES);

    static <T> NodeSelectors fromNodes(List<T> nodes, Function<T, String> id, Function<T, List<NodeRole>> roles) {
        return new NodeSelectors(
                nodes.stream().collect(Collectors.toMap(id, roles, (first, _) -> first, LinkedHashMap::new)));
    }

    void checkFaults(String workloadName, List<Fault> faults) {
        for (Fault fault : faults) {
            for (String selector : fault.listNodeSelectors()) {
                if (!NAMES.contains(selector) && !rolesByNodeId.containsKey(selector)) {
                    throw new LaunchException(workloadName + ": faults.target: " + selector + " is not one of "
                            + rolesByNodeId.keySet() + " or " + NAMES + ".");
                }
            }
        }
    }

    /** Returns every candidate for {@link Fault#FEED_FOLLOWER}. */
    List<String> resolveSelector(String selector, String feedLeaderId) {
        return switch (selector) {
            case Fault.FEED_LEADER -> List.of(feedLeaderId);
            case Fault.FEED_FOLLOWER ->
                streamNodeIds(NodeRole.GATEWAY)
                        .filter(nodeId -> !nodeId.equals(feedLeaderId))
                        .toList();
            case Fault.SWITCH_NODES -> streamNodeIds(NodeRole.SWITCH).toList();
            case Fault.GATEWAY_NODES -> streamNodeIds(NodeRole.GATEWAY).toList();
            case Fault.EACH_NODE, Fault.ALL_NODES -> List.copyOf(rolesByNodeId.keySet());
            default -> List.of(selector);
        };
    }

    /** Returns the nodes that {@code faults} can affect, whichever node leads the feed. */
    FaultTargets findTargets(List<Fault> faults) {
        return new FaultTargets(
                findNodeIds(faults, Set.of(Fault.Type.ISOLATE, Fault.Type.CUT)),
                findNodeIds(faults, Set.of(Fault.Type.SLOW_LINK)),
                findNodeIds(faults, Set.of(Fault.Type.SLOW_DISK)));
    }

    private Set<String> findNodeIds(List<Fault> faults, Set<Fault.Type> types) {
        return faults.stream()
                .filter(fault -> types.contains(fault.type()))
                .flatMap(fault -> fault.listNodeSelectors().stream())
                .flatMap(selector -> streamNodeIds(NodeRole.SEQUENCER)
                        .flatMap(leaderId -> resolveSelector(selector, leaderId).stream()))
                .collect(Collectors.toSet());
    }

    private Stream<String> streamNodeIds(NodeRole role) {
        return rolesByNodeId.entrySet().stream()
                .filter(node -> node.getValue().contains(role))
                .map(Map.Entry::getKey);
    }
}
