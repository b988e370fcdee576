package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.CopyReply.SegmentChunk;
import io.callswitch.feed.proto.FeedRestart;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gap-free run of segments, recovered from disk at first use. Damage ends the run early: the segments after it stay
 * on disk, detached, and join the run again once the missing events have been appended.
 */
public final class SegmentLog {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLog.class);

    private final SegmentDirectory directory;
    private final SegmentTransfer transfer;
    private final CallCheckpoints checkpoints;
    private final ReplayPlanner planner;
    private final FeedSettings settings;
    private final TreeMap<Long, SealedSegment> sealedByFirstOffset = new TreeMap<>();
    private @Nullable ActiveSegment active;

    /** The first offset of the first detached segment, or {@code Long.MAX_VALUE}. */
    private long detachedOffset = Long.MAX_VALUE;

    private long sealedBytes;
    private long damageCount;
    private long floorOffset;
    private long version;

    public SegmentLog(Disk disk, FeedSettings settings) {
        directory = new SegmentDirectory(disk);
        transfer = new SegmentTransfer(directory);
        checkpoints = new CallCheckpoints(disk);
        planner = new ReplayPlanner(this, directory, checkpoints, settings);
        this.settings = settings;
    }

    public static Problem describeExpiry(long afterOffset, long floorOffset) {
        return new Problem(
                ErrorCode.CURSOR_EXPIRED, "Offset " + afterOffset + " is below the retention floor " + floorOffset);
    }

    public long getFirstOffset() {
        long activeFirstOffset = getActive().getFirstOffset();
        return sealedByFirstOffset.isEmpty() ? activeFirstOffset : sealedByFirstOffset.firstKey();
    }

    public long getLastOffset() {
        return getActive().getLastOffset();
    }

    public Status getStatus() {
        long sizeFloorOffset = getFirstOffset() - 1;
        long storedBytes = getSegmentBytes() + checkpoints.getTotalBytes();
        long retainedBytes = storedBytes;
        long maxBytes =
                Math.min(settings.maxStoredBytes(), directory.getTotalBytes() / 100 * settings.maxDiskPercent());
        for (SealedSegment segment : sealedByFirstOffset.values()) {
            if (retainedBytes <= maxBytes) {
                break;
            }
            retainedBytes -= segment.getSize();
            sizeFloorOffset = segment.getLastOffset();
        }
        return new Status(
                getLastOffset(),
                getActive().getSyncedOffset(),
                getLastOffset() - getFirstOffset() + 1,
                storedBytes,
                maxBytes,
                directory.getFreeBytes(),
                sizeFloorOffset,
                damageCount,
                planner.findDueOffset() > 0);
    }

    /** Appends those events of {@code batches}, which ascend, that continue the stored ones. */
    public void appendEvents(List<EventBatch> batches) {
        List<EventBatch> parts = new ArrayList<>();
        long blockBytes = 0;
        long lastOffset = getLastOffset();
        for (EventBatch batch : batches) {
            while (batch.firstOffset() <= lastOffset + 1 && lastOffset < batch.getLastOffset()) {
                EventBatch part = batch.sliceAfter(lastOffset)
                        .sliceThrough(detachedOffset - 1)
                        .slicePrefix(settings.blockBytes() - blockBytes);
                parts.add(part);
                blockBytes += part.countBytes();
                lastOffset = part.getLastOffset();
                if (blockBytes >= settings.blockBytes() || lastOffset + 1 == detachedOffset) {
                    appendBlock(parts);
                    parts.clear();
                    blockBytes = 0;
                    lastOffset = getLastOffset();
                }
            }
        }
        if (!parts.isEmpty()) {
            appendBlock(parts);
        }
        getActive().finishAppend();
    }

    /** Makes the events through {@code offset} durable, if they are all stored. */
    public void syncIfReached(long offset) {
        if (getActive().getSyncedOffset() < offset && getLastOffset() >= offset) {
            getActive().sync();
        }
    }

    /** Reads at least one event of ({@code afterOffset}, {@code lastOffset}], and whole blocks up to {@code maxBytes}. */
    public EventBatch readEvents(long afterOffset, long lastOffset, int maxBytes) {
        List<EventBatch> parts = new ArrayList<>();
        long readOffset = afterOffset;
        long readBytes = 0;
        do {
            Segment segment = findSegment(readOffset + 1);
            EventBatch part = segment.readBlock(Segment.findFloorIndex(segment.getBlockFirstOffsets(), readOffset + 1))
                    .sliceAfter(readOffset)
                    .sliceThrough(lastOffset);
            parts.add(part);
            readOffset = part.getLastOffset();
            readBytes += part.countBytes();
        } while (readOffset < Math.min(lastOffset, getLastOffset()) && readBytes < maxBytes);
        return EventBatch.concatenateBatches(afterOffset + 1, parts);
    }

    public Descendants findDescendants(Filter filter, long afterOffset) {
        return Lineage.findDescendants(findSegment(afterOffset + 1).readLineage(), filter);
    }

    public ReplayPlanner getPlanner() {
        var _ = getActive();
        return planner;
    }

    /** Returns the last offset of the segment that holds {@code offset}. */
    public long findSegmentEnd(long offset) {
        return findSegment(offset).getLastOffset();
    }

    /** Returns null unless a sealed segment begins at {@code firstOffset}. */
    public @Nullable SegmentChunk readSegmentChunk(long firstOffset, long position, int maxBytes) {
        SealedSegment segment = sealedByFirstOffset.get(firstOffset);
        return segment == null ? null : transfer.readChunk(segment, position, maxBytes);
    }

    /** Saves a chunk. After the last one, appends the segment if it is intact and fits before any detached one. */
    public void addSegmentChunk(long firstOffset, SegmentChunk chunk) {
        transfer.writeChunk(chunk);
        SealedSegment segment =
                chunk.getLast() && firstOffset == getLastOffset() + 1 ? transfer.verifyFiles(firstOffset) : null;
        if (segment == null || segment.getLastOffset() + 1 >= detachedOffset) {
            return;
        }
        if (getActive().getFirstOffset() < firstOffset) {
            addSealed(getActive().seal());
        } else {
            getActive().syncAndClose();
        }
        transfer.installFiles(segment);
        addSealed(segment);
        active = ActiveSegment.recover(directory, segment.getLastOffset() + 1, this::recordDamage);
    }

    /** Expires the events through {@code offset}. A segment is deleted once a checkpoint at or after its end has expired too. */
    public void removeThrough(long offset) {
        floorOffset = offset;
        // Without this, the expired events of a quiet feed would stay in the active segment indefinitely.
        if (Math.min(floorOffset, getLastOffset()) >= getActive().getFirstOffset()) {
            startNextSegment();
        }
        deleteExpiredSegments();
    }

    /** Continues from another replica's oldest checkpoint. Every event before it has expired. */
    public void installCheckpoint(Checkpoint checkpoint) {
        if (checkpoint.getFirstOffset() > getLastOffset() + 1) {
            checkpoints.installCopy(checkpoint.getFirstOffset(), checkpoint.getLiveCalls());
            restartAt(checkpoint.getFirstOffset(), Lineage.restoreLineage(checkpoint), directory::deleteSegment);
        }
    }

    /** Continues after events that no replica holds: at the first detached segment, or else after {@code offset}. */
    public void abandonThrough(long offset) {
        if (offset > getLastOffset()) {
            long firstOffset = Math.min(offset + 1, detachedOffset);
            LOGGER.error(
                    "No replica holds offsets {} to {}; every cursor before them expires",
                    getLastOffset() + 1,
                    firstOffset - 1);
            checkpoints.installEmptyIfAbsent(firstOffset);
            restartAt(firstOffset, firstOffset == detachedOffset ? null : new Lineage(), directory::quarantineSegment);
        }
    }

    /** Quarantines the events after the first recovery that only one of the disk and {@code restarts} has. */
    public void applyRestarts(List<FeedRestart> restarts) {
        // While the log is replayed, the disk has recoveries that the applied state has not reached yet.
        var stored = new TreeMap<>(directory.listRestarts())
                .headMap(restarts.getLast().getGeneration(), true);
        var differences = new TreeMap<>(stored);
        for (FeedRestart restart : restarts) {
            if (differences.remove(restart.getGeneration()) == null) {
                differences.put(restart.getGeneration(), restart.getStoredEndOffset());
            }
        }
        differences.values().stream().min(Long::compare).ifPresent(this::truncateAfter);
        differences.forEach((generation, endOffset) ->
                directory.setRestart(generation, endOffset, !stored.containsKey(generation)));
    }

    private void truncateAfter(long offset) {
        checkpoints.deleteFiles(checkpointOffset -> checkpointOffset > offset + 1);
        floorOffset = Math.min(floorOffset, offset);
        if (offset >= getLastOffset() && detachedOffset == Long.MAX_VALUE) {
            return;
        }
        long lastOffset = Math.min(offset, getLastOffset());
        long firstOffset = 0;
        Lineage lineage = null;
        List<EventBatch> keptEvents = List.of();
        try {
            if (lastOffset + 1 >= getFirstOffset()) {
                firstOffset = findSegment(lastOffset + 1).getFirstOffset();
                lineage = Lineage.restoreLineage(
                        directory.readRecord(firstOffset, 0).content().getCheckpoint());
                keptEvents = lastOffset < firstOffset
                        ? keptEvents
                        : List.of(readEvents(firstOffset - 1, lastOffset, Integer.MAX_VALUE));
            }
        } catch (CorruptSegmentException damage) {
            recordDamage(damage);
        }
        getActive().syncAndClose();
        for (long segmentOffset : directory.listSegments().reversed()) {
            if (segmentOffset >= firstOffset) {
                directory.quarantineSegment(segmentOffset);
            }
        }
        if (lineage != null) {
            ActiveSegment.create(directory, firstOffset, lineage).syncAndClose();
        }
        active = recover(Long.MAX_VALUE);
        appendEvents(keptEvents);
        getActive().sync();
    }

    /** Ends the run at the damaged record, or only rebuilds the segment's indexes if its events are intact. */
    public void cutAtDamage(CorruptSegmentException damage) {
        getActive().syncAndClose();
        active = recover(damage.getFirstOffset());
    }

    NavigableMap<Long, SealedSegment> getSealedSegments() {
        return sealedByFirstOffset;
    }

    long getSegmentBytes() {
        return getActive().getSize() + sealedBytes;
    }

    long getFloorOffset() {
        return floorOffset;
    }

    /** Returns a number that changes whenever events may have been replaced or dropped, other than by retention. */
    long getVersion() {
        return version;
    }

    void deleteExpiredSegments() {
        long checkpointOffset = checkpoints.findFloor(Math.min(floorOffset, getLastOffset()) + 1);
        // A repair may have moved the boundary at which the checkpoint was written.
        if (checkpointOffset > getFirstOffset() && findSegment(checkpointOffset).getFirstOffset() == checkpointOffset) {
            if (getFirstOffset() == 1) {
                // Recovery recognizes an interrupted deletion by the file at its start.
                checkpoints.installEmptyIfAbsent(1);
            }
            while (getFirstOffset() < checkpointOffset) {
                SealedSegment segment = sealedByFirstOffset.pollFirstEntry().getValue();
                sealedBytes -= segment.getSize();
                directory.deleteSegment(segment.getFirstOffset());
            }
            checkpoints.deleteFiles(offset -> offset < checkpointOffset);
        }
    }

    /** Marks all events before the oldest segment as missing, so that a checkpoint is copied from another replica. */
    void detachAllSegments() {
        restartAt(1, new Lineage(), _ -> {});
    }

    /** Returns the segments that hold an offset above {@code afterOffset}, oldest first. */
    List<Segment> getSegmentsAfter(long afterOffset) {
        long firstOffset =
                findSegment(Math.max(afterOffset + 1, getFirstOffset())).getFirstOffset();
        List<Segment> segments =
                new ArrayList<>(sealedByFirstOffset.tailMap(firstOffset).values());
        segments.add(getActive());
        return segments;
    }

    private Segment findSegment(long offset) {
        if (offset >= getActive().getFirstOffset()) {
            return getActive();
        }
        var entry = sealedByFirstOffset.floorEntry(offset);
        if (entry == null) {
            throw new ProblemException(describeExpiry(offset - 1, getFirstOffset() - 1));
        }
        return entry.getValue();
    }

    private ActiveSegment getActive() {
        if (active == null) {
            directory.open(checkpoints);
            active = recover(Long.MAX_VALUE);
        }
        return active;
    }

    private void appendBlock(List<EventBatch> parts) {
        getActive().appendBlock(EventBatch.concatenateBatches(getLastOffset() + 1, parts));
        if (getLastOffset() + 1 == detachedOffset) {
            getActive().seal();
            active = recover(Long.MAX_VALUE);
        } else if (getActive().isFull(settings.segmentBytes())) {
            startNextSegment();
        }
    }

    private void startNextSegment() {
        ActiveSegment previous = getActive();
        addSealed(previous.seal());
        active = ActiveSegment.create(directory, previous.getLastOffset() + 1, previous.getLineage());
    }

    /** Makes {@code firstOffset} the start of the run, with a new segment if there is a {@code lineage}. */
    private void restartAt(long firstOffset, @Nullable Lineage lineage, LongConsumer removeSegment) {
        getActive().syncAndClose();
        if (lineage != null) {
            ActiveSegment.create(directory, firstOffset, lineage).syncAndClose();
        }
        for (long segmentOffset : directory.listSegments()) {
            if (segmentOffset < firstOffset) {
                removeSegment.accept(segmentOffset);
            }
        }
        checkpoints.deleteFiles(offset -> offset < firstOffset);
        active = recover(Long.MAX_VALUE);
    }

    /**
     * Loads the run from the oldest segment and returns its last segment. A summary is trusted if it reaches the next
     * file. Any other segment, and the one at {@code suspectOffset}, is replayed.
     */
    private ActiveSegment recover(long suspectOffset) {
        version++;
        sealedByFirstOffset.clear();
        sealedBytes = 0;
        List<Long> firstOffsets = directory.listSegments();
        for (int index = 0; index < firstOffsets.size(); index++) {
            long firstOffset = firstOffsets.get(index);
            detachedOffset = index + 1 < firstOffsets.size() ? firstOffsets.get(index + 1) : Long.MAX_VALUE;
            SealedSegment sealed = firstOffset == suspectOffset ? null : SealedSegment.open(directory, firstOffset);
            if (sealed == null || sealed.getLastOffset() + 1 != detachedOffset) {
                ActiveSegment replayed;
                try {
                    replayed = ActiveSegment.recover(directory, firstOffset, this::recordDamage);
                } catch (CorruptSegmentException damage) {
                    discardSegment(damage, index == 0);
                    return recover(Long.MAX_VALUE);
                }
                if (replayed.getLastOffset() + 1 < detachedOffset) {
                    return replayed;
                }
                sealed = replayed.seal();
            }
            addSealed(sealed);
        }
        detachedOffset = Long.MAX_VALUE;
        return ActiveSegment.create(directory, 1, new Lineage());
    }

    /** Removes a segment whose checkpoint is damaged. */
    private void discardSegment(CorruptSegmentException damage, boolean isOldest) {
        recordDamage(damage);
        long firstOffset = damage.getFirstOffset();
        try (SegmentFile file = directory.openSegment(firstOffset)) {
            directory.quarantineBytes(firstOffset, 0, file.readBytes(0, file.getSize()));
        }
        if (isOldest) {
            // An empty segment at offset 1 marks the events before the next segment as missing, not expired.
            ActiveSegment.create(directory, 1, new Lineage()).syncAndClose();
        }
        if (firstOffset > 1) {
            directory.deleteSegment(firstOffset);
        }
    }

    private void addSealed(SealedSegment segment) {
        sealedByFirstOffset.put(segment.getFirstOffset(), segment);
        sealedBytes += segment.getSize();
    }

    void recordDamage(CorruptSegmentException damage) {
        damageCount++;
        LOGGER.warn("{}; the rest of the file goes to quarantine", damage.getMessage());
    }

    /**
     * The state of the run.
     *
     * @param sizeFloorOffset the last offset that must expire for the run to fit the size cap
     */
    public record Status(
            long lastOffset,
            long syncedOffset,
            long eventCount,
            long storedBytes,
            long maxStoredBytes,
            long freeBytes,
            long sizeFloorOffset,
            long damageCount,
            boolean checkpointDue) {}
}
