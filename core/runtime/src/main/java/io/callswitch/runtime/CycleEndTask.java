package io.callswitch.runtime;

/** Runs a task once at the end of a cycle, however often it was requested before then. */
public final class CycleEndTask {
    private final Scheduler scheduler;
    private final Runnable task;
    private boolean requested;

    public CycleEndTask(Scheduler scheduler, Runnable task) {
        this.scheduler = scheduler;
        this.task = () -> {
            requested = false;
            task.run();
        };
    }

    public void requestRun() {
        if (!requested) {
            requested = true;
            scheduler.runAtCycleEnd(task);
        }
    }
}
