package io.callswitch.replication.raft;

import io.callswitch.runtime.Scheduler;

/**
 * Limits the total rate at which one node sends committed data to the distant voters of all its groups. A site that returns would
 * otherwise fill the links that carry the other sites' commits. The rate is a multiple of the node's own proposals, so a backlog
 * shrinks at any load.
 */
final class CatchUpBudget {
    /** Half of it covers the new entries, so catching up takes at most as long as the outage. */
    private static final int BYTES_PER_PROPOSED_BYTE = 2;

    private static final int MIN_BYTES_PER_MICRO = 4;
    private static final long MAX_BURST_BYTES = 1 << 20;

    private final Scheduler scheduler;
    /** Negative after a message that exceeded it. */
    private long availableBytes = MAX_BURST_BYTES;

    private long refillMicros;

    CatchUpBudget(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.refillMicros = scheduler.getMonotonicMicros();
    }

    void addProposedBytes(int byteCount) {
        addBytes((long) BYTES_PER_PROPOSED_BYTE * byteCount);
    }

    boolean hasCapacity() {
        long nowMicros = scheduler.getMonotonicMicros();
        addBytes(MIN_BYTES_PER_MICRO * (nowMicros - refillMicros));
        refillMicros = nowMicros;
        return availableBytes > 0;
    }

    void takeBytes(int byteCount) {
        availableBytes -= byteCount;
    }

    private void addBytes(long byteCount) {
        availableBytes = Math.min(availableBytes + byteCount, MAX_BURST_BYTES);
    }
}
