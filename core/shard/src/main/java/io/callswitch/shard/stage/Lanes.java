package io.callswitch.shard.stage;

import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.state.CallPrefetcher;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the jobs of a {@link Stage} in <i>lanes</i>: lists of consecutive jobs, each of which may have its own thread. A job
 * changes only its shard, reads the rest of the node, and passes every other change to {@link #runEffect}. Effects run on the
 * scheduler in the order of the jobs, so the result does not depend on the threads.
 */
public final class Lanes {
    private static final ScopedValue<Lane> CURRENT_LANE = ScopedValue.newInstance();
    private static final int INITIAL_BUFFER_BYTES = 2048;

    private final Scheduler scheduler;
    private final Lane schedulerLane = new Lane();
    private boolean parallel;

    public Lanes(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Runs {@code effect} at once or, while several lanes run, after the last has finished. */
    public void runEffect(Runnable effect) {
        if (parallel) {
            getLane().effects.add(effect);
        } else {
            effect.run();
        }
    }

    /** Returns whether {@link #runEffect} delays effects, so that they must not refer to a reused buffer. */
    public boolean defersEffects() {
        return parallel;
    }

    /** Returns the calling lane's buffer for the events of one entry. */
    public WireWriter getEventBuffer() {
        return getLane().eventBuffer;
    }

    /** Returns the calling lane's buffer for one entry. */
    public WireWriter getEntryBuffer() {
        return getLane().entryBuffer;
    }

    void runJobs(List<Stage.Job> jobs, long estimatedMicros) {
        int laneCount = scheduler.countParallelParts(estimatedMicros);
        if (laneCount == 1) {
            runInOrder(jobs);
            return;
        }
        List<Lane> lanes = divideJobs(jobs, estimatedMicros / laneCount);
        parallel = true;
        scheduler.runInParallel(
                lanes.size(),
                index ->
                        ScopedValue.where(CURRENT_LANE, lanes.get(index)).run(() -> runInOrder(lanes.get(index).jobs)));
        parallel = false;
        lanes.forEach(lane -> lane.effects.forEach(Runnable::run));
    }

    private static List<Lane> divideJobs(List<Stage.Job> jobs, long microsPerLane) {
        var lanes = new ArrayList<Lane>();
        long remainingMicros = 0;
        for (Stage.Job job : jobs) {
            if (remainingMicros <= 0) {
                lanes.add(new Lane());
                remainingMicros = microsPerLane;
            }
            lanes.getLast().jobs.add(job);
            remainingMicros -= job.getEstimatedMicros();
        }
        return lanes;
    }

    private void runInOrder(List<Stage.Job> jobs) {
        CallPrefetcher prefetcher = getLane().prefetcher;
        for (int index = 0; index < jobs.size(); index++) {
            jobs.get(index).listCalls(prefetcher);
        }
        prefetcher.loadCalls();
        for (int index = 0; index < jobs.size(); index++) {
            jobs.get(index).runTask();
        }
    }

    private Lane getLane() {
        return parallel ? CURRENT_LANE.get() : schedulerLane;
    }

    private static final class Lane {
        final List<Stage.Job> jobs = new ArrayList<>();
        final List<Runnable> effects = new ArrayList<>();
        final CallPrefetcher prefetcher = new CallPrefetcher();
        final WireWriter eventBuffer = new WireWriter(INITIAL_BUFFER_BYTES);
        final WireWriter entryBuffer = new WireWriter(INITIAL_BUFFER_BYTES);
    }
}
