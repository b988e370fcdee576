package io.callswitch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Calls;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.runtime.Messages;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Predicate;

/** Summarizes one candidate from its events, and compares their exact values and times with a query. */
final class CallMatcher {
    final CallPosition position;
    CallSummary summary = new CallSummary();
    private final CallQuery query;
    private final Map<SearchField, Predicate<String>> missingValues = new EnumMap<>(SearchField.class);
    private final EventScanner scanner = new EventScanner((field, array, start, end) -> {
        Predicate<String> matcher = missingValues.get(field);
        if (matcher != null && matcher.test(new String(array, start, end - start, UTF_8))) {
            missingValues.remove(field);
        }
    });

    CallMatcher(CallQuery query, CallPosition position) {
        this.query = query;
        this.position = position;
        requireAllValues();
    }

    /** Forgets the events that were applied. */
    void discardEvents() {
        summary = new CallSummary();
        requireAllValues();
    }

    private void requireAllValues() {
        query.values().forEach((field, value) -> missingValues.put(field, field.createMatcher(value)));
    }

    /** Applies the event of {@code batch} at {@code offset}. */
    void applyEvent(EventBatch batch, long offset) {
        int index = (int) (offset - batch.getFirstOffset());
        Event event = Messages.parseMessage(Event.parser(), batch.getEvent(index));
        boolean superseding = event.getType() == EventType.CALL_JOINED && offset != position.startOffset();
        summary.applyEvent(event, superseding);
        if (!superseding && !missingValues.isEmpty()) {
            visitValues(EventScanner.getArray(batch), batch.getPrefixPosition(index));
        }
    }

    /** Returns an event, after its length, with the parts of {@code call} that a search reads. */
    static byte[] encodeState(CallState call) {
        Event event = Event.newBuilder()
                .setCallId(call.getCallId())
                .setInteractionId(call.getInteractionId())
                .setTenant(call.getTenant())
                .setQueue(call.getQueue())
                .addAllAgentIds(Calls.getAgentIds(call))
                .setCall(call.toBuilder().clearAttributes().clearPlaybacks())
                .build();
        var output = new ByteArrayOutputStream();
        try {
            event.writeDelimitedTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return output.toByteArray();
    }

    /** Applies the values of an {@link #encodeState encoded state}, and returns how many of those of the query it has. */
    int matchStateValues(byte[] state) {
        visitValues(state, 0);
        return query.values().size() - missingValues.size();
    }

    /** Starts the summary of a truncated call from its {@link #encodeState encoded state}. */
    void applyState(byte[] state) {
        visitValues(state, 0);
        summary.applyState(
                Messages.parseMessage(Event.parser(), ByteString.copyFrom(state).substring(Wire.skipVarint(state, 0))));
    }

    private void visitValues(byte[] block, int prefixPosition) {
        scanner.readHeader(block, prefixPosition);
        scanner.visitValues();
    }

    boolean matchesQuery() {
        long startMicros = summary.getStart().timeMicros();
        return !summary.getCallId().isEmpty()
                && Tenants.canAccess(query.tenant(), summary.getTenant())
                && missingValues.isEmpty()
                && (!query.hasTimeRange()
                        || (startMicros != 0 && startMicros >= query.fromMicros() && startMicros < query.toMicros()));
    }
}
