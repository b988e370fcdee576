package io.callswitch.feed.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.StoredCalls;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.ResizableBytes;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import java.util.function.IntConsumer;

/**
 * One live call. Its state stays encoded and is overwritten in place, because the garbage collector would copy each new
 * one; see journal/decisions/gateway-cpu.md.
 */
final class EncodedCall {
    private static final int SPARE_BYTES = 64;
    private static final int HASH_MULTIPLIER = 0x9E3779B9;
    private static final int BIT_INDEX_BITS = 6;
    private static final int[] NO_HASHES = {};
    private static final int[] STATE_KEY_FIELDS = {CallState.QUEUE_FIELD_NUMBER};
    private static final int[] LEG_KEY_FIELDS = {Leg.AGENT_ID_FIELD_NUMBER};
    private static final int[] KEY_FIELDS = {
        Event.INTERACTION_ID_FIELD_NUMBER, Event.AGENT_IDS_FIELD_NUMBER, Event.QUEUE_FIELD_NUMBER
    };

    /** Orders calls with one start time: the offset of the first event, or a lower number for a call of a checkpoint. */
    private final long creationOrder;

    private final long callKey;

    private byte[] buffer = {};
    private int size;
    private long epoch;
    private long timeMicros;

    /** The time of the first event, or 0 if a checkpoint lacked it. */
    private long startMicros;

    private String owner = "";

    /** A Bloom filter of every agent id, queue and interaction id that the call has had. */
    private long keyBits;

    /** The ascending hashes under which an {@link AgentQueueIndex} holds this call. */
    int[] indexedHashes = NO_HASHES;

    /** Whether a {@link LiveCall} refers to the buffer, which must then not change. */
    private boolean shared;

    EncodedCall(long callKey, long creationOrder) {
        this.callKey = callKey;
        this.creationOrder = creationOrder;
    }

    EncodedCall(long creationOrder, StoredCalls.Call stored) {
        this(stored.getKey(), creationOrder);
        setState(stored.getState());
        epoch = stored.getEpoch();
        timeMicros = stored.getTimeMicros();
        startMicros = stored.getStartMicros();
        owner = stored.getOwner();
        keyBits = stored.getKeyBits();
    }

    String getCallId() {
        return CallKeys.toCallId(callKey);
    }

    long getStartMicros() {
        return startMicros;
    }

    long getCreationOrder() {
        return creationOrder;
    }

    /** The first event must hold the whole state. */
    void applyEvent(WireMessage event) {
        if (size == 0) {
            startMicros = event.getLong(Event.TIME_MICROS_FIELD_NUMBER);
            setState(event.getContent(Event.CALL_FIELD_NUMBER));
        } else {
            var call =
                    new WireCall(new WireMessage(buffer, 0, size, WireCall.LAST_FIELD), CallKeys.toCallNumber(callKey));
            setState(CallReducer.applyEvent(call, new WireEvent(event)).toByteString());
        }
        epoch = event.getLong(Event.EPOCH_FIELD_NUMBER);
        timeMicros = event.getLong(Event.TIME_MICROS_FIELD_NUMBER);
        if (!event.matchesAscii(Event.OWNER_FIELD_NUMBER, owner)) {
            owner = event.getString(Event.OWNER_FIELD_NUMBER);
        }
        visitKeyHashes(event, KEY_FIELDS, hash -> keyBits |= selectKeyBits(hash));
    }

    /** Visits the hashes of the call's current queue and agent ids. */
    void visitStateKeyHashes(IntConsumer visitor) {
        var state = new WireMessage(buffer, 0, size, WireCall.LAST_FIELD);
        visitKeyHashes(state, STATE_KEY_FIELDS, visitor);
        state.listMessages(CallState.LEGS_FIELD_NUMBER, Leg.AGENT_ID_FIELD_NUMBER)
                .forEach(leg -> visitKeyHashes(leg, LEG_KEY_FIELDS, visitor));
    }

    static long selectKeyBits(String key) {
        return selectKeyBits(hashKey(key));
    }

    static int hashKey(String key) {
        byte[] encoded = key.getBytes(UTF_8);
        return hashKey(encoded, 0, encoded.length);
    }

    /** Part of the file format. */
    private static int hashKey(byte[] array, int start, int end) {
        int hash = 0;
        for (int index = start; index < end; index++) {
            hash = (hash + array[index]) * HASH_MULTIPLIER;
        }
        return hash;
    }

    /** Part of the file format. */
    private static long selectKeyBits(int keyHash) {
        int bitIndexes = keyHash >>> (Integer.SIZE - 2 * BIT_INDEX_BITS);
        return (1L << (bitIndexes >>> BIT_INDEX_BITS)) | (1L << (bitIndexes & (Long.SIZE - 1)));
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

    /** Returns the call as it is now, for any thread. */
    LiveCall captureCall() {
        shared = true;
        return new LiveCall(UnsafeByteOperations.unsafeWrap(buffer, 0, size), epoch, owner, timeMicros);
    }

    /** The result is valid only until the next event. */
    StoredCalls.Call.Builder toStoredCall() {
        return StoredCalls.Call.newBuilder()
                .setKey(callKey)
                .setState(UnsafeByteOperations.unsafeWrap(buffer, 0, size))
                .setEpoch(epoch)
                .setTimeMicros(timeMicros)
                .setStartMicros(startMicros)
                .setOwner(owner)
                .setKeyBits(keyBits);
    }

    private void setState(ByteString state) {
        size = state.size();
        if (shared || buffer.length < size || ResizableBytes.isOversized(buffer.length, size)) {
            buffer = new byte[size + SPARE_BYTES];
            shared = false;
        }
        state.copyTo(buffer, 0);
    }

    static void visitKeyHashes(WireMessage message, int[] fields, IntConsumer visitor) {
        byte[] array = message.getArray();
        for (int field : fields) {
            int end = message.getEndOffset(field);
            for (int offset = end - message.getFieldBytes(field);
                    offset < end;
                    offset = Wire.skipField(array, offset)) {
                visitor.accept(hashKey(array, Wire.skipHeader(array, offset), Wire.skipField(array, offset)));
            }
        }
    }
}
