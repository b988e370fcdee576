package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.proto.Role;
import java.util.function.Predicate;

/** Decides whether a node is on the majority side of the cluster's switch nodes. A node that is drained or has never run counts only while it is reachable. */
public final class SwitchMajority {
    /** {@code margin} is the number of reachable nodes minus that of the unreachable ones. */
    private record Count(int margin, boolean lowestReachable) {
        boolean isMajority() {
            return margin > 0 || (margin == 0 && lowestReachable);
        }
    }

    private SwitchMajority() {}

    /** In an even split, the half with the lowest node id wins, so any two such majorities share a switch node. */
    public static boolean isMajorityReachable(Topology topology, Predicate<String> isReachable) {
        return countNodes(topology, Role.SWITCH, isReachable).isMajority();
    }

    /** In an even split, the half that reaches a majority of the sequencers wins, since only its events can be delivered. */
    static boolean isOnline(Topology topology, Predicate<String> isReachable) {
        Count switches = countNodes(topology, Role.SWITCH, isReachable);
        int sequencerMargin = switches.margin() == 0
                ? countNodes(topology, Role.SEQUENCER, isReachable).margin()
                : 0;
        return sequencerMargin == 0 ? switches.isMajority() : sequencerMargin > 0;
    }

    private static Count countNodes(Topology topology, Role role, Predicate<String> isReachable) {
        int nodeCount = 0;
        int reachableCount = 0;
        boolean lowestReachable = false;
        for (Member member : topology.getMembersList()) {
            if (!Topologies.hasRole(member, role)) {
                continue;
            }
            if (isReachable.test(Topologies.getId(member))) {
                lowestReachable |= nodeCount == 0;
                reachableCount++;
                nodeCount++;
            } else if (!member.getNode().getDrained() && !member.getRemoving() && !member.getJoining()) {
                nodeCount++;
            }
        }
        return new Count(2 * reachableCount - nodeCount, lowestReachable);
    }
}
