package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliverySettings;

/** Measures the feed's recent rate as a multiple of the one for which {@link DeliverySettings} are sized. See journal/decisions/delivery-at-high-rates.md. */
final class FeedRate {
    private static final long INTERVAL_MICROS = 1_000_000;

    /** The time that {@link DeliverySettings#recentBytes} last at a multiple of 1. */
    private static final long RECENT_MICROS = 150_000;

    private static final int MAX_MULTIPLE = 16;
    private static final int MAX_BATCH_FACTOR = 3;

    private final long recentBytes;
    private long intervalStartMicros;
    private long intervalBytes;
    private int multiple = 1;

    FeedRate(DeliverySettings settings, long nowMicros) {
        recentBytes = settings.recentBytes();
        intervalStartMicros = nowMicros;
    }

    void addBytes(long byteCount, long nowMicros) {
        intervalBytes += byteCount;
        long elapsedMicros = nowMicros - intervalStartMicros;
        if (elapsedMicros >= INTERVAL_MICROS) {
            multiple = Math.clamp(intervalBytes * RECENT_MICROS / elapsedMicros / recentBytes, 1, MAX_MULTIPLE);
            intervalStartMicros = nowMicros;
            intervalBytes = 0;
        }
    }

    int getMultiple() {
        return multiple;
    }

    /** Returns the factor by which fan-outs and reads grow. */
    int getBatchFactor() {
        return Math.clamp(multiple / 2, 1, MAX_BATCH_FACTOR);
    }
}
