package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.Calls;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.feed.proto.EventKeys;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.runtime.Messages;
import java.io.IOException;
import java.util.List;

/**
 * One live call as a single byte array: its encoded state, then the encoded events that are not applied to it yet, each
 * after its length. A decoded state is dozens of objects that every event replaces, which the garbage collector would
 * copy and mark; see journal/gateway-cpu.md.
 */
final class EncodedCall {
    private static final int MIN_PENDING_BYTES = 2048;
    private static final int HASH_MULTIPLIER = 0x9E3779B9;
    private static final int BIT_INDEX_BITS = 6;

    private byte[] buffer = {};

    /** 0 until the first event is applied. */
    private int stateSize;

    private int size;

    /** Whether a {@link View} refers to the buffer, which may then only be appended to. */
    private boolean shared;

    /** A Bloom filter of every agent id, queue and interaction id that the call has had. */
    private long keyBits;

    /** A call at one moment, which any thread may decode. */
    static final class View {
        private final byte[] buffer;
        private final int stateSize;
        private final int size;

        private View(EncodedCall call) {
            buffer = call.buffer;
            stateSize = call.stateSize;
            size = call.size;
        }

        LiveCall decodeCall() {
            try {
                LiveCall call = LiveCall.parser().parseFrom(buffer, 0, stateSize);
                var input = CodedInputStream.newInstance(buffer, stateSize, size - stateSize);
                while (!input.isAtEnd()) {
                    call = applyEvent(
                            call, input.readMessage(Event.parser(), ExtensionRegistryLite.getEmptyRegistry()));
                }
                return call;
            } catch (IOException exception) {
                throw new IllegalStateException("A live call of " + size + " bytes is malformed", exception);
            }
        }
    }

    static long selectKeyBits(String key) {
        int hash = (key.hashCode() * HASH_MULTIPLIER) >>> (Integer.SIZE - 2 * BIT_INDEX_BITS);
        return (1L << (hash >>> BIT_INDEX_BITS)) | (1L << (hash & (Long.SIZE - 1)));
    }

    /** Returns false only if the call has none of the keys whose {@link #selectKeyBits} are {@code candidates}. */
    boolean mayHaveKey(long[] candidates) {
        for (long bits : candidates) {
            if ((keyBits & bits) == bits) {
                return true;
            }
        }
        return false;
    }

    void addEvent(EventKeys keys, ByteString event) {
        addKeys(keys.getInteractionId(), keys.getQueue(), keys.getAgentIdsList());
        int eventSize = CodedOutputStream.computeBytesSizeNoTag(event);
        if (size == 0) {
            buffer = new byte[eventSize + MIN_PENDING_BYTES];
        }
        if (size + eventSize > buffer.length) {
            encodeState(applyEvent(new View(this).decodeCall(), Messages.parseMessage(Event.parser(), event)));
            return;
        }
        try {
            CodedOutputStream.newInstance(buffer, size, eventSize).writeBytesNoTag(event);
        } catch (IOException exception) {
            throw new IllegalStateException("An event does not fit its " + eventSize + " bytes", exception);
        }
        size += eventSize;
    }

    void replaceState(LiveCall call) {
        addKeys(call.getCall().getInteractionId(), call.getCall().getQueue(), Calls.getAgentIds(call.getCall()));
        encodeState(call);
    }

    View captureView() {
        shared = true;
        return new View(this);
    }

    /** Returns the encoded {@link LiveCall}, which is valid only until the call changes. */
    ByteString applyPendingEvents() {
        if (size > stateSize) {
            encodeState(new View(this).decodeCall());
        }
        return UnsafeByteOperations.unsafeWrap(buffer, 0, stateSize);
    }

    private void encodeState(LiveCall call) {
        byte[] state = call.toByteArray();
        int pendingBytes = Math.max(MIN_PENDING_BYTES, state.length);
        if (shared || buffer.length < state.length + pendingBytes / 2) {
            buffer = new byte[state.length + pendingBytes];
            shared = false;
        }
        System.arraycopy(state, 0, buffer, 0, state.length);
        stateSize = state.length;
        size = stateSize;
    }

    private void addKeys(String interactionId, String queue, List<String> agentIds) {
        keyBits |= selectKeyBits(interactionId) | selectKeyBits(queue);
        for (int index = 0; index < agentIds.size(); index++) {
            keyBits |= selectKeyBits(agentIds.get(index));
        }
    }

    private static LiveCall applyEvent(LiveCall call, Event event) {
        return createLiveCall(CallReducer.applyEvent(call.hasCall() ? call.getCall() : null, event), event);
    }

    static LiveCall createLiveCall(CallState state, Event event) {
        return LiveCall.newBuilder()
                .setCall(state)
                .setEpoch(event.getEpoch())
                .setOwner(event.getOwner())
                .build();
    }
}
