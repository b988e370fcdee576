package io.callswitch.replication.raft;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs the deferred work of the replicas that have any, so that an idle replica costs nothing. */
final class ReplicaScheduler {
    private static final long RETRY_MICROS = 2_000;
    private static final int MIN_REPLICAS_PER_SLICE = 6;

    /** A tick is spread over all but the last of these parts of its interval. */
    private static final int PARTS_PER_TICK = 5;

    private final Scheduler scheduler;
    private final long partMicros;
    private final CycleEndTask flushTask;
    private final Runnable sliceTask = this::tickSlice;
    private final Queue<Registration> flushQueue = new ArrayDeque<>();
    private final Queue<Registration> retryQueue = new ArrayDeque<>();
    private final Queue<Registration> tickQueue = new ArrayDeque<>();
    private long tickStartMicros;
    private int totalTickCount;
    private int dueTickCount;
    private boolean sliceRequested;
    private boolean sliceTimerScheduled;

    ReplicaScheduler(Scheduler scheduler, long tickMicros) {
        this.partMicros = tickMicros / PARTS_PER_TICK;
        this.scheduler = scheduler;
        this.flushTask = new CycleEndTask(scheduler, this::flushReplicas);
    }

    int getActiveCount() {
        return tickQueue.size();
    }

    Registration registerReplica(Replica replica) {
        return new Registration(replica);
    }

    /** A commit ends the node's part in a round, so the ticks that run after its output delay no entry. */
    void onCommitted() {
        if (dueTickCount > 0 && !sliceRequested) {
            sliceRequested = true;
            scheduler.runAtCycleEnd(() -> scheduler.execute(sliceTask));
        }
    }

    void onTick() {
        tickReplicas(dueTickCount);
        tickStartMicros = scheduler.getMonotonicMicros();
        totalTickCount = tickQueue.size();
        dueTickCount = totalTickCount;
        if (dueTickCount <= MIN_REPLICAS_PER_SLICE) {
            tickReplicas(dueTickCount);
        }
        scheduleSlice();
    }

    private void scheduleSlice() {
        if (dueTickCount > 0 && !sliceTimerScheduled) {
            sliceTimerScheduled = true;
            scheduler.schedule(partMicros, () -> {
                sliceTimerScheduled = false;
                tickSlice();
                scheduleSlice();
            });
        }
    }

    /** Ticks the replicas whose share of the interval has passed. */
    private void tickSlice() {
        sliceRequested = false;
        long durationMicros = (PARTS_PER_TICK - 1) * partMicros;
        long remainingMicros = Math.max(0, tickStartMicros + durationMicros - scheduler.getMonotonicMicros());
        tickReplicas(Math.max(0, dueTickCount - (int) (totalTickCount * remainingMicros / durationMicros)));
    }

    private void tickReplicas(int replicaCount) {
        dueTickCount -= replicaCount;
        for (int i = 0; i < replicaCount; i++) {
            tickQueue.remove().tick();
        }
    }

    private void flushReplicas() {
        while (!flushQueue.isEmpty()) {
            flushQueue.remove().flush();
        }
    }

    private void retryReplicas() {
        while (!retryQueue.isEmpty()) {
            retryQueue.remove().retry();
        }
    }

    /** One replica's requests, each of which is in its queue at most once. */
    final class Registration {
        private final Replica replica;
        private boolean flushRequested;
        private boolean retryRequested;
        private boolean ticksRequested;

        private Registration(Replica replica) {
            this.replica = replica;
        }

        void requestFlush() {
            if (!flushRequested) {
                flushRequested = true;
                flushQueue.add(this);
                flushTask.requestRun();
            }
            requestTicks();
        }

        void requestRetry() {
            if (!retryRequested) {
                retryRequested = true;
                if (retryQueue.isEmpty()) {
                    scheduler.schedule(RETRY_MICROS, ReplicaScheduler.this::retryReplicas);
                }
                retryQueue.add(this);
            }
        }

        void requestTicks() {
            if (!ticksRequested) {
                ticksRequested = true;
                tickQueue.add(this);
            }
        }

        private void flush() {
            flushRequested = false;
            replica.flush();
        }

        private void retry() {
            retryRequested = false;
            requestFlush();
        }

        private void tick() {
            ticksRequested = false;
            if (replica.onTick()) {
                requestTicks();
            }
        }
    }
}
