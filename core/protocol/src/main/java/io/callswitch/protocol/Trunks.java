package io.callswitch.protocol;

import java.util.Map;

/** Trunk names and their peer ids on the network. */
public final class Trunks {
    /** The default trunk. */
    public static final String SIMULATOR = "simulator";

    /** The trunk with no phones, whose legs change only by posted signals. */
    public static final String MANUAL = "manual";

    private static final String PEER_ID_PREFIX = "trunk:";

    /** No trunk's name has this character. */
    private static final char CONNECTION_SEPARATOR = '/';

    /** The encoded size of a signal without its ids, number and time. It equals the limit of an HTTP request. */
    public static final int MAX_SIGNAL_CONTENT_BYTES = 64 * 1024;

    /** The size of a leg's media description in UTF-8. */
    public static final int MAX_MEDIA_BYTES = 4096;

    /** The size of the names and values of a leg's headers in UTF-8, plus {@link #HEADER_OVERHEAD_BYTES} for each. */
    public static final int MAX_HEADER_BYTES = 4096;

    public static final int HEADER_OVERHEAD_BYTES = 4;

    /** The limit on the {@code delayed_leg_hashes} of a progress report. */
    public static final int MAX_DELAYED_LEG_COUNT = 8192;

    /** The limit on the live processes of one trunk. A node ignores any further one. */
    public static final int MAX_INSTANCE_COUNT = 64;

    private Trunks() {}

    /** Returns the tenant whose calls may use the trunk, or {@link Tenants#ALL}. */
    public static String getTenant(String trunkName, Map<String, String> tenantsByTrunk) {
        return trunkName.equals(SIMULATOR) || trunkName.equals(MANUAL)
                ? Tenants.ALL
                : tenantsByTrunk.getOrDefault(trunkName, Tenants.DEFAULT);
    }

    public static String toPeerId(String trunkName) {
        return PEER_ID_PREFIX + trunkName;
    }

    public static boolean isTrunk(String peerId) {
        return peerId.startsWith(PEER_ID_PREFIX);
    }

    /** Returns the id under which a node knows one of several connections with the peer id {@code peerId}. */
    public static String toConnectionId(String peerId, String suffix) {
        return peerId + CONNECTION_SEPARATOR + suffix;
    }

    /** Takes a trunk's peer id, or a result of {@link #toConnectionId}. */
    public static String toTrunkName(String peerId) {
        int separatorIndex = peerId.indexOf(CONNECTION_SEPARATOR);
        return peerId.substring(PEER_ID_PREFIX.length(), separatorIndex < 0 ? peerId.length() : separatorIndex);
    }
}
