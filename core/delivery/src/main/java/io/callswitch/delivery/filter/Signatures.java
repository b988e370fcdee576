package io.callswitch.delivery.filter;

import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Collection;

/**
 * Rules out most events for a filter without decoding them. An event's signature packs the 16-bit hashes of up to four
 * values into a {@code long}. An instance holds the hashes of a filter's values.
 */
final class Signatures {
    static final long EMPTY = 0;

    /** The signature of an event with more values than fit, which is a candidate for every filter. */
    static final long OVERFLOW = ~0L;

    static final int HASH_BITS = 16;
    static final int HASH_MASK = (1 << HASH_BITS) - 1;
    private static final int BITS_PER_VALUE = 512;

    private final BitSet hashes = new BitSet();

    private final int indexMask;

    Signatures(Collection<String> values) {
        indexMask = HashCommon.nextPowerOfTwo(Math.clamp((values.size() + 1L) * BITS_PER_VALUE, 1, HASH_MASK)) - 1;
        values.forEach(this::addValue);
    }

    /** Returns {@code signature} with {@code value} added. */
    static long extendSignature(long signature, String value) {
        return addHash(signature, hashValue(value));
    }

    /** Returns {@code signature} with a result of {@link #hashValue} added. */
    static long addHash(long signature, int hash) {
        for (long remainder = signature; remainder != EMPTY; remainder >>>= HASH_BITS) {
            if ((remainder & HASH_MASK) == hash) {
                return signature;
            }
        }
        return Long.numberOfLeadingZeros(signature) >= HASH_BITS ? (signature << HASH_BITS) | hash : OVERFLOW;
    }

    void addValue(String value) {
        hashes.set(hashValue(value) & indexMask);
    }

    /** Returns false only if {@code signature} has none of this instance's values. */
    boolean mayShareValue(long signature) {
        for (long remainder = signature; remainder != EMPTY; remainder >>>= HASH_BITS) {
            if (hashes.get((int) remainder & indexMask)) {
                return true;
            }
        }
        return signature == OVERFLOW;
    }

    static int hashValue(String value) {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        return hashValue(bytes, 0, bytes.length);
    }

    static int hashValue(byte[] bytes, int start, int end) {
        return Math.max(1, (int) PostingLists.hashKey(/* seed= */ 0, bytes, start, end) & HASH_MASK);
    }
}
