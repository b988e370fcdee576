package io.callswitch.replication.raft;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The reads that wait for a confirmation of the leadership. All reads of one cycle share a sequence number, which appends carry and
 * replies return. A majority that returns it was still in this term after the reads began, so no later leader had committed anything.
 */
final class PendingReads {
    private final Queue<Read> reads = new ArrayDeque<>();
    private long sequence;
    private boolean batchOpen;

    private record Read(long sequence, long index, Consumer<Boolean> callback) {}

    /** Adds a read that needs a sequence number issued after this call, and the entries through {@code index}. */
    void addRead(long index, Consumer<Boolean> callback) {
        batchOpen = true;
        reads.add(new Read(sequence + 1, index, callback));
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    /** Returns the sequence number that messages carry from now on. */
    long closeBatch() {
        if (batchOpen) {
            batchOpen = false;
            sequence++;
        }
        return sequence;
    }

    void completeReads(long confirmedSequence, long appliedIndex) {
        for (int remaining = reads.size(); remaining > 0; remaining--) {
            Read read = reads.element();
            if (read.sequence() > confirmedSequence || read.index() > appliedIndex) {
                return;
            }
            reads.remove().callback().accept(true);
        }
    }

    void failAll() {
        while (!reads.isEmpty()) {
            reads.remove().callback().accept(false);
        }
    }
}
