package io.callswitch.launcher;

import io.callswitch.transport.HostPort;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The links between sites on one machine, and their faults. Every connection between two sites passes through a relay
 * in this process. Thread-safe.
 */
public final class SiteNetwork implements AutoCloseable {
    /** The sites of a cluster. A pair without a distance has no delay and no limit. */
    public record Layout(List<String> names, List<SiteDistance> distances) {
        public static final Layout NONE = new Layout(List.of(), List.of());

        public Layout {
            if (names.stream().distinct().count() < names.size()) {
                throw new LaunchException("The sites " + names + " repeat a name.");
            }
            for (SiteDistance distance : distances) {
                if (!names.containsAll(distance.sites())) {
                    throw new LaunchException(
                            "A link joins %s, but the sites are %s.".formatted(distance.sites(), names));
                }
                if (distances.stream()
                                .filter(other -> other.sites().containsAll(distance.sites()))
                                .count()
                        > 1) {
                    throw new LaunchException("Two links join " + distance.sites() + ".");
                }
            }
        }

        void requireNodeInEachSite(ClusterPlan plan) {
            for (String name : names) {
                if (plan.nodes().stream().noneMatch(node -> node.site().equals(name))) {
                    throw new LaunchException("The site " + name + " would have no node. Add nodes, or remove a site.");
                }
            }
        }
    }

    private record Direction(String senderSite, String receiverSite) {}

    private final LinkRelays relays = new LinkRelays();
    private final Layout layout;
    private final Map<Direction, SiteLink> links = new HashMap<>();

    public SiteNetwork(Layout layout) {
        this.layout = layout;
        for (String senderSite : layout.names()) {
            for (String receiverSite : layout.names()) {
                if (!senderSite.equals(receiverSite)) {
                    links.put(new Direction(senderSite, receiverSite), createLink(senderSite, receiverSite));
                }
            }
        }
    }

    public Layout getLayout() {
        return layout;
    }

    /** Returns the address at which a server of {@code dialerSite} reaches {@code target}, a server of {@code listenerSite}. */
    public HostPort connectServers(String dialerSite, String listenerSite, HostPort target) {
        SitePath path = findPath(dialerSite, listenerSite, /* dialerIsServer= */ true);
        return path == null ? target : relays.openRelay(LinkRelays.NO_NODE, LinkRelays.NO_NODE, target, path);
    }

    /** Returns {@code cluster} with the addresses at which the clients and trunks of {@code site} reach its nodes. */
    public ClusterFile connectClients(String site, ClusterFile cluster, Map<String, String> sitesByNodeId) {
        return new DialAddresses(cluster, sitesByNodeId, new FaultTargets(Set.of(), Set.of(), Set.of()), this)
                .openClientRelays(site);
    }

    /** Does the same as {@link #connectServers} for a measurement of the relays, with the configured delay but none of the faults. */
    public HostPort connectProbe(String dialerSite, String listenerSite, HostPort target) {
        var path = new SitePath(
                createLink(dialerSite, listenerSite),
                createLink(listenerSite, dialerSite),
                /* dialerIsServer= */ false);
        return relays.openRelay(LinkRelays.NO_NODE, LinkRelays.NO_NODE, target, path);
    }

    /**
     * Sets whether the servers of {@code site} can send to, and receive from, anything in {@code otherSites}. Its clients
     * and trunks keep their links, so they can use the other sites.
     */
    public void setCut(String site, Collection<String> otherSites, boolean outbound, boolean inbound) {
        for (String otherSite : otherSites) {
            getLink(site, otherSite).cutAtSender = outbound;
            getLink(otherSite, site).cutAtReceiver = inbound;
        }
        relays.updateConnections();
    }

    /** Limits one direction to {@code mbitPerSecond}, which may be infinite, and adds {@code extraDelay} to it. */
    public void setSlowdown(String senderSite, String receiverSite, double mbitPerSecond, Duration extraDelay) {
        getLink(senderSite, receiverSite).setSlowdown(mbitPerSecond, extraDelay);
    }

    /** Returns the bytes that the servers of {@code senderSite} have sent to those of {@code receiverSite}. */
    public long getServerBytes(String senderSite, String receiverSite) {
        return getLink(senderSite, receiverSite).serverBytes.sum();
    }

    @Override
    public void close() {
        relays.close();
    }

    LinkRelays getRelays() {
        return relays;
    }

    /** Returns null unless the two are different sites of the layout. */
    @Nullable
    SitePath findPath(String dialerSite, String listenerSite, boolean dialerIsServer) {
        SiteLink forward = links.get(new Direction(dialerSite, listenerSite));
        return forward == null ? null : new SitePath(forward, getLink(listenerSite, dialerSite), dialerIsServer);
    }

    private SiteLink getLink(String senderSite, String receiverSite) {
        return Objects.requireNonNull(
                links.get(new Direction(senderSite, receiverSite)),
                () -> "expected two different sites of %s, got %s and %s"
                        .formatted(layout.names(), senderSite, receiverSite));
    }

    private SiteLink createLink(String senderSite, String receiverSite) {
        List<String> sites = List.of(senderSite, receiverSite);
        SiteDistance distance = layout.distances().stream()
                .filter(candidate -> candidate.sites().containsAll(sites))
                .findFirst()
                .orElseGet(() -> new SiteDistance(sites, 0, 0));
        return new SiteLink(
                distance.mbitPerSecond() == 0 ? Double.POSITIVE_INFINITY : distance.mbitPerSecond(),
                distance.getOneWayDelay());
    }
}
