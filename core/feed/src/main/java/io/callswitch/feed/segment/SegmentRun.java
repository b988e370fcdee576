package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.protocol.ProblemException;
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
final class SegmentRun {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRun.class);

    private final SegmentDirectory directory;
    private final CallCheckpoints checkpoints;
    private final FeedSettings settings;
    /** The run neither reads nor writes a segment from this offset on. */
    private final long limitOffset;

    private final TreeMap<Long, SealedSegment> sealedByFirstOffset = new TreeMap<>();
    private @Nullable ActiveSegment active;

    /** The first offset of the first detached segment, or {@code Long.MAX_VALUE}. */
    private long detachedOffset = Long.MAX_VALUE;

    private long sealedBytes;
    private long damageCount;
    private long floorOffset;
    private long deletedOffset;
    private long version;

    SegmentRun(SegmentDirectory directory, CallCheckpoints checkpoints, FeedSettings settings, long limitOffset) {
        this.limitOffset = limitOffset;
        this.directory = directory;
        this.checkpoints = checkpoints;
        this.settings = settings;
    }

    long getFirstOffset() {
        long activeFirstOffset = getActive().getFirstOffset();
        return sealedByFirstOffset.isEmpty() ? activeFirstOffset : sealedByFirstOffset.firstKey();
    }

    long getLastOffset() {
        return getActive().getLastOffset();
    }

    long getDetachedOffset() {
        return Math.min(detachedOffset, limitOffset);
    }

    long getLimitOffset() {
        return limitOffset;
    }

    long getDamageCount() {
        return damageCount;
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

    /** Returns the offset before the run if retention has deleted the events through it, and otherwise 0. */
    long getDeletedOffset() {
        return deletedOffset;
    }

    void setFloorOffset(long offset) {
        floorOffset = offset;
    }

    /** Returns a number that changes whenever events may have been replaced or dropped, other than by retention. */
    long getVersion() {
        return version;
    }

    void deleteExpiredSegments() {
        long checkpointOffset = checkpoints.findFloor(Math.min(floorOffset, getLastOffset()) + 1);
        // A repair may have moved the boundary at which the checkpoint was written.
        if (checkpointOffset > getFirstOffset() && findSegment(checkpointOffset).getFirstOffset() == checkpointOffset) {
            while (getFirstOffset() < checkpointOffset) {
                SealedSegment segment = sealedByFirstOffset.pollFirstEntry().getValue();
                sealedBytes -= segment.getSize();
            }
            directory.deleteBefore(checkpointOffset, checkpoints);
            deletedOffset = checkpointOffset - 1;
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

    Segment findSegment(long offset) {
        if (offset >= getActive().getFirstOffset()) {
            return getActive();
        }
        var entry = sealedByFirstOffset.floorEntry(offset);
        if (entry == null) {
            throw new ProblemException(SegmentLog.describeExpiry(offset - 1, getFirstOffset() - 1));
        }
        return entry.getValue();
    }

    ActiveSegment getActive() {
        if (active == null) {
            directory.open(checkpoints);
            active = recover(Long.MAX_VALUE);
        }
        return active;
    }

    void appendBlock(List<EventBatch> parts) {
        getActive().appendBlock(parts);
        if (getLastOffset() + 1 == limitOffset) {
            addSealed(getActive().seal());
        } else if (getLastOffset() + 1 == detachedOffset) {
            getActive().seal();
            active = recover(Long.MAX_VALUE);
        } else if (getActive().isFull(settings.segmentBytes())) {
            startNextSegment();
        }
    }

    void startNextSegment() {
        ActiveSegment previous = getActive();
        addSealed(previous.seal());
        active = ActiveSegment.create(directory, previous.getLastOffset() + 1, previous.getLineage());
    }

    /** Appends a verified {@code segment}, whose files {@code transfer} holds. */
    void appendSegment(SealedSegment segment, SegmentTransfer transfer) {
        if (getActive().getFirstOffset() < segment.getFirstOffset()) {
            addSealed(getActive().seal());
        } else {
            getActive().syncAndClose();
        }
        transfer.installFiles(segment);
        addSealed(segment);
        active = ActiveSegment.recover(directory, segment.getLastOffset() + 1, this::recordDamage);
    }

    /** Quarantines the segments from {@code firstOffset} on, and starts a new one there if there is a {@code lineage}. */
    void quarantineFrom(long firstOffset, @Nullable Lineage lineage) {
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
    }

    /** Continues at {@code firstOffset}. The earlier segments stay on the disk, so a recovery finds the gap. */
    void skipTo(long firstOffset, Lineage lineage) {
        getActive().syncAndClose();
        version++;
        sealedByFirstOffset.clear();
        sealedBytes = 0;
        deletedOffset = 0;
        active = ActiveSegment.create(directory, firstOffset, lineage);
    }

    /** Continues with the detached segments, if the first of them is intact. The earlier segments stay on the disk. */
    void skipToDetachedSegments() {
        getActive().syncAndClose();
        active = recover(detachedOffset, Long.MAX_VALUE);
    }

    /** Takes the segments of {@code earlier}, which has reached its limit, the start of this run. */
    void prependRun(SegmentRun earlier) {
        earlier.sealedByFirstOffset.values().forEach(this::addSealed);
        deletedOffset = earlier.deletedOffset;
    }

    /** Loads the run again from the oldest segment of the directory. */
    void reloadSegments() {
        getActive().syncAndClose();
        active = recover(Long.MAX_VALUE);
    }

    void cutAtDamage(CorruptSegmentException damage) {
        getActive().syncAndClose();
        active = recover(damage.getFirstOffset());
    }

    /** Makes {@code firstOffset} the start of the run, with a new segment if there is a {@code lineage}. */
    void restartAt(long firstOffset, @Nullable Lineage lineage, LongConsumer removeSegment) {
        getActive().syncAndClose();
        directory.forgetDeletions();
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

    private ActiveSegment recover(long suspectOffset) {
        return recover(0, suspectOffset);
    }

    /**
     * Loads the run from the oldest segment at or after {@code minOffset}, and returns its last segment. A summary is trusted if it reaches the next
     * file. Any other segment, and the one at {@code suspectOffset}, is replayed.
     */
    private ActiveSegment recover(long minOffset, long suspectOffset) {
        version++;
        sealedByFirstOffset.clear();
        sealedBytes = 0;
        List<Long> firstOffsets = directory.listSegments().stream()
                .filter(offset -> offset >= minOffset && offset < limitOffset)
                .toList();
        deletedOffset = !firstOffsets.isEmpty() && directory.wasDeletedBefore(firstOffsets.getFirst())
                ? firstOffsets.getFirst() - 1
                : 0;
        for (int index = 0; index < firstOffsets.size(); index++) {
            long firstOffset = firstOffsets.get(index);
            detachedOffset = index + 1 < firstOffsets.size() ? firstOffsets.get(index + 1) : Long.MAX_VALUE;
            SealedSegment sealed = firstOffset == suspectOffset ? null : SealedSegment.open(directory, firstOffset);
            if (sealed == null || sealed.getLastOffset() + 1 != detachedOffset) {
                ActiveSegment replayed;
                try {
                    replayed = ActiveSegment.recover(directory, firstOffset, this::recordDamage);
                } catch (CorruptSegmentException damage) {
                    discardSegment(damage, index == 0 && minOffset == 0);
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
}
