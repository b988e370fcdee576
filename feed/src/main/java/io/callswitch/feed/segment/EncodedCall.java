package io.callswitch.feed.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.Calls;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One live call as a single byte array: its encoded state, then the encoded events that are not applied to it yet, each
 * after its length. A decoded state is dozens of objects that every event replaces, which the garbage collector would
 * copy and mark; see journal/gateway-cpu.md.
 */
final class EncodedCall {
    private static final int MIN_PENDING_BYTES = 512;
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
                for (int position = stateSize; position < size; ) {
                    int length = ByteBuffer.wrap(buffer).getInt(position);
                    call = applyEvent(call, Event.parser().parseFrom(buffer, position + Integer.BYTES, length));
                    position += Integer.BYTES + length;
                }
                return call;
            } catch (IOException exception) {
                throw new IllegalStateException("A live call of " + size + " bytes is malformed", exception);
            }
        }
    }

    static long selectKeyBits(String key) {
        byte[] encoded = key.getBytes(UTF_8);
        return selectKeyBits(encoded, 0, encoded.length);
    }

    static LiveCall createLiveCall(CallState state, Event event) {
        return LiveCall.newBuilder()
                .setCall(state)
                .setEpoch(event.getEpoch())
                .setOwner(event.getOwner())
                .build();
    }

    long getKeyBits() {
        return keyBits;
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

    /** Adds the event of {@code length} bytes at {@code start}, without the fields that do not affect the state. */
    void addEvent(EventHeader header, byte[] array, int start, int length) {
        if (size - stateSize >= Math.max(MIN_PENDING_BYTES, stateSize)) {
            var _ = applyPendingEvents();
        }
        int lengthPosition = size;
        size += Integer.BYTES;
        CodedInputStream input = CodedInputStream.newInstance(array, start, length);
        try {
            while (!input.isAtEnd()) {
                int fieldStart = input.getTotalBytesRead();
                if (readField(input, header, array, start)) {
                    appendBytes(array, start + fieldStart, input.getTotalBytesRead() - fieldStart);
                }
            }
        } catch (IOException exception) {
            throw new IllegalStateException("An event of " + length + " bytes is malformed", exception);
        }
        ByteBuffer.wrap(buffer).putInt(lengthPosition, size - lengthPosition - Integer.BYTES);
    }

    void replaceState(LiveCall call) {
        keyBits |= selectKeyBits(call.getCall().getInteractionId())
                | selectKeyBits(call.getCall().getQueue());
        Calls.getAgentIds(call.getCall()).forEach(agentId -> keyBits |= selectKeyBits(agentId));
        encodeState(call);
    }

    /** Takes the results of {@link #applyPendingEvents} and {@link #getKeyBits} of a stored call. */
    void restoreState(ByteString state, long storedKeyBits) {
        buffer = state.toByteArray();
        stateSize = buffer.length;
        size = stateSize;
        keyBits = storedKeyBits;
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

    /** Moves past one field of the event at {@code start}, and returns whether the reducer needs that field. */
    private boolean readField(CodedInputStream input, EventHeader header, byte[] array, int start) throws IOException {
        int tag = input.readTag();
        int number = WireFormat.getTagFieldNumber(tag);
        if (number == Event.INTERACTION_ID_FIELD_NUMBER
                || number == Event.AGENT_IDS_FIELD_NUMBER
                || number == Event.QUEUE_FIELD_NUMBER) {
            int length = input.readRawVarint32();
            keyBits |= selectKeyBits(array, start + input.getTotalBytesRead(), length);
            input.skipRawBytes(length);
            return false;
        }
        input.skipField(tag);
        return switch (number) {
            case Event.REQUEST_ID_FIELD_NUMBER,
                    Event.SOURCES_FIELD_NUMBER,
                    Event.TARGETS_FIELD_NUMBER,
                    Event.USER_DATA_FIELD_NUMBER -> false;
            case Event.TEXT_FIELD_NUMBER -> header.typeNumber() != EventType.SPEECH_TRANSCRIBED_VALUE;
            default -> true;
        };
    }

    private void appendBytes(byte[] array, int start, int length) {
        if (size + length > buffer.length) {
            buffer = Arrays.copyOf(buffer, size + length + Math.max(MIN_PENDING_BYTES, stateSize / 2));
            shared = false;
        }
        System.arraycopy(array, start, buffer, size, length);
        size += length;
    }

    private void encodeState(LiveCall call) {
        byte[] state = call.toByteArray();
        if (shared || buffer.length < state.length) {
            buffer = state;
            shared = false;
        } else {
            System.arraycopy(state, 0, buffer, 0, state.length);
        }
        stateSize = state.length;
        size = stateSize;
    }

    /** Part of the file format. */
    private static long selectKeyBits(byte[] array, int start, int length) {
        int hash = 0;
        for (int index = start; index < start + length; index++) {
            hash = (hash + array[index]) * HASH_MULTIPLIER;
        }
        hash >>>= Integer.SIZE - 2 * BIT_INDEX_BITS;
        return (1L << (hash >>> BIT_INDEX_BITS)) | (1L << (hash & (Long.SIZE - 1)));
    }

    private static LiveCall applyEvent(LiveCall call, Event event) {
        return createLiveCall(CallReducer.applyEvent(call.hasCall() ? call.getCall() : null, event), event);
    }
}
