package io.callswitch.shard.state;

import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.StoredCreations;
import io.callswitch.shard.recovery.ShardGenerations;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The request ids that created a shard's calls, in buckets by the time from which each is retained. A bucket whose
 * period has passed is packed, and expires as a whole.
 */
public final class CreationTable {
    private static final int BUCKETS_PER_LIFETIME = 24;

    /** 16 bytes once packed, and about twice that in the one open bucket. */
    private static final long ENTRY_MEMORY_BYTES = 18;

    private final ShardClock clock;
    private final ShardGenerations generations;
    private final MemoryUsage memoryUsage;
    private final TreeMap<Long, Bucket> bucketsByEndMicros = new TreeMap<>();
    private long currentEndMicros;
    private long oldestEndMicros = Long.MAX_VALUE;
    private int entryCount;

    CreationTable(ShardClock clock, ShardGenerations generations, MemoryUsage memoryUsage) {
        this.clock = clock;
        this.generations = generations;
        this.memoryUsage = memoryUsage;
    }

    public int getEntryCount() {
        return entryCount;
    }

    /** Finds a creation. An id is never in a bucket that ends before its own time, so a new UUIDv7 costs one lookup. */
    @Nullable
    Creation findCreation(long key, long idTimeMicros, long lastCallNumber) {
        long value = 0;
        Iterator<Bucket> candidates =
                bucketsByEndMicros.tailMap(idTimeMicros, false).values().iterator();
        while (value == 0 && candidates.hasNext()) {
            value = candidates.next().getValue(key);
        }
        if (value == 0) {
            return null;
        }
        long lastOrdinal = generations.toCallOrdinal(lastCallNumber);
        long callNumber = generations.toCallNumber(lastOrdinal - ((lastOrdinal - value) & Integer.MAX_VALUE));
        return new Creation((int) (value >>> Integer.SIZE), callNumber);
    }

    void addCreation(long key, long idTimeMicros, int applicationKey, Creation creation) {
        // The fingerprint, one bit that makes the value non-zero, and the low 31 bits of the call's ordinal.
        long value = ((long) creation.fingerprint() << Integer.SIZE)
                | (1L << 31)
                | (generations.toCallOrdinal(creation.callNumber()) & Integer.MAX_VALUE);
        Bucket bucket = bucketsByEndMicros.computeIfAbsent(
                computeEndMicros(Math.max(idTimeMicros, clock.getCreationStartMicros())), _ -> new Bucket());
        updateOldestEnd();
        bucket.openEntries.put(key, value);
        bucket.countsByApplication.addTo(applicationKey, 1);
        countEntries(applicationKey, 1);
    }

    /** Packs and expires buckets after the clock has changed. */
    void updateBuckets() {
        long nowMicros = clock.getClockMicros();
        long endMicros = computeEndMicros(nowMicros);
        if (endMicros != currentEndMicros) {
            currentEndMicros = endMicros;
            bucketsByEndMicros.headMap(nowMicros, true).values().forEach(Bucket::packEntries);
        }
        while (hasExpiredBucket(nowMicros)) {
            bucketsByEndMicros
                    .pollFirstEntry()
                    .getValue()
                    .countsByApplication
                    .forEach((applicationKey, count) -> countEntries(applicationKey, -count));
            updateOldestEnd();
        }
    }

    boolean hasExpiredBucket(long nowMicros) {
        return oldestEndMicros <= clock.getCreationCutoffMicros(nowMicros)
                && !clock.isCreationExpirySuspended(nowMicros);
    }

    Consumer<ShardSnapshot.Builder> captureSnapshot() {
        var captured = new ArrayList<Supplier<StoredCreations>>();
        bucketsByEndMicros.forEach((endMicros, bucket) -> captured.add(bucket.captureBucket(endMicros)));
        return snapshot -> captured.forEach(bucket -> snapshot.addCreations(bucket.get()));
    }

    void restoreSnapshot(ShardSnapshot snapshot) {
        for (StoredCreations stored : snapshot.getCreationsList()) {
            var bucket = new Bucket();
            bucket.packedEntries = PackedMap.decodeMap(stored.getEntries());
            bucket.countsByApplication.putAll(stored.getCountsByApplicationMap());
            if (bucket.countsByApplication.isEmpty()) {
                bucket.countsByApplication.put(0, bucket.packedEntries.getSize());
            }
            bucket.countsByApplication.forEach((applicationKey, count) -> countEntries(applicationKey, count));
            bucketsByEndMicros.put(
                    stored.getEndMicros() != 0 ? stored.getEndMicros() : (stored.getBucket() + 1) * getBucketMicros(),
                    bucket);
        }
        updateOldestEnd();
    }

    private void updateOldestEnd() {
        oldestEndMicros = bucketsByEndMicros.isEmpty() ? Long.MAX_VALUE : bucketsByEndMicros.firstKey();
    }

    private void countEntries(int applicationKey, int count) {
        entryCount += count;
        memoryUsage.addBytes(applicationKey, count * ENTRY_MEMORY_BYTES);
    }

    private long computeEndMicros(long timeMicros) {
        long bucketMicros = getBucketMicros();
        return (timeMicros / bucketMicros + 1) * bucketMicros;
    }

    private long getBucketMicros() {
        return Math.ceilDiv(clock.getCreationLifetimeMicros(), BUCKETS_PER_LIFETIME);
    }

    /** The call that a request id created, and the fingerprint of that command. */
    public record Creation(int fingerprint, long callNumber) {}

    private static final class Bucket {
        final Int2IntAVLTreeMap countsByApplication = new Int2IntAVLTreeMap();
        Long2LongOpenHashMap openEntries = new Long2LongOpenHashMap(1);
        PackedMap packedEntries = PackedMap.EMPTY;

        long getValue(long key) {
            long value = openEntries.get(key);
            return value != 0 ? value : packedEntries.getValue(key);
        }

        void packEntries() {
            packedEntries = packedEntries.mergeMap(openEntries);
            openEntries = new Long2LongOpenHashMap(1);
        }

        Supplier<StoredCreations> captureBucket(long endMicros) {
            PackedMap packed = packedEntries;
            Long2LongOpenHashMap open = openEntries.clone();
            StoredCreations header = StoredCreations.newBuilder()
                    .setEndMicros(endMicros)
                    .putAllCountsByApplication(countsByApplication)
                    .build();
            return () -> header.toBuilder()
                    .setEntries(packed.mergeMap(open).encodeMap())
                    .build();
        }
    }
}
