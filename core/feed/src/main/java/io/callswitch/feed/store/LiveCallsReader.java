package io.callswitch.feed.store;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.segment.Projection;
import io.callswitch.feed.segment.Replay;
import io.callswitch.feed.segment.ReplayChunk;
import io.callswitch.feed.segment.SegmentLog;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes live calls from the stored events, on workers of its own, for queries and for checkpoints. Until its
 * first query, a replica that serves snapshots follows the feed only at low rates, and any other replica not at all.
 */
final class LiveCallsReader {
    private static final long TICK_MICROS = 500_000;
    private static final int MAX_WAITING_QUERIES = 8192;
    private static final int BLOCKS_PER_STEP = 16;
    private static final int MAX_BLOCKS_PER_PARALLEL_CHUNK = 128;

    /** Bounds the memory of a parallel step, which holds a copy of its events. */
    private static final int EVENTS_PER_PARALLEL_CHUNK = 12_000;

    // All replicas reach these excesses over the size cap together, so they take no more cores than necessary.
    private static final double UNPACED_EXCESS_RATIO = 0.25;
    private static final double PARALLEL_EXCESS_RATIO = 0.5;

    /** A rate over a shorter time would often be low at the peak too, because events are written in bursts. */
    private static final long UNQUERIED_TICK_MICROS = 2_000_000;

    /** Up to 10,000 events/s, following the feed costs a few percent of a core. See journal/decisions/event-store.md. */
    private static final long MAX_UNQUERIED_EVENTS_PER_TICK = 20_000;

    /** An overload also lowers the rate, and must not start a replay. */
    private static final int TICKS_AFTER_PEAK = 10;

    /** A replay that nothing waits for uses at most a third of a core, so that it does not delay delivery. */
    private static final int PAUSE_TO_STEP_RATIO = 2;

    private static final Problem DAMAGE_PROBLEM =
            new Problem(ErrorCode.UNAVAILABLE, "The event store found a corrupt file and is replacing it");

    private final EventStore store;
    private final Scheduler scheduler;
    private final Disk disk;
    private final Worker worker;

    /** One for each partition. They run only a replay for which one thread is too slow. */
    private final List<Worker> partitionWorkers;

    private final boolean servesSnapshots;

    /** Only tasks on the workers use this. */
    private final Projection projection = new Projection();

    private List<Query> waitingQueries = new ArrayList<>();

    /** The position of the projection, or null while it is cleared. */
    private Replay.@Nullable Position position;

    private boolean queried;
    private int busyPartitionWorkerCount;
    private boolean running;
    private boolean answeringQueries;
    private boolean checkpointRanLast;
    private long checkpointCount;
    private long previousTickOffset;
    private int remainingPeakTickCount;

    LiveCallsReader(Environment environment, EventStore store, boolean servesSnapshots) {
        this.store = store;
        this.servesSnapshots = servesSnapshots;
        scheduler = environment.scheduler();
        disk = environment.disk();
        worker = scheduler.createWorker("live-calls");
        partitionWorkers = Stream.generate(() -> scheduler.createWorker("live-calls"))
                .limit(Projection.PARTITION_COUNT)
                .toList();
        scheduler.scheduleRepeating(UNQUERIED_TICK_MICROS, this::followFeedIfRateLow);
        var metrics = environment.metrics();
        metrics.registerCounter("feed_checkpoints", "Checkpoints of the live calls.", () -> checkpointCount);
        metrics.registerGauge(
                "feed_live_calls_loaded", "1 while the live calls are in memory.", () -> position == null ? 0 : 1);
    }

    /** If {@code keepsFollowing}, the calls follow the feed at any rate from now on, so that later reads are fast. */
    void readLiveCalls(Filter filter, boolean keepsFollowing, Consumer<Result<LiveCallsSnapshot>> callback) {
        if (waitingQueries.size() >= MAX_WAITING_QUERIES) {
            callback.accept(Result.ofError(
                    ErrorCode.OVERLOADED, MAX_WAITING_QUERIES + " reads are waiting for the live calls"));
            return;
        }
        if (keepsFollowing && !queried) {
            queried = true;
            scheduler.scheduleRepeating(TICK_MICROS, this::followFeed);
        }
        waitingQueries.add(new Query(filter, callback));
        startNextReplay();
    }

    /** Alternates between checkpoints and queries, so that neither starves. */
    void startNextReplay() {
        if (running) {
            return;
        }
        if (store.isCheckpointDue() && (waitingQueries.isEmpty() || !checkpointRanLast)) {
            startCheckpoint();
        } else if (!waitingQueries.isEmpty()) {
            startQueries();
        }
    }

    private void followFeed() {
        if (!running && (position == null ? 0 : position.offset()) < store.getWrittenOffset()) {
            startQueries();
        }
    }

    private void followFeedIfRateLow() {
        boolean rateHigh = store.getWrittenOffset() - previousTickOffset > MAX_UNQUERIED_EVENTS_PER_TICK;
        // The first tick counts all stored events.
        remainingPeakTickCount =
                rateHigh && previousTickOffset > 0 ? TICKS_AFTER_PEAK : Math.max(0, remainingPeakTickCount - 1);
        previousTickOffset = store.getWrittenOffset();
        if (running || queried) {
            return;
        }
        if (servesSnapshots && !rateHigh && remainingPeakTickCount == 0) {
            followFeed();
        } else if (!servesSnapshots && position != null) {
            position = null;
            worker.execute(projection::clearCalls, () -> {});
        }
    }

    private void startCheckpoint() {
        running = true;
        checkpointRanLast = true;
        Replay.Position current = position;
        store.submitTask(log -> planCheckpoint(log, current), result -> {
            if (result instanceof Result.Success<Optional<Replay>>(var planned) && planned.isPresent()) {
                runReplay(planned.get(), () -> saveCheckpoint(planned.get()), this::finishReplay);
            } else {
                finishReplay();
            }
        });
    }

    private void saveCheckpoint(Replay replay) {
        checkpointCount++;
        worker.execute(
                () -> projection.writeCheckpoint(disk),
                () -> store.update(log -> log.getPlanner().installCheckpoint(replay), this::finishReplay));
    }

    private void startQueries() {
        running = true;
        checkpointRanLast = false;
        List<Query> queries = waitingQueries;
        answeringQueries = !queries.isEmpty();
        waitingQueries = new ArrayList<>();
        replayForQueries(queries);
    }

    private void replayForQueries(List<Query> queries) {
        Replay.Position current = position;
        store.read(log -> planQueries(log, current, queries), result -> {
            switch (result) {
                case Result.Success<QueryPlan>(var plan) ->
                    runReplay(
                            plan.replay(),
                            () -> answerQueries(queries, plan),
                            () -> failQueries(queries, DAMAGE_PROBLEM));
                case Result.Failure<QueryPlan>(var problem) -> failQueries(queries, problem);
            }
        });
    }

    private void answerQueries(List<Query> queries, QueryPlan plan) {
        if (plan.replay().getEnd().offset() < plan.lastOffset()) {
            replayForQueries(queries);
            return;
        }
        for (int index = 0; index < queries.size(); index++) {
            Query query = queries.get(index);
            Descendants descendants = plan.descendants().get(index);
            worker.submit(() -> Result.of(projection.findLiveCalls(query.filter(), descendants)), query.callback());
        }
        worker.execute(() -> {}, this::finishReplay);
    }

    private void failQueries(List<Query> queries, Problem problem) {
        queries.forEach(query -> query.callback().accept(new Result.Failure<>(problem)));
        finishReplay();
    }

    private void runReplay(Replay replay, Runnable onSuccess, Runnable onDamage) {
        runStep(new ReplayJob(replay, onSuccess, onDamage), () -> projection.runReplay(replay, BLOCKS_PER_STEP));
    }

    private void runParallelStep(ReplayJob job) {
        int blockCount =
                Math.min(MAX_BLOCKS_PER_PARALLEL_CHUNK, job.replay().estimateBlockCount(EVENTS_PER_PARALLEL_CHUNK));
        List<ReplayChunk> chunks = Arrays.asList(new ReplayChunk[partitionWorkers.size()]);
        runOnPartitionWorkers(
                index -> chunks.set(index, projection.readChunk(job.replay(), index, blockCount)),
                () -> runOnPartitionWorkers(
                        partition -> projection.applyChunks(chunks, partition),
                        () -> runStep(job, () -> projection.finishStep(job.replay(), chunks))));
    }

    /** Passes each worker's index to {@code task}, and runs {@code callback} once all have finished. */
    private void runOnPartitionWorkers(IntConsumer task, Runnable callback) {
        busyPartitionWorkerCount = partitionWorkers.size();
        IntStream.range(0, partitionWorkers.size())
                .forEach(index -> partitionWorkers.get(index).execute(() -> task.accept(index), () -> {
                    if (--busyPartitionWorkerCount == 0) {
                        callback.run();
                    }
                }));
    }

    /** Runs {@code task} on the worker, and then the rest of {@code job}. */
    private void runStep(ReplayJob job, Supplier<Optional<Projection.Damage>> task) {
        long startMicros = scheduler.getMonotonicMicros();
        worker.submit(() -> new Step(task.get(), projection.isReplaying()), step -> {
            if (step.damage().isPresent()) {
                position = null;
                store.update(
                        log -> log.getPlanner()
                                .handleDamage(job.replay(), step.damage().get()),
                        job.onDamage());
            } else if (!step.unfinished()) {
                position = job.replay().getEnd();
                job.onSuccess().run();
            } else if (needsParallelSteps()) {
                runParallelStep(job);
            } else {
                long pauseMicros =
                        Math.min(PAUSE_TO_STEP_RATIO * (scheduler.getMonotonicMicros() - startMicros), TICK_MICROS);
                boolean paced = (checkpointRanLast || !queried) && store.getExcessRatio() <= UNPACED_EXCESS_RATIO;
                scheduler.schedule(
                        paced ? pauseMicros : 0, () -> runReplay(job.replay(), job.onSuccess(), job.onDamage()));
            }
        });
    }

    private boolean needsParallelSteps() {
        return answeringQueries || !waitingQueries.isEmpty() || store.getExcessRatio() > PARALLEL_EXCESS_RATIO;
    }

    private void finishReplay() {
        running = false;
        answeringQueries = false;
        startNextReplay();
    }

    private static Optional<Replay> planCheckpoint(SegmentLog log, Replay.@Nullable Position current) {
        long dueOffset = log.getPlanner().findDueOffset();
        return dueOffset == 0 ? Optional.empty() : Optional.of(log.getPlanner().planReplay(current, dueOffset));
    }

    private static QueryPlan planQueries(SegmentLog log, Replay.@Nullable Position current, List<Query> queries) {
        List<Descendants> descendants = queries.stream()
                .map(query -> log.findDescendants(query.filter(), log.getLastOffset()))
                .toList();
        return new QueryPlan(
                log.getPlanner().planReplay(current, log.getLastOffset()), log.getLastOffset(), descendants);
    }

    private record ReplayJob(Replay replay, Runnable onSuccess, Runnable onDamage) {}

    private record Step(Optional<Projection.Damage> damage, boolean unfinished) {}

    private record Query(Filter filter, Consumer<Result<LiveCallsSnapshot>> callback) {}

    /** {@code descendants} has one element for each query, at {@code lastOffset}. */
    private record QueryPlan(Replay replay, long lastOffset, List<Descendants> descendants) {}
}
