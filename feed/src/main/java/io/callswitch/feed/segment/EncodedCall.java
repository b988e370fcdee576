package io.callswitch.feed.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Messages;
import org.jspecify.annotations.Nullable;

/**
 * One live call. Its state stays encoded, because a decoded one is dozens of objects for the garbage collector.
 *
 * @param state an encoded {@code CallState}
 * @param keyBits a Bloom filter of every agent id, queue and interaction id that the call has had
 */
record EncodedCall(ByteString state, long epoch, String owner, long keyBits) {
    private static final int HASH_MULTIPLIER = 0x9E3779B9;
    private static final int BIT_INDEX_BITS = 6;
    private static final int[] KEY_FIELDS = {
        Event.INTERACTION_ID_FIELD_NUMBER, Event.AGENT_IDS_FIELD_NUMBER, Event.QUEUE_FIELD_NUMBER
    };

    /** Returns the call after {@code event}. {@code previous} is null if the event holds the whole state. */
    static EncodedCall applyEvent(@Nullable EncodedCall previous, long callNumber, WireMessage event) {
        ByteString state = previous == null
                ? UnsafeByteOperations.unsafeWrap(
                        event.getContent(Event.CALL_FIELD_NUMBER).toByteArray())
                : CallReducer.applyEvent(
                                new WireCall(WireMessage.wrapContent(previous.state, WireCall.LAST_FIELD), callNumber),
                                new WireEvent(event))
                        .toByteString();
        String owner = previous != null && event.matchesAscii(Event.OWNER_FIELD_NUMBER, previous.owner)
                ? previous.owner
                : event.getString(Event.OWNER_FIELD_NUMBER);
        long keyBits = collectKeyBits(event) | (previous == null ? 0 : previous.keyBits);
        return new EncodedCall(state, event.getLong(Event.EPOCH_FIELD_NUMBER), owner, keyBits);
    }

    static long selectKeyBits(String key) {
        byte[] encoded = key.getBytes(UTF_8);
        return selectKeyBits(encoded, 0, encoded.length);
    }

    /** Part of the file format. */
    private static long selectKeyBits(byte[] array, int start, int end) {
        int hash = 0;
        for (int index = start; index < end; index++) {
            hash = (hash + array[index]) * HASH_MULTIPLIER;
        }
        hash >>>= Integer.SIZE - 2 * BIT_INDEX_BITS;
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

    LiveCall decodeCall() {
        return LiveCall.newBuilder()
                .setCall(Messages.parseMessage(CallState.parser(), state))
                .setEpoch(epoch)
                .setOwner(owner)
                .build();
    }

    private static long collectKeyBits(WireMessage event) {
        byte[] array = event.getArray();
        long bits = 0;
        for (int field : KEY_FIELDS) {
            int end = event.getEndOffset(field);
            for (int offset = end - event.getFieldBytes(field); offset < end; offset = Wire.skipField(array, offset)) {
                bits |= selectKeyBits(array, Wire.skipHeader(array, offset), Wire.skipField(array, offset));
            }
        }
        return bits;
    }
}
