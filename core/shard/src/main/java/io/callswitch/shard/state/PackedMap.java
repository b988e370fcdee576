package io.callswitch.shard.state;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.shard.proto.SortedPairs;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An immutable map of longs at 16 bytes an entry, whose memory and snapshot forms are the same bytes. */
final class PackedMap {
    static final PackedMap EMPTY = new PackedMap(ByteBuffer.allocate(0));

    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final ByteBuffer pairs;

    private PackedMap(ByteBuffer pairs) {
        this.pairs = pairs;
    }

    static PackedMap packMap(Long2LongMap map) {
        long[] keys = map.keySet().toLongArray();
        Arrays.sort(keys);
        ByteBuffer pairs = ByteBuffer.allocate(keys.length * ENTRY_BYTES);
        for (long key : keys) {
            pairs.putLong(key).putLong(map.get(key));
        }
        return new PackedMap(pairs.flip());
    }

    static PackedMap decodeMap(SortedPairs encoded) {
        if (encoded.getPairs().size() % ENTRY_BYTES != 0) {
            throw new IllegalStateException("A packed map has "
                    + encoded.getPairs().size() + " bytes, which is not a multiple of " + ENTRY_BYTES);
        }
        return new PackedMap(ByteBuffer.wrap(encoded.getPairs().toByteArray()));
    }

    /** Returns a map with the entries of this one and of {@code added}. */
    PackedMap mergeMap(Long2LongMap added) {
        if (added.isEmpty()) {
            return this;
        }
        if (getSize() == 0) {
            return packMap(added);
        }
        Long2LongOpenHashMap merged = unpackMap();
        merged.putAll(added);
        return packMap(merged);
    }

    SortedPairs encodeMap() {
        return SortedPairs.newBuilder()
                .setPairs(UnsafeByteOperations.unsafeWrap(pairs))
                .build();
    }

    Long2LongOpenHashMap unpackMap() {
        var map = new Long2LongOpenHashMap(getSize());
        for (int offset = 0; offset < pairs.limit(); offset += ENTRY_BYTES) {
            map.put(pairs.getLong(offset), pairs.getLong(offset + Long.BYTES));
        }
        return map;
    }

    int getSize() {
        return pairs.limit() / ENTRY_BYTES;
    }

    /** Returns the value of {@code key}, or 0. */
    long getValue(long key) {
        int low = 0;
        int high = getSize() - 1;
        while (low <= high) {
            int middle = (low + high) >>> 1;
            long middleKey = pairs.getLong(middle * ENTRY_BYTES);
            if (middleKey == key) {
                return pairs.getLong(middle * ENTRY_BYTES + Long.BYTES);
            }
            if (middleKey < key) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return 0;
    }
}
