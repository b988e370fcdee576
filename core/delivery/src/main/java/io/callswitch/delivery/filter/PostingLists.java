package io.callswitch.delivery.filter;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The values of each key, in a hash table that is searched with UTF-8. An entry holds its key's first bytes and its first
 * value, so the usual search decodes nothing and takes two cache misses.
 */
final class PostingLists<T> {
    private static final int INLINE_KEY_BYTES = 2 * Long.BYTES;
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Keeps a client from choosing keys that collide. No result depends on it. */
    private final long seed;

    private @Nullable Entry<T>[] buckets = createBuckets(16);
    private int entryCount;

    private static final class Entry<T> {
        final byte[] key;
        final int length;
        final long firstWord;
        final long secondWord;
        T firstValue;
        Set<T> otherValues = Set.of();

        @Nullable
        Entry<T> next;

        Entry(byte[] key, T firstValue) {
            this.key = key;
            this.firstValue = firstValue;
            length = key.length;
            firstWord = readWord(key, 0, length);
            secondWord = readWord(key, Long.BYTES, length);
        }
    }

    PostingLists(long seed) {
        this.seed = seed;
    }

    /** Returns the action that removes {@code value} again. */
    Runnable addValue(Collection<String> keys, T value) {
        keys.stream().distinct().forEach(key -> addToEntry(key.getBytes(UTF_8), value));
        return () -> keys.stream().distinct().forEach(key -> removeFromEntry(key.getBytes(UTF_8), value));
    }

    /** Visits the values of each element of a string field. An absent field has none. */
    void visitValues(WireMessage message, int field, Consumer<T> visitor) {
        byte[] bytes = message.getArray();
        int fieldEnd = message.getEndOffset(field);
        for (int end = fieldEnd - message.getFieldBytes(field); end < fieldEnd && entryCount > 0; ) {
            int start = Wire.skipHeader(bytes, end);
            end = Wire.skipField(bytes, end);
            Entry<T> entry = findEntry(bytes, start, end);
            if (entry != null) {
                visitor.accept(entry.firstValue);
                if (!entry.otherValues.isEmpty()) {
                    entry.otherValues.forEach(visitor);
                }
            }
        }
    }

    /** Returns the first value of a string field that is not repeated. */
    @Nullable
    T findFirstValue(WireMessage message, int field) {
        Entry<T> entry = findEntry(message.getArray(), message.getContentOffset(field), message.getEndOffset(field));
        return entry == null ? null : entry.firstValue;
    }

    private @Nullable Entry<T> findEntry(byte[] bytes, int start, int end) {
        long firstWord = readWord(bytes, start, end);
        long secondWord = readWord(bytes, start + Long.BYTES, end);
        for (Entry<T> entry = buckets[selectBucket(bytes, start, end)]; entry != null; entry = entry.next) {
            if (entry.firstWord == firstWord
                    && entry.secondWord == secondWord
                    && entry.length == end - start
                    && (entry.length <= INLINE_KEY_BYTES
                            || Arrays.equals(entry.key, 0, entry.length, bytes, start, end))) {
                return entry;
            }
        }
        return null;
    }

    private void addToEntry(byte[] key, T value) {
        Entry<T> entry = findEntry(key, 0, key.length);
        if (entry == null) {
            if (++entryCount > buckets.length / 2) {
                growBuckets();
            }
            linkEntry(new Entry<>(key, value));
        } else if (entry.otherValues.isEmpty()) {
            entry.otherValues = new ObjectLinkedOpenHashSet<>(List.of(value));
        } else {
            entry.otherValues.add(value);
        }
    }

    private void removeFromEntry(byte[] key, T value) {
        Entry<T> entry = Objects.requireNonNull(findEntry(key, 0, key.length));
        if (!entry.firstValue.equals(value)) {
            entry.otherValues.remove(value);
        } else if (!entry.otherValues.isEmpty()) {
            entry.firstValue = entry.otherValues.iterator().next();
            entry.otherValues.remove(entry.firstValue);
        } else {
            int bucket = selectBucket(key, 0, key.length);
            List<Entry<T>> chain = listChain(buckets[bucket]);
            buckets[bucket] = null;
            chain.remove(entry);
            chain.forEach(this::linkEntry);
            entryCount--;
        }
    }

    private void growBuckets() {
        @Nullable Entry<T>[] previous = buckets;
        buckets = createBuckets(2 * previous.length);
        for (Entry<T> first : previous) {
            listChain(first).forEach(this::linkEntry);
        }
    }

    private void linkEntry(Entry<T> entry) {
        int bucket = selectBucket(entry.key, 0, entry.length);
        entry.next = buckets[bucket];
        buckets[bucket] = entry;
    }

    private List<Entry<T>> listChain(@Nullable Entry<T> first) {
        List<Entry<T>> chain = new ArrayList<>();
        for (Entry<T> entry = first; entry != null; entry = entry.next) {
            chain.add(entry);
        }
        return chain;
    }

    private int selectBucket(byte[] bytes, int start, int end) {
        return (int) hashKey(seed, bytes, start, end) & (buckets.length - 1);
    }

    static long hashKey(long seed, byte[] bytes, int start, int end) {
        long hash = seed;
        for (int index = start; index < end; index += Long.BYTES) {
            hash = HashCommon.murmurHash3(hash + readWord(bytes, index, end));
        }
        return hash;
    }

    /** Returns eight bytes, of which those from {@code end} on are zero. */
    private static long readWord(byte[] bytes, int start, int end) {
        if (start >= end) {
            return 0;
        }
        long word = start + Long.BYTES <= bytes.length
                ? (long) WORDS.get(bytes, start)
                : (long) WORDS.get(Arrays.copyOfRange(bytes, start, start + Long.BYTES), 0);
        int excessBits = Byte.SIZE * Math.max(0, start + Long.BYTES - end);
        return word << excessBits >>> excessBits;
    }

    @SuppressWarnings("unchecked") // Java cannot create a generic array.
    private static <T> @Nullable Entry<T>[] createBuckets(int count) {
        return (@Nullable Entry<T>[]) new Entry<?>[count];
    }
}
