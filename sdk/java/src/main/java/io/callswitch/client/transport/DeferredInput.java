package io.callswitch.client.transport;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds the rest of a socket read, in order, while the reader is paused. One read can decompress to many times the reader's
 * limit. The socket is not read meanwhile, which bounds the queue. Confined to one event loop.
 */
final class DeferredInput {
    private static final int MAX_UNCHECKED_BYTES = 512 << 10;

    private final Queue<Runnable> tasks = new ArrayDeque<>(0);
    private final Runnable backlogCheck;
    private boolean paused;
    private int uncheckedBytes;

    /** {@code backlogCheck} lets the reader pause within a read. */
    DeferredInput(Runnable backlogCheck) {
        this.backlogCheck = backlogCheck;
    }

    void setPaused(boolean paused) {
        this.paused = paused;
    }

    boolean acceptsInput() {
        return !paused && tasks.isEmpty();
    }

    boolean hasTasks() {
        return !tasks.isEmpty();
    }

    void addTask(Runnable task) {
        tasks.add(task);
    }

    /** Must not be called during parsing, because the parsers of a thread share their arrays. */
    void runTasks() {
        while (!paused && hasTasks()) {
            tasks.remove().run();
        }
    }

    void discardTasks() {
        tasks.clear();
    }

    void countDecompressedBytes(int byteCount) {
        uncheckedBytes += byteCount;
        if (uncheckedBytes >= MAX_UNCHECKED_BYTES) {
            uncheckedBytes = 0;
            backlogCheck.run();
        }
    }
}
