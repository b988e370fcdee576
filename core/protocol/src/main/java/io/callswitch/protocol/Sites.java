package io.callswitch.protocol;

import io.callswitch.protocol.proto.ClusterNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Each member's site, and its distance from this node. It is immutable, so any thread may read it.
 *
 * <p>A site is what fails as one, and says nothing about distance: by default each host is its own site. So a timer must depend on
 * {@link #getRoundTripMicros}, and not on whether two sites differ.
 */
public final class Sites {
    private static final long MIN_DISTANT_ROUND_TRIP_MICROS = 5_000;
    private static final Location UNKNOWN = new Location("", false, 0);

    public static final Sites EMPTY = new Sites("", List.of(), _ -> 0);
    public static final String NAME_PATTERN = "\\p{Print}{1,255}";
    public static final String NAME_RULE = "1 to 255 printable ASCII characters";

    private final Map<String, Location> locationsByNodeId = new HashMap<>();
    private final String localSite;

    private record Location(String site, boolean named, long roundTripMicros) {}

    public Sites(String localNodeId, List<ClusterNode> nodes, ToLongFunction<String> roundTripMicros) {
        for (ClusterNode node : nodes) {
            locationsByNodeId.put(
                    node.getId(),
                    new Location(
                            getSite(node),
                            isNamed(getSite(node), node.getId(), node.getPeerAddress()),
                            roundTripMicros.applyAsLong(node.getId())));
        }
        localSite = getSite(localNodeId);
    }

    /** Returns the site of a member. One with no label is a site of its own. */
    public static String getSite(ClusterNode node) {
        return node.getSite().isEmpty() ? node.getId() : node.getSite();
    }

    /** Returns whether {@code site} is an operator's name, and not the default: the node's id or the host of its {@code peerAddress}. */
    public static boolean isNamed(String site, String nodeId, String peerAddress) {
        return !site.equals(nodeId)
                && !peerAddress.startsWith(site + ":")
                && !peerAddress.startsWith("[" + site + "]:");
    }

    /** Returns the site of a member, or the empty string for any other {@code nodeId}. */
    public String getSite(String nodeId) {
        return locationsByNodeId.getOrDefault(nodeId, UNKNOWN).site();
    }

    public String getLocalSite() {
        return localSite;
    }

    /** Returns the shortest recent round trip to a member. It is 0 for this node, and until the first measurement. */
    public long getRoundTripMicros(String nodeId) {
        return locationsByNodeId.getOrDefault(nodeId, UNKNOWN).roundTripMicros();
    }

    /** Returns whether a member is so far away that it pays to save a hop to it, as between regions and not between zones. An overload lengthens round trips too, so only a named site counts. */
    public boolean isDistant(String nodeId) {
        Location location = locationsByNodeId.getOrDefault(nodeId, UNKNOWN);
        return location.named()
                && location.roundTripMicros() >= MIN_DISTANT_ROUND_TRIP_MICROS
                && !location.site().equals(localSite);
    }

    /** Returns whether both nodes are members of one site. */
    public boolean isInSiteOf(String nodeId, @Nullable String otherId) {
        String site = getSite(nodeId);
        return otherId != null && !site.isEmpty() && site.equals(getSite(otherId));
    }
}
