package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.proto.Role;
import java.util.function.Predicate;

/** Decides whether a node is on the majority side of the cluster's switch nodes. */
public final class SwitchMajority {
    private SwitchMajority() {}

    /** A drained node counts only while it is reachable. In an even split, the half with the lowest node id wins. */
    public static boolean isMajorityReachable(Topology topology, Predicate<String> isReachable) {
        int nodeCount = 0;
        int reachableCount = 0;
        boolean lowestReachable = false;
        for (Member member : topology.getMembersList()) {
            if (!Topologies.hasRole(member, Role.SWITCH)) {
                continue;
            }
            if (isReachable.test(Topologies.getId(member))) {
                lowestReachable |= nodeCount == 0;
                reachableCount++;
                nodeCount++;
            } else if (!member.getNode().getDrained() && !member.getRemoving()) {
                nodeCount++;
            }
        }
        return 2 * reachableCount > nodeCount || (2 * reachableCount == nodeCount && lowestReachable);
    }
}
