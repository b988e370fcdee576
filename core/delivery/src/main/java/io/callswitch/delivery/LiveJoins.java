package io.callswitch.delivery;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the last offset of each source of a loop's live joins. With no filter that offset is the join's only dependency, so all unfiltered
 * causal subscriptions share this work, and their own cost follows joins instead of events.
 */
final class LiveJoins {
    private final Long2LongMap lastOffsetsByCall = new Long2LongOpenHashMap();
    private final long startOffset;
    private long endOffset;

    /** One source of the join at {@code offset}. {@code sourceOffset} is 0 if the source has no event after the start offset. */
    record Source(long offset, long callKey, long sourceKey, long sourceOffset) {}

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
    List<Source> addPage(EventPage page) {
        List<Source> sources = new ArrayList<>(0);
        PageCalls calls = page.getCalls();
        for (int index = 0; index < page.getEventCount(); index++) {
            long callKey = calls.getCallKey(index);
            lastOffsetsByCall.put(callKey, ++endOffset);
            PageCalls.Succession succession = calls.findSuccession(index);
            if (succession != null) {
                for (long sourceKey : succession.sourceKeys()) {
                    long sourceOffset = lastOffsetsByCall.remove(sourceKey);
                    if (sourceKey != callKey) {
                        sources.add(new Source(endOffset, callKey, sourceKey, sourceOffset));
                    }
                }
            }
        }
        return sources;
    }
}
