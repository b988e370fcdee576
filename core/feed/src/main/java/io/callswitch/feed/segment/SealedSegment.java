package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.IndexPage;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.feed.proto.SegmentSummary;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A complete segment. Only its summary is in memory, and its file is open only during a read. */
final class SealedSegment implements Segment {
    private final SegmentDirectory directory;
    private final long firstOffset;
    private final long size;
    private final SegmentSummary summary;

    SealedSegment(SegmentDirectory directory, long firstOffset, long size, SegmentSummary summary) {
        this.directory = directory;
        this.firstOffset = firstOffset;
        this.size = size;
        this.summary = summary;
    }

    /** Returns the segment, or null if it has no valid summary. */
    static @Nullable SealedSegment open(SegmentDirectory directory, long firstOffset) {
        try (SegmentFile file = directory.openSegment(firstOffset)) {
            SegmentRecord trailer = file.readTrailer();
            return trailer.hasSummary()
                    ? new SealedSegment(directory, firstOffset, file.getSize(), trailer.getSummary())
                    : null;
        } catch (CorruptSegmentException _) {
            return null;
        }
    }

    long getSize() {
        return size;
    }

    @Override
    public long getFirstOffset() {
        return firstOffset;
    }

    @Override
    public long getLastOffset() {
        return summary.getLastOffset();
    }

    @Override
    public List<Long> getBlockFirstOffsets() {
        return summary.getBlockFirstOffsetsList();
    }

    @Override
    public long getBlockPosition(int blockNumber) {
        return summary.getBlockPositions(blockNumber);
    }

    @Override
    public EventBatch readBlock(int blockNumber) {
        return directory.readRecord(firstOffset, getBlockPosition(blockNumber)).toBatch();
    }

    @Override
    public Function<SegmentFile, ClosedCalls> captureClosedCalls() {
        return file -> file.readRecord(summary.getClosedCallsPosition())
                .decodeContent()
                .getClosedCalls();
    }

    @Override
    public IntSortedSet findBlocks(Collection<String> callIds, int firstBlockNumber) {
        IntSortedSet blockNumbers = new IntAVLTreeSet();
        var hashes = new IntArrayList(0);
        for (String callId : callIds) {
            int hash = EventHeader.hashCallId(callId);
            if (CallFilter.mayContainCall(summary, hash)) {
                hashes.add(hash);
            }
        }
        if (!hashes.isEmpty()) {
            try (SegmentFile file = directory.openSegment(firstOffset)) {
                hashes.forEach(hash -> collectBlocks(file, hash, blockNumbers));
            }
        }
        return blockNumbers.tailSet(firstBlockNumber);
    }

    @Override
    public boolean indexesRelatedCalls() {
        return summary.getIndexesRelatedCalls();
    }

    @Override
    public LineageState readLineage() {
        LineageState stored = readRecord(summary.getLineagePosition()).getLineage();
        return stored.hasSegmentEdges()
                ? readRecord(0).getCheckpoint().getLineage().toBuilder()
                        .mergeFrom(stored)
                        .build()
                : stored;
    }

    private void collectBlocks(SegmentFile file, int hash, IntSet blockNumbers) {
        long lowestEntry = CallIndex.encodeEntry(hash, 0);
        long highestEntry = CallIndex.encodeEntry(hash, Integer.MAX_VALUE);
        int lastPageNumber = Segment.findFloorIndex(summary.getPageFirstEntriesList(), highestEntry);
        for (int pageNumber = Segment.findFloorIndex(summary.getPageFirstEntriesList(), lowestEntry);
                pageNumber <= lastPageNumber;
                pageNumber++) {
            IndexPage page = file.readRecord(summary.getPagePositions(pageNumber))
                    .decodeContent()
                    .getIndexPage();
            for (int index = 0; index < page.getEntriesCount(); index++) {
                long entry = page.getEntries(index);
                if (entry >= lowestEntry && entry <= highestEntry) {
                    blockNumbers.add((int) entry);
                }
            }
        }
    }

    private SegmentRecord readRecord(long position) {
        return directory.readRecord(firstOffset, position).decodeContent();
    }
}
