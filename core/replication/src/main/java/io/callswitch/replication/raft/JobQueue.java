package io.callswitch.replication.raft;

import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs asynchronous jobs in order, a few at a time. Callers submit at most one job per replica or follower. */
final class JobQueue {
    private final Scheduler scheduler;
    private final long spacingMicros;
    private final Queue<Job> waitingJobs = new ArrayDeque<>();
    private int freeSlots;

    interface Job {
        /** Starts the job, which must run {@code completion} exactly once. */
        void start(Runnable completion);
    }

    JobQueue(Scheduler scheduler, int concurrency, long spacingMicros) {
        this.scheduler = scheduler;
        this.freeSlots = concurrency;
        this.spacingMicros = spacingMicros;
    }

    /** Queues a job. It never starts from inside this call. */
    void submitJob(Job job) {
        waitingJobs.add(job);
        if (freeSlots > 0) {
            freeSlots--;
            scheduler.execute(this::startNextJob);
        }
    }

    private void startNextJob() {
        Job job = waitingJobs.poll();
        if (job == null) {
            freeSlots++;
        } else {
            job.start(() -> scheduler.schedule(spacingMicros, this::startNextJob));
        }
    }
}
