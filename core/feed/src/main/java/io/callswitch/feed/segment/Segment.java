package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.LineageState;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** The events of one segment file. A read throws {@link CorruptSegmentException} if it meets a damaged record. */
sealed interface Segment permits ActiveSegment, SealedSegment {
    long getFirstOffset();

    /** Returns the last offset, or {@code getFirstOffset() - 1} if there is no event. */
    long getLastOffset();

    List<Long> getBlockFirstOffsets();

    long getBlockPosition(int blockNumber);

    EventBatch readBlock(int blockNumber);

    /** Returns a function for any thread that takes this segment's open file, and returns the calls closed so far. */
    Function<SegmentFile, ClosedCalls> captureClosedCalls();

    /**
     * Returns the numbers of the blocks from {@code firstBlockNumber} on that may hold an event of one of the calls, or the join that ends it.
     */
    IntSortedSet findBlocks(Collection<String> callIds, int firstBlockNumber);

    /** Returns whether {@link #findBlocks} also finds the split that creates a call, and the corrections of its bills. */
    boolean indexesRelatedCalls();

    /** Returns this segment's joins and splits, after the earlier ones that lead to a call that is live at its start. */
    LineageState readLineage();

    /** Returns the index of the last element of {@code ascending} that is at most {@code value}, or else 0. */
    static int findFloorIndex(List<Long> ascending, long value) {
        int index = Collections.binarySearch(ascending, value);
        return index >= 0 ? index : Math.max(0, -index - 2);
    }
}
