package io.callswitch.controller;

import io.callswitch.storage.Storage;

/** Detects a disk whose syncs are persistently slow, though no single one is slow enough to count as a stall. */
final class SlowDiskDetector {
    private static final long SLOW_SYNC_MICROS = 100_000;
    private static final int MIN_SLOW_SAMPLE_COUNT = 12;

    /** Keeps leaderships from returning between two slow periods. */
    private static final long HOLD_MICROS = 10_000_000;

    private final Storage storage;

    /** One bit for each of the last 32 ticks, set if a sync had been running for too long. */
    private int samples;

    private long slowUntilMicros = Long.MIN_VALUE;

    SlowDiskDetector(Storage storage) {
        this.storage = storage;
    }

    void onTick(long nowMicros) {
        samples = (samples << 1) | (storage.getSyncDelayMicros() >= SLOW_SYNC_MICROS ? 1 : 0);
        if (Integer.bitCount(samples) >= MIN_SLOW_SAMPLE_COUNT) {
            slowUntilMicros = nowMicros + HOLD_MICROS;
        }
    }

    boolean isSlow(long nowMicros) {
        return nowMicros < slowUntilMicros;
    }
}
