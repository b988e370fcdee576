package io.callswitch.shard.state;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The estimated heap of one replica for each application key. Key 0 has the records of release 0.1.0.
 *
 * <p>A record that several applications write is charged whole to the one that added most of its bytes. Its
 * <i>attribution</i> is the state of a weighted Boyer-Moore majority vote: that application's key in the high 32 bits,
 * and its margin in bytes in the low ones.
 */
public final class MemoryUsage {
    /** Lacks the last key that was charged, since most entries charge that one again. */
    private final Int2LongOpenHashMap bytesByOtherKey = new Int2LongOpenHashMap(4);

    private int lastKey;
    private long lastKeyBytes;
    private long totalBytes;

    public long getTotalBytes() {
        return totalBytes;
    }

    /** Returns a copy. */
    public Int2LongMap getBytesByApplication() {
        Int2LongMap bytesByApplication = bytesByOtherKey.clone();
        if (lastKeyBytes != 0) {
            bytesByApplication.put(lastKey, lastKeyBytes);
        }
        return bytesByApplication;
    }

    void addBytes(int applicationKey, long bytes) {
        if (applicationKey != lastKey) {
            if (lastKeyBytes != 0) {
                bytesByOtherKey.put(lastKey, lastKeyBytes);
            }
            lastKey = applicationKey;
            lastKeyBytes = bytesByOtherKey.remove(applicationKey);
        }
        lastKeyBytes += bytes;
        totalBytes += bytes;
    }

    void moveBytes(int sourceKey, int targetKey, long bytes) {
        addBytes(sourceKey, -bytes);
        addBytes(targetKey, bytes);
    }

    static int getApplicationKey(long attribution) {
        return (int) (attribution >>> Integer.SIZE);
    }

    /** Returns {@code attribution} after the application {@code applicationKey} has added {@code addedBytes}. */
    static long updateAttribution(long attribution, int applicationKey, int addedBytes) {
        if (applicationKey == 0 || addedBytes <= 0) {
            return attribution;
        }
        int chargedKey = getApplicationKey(attribution);
        long marginBytes = (long) (int) attribution + (chargedKey == applicationKey ? addedBytes : -addedBytes);
        return ((long) (marginBytes < 0 ? applicationKey : chargedKey) << Integer.SIZE)
                | Math.min(Math.abs(marginBytes), Integer.MAX_VALUE);
    }
}
