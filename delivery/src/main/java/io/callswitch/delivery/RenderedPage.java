package io.callswitch.delivery;

import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.feed.EventBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A page whose events are all decoded and rendered once, by the first thread that needs them. Thread-safe. */
final class RenderedPage extends EventPage {
    private final Map<IndexedField, long[]> signaturesByField = new ConcurrentHashMap<>();
    private volatile @Nullable List<FeedEvent> events;

    RenderedPage(EventBatch batch) {
        super(batch);
    }

    List<FeedEvent> getEvents() {
        List<FeedEvent> rendered = events;
        return rendered != null ? rendered : renderEvents();
    }

    @Override
    void prepare() {
        signaturesByField.computeIfAbsent(IndexedField.TYPE, this::computeSignatures);
    }

    @Override
    FeedEvent getEvent(int index, ScanBudget budget) {
        return getEvents().get(index);
    }

    @Override
    long[] getSignatures(IndexedField field, ScanBudget budget) {
        return signaturesByField.computeIfAbsent(field, _ -> {
            budget.chargeScan(getEventCount(), 0);
            return computeSignatures(field);
        });
    }

    private long[] computeSignatures(IndexedField field) {
        return getEvents().stream()
                .mapToLong(event -> field.computeSignature(event.getKeys()))
                .toArray();
    }

    private synchronized List<FeedEvent> renderEvents() {
        List<FeedEvent> rendered = events;
        if (rendered == null) {
            rendered = new ArrayList<>(getEventCount());
            var renderer = new EventJson();
            for (int index = 0; index < getEventCount(); index++) {
                rendered.add(decodeEvent(index, renderer));
            }
            events = rendered;
        }
        return rendered;
    }
}
