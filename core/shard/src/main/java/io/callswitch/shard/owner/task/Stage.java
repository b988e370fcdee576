package io.callswitch.shard.owner.task;

import io.callswitch.shard.state.CallPrefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One kind of work that each shard does on its own state, collected so that all shards of a loop do it together. */
public final class Stage {
    private final Runnable scheduleRun;
    private final CallPrefetcher prefetcher = new CallPrefetcher();
    private List<Job> jobs = new ArrayList<>();

    /** {@code scheduleRun} arranges a later call of {@link #runJobs}. It runs when an idle stage gets work. */
    public Stage(Runnable scheduleRun) {
        this.scheduleRun = scheduleRun;
    }

    /** A shard has at most one job in a stage. */
    public Job createJob(Runnable task) {
        return createJob(_ -> {}, task);
    }

    /** {@code listCalls} names the calls that {@code task} will use. */
    public Job createJob(Consumer<CallPrefetcher> listCalls, Runnable task) {
        return new Job(listCalls, task);
    }

    public boolean hasJobs() {
        return !jobs.isEmpty();
    }

    public void runJobs() {
        List<Job> requestedJobs = jobs;
        jobs = new ArrayList<>(requestedJobs.size());
        for (Job job : requestedJobs) {
            job.listCalls.accept(prefetcher);
        }
        prefetcher.loadCalls();
        for (Job job : requestedJobs) {
            job.requested = false;
            job.task.run();
        }
    }

    /** One shard's part of the stage. It runs once, however often it was requested. */
    public final class Job {
        private final Consumer<CallPrefetcher> listCalls;
        private final Runnable task;
        private boolean requested;

        private Job(Consumer<CallPrefetcher> listCalls, Runnable task) {
            this.listCalls = listCalls;
            this.task = task;
        }

        public void requestRun() {
            if (!requested) {
                if (!hasJobs()) {
                    scheduleRun.run();
                }
                requested = true;
                jobs.add(this);
            }
        }
    }
}
