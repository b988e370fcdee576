package io.callswitch.server.commands;

import java.util.function.LongSupplier;

/**
 * The number of unanswered messages that a {@link CommandSocket} may have. It halves while owners queue the application's commands, and
 * otherwise grows with time. A flood then stays in its client, where it costs the cluster nothing and keeps its order. A wait for
 * an offline shard, a lock or a trunk is no such queue. Times are monotonic.
 */
final class CommandWindow {
    static final int MAX_SIZE = 16_384;
    static final int MIN_SIZE = 16;
    /** About the time until a decrease has shortened the owners' queues. */
    static final long DECREASE_INTERVAL_MICROS = 100_000;

    static final long DOUBLING_MICROS = 500_000;

    private final LongSupplier queuedCount;
    private long previousQueuedCount;
    private long updateMicros;
    private long nextDecreaseMicros = Long.MIN_VALUE;
    private double size = MAX_SIZE;

    /** {@code queuedCount} rises with each request of the application that an owner reports as queued. */
    CommandWindow(LongSupplier queuedCount, long nowMicros) {
        this.queuedCount = queuedCount;
        this.previousQueuedCount = queuedCount.getAsLong();
        this.updateMicros = nowMicros;
    }

    int getSize() {
        return (int) size;
    }

    /** {@code pendingCount} is the number of unanswered messages. */
    void updateSize(int pendingCount, long nowMicros) {
        long elapsedMicros = nowMicros - updateMicros;
        updateMicros = nowMicros;
        long count = queuedCount.getAsLong();
        // After an idle period, the reports are outdated.
        if (count == previousQueuedCount || elapsedMicros >= DOUBLING_MICROS) {
            size = Math.min(MAX_SIZE, size * Math.pow(2, (double) elapsedMicros / DOUBLING_MICROS));
        } else if (nowMicros >= nextDecreaseMicros) {
            nextDecreaseMicros = nowMicros + DECREASE_INTERVAL_MICROS;
            size = Math.max(MIN_SIZE, Math.min(size, pendingCount) / 2);
        }
        previousQueuedCount = count;
    }
}
