package io.callswitch.storage;

/**
 * The sizes and intervals of a {@link WalStorage}.
 *
 * @param initialSegmentBytes the size of a process's first segment, which doubles with each new one. A batch of this size counts as large.
 * @param maxSegmentBytes the size at which the doubling ends and segments are recycled
 * @param garbageSlackBytes how far the log may exceed three times its live entries before they are copied forward
 * @param copyStepBytes the size of the entries that one step copies forward
 * @param copyIntervalMicros the delay before each such step
 * @param cacheBytes the bound on synced entries in memory
 * @param maxUnsyncedBytes the unsynced size at which {@link Storage#isBacklogged} is true
 * @param sealDelayMicros the idle time after which an empty batch records that the last batch was synced
 */
public record StorageSettings(
        int initialSegmentBytes,
        int maxSegmentBytes,
        long garbageSlackBytes,
        int copyStepBytes,
        long copyIntervalMicros,
        long cacheBytes,
        int maxUnsyncedBytes,
        long sealDelayMicros) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int SIZE_LIMIT_BYTES = 128 * MIB;

    public StorageSettings {
        checkRange("maxSegmentBytes", maxSegmentBytes, SIZE_LIMIT_BYTES);
        checkRange("initialSegmentBytes", initialSegmentBytes, maxSegmentBytes);
        checkRange("copyStepBytes", copyStepBytes, maxSegmentBytes);
        checkRange("maxUnsyncedBytes", maxUnsyncedBytes, SIZE_LIMIT_BYTES);
    }

    public static StorageSettings createDefault() {
        // Followers apply their entries about 0.1 s late, and 16 MiB hold 0.2 s of a switch node at 200,000 events/s.
        // A relay serves a late learner from this cache, and 64 MiB hold 2 s of the feed at 250,000 events/s.
        long cacheBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 128, 16L * MIB, 64L * MIB);
        return new StorageSettings(256 * KIB, 8 * MIB, 32L * MIB, 256 * KIB, 5_000, cacheBytes, 16 * MIB, 200_000);
    }

    /** Returns sizes at which a short simulation reaches recycling, copy-forward and cache misses. */
    public static StorageSettings createSmall() {
        return new StorageSettings(4 * KIB, 16 * KIB, 32L * KIB, 2 * KIB, 5_000, 32L * KIB, 256 * KIB, 200_000);
    }

    private static void checkRange(String name, int value, int maximum) {
        if (value < 1 || value > maximum) {
            throw new IllegalArgumentException(name + " is " + value + ", expected 1 to " + maximum);
        }
    }
}
