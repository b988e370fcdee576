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

/** The live calls after the last {@link Replay}. One thread uses it, which need not be that of the segment log. */
public final class Projection {
    private EncodedCalls calls = new EncodedCalls();
    private long offset;

    /** A corrupt record, in a checkpoint or else in a segment. */
    public record Damage(CorruptSegmentException cause, boolean inCheckpoint) {}

    /** Moves to the end of {@code replay}, and closes its files. After damage, this holds no calls. */
    public Optional<Damage> runReplay(Replay replay) {
        boolean inCheckpoint = true;
        try {
            if (!replay.continues) {
                clearCalls();
            }
            if (replay.checkpoint != null) {
                calls.restoreCalls(replay.checkpoint);
            }
            inCheckpoint = false;
            applyParts(replay);
            return Optional.empty();
        } catch (CorruptSegmentException exception) {
            clearCalls();
            return Optional.of(new Damage(exception, inCheckpoint));
        } finally {
            replay.closeFiles();
        }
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

    private void applyParts(Replay replay) {
        Long2LongMap closingOffsets = readClosingOffsets(replay);
        closingOffsets.keySet().forEach(calls::removeCall);
        offset = replay.start.offset();
        for (Replay.Part part : replay.parts) {
            for (long position = part.firstBlockPosition(); offset < part.lastOffset(); ) {
                SegmentFile.StoredRecord record = part.file().readRecord(position);
                EventBatch batch = record.toBatch().sliceAfter(offset).sliceThrough(part.lastOffset());
                calls.applyEvents(batch, closingOffsets);
                offset = batch.getLastOffset();
                position = record.endPosition();
            }
        }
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
