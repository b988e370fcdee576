package io.callswitch.transport;

/** Flushes one socket once per cycle, after the end-of-cycle tasks, however often it was requested. */
public final class FlushTask {
    private final EventLoopScheduler scheduler;
    private final Runnable task;
    private boolean requested;

    public FlushTask(EventLoopScheduler scheduler, Runnable flush) {
        this.scheduler = scheduler;
        this.task = () -> {
            requested = false;
            flush.run();
        };
    }

    public void requestFlush() {
        if (!requested) {
            requested = true;
            scheduler.runAtFlush(task);
        }
    }
}
