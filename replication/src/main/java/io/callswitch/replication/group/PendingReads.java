package io.callswitch.replication.group;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The reads that wait for a confirmation of the leadership. All reads of one cycle share one round of messages. */
final class PendingReads {
    private final Queue<Read> reads = new ArrayDeque<>();
    private long round;
    private boolean roundOpen;

    private record Read(long round, long index, Consumer<Boolean> callback) {}

    /** Adds a read that needs a round which starts after this call, and the entries through {@code index}. */
    void addRead(long index, Consumer<Boolean> callback) {
        roundOpen = true;
        reads.add(new Read(round + 1, index, callback));
    }

    boolean isEmpty() {
        return reads.isEmpty();
    }

    /** Returns the round that messages carry from now on. */
    long closeRound() {
        if (roundOpen) {
            roundOpen = false;
            round++;
        }
        return round;
    }

    void completeReads(long confirmedRound, long appliedIndex) {
        for (int remaining = reads.size(); remaining > 0; remaining--) {
            Read read = reads.element();
            if (read.round() > confirmedRound || read.index() > appliedIndex) {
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
