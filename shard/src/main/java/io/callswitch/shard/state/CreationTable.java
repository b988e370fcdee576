package io.callswitch.shard.state;

import io.callswitch.shard.proto.GenerationStart;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.StoredCreations;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The request ids that created a shard's calls, in buckets by the time from which each is retained. A bucket whose
 * period has passed is packed and immutable, and expires as a whole.
 */
public final class CreationTable {
    private static final int BUCKETS_PER_RETENTION = 24;

    private final long retentionMicros;
    private final long bucketMicros;
    private final TreeMap<Long, Long2LongOpenHashMap> openBuckets = new TreeMap<>();
    private final TreeMap<Long, PackedMap> packedBuckets = new TreeMap<>();
    private long currentBucket;
    private int entryCount;

    CreationTable(long retentionMicros) {
        this.retentionMicros = retentionMicros;
        this.bucketMicros = Math.ceilDiv(retentionMicros, BUCKETS_PER_RETENTION);
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Returns whether an id that is not stored may have been stored once, and so must not run. */
    public boolean isExpired(long idTimeMicros, long clockMicros) {
        return idTimeMicros != RequestIds.NO_TIME && idTimeMicros + retentionMicros <= clockMicros;
    }

    /** Finds a creation. An id is never in a bucket before its own time, so a new UUIDv7 costs one lookup. */
    @Nullable
    Creation findCreation(long key, long idTimeMicros, long lastCallNumber, List<GenerationStart> generationStarts) {
        long firstBucket = Math.floorDiv(idTimeMicros, bucketMicros);
        Long2LongOpenHashMap openBucket = openBuckets.get(Math.max(firstBucket, currentBucket));
        long value = openBucket == null ? 0 : openBucket.get(key);
        Iterator<PackedMap> candidates =
                packedBuckets.tailMap(firstBucket).values().iterator();
        while (value == 0 && candidates.hasNext()) {
            value = candidates.next().getValue(key);
        }
        if (value == 0) {
            return null;
        }
        long callNumber = lastCallNumber - ((lastCallNumber - value) & Integer.MAX_VALUE);
        for (GenerationStart start : generationStarts.reversed()) {
            if (callNumber <= start.getLastSkippedCallNumber()) {
                callNumber -= start.getLastSkippedCallNumber() - start.getPreviousCallNumber();
            }
        }
        return new Creation((int) (value >>> Integer.SIZE), callNumber);
    }

    void addCreation(long key, long idTimeMicros, Creation creation) {
        // The fingerprint, one bit that makes the value non-zero, and the low 31 bits of the call number.
        long value = ((long) creation.fingerprint() << Integer.SIZE)
                | (1L << 31)
                | (creation.callNumber() & Integer.MAX_VALUE);
        long bucket = Math.max(Math.floorDiv(idTimeMicros, bucketMicros), currentBucket);
        openBuckets.computeIfAbsent(bucket, _ -> new Long2LongOpenHashMap(1)).put(key, value);
        entryCount++;
    }

    void advanceClock(long clockMicros) {
        if (clockMicros < (currentBucket + 1) * bucketMicros) {
            return;
        }
        currentBucket = clockMicros / bucketMicros;
        Map<Long, Long2LongOpenHashMap> passed = openBuckets.headMap(currentBucket);
        passed.forEach((bucket, entries) -> packedBuckets.put(bucket, PackedMap.packMap(entries)));
        passed.clear();
        Map<Long, PackedMap> expired = packedBuckets.headMap(currentBucket - BUCKETS_PER_RETENTION);
        expired.values().forEach(entries -> entryCount -= entries.getSize());
        expired.clear();
    }

    /** Returns the clock value at which a bucket next expires. */
    long getNextExpiryMicros() {
        TreeMap<Long, ?> buckets = packedBuckets.isEmpty() ? openBuckets : packedBuckets;
        return buckets.isEmpty() ? Long.MAX_VALUE : (buckets.firstKey() + BUCKETS_PER_RETENTION + 1) * bucketMicros;
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        var packed = new TreeMap<>(packedBuckets);
        var open = new TreeMap<>(openBuckets);
        open.replaceAll((_, entries) -> entries.clone());
        return snapshot -> {
            open.forEach((bucket, entries) -> packed.put(bucket, PackedMap.packMap(entries)));
            packed.forEach((bucket, entries) -> snapshot.addCreations(
                    StoredCreations.newBuilder().setBucket(bucket).setEntries(entries.encodeMap())));
        };
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        currentBucket = snapshot.getClockMicros() / bucketMicros;
        for (StoredCreations stored : snapshot.getCreationsList()) {
            PackedMap entries = PackedMap.decodeMap(stored.getEntries());
            entryCount += entries.getSize();
            if (stored.getBucket() < currentBucket) {
                packedBuckets.put(stored.getBucket(), entries);
            } else {
                openBuckets.put(stored.getBucket(), entries.unpackMap());
            }
        }
    }

    /** The call that a request id created, and the fingerprint of that command. */
    public record Creation(int fingerprint, long callNumber) {}
}
