package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.Filter;
import io.callswitch.runtime.Disk;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The live calls after the last {@link Replay}. One thread uses it, which need not be that of the segment log. */
public final class Projection {
    private EncodedCalls calls = new EncodedCalls();
    private long offset;

    // The progress of an unfinished replay.
    private @Nullable Long2LongMap closingOffsets;
    private int partIndex;
    private long partReadBytes;

    /** A corrupt record, in a checkpoint or else in a segment. */
    public record Damage(CorruptSegmentException cause, boolean inCheckpoint) {}

    /**
     * Starts or continues {@code replay}, for up to {@code maxBlocks} blocks of events. Its files are closed at its end or
     * at damage, after which this holds no calls.
     */
    public Optional<Damage> runReplay(Replay replay, int maxBlocks) {
        boolean inCheckpoint = false;
        try {
            if (closingOffsets == null) {
                inCheckpoint = true;
                restoreStart(replay);
                inCheckpoint = false;
                closingOffsets = readClosingOffsets(replay);
                closingOffsets.keySet().forEach(calls::removeCall);
            }
            for (int count = 0; count < maxBlocks && partIndex < replay.parts.size(); count++) {
                applyNextBlock(replay.parts.get(partIndex), closingOffsets);
            }
            if (partIndex == replay.parts.size()) {
                endReplay(replay);
            }
            return Optional.empty();
        } catch (CorruptSegmentException exception) {
            clearCalls();
            endReplay(replay);
            return Optional.of(new Damage(exception, inCheckpoint));
        }
    }

    public boolean isReplaying() {
        return closingOffsets != null;
    }

    public LiveCallsSnapshot findLiveCalls(Filter filter, Descendants descendants) {
        return new LiveCallsSnapshot(offset, calls.findCandidates(filter, descendants), descendants);
    }

    /** Writes the file for {@link ReplayPlanner#installCheckpoint}. */
    public void writeCheckpoint(Disk disk) {
        CallCheckpoints.writeComputed(disk, offset + 1, calls);
    }

    public void clearCalls() {
        calls = new EncodedCalls();
    }

    private void restoreStart(Replay replay) {
        offset = replay.start.offset();
        partIndex = 0;
        partReadBytes = 0;
        if (!replay.continues) {
            clearCalls();
        }
        if (replay.checkpoint != null) {
            calls.restoreCalls(replay.checkpoint);
        }
    }

    private void applyNextBlock(Replay.Part part, Long2LongMap skippedOffsets) {
        SegmentFile.StoredRecord record = part.file().readRecord(part.firstBlockPosition() + partReadBytes);
        EventBatch batch = record.toBatch().sliceAfter(offset).sliceThrough(part.lastOffset());
        calls.applyEvents(batch, skippedOffsets);
        offset = batch.getLastOffset();
        partReadBytes = record.endPosition() - part.firstBlockPosition();
        if (offset == part.lastOffset()) {
            partIndex++;
            partReadBytes = 0;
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
