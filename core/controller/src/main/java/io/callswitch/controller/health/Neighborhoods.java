package io.callswitch.controller.health;

import io.callswitch.controller.Topologies;
import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.Role;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Selects the nodes with which one is compared. The relation is symmetric, and its size does not grow with the cluster. */
final class Neighborhoods {
    private static final int GATEWAYS_PER_SIDE = 2;

    private Neighborhoods() {}

    /** Returns the other voters of the node's shards and of its feed replica, and the gateways next to it in the order of ids. */
    static Set<String> findNeighborIds(Topology topology, String nodeId) {
        Set<String> neighborIds = new LinkedHashSet<>();
        for (GroupPlacement placement : topology.getPlacementsList()) {
            if (placement.getGroupId() != Groups.CONTROLLER
                    && placement.getVoterIdsList().contains(nodeId)) {
                neighborIds.addAll(placement.getVoterIdsList());
            }
        }
        List<String> gatewayIds = topology.getMembersList().stream()
                .filter(member -> Topologies.hasRole(member, Role.GATEWAY) && !member.getLost())
                .map(Topologies::getId)
                .toList();
        int index = gatewayIds.indexOf(nodeId);
        for (int offset = -GATEWAYS_PER_SIDE; index >= 0 && offset <= GATEWAYS_PER_SIDE; offset++) {
            neighborIds.add(gatewayIds.get(Math.floorMod(index + offset, gatewayIds.size())));
        }
        neighborIds.remove(nodeId);
        return neighborIds;
    }
}
