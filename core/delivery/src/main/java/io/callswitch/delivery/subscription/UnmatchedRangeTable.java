package io.callswitch.delivery.subscription;

import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.TokenBucket;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;

/** The {@link UnmatchedRanges} of a gateway's subscription streams, by consumer epoch. Thread-safe. */
public final class UnmatchedRangeTable {
    /** A consumer that stops may send its last acknowledgment after it has closed its stream. */
    private static final long REMOVAL_DELAY_MICROS = 5_000_000;

    // After a gateway's failure, thousands of streams start together, and must not share their time with as many scans.
    private static final int BURST_SCAN_COUNT = 64;
    private static final long SCAN_INTERVAL_MICROS = 500_000;
    private static final long MAX_SCAN_EVENTS = 200_000;

    private final Map<Long, Entry> entriesByEpoch = new ConcurrentHashMap<>();
    private final TokenBucket scanTokens = new TokenBucket(BURST_SCAN_COUNT, SCAN_INTERVAL_MICROS);

    private record Entry(Scheduler loop, UnmatchedRanges ranges) {}

    public void addRanges(long consumerEpoch, Scheduler loop, UnmatchedRanges ranges) {
        entriesByEpoch.put(consumerEpoch, new Entry(loop, ranges));
    }

    /** Must be called on the stream's loop. */
    public void scheduleRemoval(long consumerEpoch) {
        Entry entry = entriesByEpoch.get(consumerEpoch);
        if (entry != null) {
            entry.ranges().freezeScannedOffset();
            entry.loop().schedule(REMOVAL_DELAY_MICROS, () -> entriesByEpoch.remove(consumerEpoch));
        }
    }

    /** Passes {@link UnmatchedRanges#countUnmatchedEvents}, or 0 for an unknown stream, to {@code callback} on any loop. */
    void countUnmatchedEvents(long consumerEpoch, long offset, Scheduler currentLoop, LongConsumer callback) {
        Entry entry = entriesByEpoch.get(consumerEpoch);
        if (entry == null || offset == 0) {
            callback.accept(0);
        } else if (entry.loop().equals(currentLoop)) {
            callback.accept(entry.ranges().countUnmatchedEvents(offset));
        } else {
            entry.loop().execute(() -> callback.accept(entry.ranges().countUnmatchedEvents(offset)));
        }
    }

    /** Returns whether a stream may scan the {@code eventCount} events between its cursor and its start. */
    public synchronized boolean tryStartScan(long eventCount, long nowMicros) {
        return eventCount > 0 && eventCount <= MAX_SCAN_EVENTS && scanTokens.tryAcquire(nowMicros);
    }
}
