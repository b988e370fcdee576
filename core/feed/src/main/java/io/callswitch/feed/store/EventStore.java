package io.callswitch.feed.store;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.CopyReply;
import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.segment.CorruptSegmentException;
import io.callswitch.feed.segment.SegmentLog;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The retained events of one replica. One worker owns the segments. Each of its tasks first writes the events applied
 * before the task was submitted, so a read sees them all. Nothing waits for a write, because the feed's log keeps each
 * event until it is synced here.
 */
public final class EventStore {
    private static final int MAX_QUEUED_TASKS = 1024;

    /** Waking the worker costs more than writing a block, so each write takes several. */
    private static final int BLOCKS_PER_WRITE = 32;

    /** Few written events stay cached: they would outlive young collections, and reading them again is cheap. */
    private static final int CACHE_TO_WRITTEN_RATIO = 32;

    static final Problem DAMAGE_PROBLEM =
            new Problem(ErrorCode.UNAVAILABLE, "The event store found a corrupt segment and is copying it again");

    private final FeedSettings settings;
    private final DiskBudget diskBudget;
    private final Scheduler scheduler;
    private final Worker worker;
    private final Runnable writeTask = this::writeIfDue;
    private final Runnable statusListener;
    private final EventCache cache = new EventCache();
    private final LiveCallsReader liveCalls;
    private final EventQueries queries;

    // Only tasks on the worker use these two.
    private final SegmentLog segments;
    private final CopySource copySource;

    private SegmentLog.Status status = new SegmentLog.Status(0, 0, 0, 0, 0, 0, 0, 0, 0, false, -1, false, 0, 0);
    private boolean opened;
    private boolean backfilled;
    private long endOffset;
    private long floorOffset;

    /** The last offset up to which every event is in a segment or in the cache. */
    private long contiguousOffset;

    /** The end offset of the last restored snapshot. The log does not hold the events up to it. */
    private long snapshotOffset;

    private long syncTargetOffset;
    private long unsubmittedBytes;
    private int queuedTaskCount;
    private int queuedDiscardCount;
    private long maxStoredBytes = Long.MAX_VALUE;
    private boolean spaceLow;

    /** Creates the store. {@code statusListener} runs after each task of the worker. */
    public EventStore(
            Environment environment,
            FeedSettings settings,
            DiskBudget diskBudget,
            boolean servesSnapshots,
            Runnable statusListener) {
        this.settings = settings;
        this.diskBudget = diskBudget;
        this.statusListener = statusListener;
        scheduler = environment.scheduler();
        worker = scheduler.createWorker("event-store");
        segments = new SegmentLog(environment.disk(), settings, servesSnapshots);
        copySource = new CopySource(settings);
        liveCalls = new LiveCallsReader(environment, this, servesSnapshots);
        queries = new EventQueries(this, cache, liveCalls, new BlockReaders(scheduler, this, settings));
        var metrics = environment.metrics();
        metrics.registerGauge("feed_stored_bytes", "The size of the segments.", () -> status.storedBytes());
        metrics.registerGauge("feed_max_stored_bytes", "The size cap on the segments.", () -> status.maxStoredBytes());
        metrics.registerGauge(
                "feed_missing_events",
                "Applied offsets after the first event that this replica has to copy, and older ones that it backfills.",
                () -> Math.max(0, endOffset - contiguousOffset)
                        + (isBackfilling() ? getBackfillEndOffset() - status.backfilledOffset() : 0));
        metrics.registerCounter(
                "feed_damaged_segments",
                "Segments that were cut at a torn or corrupt record.",
                () -> status.damageCount());
    }

    /** Recovers the segments on the worker. */
    public void open() {
        update(log -> log.getBackfill().resume(), () -> {});
    }

    /** Returns whether the store holds every applied event, and has synced those that the log does not hold. */
    public boolean isComplete() {
        return opened && contiguousOffset >= endOffset && isSyncedThrough(snapshotOffset);
    }

    /** Returns whether the store is complete and its unwritten events are within their bound. */
    public boolean canAcceptEvents() {
        return isComplete() && cache.getByteCount() <= getMaxCachedBytes();
    }

    /** Returns whether the cache has room for the events of entries that the log already holds, as in a replay. */
    public boolean canCacheEvents() {
        return cache.getByteCount() <= getMaxCachedBytes() + settings.cacheBytes();
    }

    private long getMaxCachedBytes() {
        return 2L * settings.cacheBytes() + getWriteBytes();
    }

    /** Returns whether the oldest segment starts above the floor: a file is lost, or the log's replay has not reached the floor yet. */
    public boolean lacksOldestEvents() {
        return status.requiredFloorOffset() > floorOffset;
    }

    /** Returns whether the store serves its later events while it copies the oldest ones. */
    public boolean isBackfilling() {
        return status.backfilledOffset() >= 0;
    }

    /** Returns whether this process has had a backfill. Its replica's promotion may wait for that of another. */
    public boolean hasBackfilled() {
        return backfilled;
    }

    /** Returns the last offset that a running backfill has to copy, or 0. */
    public long getBackfillEndOffset() {
        return isBackfilling() ? status.lastOffset() - status.eventCount() : 0;
    }

    /** Returns the last offset that this replica has expired or lacks, whether or not that floor is committed. */
    public long getLocalFloorOffset() {
        return isBackfilling() ? floorOffset : Math.max(floorOffset, status.requiredFloorOffset());
    }

    /** Starts to copy the oldest events if they are absent although the leader retains all after {@code leaderFloorOffset}. */
    public void requireEventsAfter(long leaderFloorOffset) {
        long offset = Math.max(floorOffset, leaderFloorOffset);
        if (status.requiredFloorOffset() > offset && queuedTaskCount < MAX_QUEUED_TASKS) {
            update(log -> log.requireEventsAfter(offset), () -> {});
        }
    }

    public boolean isSyncedThrough(long offset) {
        return status.syncedOffset() >= offset;
    }

    /** Returns the lowest retention floor at which the segments fit the size cap and hold every retained event. */
    public long getSizeFloorOffset() {
        return status.maxStoredBytes() == maxStoredBytes ? status.sizeFloorOffset() : 0;
    }

    /** Returns the last offset that this process has skipped because no replica could send it. */
    public long getSkippedOffset() {
        return status.skippedOffset();
    }

    /** Returns the offset through which every replica has lost the joins and splits, or 0. */
    public long getLostLineageOffset() {
        return status.lostLineageOffset();
    }

    /** Sets the size cap, and whether expired segments must be deleted at once. */
    public void setSpaceLimits(long newMaxStoredBytes, boolean newSpaceLow) {
        if (newMaxStoredBytes != maxStoredBytes || newSpaceLow != spaceLow) {
            maxStoredBytes = newMaxStoredBytes;
            spaceLow = newSpaceLow;
            update(log -> log.setSpaceLimits(newMaxStoredBytes, newSpaceLow), () -> {});
        }
    }

    /** Returns whether the disk has no space for further events, applied or copied. */
    public boolean isDiskExhausted() {
        return diskBudget.isExhausted();
    }

    /** Returns the part of the size cap that {@code eventCount} events of the average stored size use. */
    public double estimateCapacityRatio(long eventCount) {
        return status.eventCount() == 0
                ? 0
                : (double) eventCount / status.eventCount() * status.storedBytes() / status.maxStoredBytes();
    }

    /** Returns whether the segments have used half of their disk space, which ends before the size cap. */
    public boolean isRunningOutOfSpace() {
        return diskBudget.getFreeBytes()
                < Math.min(status.storedBytes(), status.maxStoredBytes() - status.storedBytes());
    }

    /** Adds the next applied events. */
    public void appendEvents(EventBatch batch) {
        cache.addBatch(batch);
        endOffset = batch.getLastOffset();
        if (contiguousOffset >= batch.getFirstOffset() - 1) {
            contiguousOffset = Math.max(contiguousOffset, endOffset);
        }
        unsubmittedBytes += batch.countBytes();
        scheduler.runAfterFlush(writeTask);
    }

    /** Sets the applied end to that of a restored snapshot. The events up to it that are not stored must be copied. */
    public void requireThrough(long offset) {
        cache.removeAfter(offset);
        endOffset = offset;
        snapshotOffset = offset;
        updateContiguousOffset();
        syncThrough(offset);
    }

    /** Quarantines the stored events that are not part of the history with these {@code generations}. */
    public void discardSupersededEvents(List<FeedGeneration> generations) {
        opened = false;
        queuedDiscardCount++;
        update(log -> log.discardSupersededEvents(generations), () -> opened = --queuedDiscardCount == 0);
    }

    /** Starts to make the events through {@code offset} durable. */
    public void syncThrough(long offset) {
        syncTargetOffset = offset;
        writeIfDue();
    }

    /** Starts to make the events after the last restored snapshot durable, and returns whether they are. */
    public boolean syncAppendedEvents() {
        syncThrough(endOffset);
        return endOffset == snapshotOffset || (opened && isSyncedThrough(endOffset));
    }

    /** Sets the committed retention floor, and deletes the segments below it. */
    public void removeThrough(long offset) {
        if (offset > floorOffset) {
            floorOffset = offset;
            if (queuedTaskCount < MAX_QUEUED_TASKS) {
                update(log -> log.removeThrough(offset), () -> {});
            }
        }
    }

    /** Raises the floor to that under which an earlier process deleted segments, but not above {@code maxOffset}. */
    public void restoreFloor(long maxOffset) {
        removeThrough(Math.min(status.deletedOffset(), maxOffset));
    }

    /** Forgets the retention floor of a log that was dropped. After a recovery, the next log may have a lower one. */
    public void resetFloor() {
        floorOffset = 0;
        update(log -> log.removeThrough(0), () -> {});
    }

    /** Retains the events after {@code offset} again. Those that are deleted already must then be copied. */
    public void lowerFloor(long offset) {
        if (offset < floorOffset) {
            floorOffset = offset;
            update(log -> log.removeThrough(offset), () -> {});
        }
    }

    public EventQueries getQueries() {
        return queries;
    }

    /** Answers another replica's request. An incomplete store serves the events before its first gap. */
    public void readCopy(CopyRequest request, Consumer<CopyReply> callback) {
        CopyReply emptyReply =
                CopyReply.newBuilder().setRequestId(request.getRequestId()).build();
        if (!opened
                || queuedTaskCount >= MAX_QUEUED_TASKS
                // The first checkpoint would tell the requester that the absent events have expired.
                || (lacksOldestEvents()
                        && !isBackfilling()
                        && request.getAfterOffset() < status.requiredFloorOffset())) {
            callback.accept(emptyReply);
        } else if ((hasGap() && contiguousOffset == request.getAfterOffset())
                || status.backfilledOffset() == request.getAfterOffset()) {
            callback.accept(emptyReply.toBuilder().setMissing(true).build());
        } else {
            submitTask(
                    log -> copySource.createReply(log, request),
                    result -> callback.accept(
                            result instanceof Result.Success<CopyReply>(var reply) ? reply : emptyReply));
        }
    }

    public boolean hasGap() {
        return opened && contiguousOffset < endOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    long getFloorOffset() {
        return floorOffset;
    }

    boolean isCheckpointDue() {
        return opened && status.checkpointDue();
    }

    /** Returns the part of the size cap by which expired segments, which wait for a checkpoint, exceed it, or 1 if they fill the disk. */
    double getExcessRatio() {
        return spaceLow ? 1 : (double) status.storedBytes() / status.maxStoredBytes() - 1;
    }

    long getWrittenOffset() {
        return status.lastOffset();
    }

    /** Returns the offset after which events have to be copied next. A gap precedes a backfill. */
    long getCopyOffset() {
        return isBackfilling() && !hasGap() ? status.backfilledOffset() : contiguousOffset;
    }

    boolean hasEventsToCopy() {
        return hasGap() || (opened && isBackfilling());
    }

    /** Returns the highest offset at which a backfill can start, or 0 if the store has segments after its gap, or has a backfill. */
    long getMaxStartOffset() {
        return isBackfilling() || status.hasDetachedSegments() ? 0 : endOffset + 1;
    }

    /** Expires the events of the first gap, and all earlier ones. */
    void abandonGap(Runnable callback) {
        long lastLostOffset = cache.findGapEnd(contiguousOffset, endOffset);
        update(
                isBackfilling() ? log -> log.getBackfill().cancel() : log -> log.abandonThrough(lastLostOffset),
                callback);
    }

    void update(Consumer<SegmentLog> change, Runnable callback) {
        submitTask(
                log -> {
                    change.accept(log);
                    return true;
                },
                _ -> callback.run());
    }

    <T> void read(Function<SegmentLog, T> query, Consumer<Result<T>> callback) {
        if (queuedTaskCount >= MAX_QUEUED_TASKS) {
            callback.accept(
                    Result.ofError(ErrorCode.OVERLOADED, queuedTaskCount + " reads are waiting for the event store"));
            return;
        }
        long requiredOffset = endOffset;
        submitTask(
                log -> {
                    if (log.getLastOffset() < requiredOffset) {
                        throw new ProblemException(
                                ErrorCode.UNAVAILABLE,
                                "The event store is copying the events after offset " + log.getLastOffset());
                    }
                    return query.apply(log);
                },
                callback);
    }

    private long getWriteBytes() {
        return (long) BLOCKS_PER_WRITE * settings.blockBytes();
    }

    private void writeIfDue() {
        boolean syncDue = !isSyncedThrough(syncTargetOffset) && contiguousOffset >= syncTargetOffset;
        boolean writeDue =
                unsubmittedBytes >= getWriteBytes() || (contiguousOffset > status.lastOffset() && !canAcceptEvents());
        if (opened && queuedTaskCount == 0 && (syncDue || writeDue)) {
            writeEvents();
        }
    }

    private void writeEvents() {
        update(_ -> {}, () -> {});
    }

    <T> void submitTask(Function<SegmentLog, T> task, Consumer<Result<T>> callback) {
        List<EventBatch> batches = cache.getBatchesAfter(status.lastOffset());
        long syncOffset = syncTargetOffset;
        unsubmittedBytes = 0;
        queuedTaskCount++;
        worker.submit(() -> runTask(batches, syncOffset, task), outcome -> {
            queuedTaskCount--;
            opened = queuedDiscardCount == 0;
            status = outcome.status();
            backfilled |= isBackfilling();
            cache.evictBatches(status.lastOffset(), settings.cacheBytes() / CACHE_TO_WRITTEN_RATIO);
            updateContiguousOffset();
            callback.accept(outcome.result());
            writeIfDue();
            liveCalls.startNextReplay();
            statusListener.run();
        });
    }

    /** Runs on the worker. */
    private <T> Outcome<T> runTask(List<EventBatch> batches, long syncOffset, Function<SegmentLog, T> task) {
        segments.appendEvents(batches);
        segments.syncIfReached(syncOffset);
        Result<T> result;
        try {
            result = Result.of(task.apply(segments));
        } catch (ProblemException exception) {
            result = new Result.Failure<>(exception.getProblem());
        } catch (CorruptSegmentException exception) {
            segments.cutAtDamage(exception);
            result = new Result.Failure<>(DAMAGE_PROBLEM);
        }
        return new Outcome<>(result, segments.getStatus());
    }

    private void updateContiguousOffset() {
        List<EventBatch> batches = cache.getBatchesAfter(status.lastOffset());
        contiguousOffset =
                batches.isEmpty() ? status.lastOffset() : batches.getLast().getLastOffset();
    }

    private record Outcome<T>(Result<T> result, SegmentLog.Status status) {}
}
