package io.callswitch.delivery.page;

import io.callswitch.delivery.filter.RoutingKeys;
import io.callswitch.feed.EventBatch;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** The {@link RoutingKeys#computeSignature signatures} of a batch's events, which its first reader computes for all others. Thread-safe. */
final class BatchSignatures {
    private final EventBatch batch;
    private final Lock lock = new ReentrantLock();
    private long @Nullable [] signatures;

    BatchSignatures(EventBatch batch) {
        this.batch = batch;
    }

    /** The caller must not modify the result. */
    long[] obtainSignatures() {
        lock.lock();
        try {
            if (signatures == null) {
                int[] fieldIndex = EventPage.createFieldIndex();
                long[] computed = new long[batch.getEventCount()];
                for (int index = 0; index < computed.length; index++) {
                    computed[index] = RoutingKeys.computeSignature(batch.wrapEvent(index, fieldIndex));
                }
                signatures = computed;
            }
            return signatures;
        } finally {
            lock.unlock();
        }
    }
}
