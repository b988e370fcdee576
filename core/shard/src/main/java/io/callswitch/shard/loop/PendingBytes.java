package io.callswitch.shard.loop;

/** Counts the bytes of one kind that the core thread has posted to a loop, and that the loop has not handled yet. */
final class PendingBytes {
    private long postedBytes;
    private volatile long handledBytes;

    /** Call it on the core thread. */
    long getBytes() {
        return postedBytes - handledBytes;
    }

    /** Call it on the core thread. */
    void addPosted(long bytes) {
        postedBytes += bytes;
    }

    /** Call it on the loop. */
    void addHandled(long bytes) {
        long previousBytes = handledBytes;
        handledBytes = previousBytes + bytes;
    }
}
