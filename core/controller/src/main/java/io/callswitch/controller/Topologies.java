package io.callswitch.controller;

import io.callswitch.controller.proto.GroupPlacement;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries and edits of a {@link Topology}. */
public final class Topologies {
    /** Orders {@code switch-2} before {@code switch-10}. */
    static final Comparator<Member> MEMBER_ORDER = Comparator.comparing(
            Topologies::getId,
            Comparator.<String, String>comparing(id -> id.replaceFirst("[0-9]+$", ""))
                    .thenComparingInt(String::length)
                    .thenComparing(Comparator.naturalOrder()));

    private Topologies() {}

    public static String getId(Member member) {
        return member.getNode().getId();
    }

    public static boolean hasRole(Member member, Role role) {
        return member.getNode().getRolesList().contains(role);
    }

    static List<String> listIds(Topology topology, Role role) {
        return topology.getMembersList().stream()
                .filter(member -> hasRole(member, role))
                .map(Topologies::getId)
                .toList();
    }

    static int countShards(Topology topology) {
        return (int) topology.getPlacementsList().stream()
                .filter(placement -> Groups.isShard(placement.getGroupId()))
                .count();
    }

    /** Returns the role whose nodes can be voters of a group. */
    public static Role getVoterRole(int groupId) {
        return groupId == Groups.FEED ? Role.SEQUENCER : Role.SWITCH;
    }

    public static int getMajority(int voterCount) {
        return voterCount / 2 + 1;
    }

    public static String describeGroup(int groupId) {
        return switch (groupId) {
            case Groups.FEED -> "the feed";
            case Groups.CONTROLLER -> "the controller";
            default -> "shard " + groupId;
        };
    }

    public static @Nullable Member findMember(Topology topology, String nodeId) {
        for (Member member : topology.getMembersList()) {
            if (getId(member).equals(nodeId)) {
                return member;
            }
        }
        return null;
    }

    /** Returns whether an operator may stop the node at any time. */
    static boolean isDrained(Topology topology, String nodeId) {
        Member member = findMember(topology, nodeId);
        return member == null || member.getNode().getDrained() || member.getRemoving();
    }

    /** Returns the nodes that follow a group without voting. */
    static List<String> getLearnerIds(Topology topology, GroupPlacement placement) {
        if (Groups.isShard(placement.getGroupId())) {
            return List.of();
        }
        return topology.getMembersList().stream()
                .filter(member -> placement.getGroupId() == Groups.CONTROLLER || needsFeed(member))
                .map(Topologies::getId)
                .filter(id -> !placement.getVoterIdsList().contains(id))
                .toList();
    }

    /** Adds or replaces a member, and keeps the placements. */
    static Topology putMember(Topology topology, Member member) {
        List<Member> members =
                new ArrayList<>(removeMember(topology, getId(member)).getMembersList());
        members.add(member);
        members.sort(MEMBER_ORDER);
        return topology.toBuilder().clearMembers().addAllMembers(members).build();
    }

    static Topology removeMember(Topology topology, String nodeId) {
        List<Member> members = topology.getMembersList().stream()
                .filter(member -> !getId(member).equals(nodeId))
                .toList();
        return topology.toBuilder().clearMembers().addAllMembers(members).build();
    }

    private static boolean needsFeed(Member member) {
        return !member.getRemoving() && (hasRole(member, Role.GATEWAY) || hasRole(member, Role.SEQUENCER));
    }
}
