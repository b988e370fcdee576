package io.callswitch.archive.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.ObjectStore.StoredObject;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/**
 * One object of the index. Each of the sorted {@code entries} is a key plus an index into {@code fileNames}.
 *
 * <p>The object has a CRC-32C of the rest, a random long that makes each write a new version, the length of the names, the end index of each
 * bucket of entries, the entries, and the names as lines. So a lookup reads the header and one bucket.
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record IndexRun(List<String> fileNames, long[] entries) {
    static final int FILE_BITS = 24;
    static final IndexRun EMPTY = new IndexRun(List.of(), new long[0]);

    private static final long FILE_MASK = (1L << FILE_BITS) - 1;
    private static final int BUCKET_BITS = 8;
    private static final int BUCKET_COUNT = 1 << BUCKET_BITS;
    private static final int NAMES_LENGTH_POSITION = Integer.BYTES + Long.BYTES;
    private static final int BUCKETS_POSITION = NAMES_LENGTH_POSITION + Integer.BYTES;
    private static final int HEADER_BYTES = BUCKETS_POSITION + BUCKET_COUNT * Integer.BYTES;

    /** With more keys, one read of the whole object is cheaper. */
    private static final int MAX_RANGE_READ_COUNT = 8;

    static long getKey(long entry) {
        return entry & ~FILE_MASK;
    }

    static int getFileIndex(long entry) {
        return (int) (entry & FILE_MASK);
    }

    /** Keeps the first of the runs that have the same file. */
    static IndexRun mergeRuns(IndexRun base, List<IndexRun> singleFileRuns) {
        List<String> names = new ArrayList<>(base.fileNames);
        Set<String> knownNames = new HashSet<>(names);
        var entries = new LongArrayList(base.entries);
        for (IndexRun run : singleFileRuns) {
            if (knownNames.add(run.fileNames.getFirst())) {
                for (long key : run.entries) {
                    entries.add(key + names.size());
                }
                names.add(run.fileNames.getFirst());
            }
        }
        long[] sortedEntries = entries.toLongArray();
        Arrays.sort(sortedEntries);
        return new IndexRun(names, sortedEntries);
    }

    byte[] encodeRun() {
        byte[] names = String.join("\n", fileNames).getBytes(UTF_8);
        ByteBuffer buffer = ByteBuffer.allocate(HEADER_BYTES + entries.length * Long.BYTES + names.length);
        buffer.putInt(0).putLong(ThreadLocalRandom.current().nextLong()).putInt(names.length);
        for (int bucket = 0, index = 0; bucket < BUCKET_COUNT; bucket++) {
            while (index < entries.length && getBucket(entries[index]) == bucket) {
                index++;
            }
            buffer.putInt(index);
        }
        buffer.asLongBuffer().put(entries);
        buffer.put(buffer.limit() - names.length, names);
        return buffer.putInt(0, computeChecksum(buffer.array())).array();
    }

    static IndexRun decodeRun(String objectKey, byte[] content) {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length < HEADER_BYTES || buffer.getInt(0) != computeChecksum(content)) {
            throw createDamageError(objectKey);
        }
        long[] entries = new long[getBucketEnd(buffer, BUCKET_COUNT - 1)];
        buffer.position(HEADER_BYTES).asLongBuffer().get(entries);
        return new IndexRun(
                decodeNames(Arrays.copyOfRange(content, HEADER_BYTES + entries.length * Long.BYTES, content.length)),
                entries);
    }

    /** Returns the names of the files that have any of {@code keys}. A missing object has none. */
    static List<String> findFileNames(ObjectStore store, String objectKey, LongSet keys) {
        if (keys.size() <= MAX_RANGE_READ_COUNT) {
            byte[] header = store.readRange(objectKey, 0, HEADER_BYTES);
            if (header == null) {
                return List.of();
            }
            IndexRun part = readBuckets(store, objectKey, ByteBuffer.wrap(header), keys);
            // An unchanged header proves that all ranges are of one version.
            if (Arrays.equals(header, store.readRange(objectKey, 0, HEADER_BYTES))) {
                return part.selectFileNames(objectKey, keys);
            }
        }
        StoredObject object = store.readObject(objectKey);
        return object == null
                ? List.of()
                : decodeRun(objectKey, object.content()).selectFileNames(objectKey, keys);
    }

    private static IndexRun readBuckets(ObjectStore store, String objectKey, ByteBuffer header, LongSet keys) {
        if (header.limit() < HEADER_BYTES) {
            throw createDamageError(objectKey);
        }
        var entries = new LongArrayList();
        for (long key : keys.toLongArray()) {
            int bucket = getBucket(key);
            int start = bucket == 0 ? 0 : getBucketEnd(header, bucket - 1);
            int count = getBucketEnd(header, bucket) - start;
            var buffer = ByteBuffer.wrap(readBody(store, objectKey, start, count * Long.BYTES))
                    .asLongBuffer();
            while (buffer.hasRemaining()) {
                long entry = buffer.get();
                if (getKey(entry) == key) {
                    entries.add(entry);
                }
            }
        }
        int namesLength = entries.isEmpty() ? 0 : header.getInt(NAMES_LENGTH_POSITION);
        return new IndexRun(
                decodeNames(readBody(store, objectKey, getBucketEnd(header, BUCKET_COUNT - 1), namesLength)),
                entries.toLongArray());
    }

    private static byte[] readBody(ObjectStore store, String objectKey, int entryIndex, int length) {
        if (entryIndex < 0 || entryIndex > Integer.MAX_VALUE / Long.BYTES / 2 || length < 0) {
            throw createDamageError(objectKey);
        }
        byte[] bytes = length == 0 ? null : store.readRange(objectKey, HEADER_BYTES + entryIndex * Long.BYTES, length);
        return bytes == null ? new byte[0] : bytes;
    }

    private List<String> selectFileNames(String objectKey, LongSet keys) {
        return LongStream.of(entries)
                .filter(entry -> keys.contains(getKey(entry)))
                .mapToObj(entry -> {
                    if (getFileIndex(entry) >= fileNames.size()) {
                        throw createDamageError(objectKey);
                    }
                    return fileNames.get(getFileIndex(entry));
                })
                .toList();
    }

    private static List<String> decodeNames(byte[] bytes) {
        return new String(bytes, UTF_8).lines().toList();
    }

    private static int getBucket(long entry) {
        return (int) (entry >>> (Long.SIZE - 1 - BUCKET_BITS));
    }

    private static int getBucketEnd(ByteBuffer header, int bucket) {
        return header.getInt(BUCKETS_POSITION + bucket * Integer.BYTES);
    }

    private static int computeChecksum(byte[] content) {
        var checksum = new CRC32C();
        checksum.update(content, Integer.BYTES, content.length - Integer.BYTES);
        return (int) checksum.getValue();
    }

    private static ArchiveException createDamageError(String objectKey) {
        return new ArchiveException(objectKey + " is damaged. Delete it, and run 'archive verify --reindex'.");
    }
}
