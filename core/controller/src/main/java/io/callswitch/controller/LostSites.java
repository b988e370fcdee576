package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.Role;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The sites that an operator declares lost for good, so that a recovery needs no node of theirs.
 *
 * <p>Their nodes count as being removed, so their disks count as lost, and the other switch nodes alone reserve the generation. Only the
 * operator's word rules out that they still serve behind a partition. One that returns learns the generation from its first heartbeat
 * with a survivor, and closes its replicas. It is no member, so nothing rebuilds them.
 */
public record LostSites(Set<String> names) {
    public static final LostSites NONE = new LostSites(Set.of());

    public List<String> listNodeIds(Topology topology) {
        return topology.getMembersList().stream()
                .filter(this::contains)
                .map(Topologies::getId)
                .toList();
    }

    /** Returns why the cluster cannot continue without these sites, or null. */
    public @Nullable String findBlocker(Topology topology, Collection<String> runningIds) {
        if (names.isEmpty()) {
            return null;
        }
        List<String> siteNames =
                SiteMembers.listSites(topology).stream().map(SiteMembers::name).toList();
        if (!siteNames.containsAll(names)) {
            return "The lost sites %s are not all among the cluster's sites %s.".formatted(names, siteNames);
        }
        List<String> answeringIds =
                listNodeIds(topology).stream().filter(runningIds::contains).toList();
        if (!answeringIds.isEmpty()) {
            return String.join(", ", answeringIds)
                    + " answered, but is in a site that was named as lost. Stop it, or name other sites.";
        }
        for (Role role : List.of(Role.SWITCH, Role.SEQUENCER)) {
            if (topology.getMembersList().stream()
                    .noneMatch(
                            member -> !contains(member) && !member.getRemoving() && Topologies.hasRole(member, role))) {
                return "The other sites have no %s node, so only a restore can replace the cluster."
                        .formatted(role.name().toLowerCase(Locale.ROOT));
            }
        }
        return null;
    }

    /** Marks the sites' nodes as being removed. All other nodes must then serve, so none stays drained or voting-only. */
    public Topology startRemoval(Topology topology) {
        if (listNodeIds(topology).isEmpty()) {
            return topology;
        }
        Topology.Builder result = topology.toBuilder();
        for (Member.Builder member : result.getMembersBuilderList()) {
            if (contains(member.build())) {
                member.setRemoving(true);
            } else {
                member.getNodeBuilder().setDrained(false).setVotingOnly(false);
            }
        }
        return PlacementPlanner.planPlacements(result.build());
    }

    private boolean contains(Member member) {
        return names.contains(Sites.getSite(member.getNode()));
    }
}
