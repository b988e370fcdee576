package io.callswitch.replication.group;

import java.util.ArrayDeque;
import java.util.Queue;

/** The sizes of the appends that one follower has not acknowledged. */
final class InFlightWindow {
    private final int maxBytes;
    private final Queue<SentAppend> appends = new ArrayDeque<>();
    private long totalBytes;

    private record SentAppend(long lastIndex, int bytes) {}

    InFlightWindow(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isEmpty() {
        return appends.isEmpty();
    }

    boolean isFull() {
        return totalBytes >= maxBytes;
    }

    void addAppend(long lastIndex, int bytes) {
        appends.add(new SentAppend(lastIndex, bytes));
        totalBytes += bytes;
    }

    void releaseThrough(long index) {
        while (!appends.isEmpty() && appends.element().lastIndex() <= index) {
            totalBytes -= appends.remove().bytes();
        }
    }
}
