package io.callswitch.calls;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.calls.proto.LiveCallsSnapshot;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The active calls after a prefix of the feed. One thread owns it, and what it returns is immutable or a copy. */
public final class LiveCalls {
    private static final int FORMAT_VERSION = 1;

    private final Map<String, LiveCall> calls = new LinkedHashMap<>();

    /** Applies the feed's next event. */
    public void applyEvent(Event event) {
        LiveCall previous = calls.get(event.getCallId());
        if (event.getType() == EventType.CALL_RESYNCHRONIZED && !event.hasCall()) {
            calls.remove(event.getCallId());
            return;
        }
        CallState call = event.getType() == EventType.CALL_RESYNCHRONIZED
                ? event.getCall()
                : CallReducer.applyEvent(previous == null ? null : previous.getCall(), event);
        for (int index = 0; index < event.getSourcesCount(); index++) {
            calls.remove(event.getSources(index).getCallId());
        }
        if (Calls.isActive(call)) {
            putCall(LiveCall.newBuilder()
                    .setCall(call)
                    .setEpoch(event.getEpoch())
                    .setOwner(event.getOwner())
                    .build());
        } else {
            calls.remove(event.getCallId());
        }
    }

    public @Nullable LiveCall findCall(String callId) {
        return calls.get(callId);
    }

    public int getCallCount() {
        return calls.size();
    }

    /** Returns the calls, oldest first. It copies only references, and another thread may read the result. */
    public List<LiveCall> copyCalls() {
        return new ArrayList<>(calls.values());
    }

    /** Captures the calls now. The result encodes them later, on any thread. */
    public Supplier<ByteString> captureSnapshot() {
        List<LiveCall> capturedCalls = copyCalls();
        return () -> LiveCallsSnapshot.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .addAllCalls(capturedCalls)
                .build()
                .toByteString();
    }

    /** Replaces every call with those of a snapshot. */
    public void restoreSnapshot(ByteString content) {
        LiveCallsSnapshot snapshot;
        try {
            snapshot = LiveCallsSnapshot.parseFrom(content);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException(
                    "The live calls snapshot of " + content.size() + " bytes is malformed", exception);
        }
        if (snapshot.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalArgumentException("The live calls snapshot has format version "
                    + snapshot.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        calls.clear();
        snapshot.getCallsList().forEach(this::putCall);
    }

    private void putCall(LiveCall call) {
        calls.put(call.getCall().getCallId(), call);
    }
}
