package io.callswitch.simulation.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.json.EventJson;
import io.callswitch.checker.Checker;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.checker.EventFilter;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every event that any replica of the feed has applied. It is the checker's unfiltered consumer, which no fault or
 * retention can cut off, and it verifies that all replicas agree.
 */
public final class FeedHistory implements FeedListener {
    private final Checker checker;
    private final ConsumerRecorder recorder;
    private final List<ByteString> encodedEvents = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final LiveCalls liveCalls = new LiveCalls();
    private final List<Consumer<Event>> listeners = new ArrayList<>();

    private long startOffset;

    FeedHistory(Checker checker) {
        this.checker = checker;
        this.recorder = checker.addConsumer("feed", EventFilter.ALL, 0);
    }

    @Override
    public void onEvents(EventBatch batch) {
        long offset = batch.getFirstOffset();
        if (events.isEmpty()) {
            startOffset = offset - 1;
            checker.recordFeedStart(startOffset);
        }
        for (ByteString encoded : batch.getEvents()) {
            if (offset > getEndOffset()) {
                addEvent(offset, encoded);
            } else if (!encodedEvents.get((int) (offset - startOffset) - 1).equals(encoded)) {
                throw new AssertionError("Two replicas of the feed applied different events at offset " + offset);
            }
            offset++;
        }
    }

    /** Adds a listener, which runs inside a node and so must only record the event. */
    public void addListener(Consumer<Event> listener) {
        listeners.add(listener);
    }

    /** Returns a view of the events after {@link #getStartOffset}. */
    public List<Event> getEvents() {
        return Collections.unmodifiableList(events);
    }

    public List<Event> getEventsThrough(long offset) {
        return events.isEmpty() ? List.of() : getEvents().subList(0, Math.toIntExact(offset - startOffset));
    }

    /** Returns the offset before the first event, or 0 for the beginning while there is none. */
    public long getStartOffset() {
        return startOffset;
    }

    public long getEndOffset() {
        return startOffset + events.size();
    }

    public List<CallState> getLiveCalls() {
        return liveCalls.copyCalls().stream().map(LiveCall::decodeState).toList();
    }

    public @Nullable CallState findLiveCall(String callId) {
        LiveCall call = liveCalls.findCall(callId);
        return call == null ? null : call.decodeState();
    }

    private void addEvent(long offset, ByteString encoded) {
        Event event;
        try {
            event = Event.parseFrom(encoded);
        } catch (InvalidProtocolBufferException exception) {
            throw new AssertionError("The event at offset " + offset + " is malformed", exception);
        }
        recorder.recordEvent(EventJson.renderEvent(offset, event));
        if (!checker.getViolations().isEmpty()) {
            throw new AssertionError(checker.getViolations().getFirst());
        }
        encodedEvents.add(encoded);
        events.add(event);
        liveCalls.applyEvent(event);
        listeners.forEach(listener -> listener.accept(event));
    }
}
