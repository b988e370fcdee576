package io.callswitch.delivery;

import com.google.protobuf.ByteString;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One or more consecutive events, which are decoded once, by the first thread that needs them. */
final class EventPage {
    private final EventBatch batch;
    private final long byteCount;
    private final boolean rendersJson;
    private final Map<IndexedField, long[]> signaturesByField = new ConcurrentHashMap<>();
    private volatile @Nullable List<FeedEvent> events;

    /** {@code rendersJson} renders every event while decoding, which a page that several loops share needs. */
    EventPage(EventBatch batch, boolean rendersJson) {
        this.batch = batch;
        this.byteCount = batch.countBytes();
        this.rendersJson = rendersJson;
    }

    long getFirstOffset() {
        return batch.firstOffset();
    }

    long getLastOffset() {
        return batch.getLastOffset();
    }

    long getByteCount() {
        return byteCount;
    }

    boolean containsOffset(long offset) {
        return offset >= getFirstOffset() && offset <= getLastOffset();
    }

    List<FeedEvent> getEvents() {
        List<FeedEvent> decoded = events;
        return decoded != null ? decoded : decodeEvents();
    }

    /**
     * Passes the matching events after {@code afterOffset} to {@code receiver}, until it declines one, {@code budget} is
     * spent, or {@code limitOffset} or the end of the page is reached. Returns the last offset that was passed.
     */
    long scanEvents(
            long afterOffset,
            long limitOffset,
            EventMatcher matcher,
            ScanBudget budget,
            Predicate<FeedEvent> receiver) {
        List<FeedEvent> decoded = getEvents();
        long[] signatures =
                signaturesByField.computeIfAbsent(matcher.getIndexedField(), field -> computeSignatures(field, budget));
        int index = (int) (afterOffset + 1 - getFirstOffset());
        int endIndex = (int) (Math.min(limitOffset, getLastOffset()) + 1 - getFirstOffset());
        do {
            int startIndex = index;
            while (index < endIndex && !matcher.isCandidate(signatures[index])) {
                index++;
            }
            budget.chargeScan(1, index - startIndex);
            if (index < endIndex) {
                FeedEvent event = decoded.get(index);
                matcher.followEvent(event.getEvent());
                if (matcher.matchesEvent(event.getEvent()) && !receiver.test(event)) {
                    break;
                }
                index++;
            }
        } while (index < endIndex && !budget.isSpent());
        return getFirstOffset() + index - 1;
    }

    private long[] computeSignatures(IndexedField field, ScanBudget budget) {
        budget.chargeScan(getEvents().size(), 0);
        return getEvents().stream()
                .mapToLong(event -> field.computeSignature(event.getEvent()))
                .toArray();
    }

    private synchronized List<FeedEvent> decodeEvents() {
        List<FeedEvent> decoded = events;
        if (decoded == null) {
            decoded = new ArrayList<>(batch.events().size());
            for (ByteString encoded : batch.events()) {
                FeedEvent event = FeedEvent.decode(batch.firstOffset() + decoded.size(), encoded);
                if (rendersJson) {
                    event.getJson();
                }
                decoded.add(event);
            }
            events = decoded;
        }
        return decoded;
    }
}
