package io.callswitch.replication.peer;

import io.callswitch.protocol.Sites;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The other nodes that are known to this one. */
public final class PeerTable {
    private final Map<String, Peer> peersById = new HashMap<>();
    private List<Peer> peers = List.of();
    private Sites sites = Sites.EMPTY;

    public Peer getOrAddPeer(String nodeId) {
        Peer peer = peersById.get(nodeId);
        if (peer == null) {
            peer = new Peer(nodeId);
            peersById.put(nodeId, peer);
            peers = new ArrayList<>(peers);
            peers.add(peer);
        }
        return peer;
    }

    public @Nullable Peer findPeer(String nodeId) {
        return peersById.get(nodeId);
    }

    public Sites getSites() {
        return sites;
    }

    public void setSites(Sites newSites, Set<String> promptFollowerIds) {
        sites = newSites;
        peers.forEach(peer -> peer.needsPromptCommits = promptFollowerIds.contains(peer.getNodeId()));
    }

    public List<String> listReachableIds() {
        return peers.stream().filter(Peer::isReachable).map(Peer::getNodeId).toList();
    }

    /** Returns the peers in the order of their addition. A later addition does not change the returned list. */
    List<Peer> getPeers() {
        return peers;
    }
}
