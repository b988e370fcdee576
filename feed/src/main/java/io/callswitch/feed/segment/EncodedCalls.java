package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Calls;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.feed.ComputedList;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.EventKeys;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.StoredCalls;
import io.callswitch.protocol.proto.Event;
import io.callswitch.runtime.Messages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The live calls after a prefix of the feed, oldest first. Events are applied to a call only when its state is needed. */
final class EncodedCalls {
    private static final int FORMAT_VERSION = 1;

    private final Map<String, EncodedCall> calls = new LinkedHashMap<>();

    void applyEvent(EventKeys keys, ByteString encoded) {
        EncodedCall call = calls.get(keys.getCallId());
        if (call == null) {
            // A call is unknown after its first event only if that event was lost on every replica.
            if (keys.getSequence() > 1) {
                return;
            }
            call = addCall(keys.getCallId());
        }
        for (int index = 0; index < keys.getSourcesCount(); index++) {
            calls.remove(keys.getSources(index).getCallId());
        }
        switch (keys.getType()) {
            case CALL_ENDED, CALL_SPLIT -> calls.remove(keys.getCallId());
            case CALL_RESYNCHRONIZED -> resynchronizeCall(call, Messages.parseMessage(Event.parser(), encoded));
            default -> call.addEvent(keys, encoded);
        }
    }

    /** Returns a superset of the calls that match {@code filter}. The list decodes a call each time that it is read. */
    List<LiveCall> findCandidates(Filter filter, Descendants descendants) {
        long[] agentBits = selectKeyBits(filter.getAgentIdsList());
        long[] queueBits = selectKeyBits(filter.getQueuesList());
        long[] interactionBits = selectKeyBits(filter.getInteractionIdsList());
        List<EncodedCall.View> views = new ArrayList<>();
        calls.forEach((callId, call) -> {
            if ((agentBits.length == 0 || call.mayHaveKey(agentBits))
                    && (queueBits.length == 0 || call.mayHaveKey(queueBits))
                    && (filter.getCallIdsCount() == 0 || descendants.ofCallIds().contains(callId))
                    && (interactionBits.length == 0
                            || call.mayHaveKey(interactionBits)
                            || descendants.ofInteractionIds().contains(callId))) {
                views.add(call.captureView());
            }
        });
        return new ComputedList<>(views.size(), index -> views.get(index).decodeCall());
    }

    ByteString encodeCalls() {
        var stored = StoredCalls.newBuilder().setFormatVersion(FORMAT_VERSION);
        calls.values().forEach(call -> stored.addCalls(call.applyPendingEvents()));
        return stored.build().toByteString();
    }

    void restoreCalls(ByteString content) {
        StoredCalls stored = Messages.parseMessage(StoredCalls.parser(), content);
        if (stored.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "The live calls have format version " + stored.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        for (ByteString encoded : stored.getCallsList()) {
            LiveCall call = Messages.parseMessage(LiveCall.parser(), encoded);
            addCall(call.getCall().getCallId()).replaceState(call);
        }
    }

    private void resynchronizeCall(EncodedCall call, Event event) {
        if (event.hasCall() && Calls.isActive(event.getCall())) {
            call.replaceState(EncodedCall.createLiveCall(event.getCall(), event));
        } else {
            calls.remove(event.getCallId());
        }
    }

    private EncodedCall addCall(String callId) {
        var call = new EncodedCall();
        calls.put(callId, call);
        return call;
    }

    private static long[] selectKeyBits(List<String> keys) {
        return keys.stream().mapToLong(EncodedCall::selectKeyBits).toArray();
    }
}
