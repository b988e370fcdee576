package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Tenants;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Finds the offsets of calls' events through given sequences. It runs in steps, each within one segment, so that the
 * store's other tasks run in between.
 */
public final class OffsetSearch {
    static final int BLOCKS_PER_STEP = 64;

    private final String tenant;
    private final Map<String, Long> sequences;
    private final Predicate<ByteString> eventFilter;
    private final int maxOffsets;
    private final LongList offsets = new LongArrayList();
    private final Map<String, Long> lastSequences = new HashMap<>();
    private final Queue<OffsetRange> unreadBlocks = new ArrayDeque<>();

    /** The indexes are searched up to this offset. */
    private long searchedOffset;

    private boolean reachedEnd;

    private record OffsetRange(long afterOffset, long lastOffset) {}

    /** Searches after {@code afterOffset} for the encoded events that {@code eventFilter} accepts. A call that {@code tenant} may not access has none. */
    public OffsetSearch(
            String tenant,
            Map<String, Long> sequences,
            long afterOffset,
            Predicate<ByteString> eventFilter,
            int maxOffsets) {
        this.sequences = new LinkedHashMap<>(sequences);
        this.tenant = tenant;
        this.searchedOffset = afterOffset;
        this.eventFilter = eventFilter;
        this.maxOffsets = maxOffsets;
    }

    /** Returns the ascending offsets after the last step, and nothing before. Throws a {@link ProblemException} for an invalid request. */
    public Optional<LongList> runStep(SegmentLog log) {
        long readOffset =
                unreadBlocks.isEmpty() ? searchedOffset : unreadBlocks.element().afterOffset();
        log.getBackfill().requireEventsAfter(readOffset);
        if (readOffset < log.getFirstOffset() - 1) {
            // Retention has deleted unread events since the previous step. They may have held any later sequence.
            lastSequences.clear();
            unreadBlocks.clear();
        }
        if (unreadBlocks.isEmpty()) {
            searchNextIndex(log);
        }
        for (int count = 0; count < BLOCKS_PER_STEP && !unreadBlocks.isEmpty() && !sequences.isEmpty(); count++) {
            OffsetRange block = unreadBlocks.remove();
            collectOffsets(log.readEvents(block.afterOffset(), block.lastOffset(), Integer.MAX_VALUE));
        }
        if (!sequences.isEmpty() && !(reachedEnd && unreadBlocks.isEmpty())) {
            return Optional.empty();
        }
        sequences.forEach(this::requireReached);
        return Optional.of(offsets);
    }

    private void searchNextIndex(SegmentLog log) {
        long afterOffset = Math.clamp(searchedOffset, log.getFirstOffset() - 1, log.getLastOffset());
        Segment segment = log.getSegmentsAfter(afterOffset).getFirst();
        List<Long> firstOffsets = segment.getBlockFirstOffsets();
        searchedOffset = segment.getLastOffset();
        reachedEnd = searchedOffset == log.getLastOffset();
        if (afterOffset < searchedOffset) {
            for (int number :
                    segment.findBlocks(sequences.keySet(), Segment.findFloorIndex(firstOffsets, afterOffset + 1))) {
                unreadBlocks.add(new OffsetRange(
                        Math.max(afterOffset, firstOffsets.get(number) - 1),
                        number + 1 < firstOffsets.size() ? firstOffsets.get(number + 1) - 1 : searchedOffset));
            }
        }
    }

    private void collectOffsets(EventBatch block) {
        for (int index = 0; index < block.getEventCount(); index++) {
            EventHeader header = block.readHeader(index);
            Long throughSequence = sequences.get(header.getCallId());
            if (throughSequence == null || !Tenants.canAccess(tenant, header.readTenant())) {
                continue;
            }
            lastSequences.merge(
                    header.getCallId(), Math.max(header.getSequence(), header.getLiveSequence()), Math::max);
            if (header.getSequence() <= throughSequence) {
                if (eventFilter.test(block.getEvent(index))) {
                    offsets.add(block.getFirstOffset() + index);
                }
            } else if (throughSequence > 0) {
                // Sequence 0 acknowledges a resynchronization, which may follow any event.
                sequences.remove(header.getCallId());
            }
        }
        if (offsets.size() > maxOffsets) {
            throw new ProblemException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The acknowledgment covers more than " + maxOffsets + " matching events");
        }
    }

    private void requireReached(String callId, long sequence) {
        if (lastSequences.getOrDefault(callId, sequence) < sequence) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST,
                    "Call '" + callId + "' has reached sequence " + lastSequences.get(callId) + " in the feed, not "
                            + sequence);
        }
    }
}
