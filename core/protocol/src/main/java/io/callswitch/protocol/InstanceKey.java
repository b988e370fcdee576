package io.callswitch.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;

/** One process of a trunk, whose {@code id} is random, or one of two placeholders for a process. */
public record InstanceKey(String trunk, long id) {
    /** The id in a leg of the manual trunk, or from before format 4. The latter belongs to the oldest instance of its trunk. */
    public static final long OLDEST = 0;

    /** The id in a leg that waits for an instance. No directive of it has been applied. */
    public static final long UNASSIGNED = 1;

    private static final Pattern ID_SYNTAX = Pattern.compile("[0-9a-f]{16}");

    public static String formatId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    /** Returns the id of a process, or {@link #OLDEST} if {@code text} is none. */
    public static long parseId(String text) {
        long id = ID_SYNTAX.matcher(text).matches() ? HexFormat.fromHexDigitsToLong(text) : OLDEST;
        return id == UNASSIGNED ? OLDEST : id;
    }

    public boolean isPlaceholder() {
        return id == OLDEST || id == UNASSIGNED;
    }

    public InstanceKey withId(long otherId) {
        return new InstanceKey(trunk, otherId);
    }

    @Override
    public String toString() {
        return trunk + "/" + formatId(id);
    }
}
