package io.callswitch.delivery.partition;

import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCalls;
import it.unimi.dsi.fastutil.longs.Long2LongArrayMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the last offset of each source of a loop's live joins and splits. With no filter {@link Barriers} needs no other event, so all unfiltered
 * causal subscriptions, of any tenant, share this work, and their own cost follows joins instead of events.
 */
final class LiveJoins {
    private final Long2LongMap lastOffsetsByCall = new Long2LongOpenHashMap();
    private final long startOffset;
    private long endOffset;

    /** The join or split at {@code offset}. A source with no event after the start offset has the last offset 0. */
    record Succession(long offset, String tenant, PageCalls.Succession calls, Long2LongMap lastOffsetsBySource) {}

    LiveJoins(long startOffset) {
        this.startOffset = startOffset;
        endOffset = startOffset;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Adds the page that follows the end offset. */
    List<Succession> addPage(EventPage page) {
        List<Succession> successions = new ArrayList<>(0);
        PageCalls calls = page.getCalls();
        for (int index = 0; index < page.getEventCount(); index++) {
            long callKey = calls.getCallKey(index);
            lastOffsetsByCall.put(callKey, ++endOffset);
            PageCalls.Succession succession = calls.findSuccession(index);
            if (succession != null) {
                Long2LongMap lastOffsetsBySource = new Long2LongArrayMap();
                for (long sourceKey : succession.sourceKeys()) {
                    lastOffsetsBySource.put(sourceKey, lastOffsetsByCall.remove(sourceKey));
                }
                if (!succession.targetKeys().isEmpty()) {
                    successions.add(new Succession(
                            endOffset, page.getEvent(index).getKeys().tenant(), succession, lastOffsetsBySource));
                }
            }
        }
        return successions;
    }
}
