package io.callswitch.protocol;

import java.util.HexFormat;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** One process of a trunk, or one of two placeholders for a process. */
public record InstanceKey(String trunk, long id) {
    /** The id in a leg of the manual trunk, or from before format 4. The latter belongs to the oldest instance of its trunk. */
    public static final long OLDEST = 0;

    /** The id in a leg that waits for an instance. No directive of it has been applied. */
    public static final long UNASSIGNED = 1;

    private static final int NAME_BIT_COUNT = 20;
    private static final int RANDOM_BIT_COUNT = Long.SIZE - 1 - NAME_BIT_COUNT;
    /** The highest prime of {@link #NAME_BIT_COUNT} bits. */
    private static final int NAME_HASH_MODULUS = 1_048_573;

    private static final Pattern ID_SYNTAX = Pattern.compile("[0-9a-f]{16}");

    /** Returns the id of a new process. Its upper bits are a hash of {@code name}, so a leg alone shows the name of its instance. */
    public static long createId(String name, RandomGenerator random) {
        return (hashName(name) << RANDOM_BIT_COUNT)
                | (random.nextLong(UNASSIGNED + 1, Long.MAX_VALUE) >>> NAME_BIT_COUNT)
                | (UNASSIGNED + 1);
    }

    private static long hashName(String name) {
        return Integer.toUnsignedLong(name.hashCode()) % NAME_HASH_MODULUS;
    }

    /** Returns whether {@link #createId} has probably had {@code name}. */
    public boolean hasName(String name) {
        return id >>> RANDOM_BIT_COUNT == hashName(name);
    }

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
