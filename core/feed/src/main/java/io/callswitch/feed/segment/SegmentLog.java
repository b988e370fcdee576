package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.ExpiredTime;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.CopyReply.SegmentChunk;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.SegmentLineage;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends, reads, copies, expires and truncates the events of a {@link SegmentRun}. */
public final class SegmentLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);

    private final SegmentDirectory directory;
    private final SegmentTransfer transfer;
    private final CallCheckpoints checkpoints;
    private final SegmentRun run;
    private final ReplayPlanner planner;
    private final ExpiredTimes expiredTimes;
    private final Backfill backfill;
    private final FeedSettings settings;
    private long maxStoredBytes = Long.MAX_VALUE;

    /** The last offset that this process has skipped because it had expired on a peer, or was lost on every replica. */
    private long skippedOffset;

    public SegmentLog(Disk disk, FeedSettings settings, boolean servesSnapshots) {
        this(new SegmentDirectory(disk), new CallCheckpoints(disk), settings, servesSnapshots, Long.MAX_VALUE);
    }

    /** Creates the log of the events before {@code limitOffset}. */
    SegmentLog(
            SegmentDirectory directory,
            CallCheckpoints checkpoints,
            FeedSettings settings,
            boolean servesSnapshots,
            long limitOffset) {
        this.directory = directory;
        transfer = new SegmentTransfer(directory);
        this.checkpoints = checkpoints;
        run = new SegmentRun(directory, checkpoints, settings, limitOffset);
        backfill = new Backfill(directory, checkpoints, this, settings);
        planner = new ReplayPlanner(run, directory, checkpoints, settings, servesSnapshots);
        expiredTimes = new ExpiredTimes(this, run, directory);
        this.settings = settings;
    }

    public static Problem describeExpiry(long afterOffset, long floorOffset) {
        return new Problem(
                ErrorCode.CURSOR_EXPIRED, "Offset " + afterOffset + " is below the retention floor " + floorOffset);
    }

    public long getFirstOffset() {
        return run.getFirstOffset();
    }

    public long getLastOffset() {
        return run.getLastOffset();
    }

    /** Sets the size cap, and whether expired segments must be deleted at once. */
    public void setSpaceLimits(long newMaxStoredBytes, boolean spaceLow) {
        maxStoredBytes = newMaxStoredBytes;
        planner.setSpaceLow(spaceLow);
    }

    public Status getStatus() {
        // The absence of the oldest file is no reason to expire its events on other replicas.
        long sizeFloorOffset = Math.min(getFirstOffset() - 1, Math.max(run.getFloorOffset(), skippedOffset));
        long storedBytes = run.getSegmentBytes() + checkpoints.getTotalBytes();
        long retainedBytes = storedBytes;
        for (SealedSegment segment : run.getSealedSegments().values()) {
            if (retainedBytes <= maxStoredBytes) {
                break;
            }
            retainedBytes -= segment.getSize();
            sizeFloorOffset = segment.getLastOffset();
        }
        return new Status(
                getLastOffset(),
                run.getActive().getSyncedOffset(),
                getLastOffset() - getFirstOffset() + 1,
                storedBytes,
                maxStoredBytes,
                sizeFloorOffset,
                getRequiredFloorOffset(),
                run.getDeletedOffset(),
                run.getDamageCount(),
                planner.findDueOffset() > 0,
                backfill.findCopiedOffset(),
                run.getDetachedOffset() != Long.MAX_VALUE,
                skippedOffset,
                run.getActive().getLineage().getLostOffset());
    }

    private long getRequiredFloorOffset() {
        return getFirstOffset() - 1 > skippedOffset ? getFirstOffset() - 1 : 0;
    }

    /** Marks the events before the run as missing, so that they are copied, if any of them is above {@code floorOffset}. */
    public void requireEventsAfter(long floorOffset) {
        if (getRequiredFloorOffset() > floorOffset && !backfill.lacksEventsAfter(floorOffset)) {
            LOGGER.warn("No segment file holds the retained offsets {} to {}", floorOffset + 1, getFirstOffset() - 1);
            run.detachAllSegments();
        }
    }

    /** Appends those events of {@code batches}, which ascend, that continue the stored ones. */
    public void appendEvents(List<EventBatch> batches) {
        List<EventBatch> parts = new ArrayList<>();
        long blockBytes = 0;
        long lastOffset = getLastOffset();
        for (EventBatch batch : batches) {
            while (batch.getFirstOffset() <= lastOffset + 1
                    && lastOffset < Math.min(batch.getLastOffset(), run.getLimitOffset() - 1)) {
                EventBatch rest = batch.sliceAfter(lastOffset).sliceThrough(run.getDetachedOffset() - 1);
                // Events that are already compressed get a block of their own, after that of any earlier parts.
                boolean ownBlock = rest.getCompressedBlock() != null && rest.countBytes() >= settings.blockBytes() / 2;
                if (!ownBlock || parts.isEmpty()) {
                    EventBatch part = ownBlock ? rest : rest.slicePrefix(settings.blockBytes() - blockBytes);
                    parts.add(part);
                    blockBytes += part.countBytes();
                    lastOffset = part.getLastOffset();
                }
                if (ownBlock || blockBytes >= settings.blockBytes() || lastOffset + 1 == run.getDetachedOffset()) {
                    run.appendBlock(parts);
                    parts.clear();
                    blockBytes = 0;
                    lastOffset = getLastOffset();
                }
            }
        }
        if (!parts.isEmpty()) {
            run.appendBlock(parts);
        }
        run.getActive().finishAppend();
    }

    /** Makes the events through {@code offset} durable, if they are all stored. */
    public void syncIfReached(long offset) {
        if (run.getActive().getSyncedOffset() < offset && getLastOffset() >= offset) {
            run.getActive().sync();
        }
    }

    /** Reads at least one event of ({@code afterOffset}, {@code lastOffset}], and whole blocks up to {@code maxBytes}. */
    public EventBatch readEvents(long afterOffset, long lastOffset, int maxBytes) {
        backfill.requireEventsAfter(afterOffset);
        List<EventBatch> parts = new ArrayList<>();
        long readOffset = afterOffset;
        long readBytes = 0;
        do {
            Segment segment = run.findSegment(readOffset + 1);
            EventBatch part = segment.readBlock(Segment.findFloorIndex(segment.getBlockFirstOffsets(), readOffset + 1))
                    .sliceAfter(readOffset)
                    .sliceThrough(lastOffset);
            parts.add(part);
            readOffset = part.getLastOffset();
            readBytes += part.countBytes();
        } while (readOffset < Math.min(lastOffset, getLastOffset()) && readBytes < maxBytes);
        return EventBatch.concatenateBatches(afterOffset + 1, parts);
    }

    /** Opens the blocks of one segment that hold the next events of ({@code afterOffset}, {@code lastOffset}], for other threads to read. */
    public BlockRead planRead(long afterOffset, long lastOffset, int maxBytes) {
        backfill.requireEventsAfter(afterOffset);
        Segment segment = run.findSegment(afterOffset + 1);
        return new BlockRead(
                segment,
                directory.openSegment(segment.getFirstOffset()),
                run.getVersion(),
                afterOffset,
                lastOffset,
                maxBytes);
    }

    /** Handles the damage that {@code read} has met, unless the segments have changed since its plan. */
    public void handleDamage(BlockRead read, CorruptSegmentException damage) {
        if (read.getLogVersion() == run.getVersion()) {
            cutAtDamage(damage);
        }
    }

    public Descendants findDescendants(Filter filter, long afterOffset) {
        if (filter.getCallIdsCount() == 0 && filter.getInteractionIdsCount() == 0) {
            return new Descendants(Set.of(), Set.of());
        }
        backfill.requireEventsAfter(afterOffset);
        return Lineage.findDescendants(run.findSegment(afterOffset + 1).readLineage(), filter);
    }

    /** Returns the lineage of the segment that holds, or will hold, the event after {@code afterOffset}. */
    public SegmentLineage readLineage(long afterOffset) {
        backfill.requireEventsAfter(afterOffset);
        Segment segment = run.findSegment(afterOffset + 1);
        return SegmentLineage.newBuilder()
                .setLineage(segment.readLineage())
                .setLaterEventCount(segment.getLastOffset() - afterOffset)
                .build();
    }

    /** Runs one step of the search for the highest time through {@code floorOffset}, and returns the result after the last. */
    public Optional<ExpiredTime> scanExpiredTimes(long floorOffset) {
        backfill.requireEventsAfter(floorOffset);
        return expiredTimes.runStep(floorOffset);
    }

    public Backfill getBackfill() {
        return backfill;
    }

    SegmentRun getRun() {
        return run;
    }

    long getSkippedOffset() {
        return skippedOffset;
    }

    void recordSkip(long lastOffset) {
        skippedOffset = lastOffset;
    }

    public ReplayPlanner getPlanner() {
        var _ = run.getActive();
        return planner;
    }

    /** Returns the last offset of the segment that holds {@code offset}. */
    public long findSegmentEnd(long offset) {
        return run.findSegment(offset).getLastOffset();
    }

    /** Returns the number of sealed segments that begin in ({@code afterOffset}, {@code limitOffset}). */
    public int countSegments(long afterOffset, long limitOffset) {
        return run.getSealedSegments()
                .subMap(afterOffset, false, Math.max(afterOffset, limitOffset), false)
                .size();
    }

    /** Returns null unless a sealed segment begins at {@code firstOffset}. */
    public @Nullable SegmentChunk readSegmentChunk(long firstOffset, int chunkIndex, int chunkBytes) {
        SealedSegment segment = run.getSealedSegments().get(firstOffset);
        return segment == null ? null : transfer.readChunk(segment, chunkIndex, chunkBytes);
    }

    /** Saves a chunk. After the last one, appends the segment if it is intact and fits before any detached one. */
    public void addSegmentChunk(long firstOffset, SegmentChunk chunk) {
        transfer.writeChunk(chunk);
        SealedSegment segment =
                chunk.getLast() && firstOffset == getLastOffset() + 1 ? transfer.verifyFiles(firstOffset) : null;
        if (segment == null || segment.getLastOffset() + 1 >= run.getDetachedOffset()) {
            return;
        }
        run.appendSegment(segment, transfer);
    }

    /** Expires the events through {@code offset}. A segment is deleted once a checkpoint at or after its end has expired too. */
    public void removeThrough(long offset) {
        backfill.removeThrough(offset);
        run.setFloorOffset(offset);
        // Without this, the expired events of an idle feed would stay in the active segment indefinitely.
        if (Math.min(offset, getLastOffset()) >= run.getActive().getFirstOffset()) {
            run.startNextSegment();
        }
        run.deleteExpiredSegments();
    }

    /** Continues from another replica's oldest checkpoint. Every event before it has expired. */
    public void installCheckpoint(Checkpoint checkpoint) {
        if (checkpoint.getFirstOffset() > getLastOffset() + 1) {
            checkpoints.installCopy(checkpoint.getFirstOffset(), checkpoint.getLiveCalls());
            boolean segmentExists = checkpoint.getFirstOffset() == run.getDetachedOffset();
            run.restartAt(
                    checkpoint.getFirstOffset(),
                    segmentExists ? null : Lineage.restoreLineage(checkpoint),
                    directory::deleteSegment);
            skippedOffset = checkpoint.getFirstOffset() - 1;
        }
    }

    /** Continues after events that no replica holds: at the first detached segment, or else after {@code offset}. */
    public void abandonThrough(long offset) {
        if (offset > getLastOffset()) {
            long firstOffset = Math.min(offset + 1, run.getDetachedOffset());
            LOGGER.error(
                    "No replica holds offsets {} to {}; every cursor before them expires",
                    getLastOffset() + 1,
                    firstOffset - 1);
            skippedOffset = firstOffset - 1;
            restartWithoutCalls(firstOffset, Lineage.createAfterLoss(skippedOffset));
        }
    }

    void restartWithoutCalls(long firstOffset, Lineage lineage) {
        checkpoints.installEmptyIfAbsent(firstOffset);
        run.restartAt(
                firstOffset, firstOffset == run.getDetachedOffset() ? null : lineage, directory::quarantineSegment);
    }

    /** Also records that no call is live at the end, which spares the first start a replay of every event. */
    void closeWithoutCalls() {
        // An imported lineage may lead to calls whose ends had expired.
        run.getActive().endAllLineages();
        if (getLastOffset() >= run.getActive().getFirstOffset()) {
            run.startNextSegment();
        }
        if (getLastOffset() > 0) {
            checkpoints.installEmptyIfAbsent(getLastOffset() + 1);
        }
        run.getActive().syncAndClose();
    }

    /** Quarantines the events that are not part of the history with these {@code generations}. */
    public void discardSupersededEvents(List<FeedGeneration> generations) {
        directory.getGenerationMarkers().updateMarkers(generations, this::truncateAfter);
    }

    private void truncateAfter(long offset) {
        backfill.cancel();
        checkpoints.deleteFiles(checkpointOffset -> checkpointOffset > offset + 1);
        skippedOffset = Math.min(skippedOffset, offset);
        run.setFloorOffset(Math.min(run.getFloorOffset(), offset));
        if (offset >= getLastOffset() && run.getDetachedOffset() == Long.MAX_VALUE) {
            return;
        }
        long lastOffset = Math.min(offset, getLastOffset());
        long firstOffset = 0;
        Lineage lineage = null;
        List<EventBatch> keptEvents = List.of();
        try {
            if (lastOffset + 1 >= getFirstOffset()) {
                firstOffset = run.findSegment(lastOffset + 1).getFirstOffset();
                lineage = Lineage.restoreLineage(
                        directory.readRecord(firstOffset, 0).decodeContent().getCheckpoint());
                keptEvents = lastOffset < firstOffset
                        ? keptEvents
                        : List.of(readEvents(firstOffset - 1, lastOffset, Integer.MAX_VALUE));
            }
        } catch (CorruptSegmentException damage) {
            run.recordDamage(damage);
        }
        run.quarantineFrom(firstOffset, lineage);
        appendEvents(keptEvents);
        run.getActive().sync();
    }

    /** Ends the run at the damaged record, or only rebuilds the segment's indexes if its events are intact. */
    public void cutAtDamage(CorruptSegmentException damage) {
        run.cutAtDamage(damage);
    }

    List<Segment> getSegmentsAfter(long afterOffset) {
        return run.getSegmentsAfter(afterOffset);
    }

    /**
     * The state of the run.
     *
     * @param sizeFloorOffset the last offset that must expire for the run to fit the size cap
     * @param requiredFloorOffset the lowest retention floor that explains the absence of the events before the run
     * @param deletedOffset the offset before the run if retention has deleted the events through it, and otherwise 0
     * @param backfilledOffset the last offset that a running {@link Backfill} has copied, or -1
     * @param skippedOffset the last offset that this process has skipped because no replica could send it
     * @param lostLineageOffset the offset through which joins and splits are lost, or 0
     */
    public record Status(
            long lastOffset,
            long syncedOffset,
            long eventCount,
            long storedBytes,
            long maxStoredBytes,

            long sizeFloorOffset,
            long requiredFloorOffset,
            long deletedOffset,
            long damageCount,
            boolean checkpointDue,
            long backfilledOffset,
            boolean hasDetachedSegments,
            long skippedOffset,
            long lostLineageOffset) {}
}
