package io.callswitch.delivery.page;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.delivery.filter.PageSummary;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One or more consecutive events, in a form that filters can scan. */
public abstract sealed class EventPage permits RenderedPage, CompactPage {
    private final EventBatch batch;
    private final Map<IndexedField, PageSummary> summariesByField = new ConcurrentHashMap<>();

    private volatile @Nullable PageCalls calls;

    EventPage(EventBatch batch) {
        this.batch = batch;
    }

    /** Does the page's expensive work now, so that a worker can do it instead of a delivery loop. */
    public abstract void prepare();

    abstract FeedEvent getEvent(int index, ScanBudget budget);

    abstract long[] getSignatures(IndexedField field, ScanBudget budget);

    /** Returns the indexes of the events that {@code matcher} matches, if {@link #prepare} has found them. */
    @Nullable
    IntList findPreparedMatches(EventMatcher matcher) {
        return null;
    }

    public final long getFirstOffset() {
        return batch.getFirstOffset();
    }

    public final long getLastOffset() {
        return batch.getLastOffset();
    }

    public final int getEventCount() {
        return batch.getEventCount();
    }

    public final long getByteCount() {
        return batch.countBytes();
    }

    public final boolean containsOffset(long offset) {
        return offset >= getFirstOffset() && offset <= getLastOffset();
    }

    /** Threads may race to compute the result. */
    public final PageCalls getCalls() {
        PageCalls result = calls;
        if (result == null) {
            result = new PageCalls(this);
            calls = result;
        }
        return result;
    }

    public final WireMessage getEncodedEvent(int index) {
        return batch.wrapEvent(index, EventJson.MAX_FIELD_NUMBER);
    }

    /**
     * Passes the matching events of {@code partition} after {@code afterOffset} to {@code receiver}, until it declines one, {@code budget} is
     * spent, or {@code limitOffset} or the end of the page is reached. Returns the last offset that was passed.
     */
    public final long scanEvents(
            long afterOffset,
            long limitOffset,
            EventMatcher matcher,
            Partition partition,
            ScanBudget budget,
            Predicate<FeedEvent> receiver) {

        int index = (int) (afterOffset + 1 - getFirstOffset());
        int endIndex = (int) (Math.min(limitOffset, getLastOffset()) + 1 - getFirstOffset());
        IntList matches = findPreparedMatches(matcher);
        if (matches != null) {
            return getFirstOffset() + passMatches(matches, index, endIndex, partition, budget, receiver) - 1;
        }
        long[] signatures =
                matcher.matchesAll() ? new long[getEventCount()] : getSignatures(matcher.getIndexedField(), budget);
        if (!matcher.matchesAll()
                && !matcher.mayHaveCandidate(summariesByField.computeIfAbsent(
                        matcher.getIndexedField(), _ -> new PageSummary(signatures)))) {
            index = Math.max(index, endIndex);
        }
        do {
            int startIndex = index;
            while (index < endIndex
                    && !(matcher.isCandidate(signatures[index])
                            && (matcher.followsLineage() || isInPartition(index, partition)))) {
                index++;
            }
            budget.chargeScan(1, index - startIndex);
            if (index < endIndex) {
                FeedEvent event = getEvent(index, budget);
                matcher.followEvent(event.getKeys());
                if (matcher.matchesEvent(event.getKeys()) && isInPartition(index, partition) && !receiver.test(event)) {
                    break;
                }
                index++;
            }
        } while (index < endIndex && !budget.isSpent());
        return getFirstOffset() + index - 1;
    }

    /** Returns the index of the first event that was not passed. */
    private int passMatches(
            IntList matches,
            int startIndex,
            int endIndex,
            Partition partition,
            ScanBudget budget,
            Predicate<FeedEvent> receiver) {
        budget.chargeScan(1, matches.size());
        for (int position = 0; position < matches.size() && matches.getInt(position) < endIndex; position++) {
            int index = matches.getInt(position);
            if (index >= startIndex && isInPartition(index, partition) && !receiver.test(getEvent(index, budget))) {
                return index;
            }
        }
        return Math.max(startIndex, endIndex);
    }

    private boolean isInPartition(int index, Partition partition) {
        return partition.hasAllShards()
                || partition.containsShard(PageCalls.getShard(getCalls().getCallKey(index)));
    }
}
