package io.callswitch.shard.state;

import java.util.HexFormat;
import java.util.UUID;

/** Reads the time in a request id, and hashes its application. */
public final class RequestIds {
    /** The time of an id that is not a UUIDv7. */
    public static final long NO_TIME = -1;

    /** Each {@code x} is a hexadecimal digit, and {@code v} is the variant. */
    private static final String UUID_V7_LAYOUT = "xxxxxxxx-xxxx-7xxx-vxxx-xxxxxxxxxxxx";

    private RequestIds() {}

    /** Returns the time of a UUIDv7 since the Unix epoch, or {@link #NO_TIME}. */
    public static long parseTimeMicros(String requestId) {
        if (!isUuidV7(requestId)) {
            return NO_TIME;
        }
        return (UUID.fromString(requestId).getMostSignificantBits() >>> Short.SIZE) * 1000;
    }

    /** Returns a hash that is never 0, and whose two low bits are clear for the flags of {@link DroppedIds}. */
    public static int computeApplicationKey(String application) {
        return ((int) LegLocations.toLegKey(application) << 3) | 0b100;
    }

    private static boolean isUuidV7(String requestId) {
        boolean matches = requestId.length() == UUID_V7_LAYOUT.length();
        for (int index = 0; matches && index < requestId.length(); index++) {
            char character = requestId.charAt(index);
            matches = switch (UUID_V7_LAYOUT.charAt(index)) {
                case 'x' -> HexFormat.isHexDigit(character);
                case 'v' -> "89abAB".indexOf(character) >= 0;
                default -> character == UUID_V7_LAYOUT.charAt(index);
            };
        }
        return matches;
    }
}
