package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.segment.Replay.Position;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The segment log's side of computing live calls: decides when a checkpoint is due, and what a replay reads. */
public final class ReplayPlanner {
    /**
     * A replay applies only the events of calls that are live at its end, so the distance between checkpoints grows with
     * their size once a segment is smaller than this many of them. See journal/decisions/event-store.md.
     */
    private static final int CHECKPOINTS_PER_SEGMENT = 4;

    /** Expired segments wait for a checkpoint only while they are less than one part in this many of the store. */
    private static final int STORED_TO_EXPIRED_BYTES_RATIO = 8;

    private static final int DISTANCE_FACTOR_WITHOUT_SNAPSHOTS = 8;
    static final int MAX_DISTANCE_SEGMENTS = 128;

    /** A replay holds a descriptor for each of its segments. A node reserves at least 512. */
    private static final int MAX_REPLAY_SEGMENTS = 2 * MAX_DISTANCE_SEGMENTS;

    private final SegmentRun run;
    private final SegmentDirectory directory;
    private final CallCheckpoints checkpoints;
    private final FeedSettings settings;
    private final int segmentsPerCheckpoint;
    private long replayedOffset;
    private boolean spaceLow;

    ReplayPlanner(
            SegmentRun run,
            SegmentDirectory directory,
            CallCheckpoints checkpoints,
            FeedSettings settings,
            boolean servesSnapshots) {
        this.run = run;
        this.directory = directory;
        this.checkpoints = checkpoints;
        this.settings = settings;
        segmentsPerCheckpoint =
                settings.segmentsPerCheckpoint() * (servesSnapshots ? 1 : DISTANCE_FACTOR_WITHOUT_SNAPSHOTS);
    }

    /** While the space is low, a checkpoint is due as soon as it lets one segment be deleted. */
    void setSpaceLow(boolean newSpaceLow) {
        spaceLow = newSpaceLow;
    }

    /** Returns the last offset of the sealed segment after which a checkpoint is due, or 0. */
    public long findDueOffset() {
        long expiredBytes = 0;
        long expiredOffset = 0;
        for (SealedSegment segment : run.getSealedSegments().values()) {
            if (segment.getLastOffset() > run.getFloorOffset()) {
                break;
            }
            expiredBytes += segment.getSize();
            expiredOffset = segment.getLastOffset();
        }
        if (expiredBytes * STORED_TO_EXPIRED_BYTES_RATIO >= run.getSegmentBytes() || (spaceLow && expiredBytes > 0)) {
            return expiredOffset;
        }
        long latestOffset = checkpoints.findFloor(run.getLastOffset() + 1);
        long distanceBytes = Math.min(
                MAX_DISTANCE_SEGMENTS * settings.segmentBytes(),
                segmentsPerCheckpoint
                        * Math.max(
                                settings.segmentBytes(), CHECKPOINTS_PER_SEGMENT * checkpoints.getSize(latestOffset)));
        long remainingBytes = distanceBytes;
        for (SealedSegment segment :
                run.getSealedSegments().tailMap(latestOffset).values()) {
            remainingBytes -= segment.getSize();
            // A checkpoint behind the last replay would repeat that replay from the previous checkpoint.
            if (remainingBytes <= (segment.getLastOffset() < replayedOffset ? -distanceBytes : 0)) {
                return segment.getLastOffset();
            }
        }
        return 0;
    }

    /**
     * Opens the files that lead to {@code lastOffset} from {@code current}, or from a checkpoint if that is nearer. If they are too many,
     * the replay ends earlier, at the end of a sealed segment.
     */
    public Replay planReplay(@Nullable Position current, long lastOffset) {
        long checkpointOffset = checkpoints.findFloor(lastOffset + 1);
        if (checkpointOffset < run.getFirstOffset()) {
            throw discardCheckpointAt(run.getFirstOffset());
        }
        long version = run.getVersion();
        long currentOffset = current != null && current.logVersion() == version ? current.offset() : -1;
        boolean continues = currentOffset >= checkpointOffset - 1 && currentOffset <= lastOffset;
        long startOffset = continues ? currentOffset : checkpointOffset - 1;
        List<Segment> segments = run.getSegmentsAfter(startOffset);
        replayedOffset = segments.size() > MAX_REPLAY_SEGMENTS
                ? Math.min(lastOffset, segments.get(MAX_REPLAY_SEGMENTS - 1).getLastOffset())
                : lastOffset;
        return new Replay(
                new Position(version, startOffset),
                new Position(version, replayedOffset),
                continues,
                continues ? null : checkpoints.openFile(checkpointOffset),
                openParts(startOffset, replayedOffset));
    }

    /** Installs the file that {@link Projection#writeCheckpoint} wrote after {@code replay}. */
    public void installCheckpoint(Replay replay) {
        if (replay.end.logVersion() == run.getVersion()) {
            checkpoints.installComputed(replay.end.offset() + 1);
            run.deleteExpiredSegments();
        }
    }

    /** Removes the damaged data that {@code replay} has met. */
    public void handleDamage(Replay replay, Projection.Damage damage) {
        replayedOffset = 0;
        if (replay.end.logVersion() != run.getVersion()) {
            return;
        }
        if (damage.inCheckpoint()) {
            discardCheckpoint(damage.cause());
        } else {
            run.cutAtDamage(damage.cause());
        }
    }

    /** Returns the highest offset up to {@code maxOffset} that begins a segment and has a checkpoint, or else that of the oldest segment. */
    public long findLatestCheckpoint(long maxOffset) {
        long offset = checkpoints.findFloor(Math.min(maxOffset, run.getLastOffset() + 1));
        return offset > run.getFirstOffset() && run.findSegment(offset).getFirstOffset() == offset
                ? offset
                : run.getFirstOffset();
    }

    /** Returns all that another replica needs to continue from {@code firstOffset}, a result of {@link #findLatestCheckpoint}. */
    public Checkpoint readCheckpoint(long firstOffset) {
        ByteString calls =
                checkpoints.findFloor(firstOffset) == firstOffset ? checkpoints.readVerified(firstOffset) : null;
        if (calls == null) {
            throw discardCheckpointAt(firstOffset);
        }
        return directory.readRecord(firstOffset, 0).decodeContent().getCheckpoint().toBuilder()
                .setLiveCalls(calls)
                .build();
    }

    private List<Replay.Part> openParts(long afterOffset, long lastOffset) {
        List<Replay.Part> parts = new ArrayList<>();
        for (Segment segment : run.getSegmentsAfter(afterOffset)) {
            long partEnd = Math.min(lastOffset, segment.getLastOffset());
            if (partEnd > afterOffset && partEnd >= segment.getFirstOffset()) {
                List<Long> firstOffsets = segment.getBlockFirstOffsets();
                IntStream blockNumbers = IntStream.rangeClosed(
                        Segment.findFloorIndex(firstOffsets, afterOffset + 1),
                        Segment.findFloorIndex(firstOffsets, partEnd));
                parts.add(new Replay.Part(
                        directory.openSegment(segment.getFirstOffset()),
                        LongArrayList.toList(blockNumbers.mapToLong(segment::getBlockPosition)),
                        partEnd,
                        segment.captureClosedCalls()));
            }
        }
        return parts;
    }

    private ProblemException discardCheckpointAt(long offset) {
        discardCheckpoint(new CorruptSegmentException(offset, 0));
        return new ProblemException(
                ErrorCode.UNAVAILABLE, "The event store found a corrupt checkpoint and is copying it again");
    }

    private void discardCheckpoint(CorruptSegmentException damage) {
        run.recordDamage(damage);

        if (damage.getFirstOffset() == run.getFirstOffset()) {
            run.detachAllSegments();
        }
        checkpoints.quarantineFile(damage.getFirstOffset(), directory);
    }
}
