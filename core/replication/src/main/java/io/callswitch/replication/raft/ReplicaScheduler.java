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
    private final Runnable releaseTask = this::releaseEntries;
    private final Runnable sliceTask = this::tickSlice;
    private final Queue<Leader> releaseQueue = new ArrayDeque<>();
    private final Queue<GroupContext> flushQueue = new ArrayDeque<>();
    private final Queue<GroupContext> retryQueue = new ArrayDeque<>();
    private final Queue<GroupContext> tickQueue = new ArrayDeque<>();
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

    void releaseAtRoundEnd(Leader leader) {
        if (releaseQueue.isEmpty()) {
            scheduler.runAtRoundEnd(releaseTask);
        }
        releaseQueue.add(leader);
    }

    void requestFlush(GroupContext group) {
        if (!group.flushRequested) {
            group.flushRequested = true;
            flushQueue.add(group);
            flushTask.requestRun();
        }
        requestTicks(group);
    }

    void requestRetry(GroupContext group) {
        if (!group.retryRequested) {
            group.retryRequested = true;
            if (retryQueue.isEmpty()) {
                scheduler.schedule(RETRY_MICROS, this::retryReplicas);
            }
            retryQueue.add(group);
        }
    }

    void requestTicks(GroupContext group) {
        if (!group.ticksRequested) {
            group.ticksRequested = true;
            tickQueue.add(group);
        }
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
            GroupContext group = tickQueue.remove();
            group.ticksRequested = false;
            if (group.getReplica().onTick()) {
                requestTicks(group);
            }
        }
    }

    private void releaseEntries() {
        while (!releaseQueue.isEmpty()) {
            releaseQueue.remove().releaseEntries();
        }
    }

    private void flushReplicas() {
        while (!flushQueue.isEmpty()) {
            GroupContext group = flushQueue.remove();
            group.flushRequested = false;
            group.getReplica().flush();
        }
    }

    private void retryReplicas() {
        while (!retryQueue.isEmpty()) {
            GroupContext group = retryQueue.remove();
            group.retryRequested = false;
            requestFlush(group);
        }
    }
}
