package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One site and its members, of which there is at least one. */
record SiteMembers(String name, List<Member> members) {
    /** Returns the sites in the order of their first members. */
    static List<SiteMembers> listSites(Topology topology) {
        Map<String, List<Member>> membersBySite = new LinkedHashMap<>();
        for (Member member : topology.getMembersList()) {
            membersBySite
                    .computeIfAbsent(Sites.getSite(member.getNode()), _ -> new ArrayList<>())
                    .add(member);
        }
        return membersBySite.entrySet().stream()
                .map(entry -> new SiteMembers(entry.getKey(), List.copyOf(entry.getValue())))
                .toList();
    }

    /** Returns the sites that an operator has named, and so expects the cluster to survive the loss of. */
    static List<SiteMembers> listNamedSites(Topology topology) {
        return listSites(topology).stream().filter(SiteMembers::isNamed).toList();
    }

    List<String> listNodeIds() {
        return members.stream().map(Topologies::getId).toList();
    }

    boolean isVotingOnly() {
        return members.getFirst().getNode().getVotingOnly();
    }

    /** Returns whether the site has several nodes, and most of them are unreachable. A node that has never run does not count. */
    boolean isDown(Predicate<String> isReachable) {
        List<String> nodeIds = members.stream()
                .filter(member -> !member.getJoining() && !member.getRemoving() && !member.getLost())
                .map(Topologies::getId)
                .toList();
        return nodeIds.size() > 1 && 2 * nodeIds.stream().filter(isReachable).count() < nodeIds.size();
    }

    private boolean isNamed() {
        for (Member member : members) {
            ClusterNode node = member.getNode();
            if (Sites.isNamed(name, node.getId(), node.getPeerAddress())) {
                return true;
            }
        }
        return false;
    }
}
