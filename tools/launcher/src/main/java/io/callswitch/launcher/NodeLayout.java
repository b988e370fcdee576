package io.callswitch.launcher;

import io.callswitch.server.config.NodeRole;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives the nodes of a new cluster their ids, roles, ports and sites. */
final class NodeLayout {
    private static final int SEQUENCER_COUNT = 3;
    private static final int SWITCH_COUNT_FOR_DEDICATED_SEQUENCERS = 24;

    /** Where one node runs. {@code site} is null for the default. */
    record Location(String host, @Nullable String site) {}

    private final List<NodePlan> nodes = new ArrayList<>();
    private final int basePort;

    private NodeLayout(int basePort) {
        this.basePort = basePort;
    }

    /**
     * With no {@code sequencers}, three gateways are the sequencers, or from 24 switch nodes on, separate nodes on their hosts are.
     * They are in distinct named sites, so a site with no gateway may get a sequencer on the host of its first switch node.
     */
    static List<NodePlan> planNodes(
            List<Location> switches, List<Location> gateways, List<Location> sequencers, int basePort) {
        List<Integer> votingGatewayIndexes = List.of();
        List<Location> dedicated = sequencers;
        if (sequencers.isEmpty()) {
            List<Location> candidates =
                    Stream.concat(gateways.stream(), switches.stream()).toList();
            List<Integer> indexes = selectSequencers(candidates, gateways.size());
            if (switches.size() >= SWITCH_COUNT_FOR_DEDICATED_SEQUENCERS) {
                dedicated = IntStream.range(0, SEQUENCER_COUNT)
                        .mapToObj(index -> candidates.get(indexes.get(index % indexes.size())))
                        .toList();
            } else {
                votingGatewayIndexes = indexes;
                dedicated = indexes.stream()
                        .filter(index -> index >= gateways.size())
                        .map(candidates::get)
                        .toList();
            }
        }
        var layout = new NodeLayout(basePort);
        for (int index = 0; index < switches.size(); index++) {
            layout.addNode("switch-" + (index + 1), List.of(NodeRole.SWITCH), switches.get(index));
        }
        for (int index = 0; index < gateways.size(); index++) {
            List<NodeRole> roles = votingGatewayIndexes.contains(index)
                    ? List.of(NodeRole.GATEWAY, NodeRole.SEQUENCER)
                    : List.of(NodeRole.GATEWAY);
            layout.addNode("gateway-" + (index + 1), roles, gateways.get(index));
        }
        for (int index = 0; index < dedicated.size(); index++) {
            layout.addNode("sequencer-" + (index + 1), List.of(NodeRole.SEQUENCER), dedicated.get(index));
        }
        return List.copyOf(layout.nodes);
    }

    /** Returns the index of each named site's first candidate, and then those of the other gateways, which start the list. */
    private static List<Integer> selectSequencers(List<Location> candidates, int gatewayCount) {
        List<Integer> indexes = new ArrayList<>();
        Set<String> sites = new HashSet<>();
        for (int index = 0; index < candidates.size(); index++) {
            String site = candidates.get(index).site();
            if (site != null && sites.add(site)) {
                indexes.add(index);
            }
        }
        if (sites.size() < SEQUENCER_COUNT) {
            // The feed cannot survive the loss of every site anyway, so a further process would gain nothing.
            indexes.removeIf(index -> index >= gatewayCount);
        }
        return Stream.concat(indexes.stream(), IntStream.range(0, gatewayCount).boxed())
                .distinct()
                .limit(SEQUENCER_COUNT)
                .toList();
    }

    private void addNode(String id, List<NodeRole> roles, Location location) {
        String host = location.host();
        int hostNodeCount =
                (int) nodes.stream().filter(node -> node.host().equals(host)).count();
        int httpPort = basePort + 1 + 2 * hostNodeCount;
        String site = Objects.requireNonNullElse(location.site(), NodePlan.getDefaultSite(id, host));
        nodes.add(new NodePlan(id, roles, host, httpPort, httpPort + 1, site));
    }
}
