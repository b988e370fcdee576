package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** Passes the events and the progress of a {@link ResumingStream}'s connections to its sink, each event once. Confined to one event loop. */
final class StreamReceiver {
    private final boolean handlesInPlace;
    private final ConsumerListener listener;
    private final ResumingStream.Sink sink;
    private final List<Event> borrowedEvents = new ArrayList<>();
    private final UnmatchedRange unmatchedRange = new UnmatchedRange();
    /** The position of the present connection, which is below {@code receivedOffset} if it started at the cursor. */
    private long connectionOffset;

    private long receivedOffset;

    StreamReceiver(ConsumerOptions options, ConsumerListener listener, ResumingStream.Sink sink) {
        handlesInPlace = options.handlesInPlace();
        receivedOffset = options.afterOffset();
        this.listener = listener;
        this.sink = sink;
    }

    UnmatchedRange getUnmatchedRange() {
        return unmatchedRange;
    }

    /** Returns the offset through which every matching event was received. */
    long getReceivedOffset() {
        return receivedOffset;
    }

    void setReceivedOffset(long offset) {
        receivedOffset = offset;
    }

    long getConnectionOffset() {
        return connectionOffset;
    }

    /** Returns the offset to request. Resuming after the received events lets the gateway translate or refuse their offsets after a recovery. */
    long startConnection(boolean resumesAtCursor) {
        connectionOffset = resumesAtCursor ? EventConsumer.UNKNOWN_OFFSET : receivedOffset;
        return connectionOffset;
    }

    Event createEvent(byte[] bytes, int start, int end) {
        if (!handlesInPlace) {
            return Event.fromJson(Arrays.copyOfRange(bytes, start, end));
        }
        Event event = Event.borrowJson(bytes, start, end);
        borrowedEvents.add(event);
        return event;
    }

    /** Returns whether {@code event}, which is after the connection's offset, was new to the sink. */
    boolean addEvent(Event event) {
        connectionOffset = event.getOffset();
        if (connectionOffset <= receivedOffset) {
            return false;
        }
        // If the sink throws, the next connection must not skip the event.
        sink.onEvent(event);
        receivedOffset = connectionOffset;
        return true;
    }

    /** Ends the events' use of the connection's buffer. */
    void releaseEvents() {
        if (borrowedEvents.isEmpty()) {
            return;
        }
        try {
            sink.onReadComplete();
        } finally {
            long handledOffset = sink.getHandledOffset();
            for (Event event : borrowedEvents) {
                event.endLoan(/* keepJson= */ event.getOffset() > handledOffset);
            }
            borrowedEvents.clear();
        }
    }

    void handleHeartbeat(JsonNode message) {
        long scannedOffset = message.path("scanned_offset").asLong(0);
        unmatchedRange.addHeartbeat(
                scannedOffset, message.path("unmatched_event_count").asLong(0));
        skipThrough(scannedOffset);
        sink.onReadComplete();
        if (sink.getHandledOffset() == receivedOffset && connectionOffset == receivedOffset) {
            listener.onCaughtUp(scannedOffset);
        }
    }

    void handleAckRequest(JsonNode message) {
        long throughOffset = message.path("through_offset").asLong();
        skipThrough(throughOffset);
        sink.onAckRequested(throughOffset, readCallIds(message));
    }

    void handleBarriers(JsonNode message) {
        sink.onBarriers(
                new HashSet<>(readCallIds(message)),
                message.path("complete_offset").asLong());
    }

    void skipThrough(long offset) {
        connectionOffset = Math.max(connectionOffset, offset);
        receivedOffset = Math.max(receivedOffset, connectionOffset);
    }

    private static List<String> readCallIds(JsonNode message) {
        return message.path("call_ids").valueStream().map(JsonNode::asString).toList();
    }
}
