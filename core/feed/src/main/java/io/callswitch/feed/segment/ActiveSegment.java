package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.WireRelatedCall;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.ClosedCalls;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.IndexPage;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.feed.proto.SegmentSummary;
import io.callswitch.feed.segment.SegmentFile.StoredRecord;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The segment that takes new events. Its indexes are in memory, and recovery rebuilds them from its blocks. */
final class ActiveSegment implements Segment {
    private static final int INDEX_PAGE_ENTRIES = 512;

    /** Checkpoints take at most one part in this many of the disk, however many calls are live. */
    private static final int SEGMENT_TO_CHECKPOINT_RATIO = 8;

    private static final long MAX_SEGMENT_BYTES = 1L << 30;

    /** One large sync would delay the write-ahead log's syncs on the same disk; see journal/decisions/event-store.md. */
    private static final long USUAL_SYNC_BYTES = 1 << 20;

    /** The size within one append, which is large only if the store is behind and must wait for fewer syncs. */
    private static final long MAX_SYNC_BYTES = 8 << 20;

    private final SegmentDirectory directory;
    private final SegmentFile file;
    private final long firstOffset;
    private final Lineage lineage;
    private final long checkpointBytes;
    private final LongArrayList blockFirstOffsets = new LongArrayList();
    private final LongArrayList blockPositions = new LongArrayList();
    private final CallIndex callIndex = new CallIndex();
    private final ClosedCalls.Builder closedCalls = ClosedCalls.newBuilder();
    private long lastOffset;
    private long syncedOffset;
    private long syncedBytes;

    private ActiveSegment(
            SegmentDirectory directory, SegmentFile file, long firstOffset, Lineage lineage, long checkpointBytes) {
        this.directory = directory;
        this.file = file;
        this.firstOffset = firstOffset;
        this.lineage = lineage;
        this.checkpointBytes = checkpointBytes;
        lastOffset = firstOffset - 1;
    }

    /** Durably creates an empty segment. {@code lineage} is the state before {@code firstOffset}, and passes to it. */
    static ActiveSegment create(SegmentDirectory directory, long firstOffset, Lineage lineage) {
        Checkpoint checkpoint = lineage.startSegment(firstOffset);
        SegmentFile file =
                directory.createSegment(firstOffset, SegmentRecord.newBuilder().setCheckpoint(checkpoint));
        var segment = new ActiveSegment(directory, file, firstOffset, lineage, file.getSize());
        segment.syncedOffset = segment.lastOffset;
        return segment;
    }

    /**
     * Replays a segment's blocks and cuts the file after the last valid one. Damaged bytes go to quarantine, and are
     * reported to {@code damageListener}.
     *
     * @throws CorruptSegmentException if the checkpoint is damaged
     */
    static ActiveSegment recover(
            SegmentDirectory directory, long firstOffset, Consumer<CorruptSegmentException> damageListener) {
        StoredRecord checkpoint = directory.readRecord(firstOffset, 0);
        Lineage lineage = Lineage.restoreLineage(checkpoint.decodeContent().getCheckpoint());
        SegmentFile file = directory.openSegment(firstOffset);
        var segment = new ActiveSegment(directory, file, firstOffset, lineage, checkpoint.endPosition());
        long position = checkpoint.endPosition();
        try {
            while (position < file.getSize()) {
                StoredRecord record = file.readRecord(position);
                if (!record.decodeContent().hasBlock()) {
                    break;
                }
                if (record.decodeContent().getBlock().getFirstOffset() != segment.lastOffset + 1) {
                    throw new CorruptSegmentException(firstOffset, position);
                }
                segment.indexBlock(position, List.of(record.toBatch()));
                position = record.endPosition();
            }
        } catch (CorruptSegmentException exception) {
            damageListener.accept(exception);
            directory.quarantineBytes(firstOffset, position, file.readBytes(position, file.getSize() - position));
        }
        file.truncate(position);
        segment.rewriteUnsyncedBlocks();
        segment.sync();
        return segment;
    }

    /**
     * A failed sync marks its pages clean, so they can be read although they are not on the disk. {@link #appendBlock}
     * leaves fewer than {@link #MAX_SYNC_BYTES} unsynced before any block.
     */
    private void rewriteUnsyncedBlocks() {
        if (!blockPositions.isEmpty()) {
            file.rewriteFrom(Math.max(checkpointBytes, blockPositions.topLong() - MAX_SYNC_BYTES));
        }
    }

    /** Appends {@code parts}, which are consecutive, as one block. */
    void appendBlock(List<EventBatch> parts) {
        ByteString events = ByteString.EMPTY;
        int eventCount = 0;
        for (EventBatch part : parts) {
            events = events.concat(part.getBlock());
            eventCount += part.getEventCount();
        }
        EventBlock compressed = parts.size() == 1 ? parts.getFirst().getCompressedBlock() : null;
        var block = compressed == null ? EventBlock.newBuilder().setEvents(events) : compressed.toBuilder();
        block.setFirstOffset(lastOffset + 1).setEventCount(eventCount);
        indexBlock(file.appendRecord(SegmentRecord.newBuilder().setBlock(block)), parts);
        if (file.getSize() - syncedBytes >= MAX_SYNC_BYTES) {
            sync();
        }
    }

    /** Makes the appended blocks readable. */
    void finishAppend() {
        file.flush();
        if (file.getSize() - syncedBytes >= USUAL_SYNC_BYTES) {
            sync();
        }
    }

    boolean isFull(long segmentBytes) {
        return lastOffset >= firstOffset
                && file.getSize()
                        >= Math.max(
                                segmentBytes,
                                Math.min(SEGMENT_TO_CHECKPOINT_RATIO * checkpointBytes, MAX_SEGMENT_BYTES));
    }

    void sync() {
        file.sync();
        syncedOffset = lastOffset;
        syncedBytes = file.getSize();
    }

    void syncAndClose() {
        sync();
        file.close();
    }

    /** Durably appends the indexes, and closes the file. */
    SealedSegment seal() {
        var summary = SegmentSummary.newBuilder()
                .setLastOffset(lastOffset)
                .setIndexesRelatedCalls(true)
                .addAllBlockFirstOffsets(blockFirstOffsets)
                .addAllBlockPositions(blockPositions);
        long[] entries = callIndex.copySortedEntries();
        summary.addAllCallFilterWords(CallFilter.createWords(entries));
        for (int start = 0; start < entries.length; start += INDEX_PAGE_ENTRIES) {
            var page = IndexPage.newBuilder();
            for (int index = start; index < Math.min(start + INDEX_PAGE_ENTRIES, entries.length); index++) {
                page.addEntries(entries[index]);
            }
            summary.addPageFirstEntries(entries[start])
                    .addPagePositions(
                            file.appendRecord(SegmentRecord.newBuilder().setIndexPage(page)));
        }
        summary.setLineagePosition(
                file.appendRecord(SegmentRecord.newBuilder().setLineage(lineage.captureSegmentEdges())));
        summary.setClosedCallsPosition(
                file.appendRecord(SegmentRecord.newBuilder().setClosedCalls(closedCalls)));
        // Recovery trusts the records before a valid summary, so they must be durable first.
        file.sync();
        file.appendTrailer(SegmentRecord.newBuilder().setSummary(summary));
        syncAndClose();
        return new SealedSegment(directory, firstOffset, file.getSize(), summary.build());
    }

    Lineage getLineage() {
        return lineage;
    }

    long getSyncedOffset() {
        return syncedOffset;
    }

    long getSize() {
        return file.getSize();
    }

    @Override
    public long getFirstOffset() {
        return firstOffset;
    }

    @Override
    public long getLastOffset() {
        return lastOffset;
    }

    @Override
    public List<Long> getBlockFirstOffsets() {
        return blockFirstOffsets;
    }

    @Override
    public long getBlockPosition(int blockNumber) {
        return blockPositions.getLong(blockNumber);
    }

    @Override
    public EventBatch readBlock(int blockNumber) {
        return file.readRecord(getBlockPosition(blockNumber)).toBatch();
    }

    @Override
    public Function<SegmentFile, ClosedCalls> captureClosedCalls() {
        ClosedCalls captured = closedCalls.build();
        return _ -> captured;
    }

    @Override
    public IntSortedSet findBlocks(Collection<String> callIds, int firstBlockNumber) {
        IntSortedSet blockNumbers = new IntAVLTreeSet();
        callIndex.collectBlocks(callIds, firstBlockNumber, blockNumbers);
        return blockNumbers;
    }

    @Override
    public boolean indexesRelatedCalls() {
        return true;
    }

    @Override
    public LineageState readLineage() {
        return lineage.captureEdges();
    }

    /** Keeps every edge out of the next segment. No call may be live. */
    void endAllLineages() {
        lineage.endAllCalls();
    }

    private void addClosedCall(long callKey) {
        closedCalls.addCallKeys(callKey).addOffsets(lastOffset);
    }

    private void indexBlock(long position, List<EventBatch> parts) {
        blockFirstOffsets.add(lastOffset + 1);
        blockPositions.add(position);
        parts.forEach(this::indexEvents);
    }

    private void indexEvents(EventBatch events) {

        int blockNumber = blockPositions.size() - 1;
        for (int index = 0; index < events.getEventCount(); index++) {
            EventHeader event = events.readHeader(index);
            lineage.recordTime(event.readTimeMicros());
            lastOffset++;
            List<WireRelatedCall> sources = event.isJoin() || event.isSplit() ? lineage.applyEdge(event) : List.of();
            if (event.isEnd()) {
                lineage.applyEnd(event.getCallKey());
            } else if (event.isHangup()) {
                lineage.applyHangup(event);
            }
            callIndex.addCall(event.getCallIdHash(), blockNumber);
            if (event.isSplit()) {
                event.readTargets()
                        .forEach(target -> callIndex.addCall(EventHeader.hashCallId(target.getCallId()), blockNumber));
            } else if (event.isCorrection()) {
                callIndex.addCall(EventHeader.hashCallId(event.readSourceCallId()), blockNumber);
            }
            if (event.getLiveSequence() == 0) {
                addClosedCall(event.getCallKey());
            } else if (event.isJoin()) {
                for (WireRelatedCall source : sources) {
                    callIndex.addCall(EventHeader.hashCallId(source.getCallId()), blockNumber);
                    addClosedCall(source.getCallKey());
                }
            }
        }
    }
}
