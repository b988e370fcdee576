package io.callswitch.shard.stage;

import io.callswitch.shard.state.CallPrefetcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One kind of work that each shard does on its own state, collected so that all shards do it together. */
public final class Stage {
    private final Lanes lanes;
    private final Runnable scheduleRun;
    private List<Job> jobs = new ArrayList<>();
    private long totalMicros;

    /** {@code scheduleRun} arranges a later call of {@link #runJobs}. It runs when an idle stage gets work. */
    public Stage(Lanes lanes, Runnable scheduleRun) {
        this.lanes = lanes;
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
        return totalMicros > 0;
    }

    public void runJobs() {
        if (hasJobs()) {
            List<Job> requestedJobs = jobs;
            long estimatedMicros = totalMicros;
            jobs = new ArrayList<>(requestedJobs.size());
            totalMicros = 0;
            lanes.runJobs(requestedJobs, estimatedMicros);
        }
    }

    /** One shard's part of the stage. It runs once, however often it was requested. */
    public final class Job {
        private final Consumer<CallPrefetcher> listCalls;
        private final Runnable task;
        private long estimatedMicros;

        private Job(Consumer<CallPrefetcher> listCalls, Runnable task) {
            this.listCalls = listCalls;
            this.task = task;
        }

        /** {@code addedMicros} is a positive estimate of the new work. */
        public void requestRun(int addedMicros) {
            lanes.runEffect(() -> addWork(addedMicros));
        }

        long getEstimatedMicros() {
            return estimatedMicros;
        }

        void listCalls(CallPrefetcher prefetcher) {
            listCalls.accept(prefetcher);
        }

        void runTask() {
            estimatedMicros = 0;
            task.run();
        }

        private void addWork(int addedMicros) {
            if (!hasJobs()) {
                scheduleRun.run();
            }
            if (estimatedMicros == 0) {
                jobs.add(this);
            }
            estimatedMicros += addedMicros;
            totalMicros += addedMicros;
        }
    }
}
