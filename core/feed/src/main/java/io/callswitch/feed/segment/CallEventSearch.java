package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.WireRelatedCall;
import io.callswitch.protocol.ProblemException;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the events of one call through the segments' indexes. */
public final class CallEventSearch {
    private final SegmentLog log;
    private final List<Segment> segments;
    private final long afterOffset;

    /** Creates queries that see only the offsets above {@code afterOffset}. */
    public CallEventSearch(SegmentLog log, long afterOffset) {
        this.log = log;
        segments = log.getSegmentsAfter(afterOffset);
        this.afterOffset = afterOffset;
    }

    /** Returns the highest offset through which no event can match a filter that follows {@code callIds}, by the indexes alone. */
    public long findUnrelatedOffset(Set<String> callIds) {
        log.getBackfill().requireEventsAfter(afterOffset);
        if (afterOffset < log.getFirstOffset() - 1) {
            return afterOffset;
        }
        for (Segment segment : segments) {
            long startOffset = Math.max(afterOffset, segment.getFirstOffset() - 1);
            if (!segment.indexesRelatedCalls()) {
                return startOffset;
            }
            List<Long> firstOffsets = segment.getBlockFirstOffsets();
            IntSortedSet blockNumbers =
                    segment.findBlocks(callIds, Segment.findFloorIndex(firstOffsets, startOffset + 1));
            if (!blockNumbers.isEmpty()) {
                return Math.max(startOffset, firstOffsets.get(blockNumbers.firstInt()) - 1);
            }
        }
        return Math.max(afterOffset, log.getLastOffset());
    }

    public JournalPage readJournal(String callId, long afterSequence, int maxEvents) {
        JournalPage page = searchJournal(callId, afterSequence, maxEvents);
        if (page.truncated()) {
            log.getBackfill().requireEventsAfter(afterOffset);
        }
        return page;
    }

    private JournalPage searchJournal(String callId, long afterSequence, int maxEvents) {
        List<JournalPage.Entry> entries = new ArrayList<>();
        byte[] encodedCallId = callId.getBytes(StandardCharsets.UTF_8);
        List<String> successors = List.of();
        String tenant = null;
        long byteCount = 0;
        long lastSequence = afterSequence;
        long lastEntrySequence = afterSequence;
        for (BlockAddress address : findJournalBlocks(callId, afterSequence)) {
            EventBatch block = address.readBlock().sliceAfter(afterOffset);
            for (int index = 0; index < block.getEventCount(); index++) {
                EventHeader header = block.readHeader(index);
                for (WireRelatedCall source : header.readSources()) {
                    if (source.getCallId().equals(callId)) {
                        tenant = header.readTenant();
                        lastSequence = Math.max(lastSequence, source.getLastSequence());
                        successors = header.readTargets().stream()
                                .map(WireRelatedCall::getCallId)
                                .toList();
                    }
                }
                if (!header.hasCallId(encodedCallId)) {
                    continue;
                }
                tenant = tenant != null ? tenant : header.readTenant();
                if (header.getSequence() > afterSequence) {
                    if (entries.size() == maxEvents || byteCount >= JournalPage.MAX_BYTES) {
                        return new JournalPage(
                                List.copyOf(entries),
                                true,
                                lastEntrySequence - afterSequence > entries.size(),
                                List.of(),
                                tenant);
                    }
                    lastSequence = header.getSequence();
                    lastEntrySequence = lastSequence;
                    byteCount += block.getEvent(index).size();
                    entries.add(new JournalPage.Entry(
                            block.getFirstOffset() + index, Messages.copyField(block.getEvent(index))));
                }
            }
        }
        if (tenant == null) {
            log.getBackfill().requireEventsAfter(afterOffset);
            throw new ProblemException(JournalPage.createNotFound(callId));
        }
        return new JournalPage(
                List.copyOf(entries), false, lastSequence - afterSequence > entries.size(), successors, tenant);
    }

    /** Returns the call's blocks, oldest first, from one that begins at or before the first requested sequence. */
    private List<BlockAddress> findJournalBlocks(String callId, long afterSequence) {
        List<BlockAddress> blocks = new ArrayList<>();
        for (Segment segment : segments.reversed()) {
            List<BlockAddress> segmentBlocks = segment.findBlocks(List.of(callId), 0)
                    .intStream()
                    .mapToObj(number -> new BlockAddress(segment, number))
                    .toList();
            blocks.addAll(0, segmentBlocks);
            if (!segmentBlocks.isEmpty() && canStartAt(blocks.getFirst(), callId, afterSequence)) {
                break;
            }
        }
        int low = 0;
        int high = blocks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (canStartAt(blocks.get(middle), callId, afterSequence)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return blocks.subList(low, blocks.size());
    }

    /** Returns true only if no earlier block holds an event of the call after {@code afterSequence}. */
    private static boolean canStartAt(BlockAddress address, String callId, long afterSequence) {
        byte[] encodedCallId = callId.getBytes(StandardCharsets.UTF_8);
        EventBatch block = address.readBlock();
        for (int index = 0; index < block.getEventCount(); index++) {
            EventHeader header = block.readHeader(index);
            if (header.hasCallId(encodedCallId)
                    && !header.isResynchronization()
                    && header.getSequence() - 1 <= afterSequence) {
                return true;
            }
        }
        return false;
    }

    private record BlockAddress(Segment segment, int blockNumber) {
        EventBatch readBlock() {
            return segment.readBlock(blockNumber);
        }
    }
}
