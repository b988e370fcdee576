package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.Role;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Decides whether a node is on the majority side of the cluster's switch nodes. A node that is drained or has never run counts only while it is reachable. */
public final class SwitchMajority {
    /**
     * Each margin is the number of those reachable minus that of those unreachable. A site is reachable if most of its nodes are,
     * and counts for neither side if it is split evenly.
     */
    private record Count(int siteMargin, int nodeMargin, boolean lowestReachable) {
        boolean isNodeMajority() {
            return nodeMargin > 0 || (nodeMargin == 0 && lowestReachable);
        }
    }

    private SwitchMajority() {}

    /**
     * Ignores the sites, which an operator can change. In an even split, the half with the lowest node id wins, so any two such
     * majorities share a switch node.
     */
    public static boolean isMajorityReachable(Topology topology, Predicate<String> isReachable) {
        return countNodes(topology, Role.SWITCH, isReachable).isNodeMajority();
    }

    /**
     * The sites decide first, so that no site becomes indispensable by its size. In an even split of the sites and then of the
     * nodes, the half that reaches a majority of the sequencers wins, since only its events can be delivered. The two sides of
     * a partition have opposite margins, so at most one is online.
     */
    static boolean isOnline(Topology topology, Predicate<String> isReachable) {
        Count switches = countNodes(topology, Role.SWITCH, isReachable);
        if (switches.siteMargin() != 0) {
            return switches.siteMargin() > 0;
        }
        int sequencerMargin = switches.nodeMargin() == 0
                ? countNodes(topology, Role.SEQUENCER, isReachable).nodeMargin()
                : 0;
        return sequencerMargin == 0 ? switches.isNodeMajority() : sequencerMargin > 0;
    }

    private static Count countNodes(Topology topology, Role role, Predicate<String> isReachable) {
        Map<String, Integer> marginsBySite = new HashMap<>();
        boolean lowestReachable = false;
        for (Member member : topology.getMembersList()) {
            if (!Topologies.hasRole(member, role)) {
                continue;
            }
            String site = Sites.getSite(member.getNode());
            if (isReachable.test(Topologies.getId(member))) {
                lowestReachable |= marginsBySite.isEmpty();
                marginsBySite.merge(site, 1, Integer::sum);
            } else if (!member.getNode().getDrained() && !member.getRemoving() && !member.getJoining()) {
                marginsBySite.merge(site, -1, Integer::sum);
            }
        }
        int siteMargin = 0;
        int nodeMargin = 0;
        for (int margin : marginsBySite.values()) {
            siteMargin += Integer.signum(margin);
            nodeMargin += margin;
        }
        return new Count(siteMargin, nodeMargin, lowestReachable);
    }
}
