package io.callswitch.delivery.page;

import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.delivery.filter.IndexedField;
import io.callswitch.feed.EventBatch;
import java.util.List;

/**
 * A page that keeps its events encoded, with their signatures, and renders only its readers' candidates. Rendered events
 * are dozens of objects each, so a large cache of them would lengthen every garbage collection.
 */
public final class CompactPage extends EventPage {
    /** Rendering an event costs about as much as matching this many. */
    private static final int MATCHES_PER_RENDERING = 8;

    private static final List<IndexedField> FIELDS = List.of(IndexedField.values());

    private final long[][] signatures;
    private final RenderedEventCache renderedEvents;

    public CompactPage(EventBatch batch, RenderedEventCache renderedEvents) {
        super(batch);
        this.renderedEvents = renderedEvents;
        signatures = new long[FIELDS.size()][getEventCount()];
    }

    /** {@inheritDoc} It must have finished before the page is scanned. */
    @Override
    public void prepare() {
        for (int index = 0; index < getEventCount(); index++) {
            FilterKeys event = FilterKeys.fromEvent(getEncodedEvent(index));
            for (int fieldIndex = 0; fieldIndex < FIELDS.size(); fieldIndex++) {
                signatures[fieldIndex][index] = FIELDS.get(fieldIndex).computeSignature(event);
            }
        }
    }

    @Override
    FeedEvent getEvent(int index, ScanBudget budget) {
        FeedEvent event = renderedEvents.findEvent(getFirstOffset() + index);
        if (event == null) {
            budget.chargeScan(MATCHES_PER_RENDERING, 0);
            event = renderedEvents.renderEvent(this, index);
        }
        return event;
    }

    @Override
    long[] getSignatures(IndexedField field, ScanBudget budget) {
        return signatures[FIELDS.indexOf(field)];
    }
}
