package io.callswitch.shard.routing;

import io.callswitch.protocol.Tenants;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HexFormat;

/** Reads the time in a request id, and hashes its application. */
public final class RequestIds {
    /** The time of an id that is not a UUIDv7. */
    public static final long NO_TIME = -1;

    /** A UUIDv7 is {@code tttttttt-tttt-7xxx-vxxx-xxxxxxxxxxxx} in hexadecimal, with the time t and the variant v. */
    private static final int UUID_LENGTH = 36;

    private static final long HYPHEN_INDEX_BITS = (1 << 8) | (1 << 13) | (1 << 18) | (1 << 23);
    private static final int VERSION_INDEX = 14;
    private static final int VARIANT_INDEX = 19;

    private RequestIds() {}

    /** Returns the time of a UUIDv7 since the Unix epoch, or {@link #NO_TIME}. */
    public static long parseTimeMicros(String requestId) {
        if (requestId.length() != UUID_LENGTH
                || requestId.charAt(VERSION_INDEX) != '7'
                || "89abAB".indexOf(requestId.charAt(VARIANT_INDEX)) < 0) {
            return NO_TIME;
        }
        long timeMillis = 0;
        for (int index = 0; index < UUID_LENGTH; index++) {
            char character = requestId.charAt(index);
            boolean expectsHyphen = (HYPHEN_INDEX_BITS & (1L << index)) != 0;
            if (expectsHyphen ? character != '-' : !HexFormat.isHexDigit(character)) {
                return NO_TIME;
            }
            if (index < VERSION_INDEX && !expectsHyphen) {
                timeMillis = timeMillis * 16 + HexFormat.fromHexDigit(character);
            }
        }
        return timeMillis * 1000;
    }

    /** Returns a hash that is never 0, and whose two low bits are clear for the flags of {@code DroppedIds}. */
    public static int computeApplicationKey(String application) {
        return ((int) hashName(application) << 3) | 0b100;
    }

    /**
     * Returns the key under which memory is budgeted. A named tenant has one for all of its applications, so that it cannot take a share with
     * each. It is no application's key, since no application has an empty name.
     */
    public static int selectBudgetKey(String tenant, int applicationKey) {
        return tenant.equals(Tenants.DEFAULT) || tenant.equals(Tenants.ALL)
                ? applicationKey
                : computeApplicationKey(Tenants.qualifyApplication(tenant, ""));
    }

    /** Stored data has these hashes, so the function must not change. */
    public static long hashName(String name) {
        long hash = 0;
        for (int index = 0; index < name.length(); index++) {
            hash = HashCommon.murmurHash3(hash + name.charAt(index));
        }
        return hash;
    }
}
