package io.callswitch.checker;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A map that is keyed by a 64-bit hash of each id. A lookup takes two dependent cache misses, where one by a string takes
 * five. Two of a million ids collide with a probability of 3e-8.
 */
final class IdMap<V> {
    private static final int CHARACTERS_PER_WORD = Long.BYTES / Character.BYTES;

    private final Long2ObjectOpenHashMap<V> valuesByHash = new Long2ObjectOpenHashMap<>();

    static long hashId(String id) {
        long hash = id.length();
        for (int start = 0; start < id.length(); start += CHARACTERS_PER_WORD) {
            long word = 0;
            for (int index = start; index < Math.min(id.length(), start + CHARACTERS_PER_WORD); index++) {
                word = (word << Character.SIZE) | id.charAt(index);
            }
            hash = HashCommon.murmurHash3(hash) + word;
        }
        return HashCommon.murmurHash3(hash);
    }

    @Nullable
    V findValue(String id) {
        return valuesByHash.isEmpty() ? null : valuesByHash.get(hashId(id));
    }

    void putValue(String id, V value) {
        valuesByHash.put(hashId(id), value);
    }

    /** Returns the value of {@code id}, which {@code factory} creates if there is none. */
    V obtainValue(String id, Supplier<V> factory) {
        long hash = hashId(id);
        V value = valuesByHash.get(hash);
        if (value == null) {
            value = factory.get();
            valuesByHash.put(hash, value);
        }
        return value;
    }

    @Nullable
    V removeValue(String id) {
        return valuesByHash.remove(hashId(id));
    }

    Collection<V> getValues() {
        return valuesByHash.values();
    }
}
