package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.CopyReply.SegmentChunk;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.FeedRestart;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.runtime.Disk;
import java.util.ArrayList;
import java.util.List;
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
    private final FeedSettings settings;
    private final TreeMap<Long, SealedSegment> sealedByFirstOffset = new TreeMap<>();
    private @Nullable ActiveSegment active;

    /** The first offset of the first detached segment, or {@code Long.MAX_VALUE}. */
    private long detachedOffset = Long.MAX_VALUE;

    private long sealedBytes;
    private long damageCount;

    public SegmentLog(Disk disk, FeedSettings settings) {
        directory = new SegmentDirectory(disk);
        transfer = new SegmentTransfer(directory);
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
        long storedBytes = sealedBytes + getActive().getSize();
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
                damageCount);
    }

    /** Appends those events of {@code batches}, which ascend, that continue the stored ones. */
    public void appendEvents(List<EventBatch> batches) {
        List<ByteString> block = new ArrayList<>();
        long blockBytes = 0;
        for (EventBatch batch : batches) {
            for (int index = 0; index < batch.events().size(); index++) {
                long offset = batch.firstOffset() + index;
                if (offset != getLastOffset() + block.size() + 1) {
                    continue;
                }
                block.add(batch.events().get(index));
                blockBytes += block.getLast().size();
                if (blockBytes >= settings.blockBytes() || offset + 1 == detachedOffset) {
                    appendBlock(block);
                    block.clear();
                    blockBytes = 0;
                }
            }
        }
        if (!block.isEmpty()) {
            appendBlock(block);
        }
    }

    /** Makes the events through {@code offset} durable, if they are all stored. */
    public void syncIfReached(long offset) {
        if (getActive().getSyncedOffset() < offset && getLastOffset() >= offset) {
            getActive().sync();
        }
    }

    /** Reads at least one event of ({@code afterOffset}, {@code lastOffset}], and whole blocks up to {@code maxBytes}. */
    public EventBatch readEvents(long afterOffset, long lastOffset, int maxBytes) {
        List<ByteString> events = new ArrayList<>();
        long nextOffset = afterOffset + 1;
        long readBytes = 0;
        do {
            Segment segment = findSegment(nextOffset);
            EventBlock block = segment.readBlock(Segment.findFloorIndex(segment.getBlockFirstOffsets(), nextOffset));
            for (;
                    nextOffset <= lastOffset && nextOffset < block.getFirstOffset() + block.getEventsCount();
                    nextOffset++) {
                events.add(block.getEvents((int) (nextOffset - block.getFirstOffset())));
                readBytes += events.getLast().size();
            }
        } while (nextOffset <= Math.min(lastOffset, getLastOffset()) && readBytes < maxBytes);
        return new EventBatch(afterOffset + 1, events);
    }

    public Descendants findDescendants(Filter filter, long afterOffset) {
        return Lineage.findDescendants(findSegment(afterOffset + 1).readLineage(), filter);
    }

    public LiveCallsSnapshot copyLiveCalls(Filter filter) {
        Descendants descendants = findDescendants(filter, getLastOffset());
        return new LiveCallsSnapshot(
                getLastOffset(), getActive().getProjection().findLiveCalls(filter, descendants), descendants);
    }

    public Checkpoint readFirstCheckpoint() {
        return directory.readRecord(getFirstOffset(), 0).content().getCheckpoint();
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

    /** Deletes the segments that end at or before {@code floorOffset}. */
    public void removeThrough(long floorOffset) {
        // Without this, the expired events of a quiet feed would stay in the active segment indefinitely.
        if (Math.min(floorOffset, getLastOffset()) >= getActive().getFirstOffset()) {
            startNextSegment();
        }
        while (!sealedByFirstOffset.isEmpty()
                && sealedByFirstOffset.firstEntry().getValue().getLastOffset() <= floorOffset) {
            SealedSegment segment = sealedByFirstOffset.pollFirstEntry().getValue();
            sealedBytes -= segment.getSize();
            directory.deleteSegment(segment.getFirstOffset());
        }
    }

    /** Continues from another replica's oldest checkpoint. Every event before it has expired. */
    public void installCheckpoint(Checkpoint checkpoint) {
        if (checkpoint.getFirstOffset() > getLastOffset() + 1) {
            restartAt(checkpoint.getFirstOffset(), Projection.restore(checkpoint), directory::deleteSegment);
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
            restartAt(
                    firstOffset, firstOffset == detachedOffset ? null : new Projection(), directory::quarantineSegment);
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
        if (offset >= getLastOffset() && detachedOffset == Long.MAX_VALUE) {
            return;
        }
        long lastOffset = Math.min(offset, getLastOffset());
        long firstOffset = 0;
        Projection projection = null;
        List<EventBatch> keptEvents = List.of();
        try {
            if (lastOffset + 1 >= getFirstOffset()) {
                firstOffset = findSegment(lastOffset + 1).getFirstOffset();
                projection = Projection.restore(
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
        if (projection != null) {
            ActiveSegment.create(directory, firstOffset, projection).syncAndClose();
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
            directory.create();
            active = recover(Long.MAX_VALUE);
        }
        return active;
    }

    private void appendBlock(List<ByteString> events) {
        getActive().appendBlock(events);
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
        active = ActiveSegment.create(directory, previous.getLastOffset() + 1, previous.getProjection());
    }

    /** Makes {@code firstOffset} the start of the run, with a new segment if there is a {@code projection}. */
    private void restartAt(long firstOffset, @Nullable Projection projection, LongConsumer removeSegment) {
        getActive().syncAndClose();
        if (projection != null) {
            ActiveSegment.create(directory, firstOffset, projection).syncAndClose();
        }
        for (long segmentOffset : directory.listSegments()) {
            if (segmentOffset < firstOffset) {
                removeSegment.accept(segmentOffset);
            }
        }
        active = recover(Long.MAX_VALUE);
    }

    /**
     * Loads the run from the oldest segment and returns its last segment. A summary is trusted if it reaches the next
     * file. Any other segment, and the one at {@code suspectOffset}, is replayed.
     */
    private ActiveSegment recover(long suspectOffset) {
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
        return ActiveSegment.create(directory, 1, new Projection());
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
            ActiveSegment.create(directory, 1, new Projection()).syncAndClose();
        }
        if (firstOffset > 1) {
            directory.deleteSegment(firstOffset);
        }
    }

    private void addSealed(SealedSegment segment) {
        sealedByFirstOffset.put(segment.getFirstOffset(), segment);
        sealedBytes += segment.getSize();
    }

    private void recordDamage(CorruptSegmentException damage) {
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
            long damageCount) {}
}
