package io.callswitch.launcher;

import io.callswitch.transport.HostPort;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/** Opens the relays of a {@link LocalCluster}, and so determines the address at which each party reaches each node. */
record DialAddresses(
        ClusterFile cluster, Map<String, String> sitesByNodeId, FaultTargets faultTargets, SiteNetwork network) {
    /** The site of a party that reaches every site with no delay. */
    static final String NO_SITE = "";

    /** Returns, by node id, the relays through which the node {@code dialerId} reaches its peers. */
    Map<String, HostPort> openNodeRelays(String dialerId) {
        return openPeerRelays(dialerId, getSite(dialerId), /* dialerIsServer= */ true);
    }

    /** Returns the cluster with the addresses that the clients and trunks of {@code site} must dial. */
    ClusterFile openClientRelays(String site) {
        Map<String, HostPort> peerRelays = openPeerRelays(ClusterDirectory.PHONES, site, /* dialerIsServer= */ false);
        return cluster.withNodes(cluster.nodes().stream()
                .map(node -> node.withAddresses(
                        openHttpRelay(site, node), Objects.toString(peerRelays.get(node.id()), node.peerAddress())))
                .toList());
    }

    private Map<String, HostPort> openPeerRelays(String dialerId, String dialerSite, boolean dialerIsServer) {
        Map<String, HostPort> addresses = new LinkedHashMap<>();
        for (ClusterFile.Node node : cluster.nodes()) {
            SitePath path = network.findPath(dialerSite, getSite(node.id()), dialerIsServer);
            if (path != null || faultTargets.isRelayed(dialerId) || faultTargets.isRelayed(node.id())) {
                addresses.put(
                        node.id(),
                        network.getRelays().openRelay(dialerId, node.id(), HostPort.valueOf(node.peerAddress()), path));
            }
        }
        return addresses;
    }

    private String openHttpRelay(String clientSite, ClusterFile.Node node) {
        SitePath path = network.findPath(clientSite, getSite(node.id()), /* dialerIsServer= */ false);
        if (path == null && !faultTargets.slowLinkNodeIds().contains(node.id())) {
            return node.url();
        }
        URI url = node.getUri();
        return url.getScheme() + "://"
                + network.getRelays()
                        .openRelay(LinkRelays.NO_NODE, node.id(), HostPort.valueOf(url.getAuthority()), path);
    }

    private String getSite(String nodeId) {
        return sitesByNodeId.getOrDefault(nodeId, NO_SITE);
    }
}
