package io.callswitch.controller;

import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.SiteDependency;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import java.util.List;
import java.util.stream.Collectors;

/** This node's view of the sites: their distances, which of them are down, and what depends on each. */
final class SiteMonitor {
    private static final long UPDATE_INTERVAL_MICROS = 1_000_000;

    private final Environment environment;
    private final Replication replication;
    private final FlapDetector flaps = new FlapDetector();
    private List<String> distantVoterIds = List.of();
    private Topology topology = Topology.getDefaultInstance();
    private List<SiteMembers> namedSites = List.of();
    private volatile Sites sites = Sites.EMPTY;
    private long maxRoundTripMicros;

    SiteMonitor(Environment environment, Replication replication) {
        this.environment = environment;
        this.replication = replication;
    }

    void start() {
        environment.scheduler().scheduleRepeating(UPDATE_INTERVAL_MICROS, this::updateRoundTrips);
        replication.addLeaderListener(groupId -> {
            if (groupId == Groups.FEED) {
                updateReplication();
            }
        });
        Metrics metrics = environment.metrics();
        metrics.register(
                Metrics.Type.GAUGE,
                "node_site",
                "1, with the node's site as a label.",
                List.of("site"),
                samples -> samples.add(1, sites.getLocalSite()));
        metrics.register(
                Metrics.Type.GAUGE,
                "site_down",
                "1 if the node cannot reach most nodes of a named site.",
                List.of("site"),
                samples -> namedSites.forEach(
                        site -> samples.add(site.isDown(replication::isReachable) ? 1 : 0, site.name())));
        metrics.register(
                Metrics.Type.GAUGE,
                "site_round_trip_seconds",
                "The shortest recent round trip to a reachable node of a named site, or 0 if there is none.",
                List.of("site"),
                samples ->
                        namedSites.forEach(site -> samples.add(getRoundTripMicros(site.members()) / 1e6, site.name())));
        metrics.register(
                Metrics.Type.GAUGE,
                "site_loss_stops",
                "What the loss of a named site would stop. Each node counts the groups that it leads.",
                List.of("site", "part"),
                samples -> namedSites.forEach(site -> addLossSamples(samples, site)));
    }

    void setTopology(Topology newTopology) {
        topology = newTopology;
        namedSites = SiteMembers.listNamedSites(topology);
        updateRoundTrips();
    }

    void onTick(long nowMicros) {
        flaps.onTick(distantVoterIds, replication::isReachable, nowMicros);
    }

    /** Returns whether a distant voter of a local group keeps becoming unreachable, or has recently become so. */
    boolean isUnstable(String nodeId) {
        return distantVoterIds.contains(nodeId) && flaps.isUnstable(nodeId);
    }

    Sites getSites() {
        return sites;
    }

    /** Returns the round trip to the most distant named site that owns calls or serves streams, or 0 if there is none. */
    long getMaxRoundTripMicros() {
        return maxRoundTripMicros;
    }

    boolean isInDownSite(Member member) {
        String name = Sites.getSite(member.getNode());
        return namedSites.stream().anyMatch(site -> site.name().equals(name) && site.isDown(replication::isReachable));
    }

    List<SiteDependency> listDependencies() {
        return namedSites.stream()
                .map(site -> SiteDependency.newBuilder()
                        .setSite(site.name())
                        .addAllGroupIds(SiteLoss.listDependentGroups(replication.getLogs(), site))
                        .build())
                .filter(dependency -> dependency.getGroupIdsCount() > 0)
                .toList();
    }

    private void updateRoundTrips() {
        sites = new Sites(
                environment.nodeId(),
                topology.getMembersList().stream().map(Member::getNode).toList(),
                replication::getRoundTripMicros);
        updateReplication();
        environment
                .network()
                .setDistantNodes(topology.getMembersList().stream()
                        .map(Topologies::getId)
                        .filter(sites::isDistant)
                        .collect(Collectors.toMap(id -> id, sites::getSite)));
        distantVoterIds =
                replication.getPeerVoterIds().stream().filter(sites::isDistant).toList();
        maxRoundTripMicros = namedSites.stream()
                .filter(site -> !site.isVotingOnly())
                .mapToLong(site -> getRoundTripMicros(site.members().stream()
                        .filter(member -> !member.getNode().getDrained())
                        .toList()))
                .max()
                .orElse(0);
    }

    /** The followers in the site of a distant feed leader publish the events of this node's shards. */
    private void updateReplication() {
        String feedLeaderId = replication.getLeaderId(Groups.FEED);
        replication.setSites(
                sites,
                Topologies.listIds(topology, Role.SWITCH).stream()
                        .filter(id -> sites.isDistant(id) && sites.isInSiteOf(id, feedLeaderId))
                        .collect(Collectors.toSet()));
    }

    private long getRoundTripMicros(List<Member> members) {
        return members.stream()
                .map(Topologies::getId)
                .filter(replication::isReachable)
                .mapToLong(replication::getRoundTripMicros)
                .filter(micros -> micros > 0)
                .min()
                .orElse(0);
    }

    private void addLossSamples(Metrics.Samples samples, SiteMembers site) {
        SiteLoss loss = SiteLoss.create(
                topology, site, SiteLoss.listDependentGroups(replication.getLogs(), site), replication::isReachable);
        samples.add(loss.shardCount(), site.name(), "shards");
        samples.add(loss.feed() ? 1 : 0, site.name(), "feed");
        samples.add(loss.controller() ? 1 : 0, site.name(), "controller");
        samples.add(loss.streams() ? 1 : 0, site.name(), "streams");
        samples.add(loss.cluster() ? 1 : 0, site.name(), "cluster");
    }
}
