package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * The keys of a scope's expired request ids that are no UUIDv7, and so have no time that {@link DroppedIds} could cover. It is
 * immutable, so a snapshot shares it. A full set omits keys, and its scope must then refuse every unknown id of that kind.
 *
 * @param encoded the keys in ascending order, big-endian
 */
record ExpiredKeys(ByteString encoded) {
    static final int MAX_KEY_COUNT = 500_000;

    boolean isFull() {
        return encoded.size() >= MAX_KEY_COUNT * Long.BYTES;
    }

    boolean containsKey(long key) {
        if (encoded.isEmpty()) {
            return false;
        }
        LongBuffer keys = encoded.asReadOnlyByteBuffer().asLongBuffer();
        int lowIndex = 0;
        int highIndex = keys.limit() - 1;
        while (lowIndex < highIndex) {
            int middleIndex = (lowIndex + highIndex) >>> 1;
            if (keys.get(middleIndex) < key) {
                lowIndex = middleIndex + 1;
            } else {
                highIndex = middleIndex;
            }
        }
        return keys.get(lowIndex) == key;
    }

    LongList listKeys() {
        long[] keys = new long[encoded.size() / Long.BYTES];
        encoded.asReadOnlyByteBuffer().asLongBuffer().get(keys);
        return LongList.of(keys);
    }

    ExpiredKeys withKeys(LongList addedKeys) {
        int storedCount = encoded.size() / Long.BYTES;
        int addedCount = Math.min(addedKeys.size(), MAX_KEY_COUNT - storedCount);
        if (addedCount <= 0) {
            return this;
        }
        long[] added = addedKeys.subList(0, addedCount).toLongArray();
        Arrays.sort(added);
        LongBuffer stored = encoded.asReadOnlyByteBuffer().asLongBuffer();
        ByteBuffer merged = ByteBuffer.allocate((storedCount + addedCount) * Long.BYTES);
        for (int addedIndex = 0; merged.hasRemaining(); ) {
            boolean takesStored = addedIndex == addedCount
                    || (stored.hasRemaining() && stored.get(stored.position()) < added[addedIndex]);
            merged.putLong(takesStored ? stored.get() : added[addedIndex++]);
        }
        return new ExpiredKeys(UnsafeByteOperations.unsafeWrap(merged.array()));
    }
}
