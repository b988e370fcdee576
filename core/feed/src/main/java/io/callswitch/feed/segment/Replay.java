package io.callswitch.feed.segment;

import io.callswitch.feed.proto.ClosedCalls;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The open files from which a {@link Projection} computes the live calls at {@code end}. Other threads read them while
 * the segment log continues.
 */
public final class Replay {
    final Position start;
    final Position end;

    /** Whether the projection already holds the calls at {@code start}. If not, {@code checkpoint} does. */
    final boolean continues;

    final @Nullable SegmentFile checkpoint;
    final List<Part> parts;

    /**
     * The state after the event at {@code offset}.
     *
     * @param logVersion changes whenever the segment log may have replaced or dropped events
     */
    public record Position(long logVersion, long offset) {}

    /** One segment, with the positions of its blocks through the event at {@code lastOffset}. */
    record Part(
            SegmentFile file,
            LongList blockPositions,
            long lastOffset,
            Function<SegmentFile, ClosedCalls> closedCallsReader) {}

    Replay(Position start, Position end, boolean continues, @Nullable SegmentFile checkpoint, List<Part> parts) {
        this.start = start;
        this.end = end;
        this.continues = continues;
        this.checkpoint = checkpoint;
        this.parts = parts;
    }

    public Position getEnd() {
        return end;
    }

    /** Returns the number of blocks that hold about {@code eventCount} events. Blocks are six times larger at high rates. */
    public int estimateBlockCount(int eventCount) {
        return Math.clamp(
                (long) eventCount * countBlocks() / Math.max(1, end.offset() - start.offset()), 1, Integer.MAX_VALUE);
    }

    int countBlocks() {
        return parts.stream().mapToInt(part -> part.blockPositions().size()).sum();
    }

    void closeFiles() {
        if (checkpoint != null) {
            checkpoint.close();
        }
        parts.forEach(part -> part.file().close());
    }
}
