package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.runtime.Disk;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The live calls after the last {@link Replay}. A step of a replay has three stages: {@link #readChunk}, {@link #applyChunks} and {@link
 * #finishStep}. Several threads may share each of the first two. Otherwise, one thread at a time uses this.
 */
public final class Projection {
    /** A replay on that many threads leaves one of a gateway's four recommended cores to delivery. */
    public static final int PARTITION_COUNT = 3;

    private EncodedCalls calls = new EncodedCalls();
    private long offset;
    private int appliedBlockCount;

    /** Set during a replay. */
    private @Nullable Long2LongMap closingOffsets;

    /** A corrupt record, in a checkpoint or else in a segment. */
    public record Damage(CorruptSegmentException cause, boolean inCheckpoint) {}

    /**
     * Starts or continues {@code replay}, for up to {@code maxBlocks} blocks of events. Its files are closed at its end or
     * at damage, after which this holds no calls.
     */
    public Optional<Damage> runReplay(Replay replay, int maxBlocks) {
        Damage damage = isReplaying() ? null : startReplay(replay);
        if (damage != null) {
            return abortReplay(replay, damage);
        }
        List<ReplayChunk> chunks = List.of(readChunk(replay, 0, maxBlocks));
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            applyChunks(chunks, partition);
        }
        return finishStep(replay, chunks);
    }

    /** Divides the remaining blocks of a started replay into chunks of {@code maxBlocks}, and reads the one at {@code chunkIndex}. */
    public ReplayChunk readChunk(Replay replay, int chunkIndex, int maxBlocks) {
        int fromIndex = appliedBlockCount + chunkIndex * maxBlocks;
        var chunk = new ReplayChunk(Math.clamp((long) replay.countBlocks() - fromIndex, 0, maxBlocks));
        try {
            for (Replay.Part part : replay.parts) {
                int toIndex = Math.min(
                        fromIndex + chunk.blockCount, part.blockPositions().size());
                SegmentFile file = part.file().createReader();
                for (int index = Math.max(0, fromIndex); index < toIndex; index++) {
                    EventBatch batch = file.readTransientRecord(
                                    part.blockPositions().getLong(index))
                            .toBatch();
                    chunk.addEvents(
                            batch.sliceAfter(replay.start.offset()).sliceThrough(part.lastOffset()),
                            Objects.requireNonNull(closingOffsets));
                }
                fromIndex -= part.blockPositions().size();
            }
        } catch (CorruptSegmentException exception) {
            chunk.damage = exception;
        }
        return chunk;
    }

    /** Applies the events of one partition, from the consecutive {@code chunks} of a step. */
    public void applyChunks(List<ReplayChunk> chunks, int partition) {
        chunks.stream().takeWhile(chunk -> chunk.damage == null).forEach(chunk -> chunk.applyEvents(partition, calls));
    }

    /** Ends a step whose {@code chunks} are applied to all partitions, and returns what {@link #runReplay} would. */
    public Optional<Damage> finishStep(Replay replay, List<ReplayChunk> chunks) {
        for (ReplayChunk chunk : chunks) {
            if (chunk.damage != null) {
                return abortReplay(replay, new Damage(chunk.damage, /* inCheckpoint= */ false));
            }
            appliedBlockCount += chunk.blockCount;
        }
        if (appliedBlockCount == replay.countBlocks()) {
            offset = replay.end.offset();
            endReplay(replay);
        }
        return Optional.empty();
    }

    public boolean isReplaying() {
        return closingOffsets != null;
    }

    public LiveCallsSnapshot findLiveCalls(Filter filter, Descendants descendants) {
        List<CallState> unknownCalls =
                filter.equals(Filter.getDefaultInstance()) ? calls.listUnknownCalls() : List.of();
        return new LiveCallsSnapshot(offset, calls.findCandidates(filter, descendants), descendants, unknownCalls);
    }

    /** Writes the file for {@link ReplayPlanner#installCheckpoint}. */
    public void writeCheckpoint(Disk disk) {
        CallCheckpoints.writeComputed(disk, offset + 1, calls);
    }

    public void clearCalls() {
        calls = new EncodedCalls();
    }

    private @Nullable Damage startReplay(Replay replay) {
        appliedBlockCount = 0;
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

    private Optional<Damage> abortReplay(Replay replay, Damage damage) {
        clearCalls();
        endReplay(replay);
        return Optional.of(damage);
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
