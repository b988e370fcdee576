package io.callswitch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.runtime.Messages;
import java.util.EnumMap;
import java.util.Map;

/** Summarizes one candidate from its events, and compares their exact values and times with a query. */
final class CallMatcher {
    final long startOffset;
    CallSummary summary = new CallSummary();
    private final CallQuery query;
    private final Map<SearchField, String> missingValues = new EnumMap<>(SearchField.class);
    private final EventScanner scanner = new EventScanner((field, array, start, end) -> {
        if (missingValues.containsKey(field)) {
            missingValues.remove(field, field.normalizeValue(new String(array, start, end - start, UTF_8)));
        }
    });

    CallMatcher(CallQuery query, long startOffset) {
        this.query = query;
        this.startOffset = startOffset;
        requireAllValues();
    }

    /** Forgets the events that were applied. */
    void discardEvents() {
        summary = new CallSummary();
        requireAllValues();
    }

    private void requireAllValues() {
        query.values().forEach((field, value) -> missingValues.put(field, field.normalizeValue(value)));
    }

    /** Applies the event of {@code batch} at {@code offset}. */
    void applyEvent(EventBatch batch, long offset) {
        int index = (int) (offset - batch.getFirstOffset());
        Event event = Messages.parseMessage(Event.parser(), batch.getEvent(index));
        boolean superseding = event.getType() == EventType.CALL_JOINED && offset != startOffset;
        summary.applyEvent(event, superseding);
        if (!superseding && !missingValues.isEmpty()) {
            scanner.readHeader(EventScanner.getArray(batch), batch.getPrefixPosition(index));
            scanner.visitValues();
        }
    }

    boolean matchesQuery() {
        long startMicros = summary.getStart().timeMicros();
        return !summary.getCallId().isEmpty()
                && missingValues.isEmpty()
                && (!query.hasTimeRange()
                        || (startMicros != 0 && startMicros >= query.fromMicros() && startMicros < query.toMicros()));
    }
}
