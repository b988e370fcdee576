package io.callswitch.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Passes tasks from one scheduler to another, in order, with one hand-off for each cycle of the sender. Only the sender's thread
 * may call its methods. The sender bounds the number of waiting tasks.
 */
public final class Mailbox {
    private final Scheduler receiver;
    private final CycleEndTask flushTask;
    private final Queue<List<Runnable>> batches = new ConcurrentLinkedQueue<>();
    private final Runnable runBatches = this::runBatches;
    private List<Runnable> openBatch = new ArrayList<>();

    public Mailbox(Scheduler sender, Scheduler receiver) {
        this.receiver = receiver;
        this.flushTask = new CycleEndTask(sender, this::flushBatch);
    }

    /** Runs {@code task} on the receiver, never from inside this call. */
    public void postTask(Runnable task) {
        openBatch.add(task);
        flushTask.requestRun();
    }

    /** Returns whether {@code task} is the latest one and has not been handed off, so that the sender may still change it. */
    @SuppressWarnings("ReferenceEquality") // Tasks have no value.
    public boolean isOpenTask(Runnable task) {
        return !openBatch.isEmpty() && openBatch.getLast() == task;
    }

    /** {@link #batches} keeps the order if an inline run overtakes a queued one. */
    private void flushBatch() {
        batches.add(openBatch);
        openBatch = new ArrayList<>();
        receiver.executeInline(runBatches);
    }

    private void runBatches() {
        for (List<Runnable> batch = batches.poll(); batch != null; batch = batches.poll()) {
            batch.forEach(Runnable::run);
        }
    }
}
