package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.Filter;
import io.callswitch.runtime.Disk;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The live calls after the last {@link Replay}. Except for {@link #applyBlocks}, one thread uses it. */
public final class Projection {
    public static final int PARTITION_COUNT = 4;
    static final int ALL_PARTITIONS = (1 << PARTITION_COUNT) - 1;

    private EncodedCalls calls = new EncodedCalls();
    private Cursor cursor = new Cursor(0, 0, 0);

    /** Set during a replay. */
    private @Nullable Long2LongMap closingOffsets;

    /** The result of {@link #applyBlocks}. */
    public sealed interface StepResult {}

    /** A corrupt record, in a checkpoint or else in a segment. */
    public record Damage(CorruptSegmentException cause, boolean inCheckpoint) implements StepResult {}

    /** The last applied offset, and the next block of the replay. */
    private record Cursor(long offset, int partIndex, long partReadBytes) implements StepResult {}

    /**
     * Starts or continues {@code replay}, for up to {@code maxBlocks} blocks of events. Its files are closed at its end or
     * at damage, after which this holds no calls.
     */
    public Optional<Damage> runReplay(Replay replay, int maxBlocks) {
        Damage damage = isReplaying() ? null : startReplay(replay);
        return finishStep(replay, List.of(damage == null ? applyBlocks(replay, maxBlocks, ALL_PARTITIONS) : damage));
    }

    /**
     * Applies the next {@code maxBlocks} blocks of a started replay to the partitions whose bits are set in {@code partitionMask}.
     * Threads may do so for different partitions at the same time. {@link #finishStep} must follow, once each partition is done.
     */
    public StepResult applyBlocks(Replay replay, int maxBlocks, int partitionMask) {
        Cursor next = cursor;
        SegmentFile file = null;
        try {
            for (int count = 0; count < maxBlocks && next.partIndex() < replay.parts.size(); count++) {
                Replay.Part part = replay.parts.get(next.partIndex());
                if (file == null || next.partReadBytes() == 0) {
                    file = part.file().createReader();
                }
                SegmentFile.StoredRecord record =
                        file.readTransientRecord(part.firstBlockPosition() + next.partReadBytes());
                EventBatch batch = record.toBatch().sliceAfter(next.offset()).sliceThrough(part.lastOffset());
                calls.applyEvents(batch, Objects.requireNonNull(closingOffsets), partitionMask);
                next = batch.getLastOffset() == part.lastOffset()
                        ? new Cursor(part.lastOffset(), next.partIndex() + 1, 0)
                        : new Cursor(
                                batch.getLastOffset(),
                                next.partIndex(),
                                record.endPosition() - part.firstBlockPosition());
            }
            return next;
        } catch (CorruptSegmentException exception) {
            return new Damage(exception, /* inCheckpoint= */ false);
        }
    }

    /** Takes the {@code results} of one step for all partitions, and returns what {@link #runReplay} would. */
    public Optional<Damage> finishStep(Replay replay, List<StepResult> results) {
        for (StepResult result : results) {
            switch (result) {
                case Cursor next -> cursor = next;
                case Damage damage -> {
                    clearCalls();
                    endReplay(replay);
                    return Optional.of(damage);
                }
            }
        }
        if (cursor.partIndex() == replay.parts.size()) {
            endReplay(replay);
        }
        return Optional.empty();
    }

    public boolean isReplaying() {
        return closingOffsets != null;
    }

    public LiveCallsSnapshot findLiveCalls(Filter filter, Descendants descendants) {
        return new LiveCallsSnapshot(cursor.offset(), calls.findCandidates(filter, descendants), descendants);
    }

    /** Writes the file for {@link ReplayPlanner#installCheckpoint}. */
    public void writeCheckpoint(Disk disk) {
        CallCheckpoints.writeComputed(disk, cursor.offset() + 1, calls);
    }

    public void clearCalls() {
        calls = new EncodedCalls();
    }

    private @Nullable Damage startReplay(Replay replay) {
        cursor = new Cursor(replay.start.offset(), 0, 0);
        if (!replay.continues) {
            clearCalls();
        }
        boolean inCheckpoint = true;
        try {
            if (replay.checkpoint != null) {
                calls.restoreCalls(replay.checkpoint);
            }
            inCheckpoint = false;
            closingOffsets = readClosingOffsets(replay);
            closingOffsets.keySet().forEach(calls::removeCall);
            return null;
        } catch (CorruptSegmentException exception) {
            return new Damage(exception, inCheckpoint);
        }
    }

    private void endReplay(Replay replay) {
        closingOffsets = null;
        replay.closeFiles();
    }

    /** Returns, by call key, the offset of the last event of the replay that closes the call. */
    private static Long2LongMap readClosingOffsets(Replay replay) {
        var closingOffsets = new Long2LongOpenHashMap();
        for (Replay.Part part : replay.parts) {
            ClosedCalls closed = part.closedCallsReader().apply(part.file());
            for (int index = 0; index < closed.getOffsetsCount(); index++) {
                long closingOffset = closed.getOffsets(index);
                if (closingOffset > replay.start.offset() && closingOffset <= part.lastOffset()) {
                    closingOffsets.put(closed.getCallKeys(index), closingOffset);
                }
            }
        }
        return closingOffsets;
    }
}
