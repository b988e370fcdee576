package io.callswitch.replication.raft;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;

/** Runs the deferred work of the replicas that have any, so that an idle replica costs nothing. */
final class ReplicaScheduler {
    private static final long RETRY_MICROS = 2_000;
    private static final int SLICES_PER_TICK = 32;
    private static final int MIN_REPLICAS_PER_SLICE = 6;

    private final Scheduler scheduler;
    private final long sliceIntervalMicros;
    private final CycleEndTask flushTask;
    private final Queue<Registration> flushQueue = new ArrayDeque<>();
    private final Queue<Registration> retryQueue = new ArrayDeque<>();
    private final Queue<Registration> tickQueue = new ArrayDeque<>();
    private int dueTickCount;

    /** One replica's membership in the queues. */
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
    }

    ReplicaScheduler(Scheduler scheduler, long tickMicros) {
        // The rest of the tick is slack for late timers.
        this.sliceIntervalMicros = tickMicros * 3 / 4 / SLICES_PER_TICK;
        this.scheduler = scheduler;
        this.flushTask = new CycleEndTask(scheduler, this::flushReplicas);
    }

    Registration registerReplica(Replica replica) {
        return new Registration(replica);
    }

    int getActiveCount() {
        return tickQueue.size();
    }

    void onTick() {
        boolean sliceScheduled = dueTickCount > 0;
        tickReplicas(dueTickCount);
        dueTickCount = tickQueue.size();
        if (!sliceScheduled) {
            tickSlice();
        }
    }

    /** Spreads a tick over its interval, so that it delays no entry much. */
    private void tickSlice() {
        int sliceSize = Math.max(MIN_REPLICAS_PER_SLICE, Math.ceilDiv(tickQueue.size(), SLICES_PER_TICK));
        if (dueTickCount > sliceSize) {
            scheduler.schedule(sliceIntervalMicros, this::tickSlice);
        }
        tickReplicas(Math.min(dueTickCount, sliceSize));
    }

    private void tickReplicas(int replicaCount) {
        dueTickCount -= replicaCount;
        for (int i = 0; i < replicaCount; i++) {
            Registration registration = tickQueue.remove();
            registration.ticksRequested = false;
            if (registration.replica.onTick()) {
                registration.requestTicks();
            }
        }
    }

    private void flushReplicas() {
        while (!flushQueue.isEmpty()) {
            Registration registration = flushQueue.remove();
            registration.flushRequested = false;
            registration.replica.flush();
        }
    }

    private void retryReplicas() {
        while (!retryQueue.isEmpty()) {
            Registration registration = retryQueue.remove();
            registration.retryRequested = false;
            registration.requestFlush();
        }
    }
}
