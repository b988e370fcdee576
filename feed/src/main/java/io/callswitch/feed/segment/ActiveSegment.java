package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.EventKeys;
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

/** The segment that takes new events. Its indexes are in memory, and recovery rebuilds them from its blocks. */
final class ActiveSegment implements Segment {
    private static final int INDEX_PAGE_ENTRIES = 512;

    /** Checkpoints take at most one part in this many of the disk, however many calls are live. */
    private static final int SEGMENT_TO_CHECKPOINT_RATIO = 8;

    private static final long MAX_SEGMENT_BYTES = 1L << 30;

    /** One large sync would delay the write-ahead log's syncs on the same disk; see journal/event-store.md. */
    private static final long MAX_UNSYNCED_BYTES = 1 << 20;

    private final SegmentDirectory directory;
    private final SegmentFile file;
    private final long firstOffset;
    private final Projection projection;
    private final long checkpointBytes;
    private final LongArrayList blockFirstOffsets = new LongArrayList();
    private final LongArrayList blockPositions = new LongArrayList();
    private final CallIndex callIndex = new CallIndex();
    private long lastOffset;
    private long syncedOffset;
    private long syncedBytes;

    private ActiveSegment(
            SegmentDirectory directory,
            SegmentFile file,
            long firstOffset,
            Projection projection,
            long checkpointBytes) {
        this.directory = directory;
        this.file = file;
        this.firstOffset = firstOffset;
        this.projection = projection;
        this.checkpointBytes = checkpointBytes;
        lastOffset = firstOffset - 1;
    }

    /** Durably creates an empty segment. {@code projection} is the state before {@code firstOffset}. */
    static ActiveSegment create(SegmentDirectory directory, long firstOffset, Projection projection) {
        SegmentFile file = directory.createSegment(
                firstOffset, SegmentRecord.newBuilder().setCheckpoint(projection.startSegment(firstOffset)));
        var segment = new ActiveSegment(directory, file, firstOffset, projection, file.getSize());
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
        Projection projection = Projection.restore(checkpoint.content().getCheckpoint());
        SegmentFile file = directory.openSegment(firstOffset);
        var segment = new ActiveSegment(directory, file, firstOffset, projection, checkpoint.endPosition());
        long position = checkpoint.endPosition();
        try {
            while (position < file.getSize()) {
                StoredRecord record = file.readRecord(position);
                if (!record.content().hasBlock()) {
                    break;
                }
                if (record.content().getBlock().getFirstOffset() != segment.lastOffset + 1) {
                    throw new CorruptSegmentException(firstOffset, position);
                }
                segment.indexBlock(position, record.content().getBlock().getEventsList());
                position = record.endPosition();
            }
        } catch (CorruptSegmentException exception) {
            damageListener.accept(exception);
            directory.quarantineBytes(firstOffset, position, file.readBytes(position, file.getSize() - position));
        }
        file.truncate(position);
        segment.sync();
        return segment;
    }

    void appendBlock(List<ByteString> events) {
        var block = EventBlock.newBuilder().setFirstOffset(lastOffset + 1).addAllEvents(events);
        indexBlock(file.appendRecord(SegmentRecord.newBuilder().setBlock(block)), events);
        if (file.getSize() - syncedBytes >= MAX_UNSYNCED_BYTES) {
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
                .addAllBlockFirstOffsets(blockFirstOffsets)
                .addAllBlockPositions(blockPositions);
        long[] entries = callIndex.copySortedEntries();
        for (int start = 0; start < entries.length; start += INDEX_PAGE_ENTRIES) {
            var page = IndexPage.newBuilder();
            for (int index = start; index < Math.min(start + INDEX_PAGE_ENTRIES, entries.length); index++) {
                page.addEntries(entries[index]);
            }
            summary.addPageFirstEntries(entries[start])
                    .addPagePositions(
                            file.appendRecord(SegmentRecord.newBuilder().setIndexPage(page)));
        }
        summary.setLineagePosition(file.appendRecord(
                SegmentRecord.newBuilder().setLineage(LineageState.newBuilder().addAllEdges(readLineage()))));
        // Recovery trusts the records before a valid summary, so they must be durable first.
        file.sync();
        file.appendTrailer(SegmentRecord.newBuilder().setSummary(summary));
        syncAndClose();
        return new SealedSegment(directory, firstOffset, file.getSize(), summary.build());
    }

    Projection getProjection() {
        return projection;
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
    public EventBlock readBlock(int blockNumber) {
        return file.readRecord(blockPositions.getLong(blockNumber)).content().getBlock();
    }

    @Override
    public IntSortedSet findBlocks(Collection<String> callIds) {
        IntSortedSet blockNumbers = new IntAVLTreeSet();
        callIds.forEach(callId -> callIndex.collectBlocks(callId, blockNumbers));
        return blockNumbers;
    }

    @Override
    public List<LineageState.Edge> readLineage() {
        return projection.getLineageEdges();
    }

    private void indexBlock(long position, List<ByteString> events) {
        int blockNumber = blockPositions.size();
        blockFirstOffsets.add(lastOffset + 1);
        blockPositions.add(position);
        lastOffset += events.size();
        for (ByteString encoded : events) {
            EventKeys event = EventHeader.parseKeys(encoded);
            projection.applyEvent(event, encoded);
            callIndex.addCall(event.getCallId(), blockNumber);
            for (int index = 0; index < event.getSourcesCount(); index++) {
                callIndex.addCall(event.getSources(index).getCallId(), blockNumber);
            }
        }
    }
}
