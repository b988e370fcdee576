package io.callswitch.history;

import com.google.protobuf.WireFormat;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.LongConsumer;

/** Reads the parts of encoded events that the index needs, into reused memory. */
final class EventScanner {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private final ValueVisitor visitor;
    private byte[] array = {};
    private int start;
    private int end;
    private int typeNumber;
    private long timeMicros;

    /** Receives a searchable value as UTF-8. */
    interface ValueVisitor {
        void visitValue(SearchField field, byte[] array, int start, int end);
    }

    EventScanner(ValueVisitor visitor) {
        this.visitor = visitor;
    }

    /** Returns the array to which the positions of {@code batch} refer. The batch must have an event. */
    static byte[] getArray(EventBatch batch) {
        return batch.wrapEvent(0, 0).getArray();
    }

    /** Moves to the event whose length is at {@code prefixPosition}, and reads its fields through the time. */
    void readHeader(byte[] block, int prefixPosition) {
        array = block;
        start = Wire.skipVarint(block, prefixPosition);
        end = start + (int) Wire.readVarint(block, prefixPosition);
        typeNumber = 0;
        timeMicros = 0;
        for (int position = start; position < end; position = Wire.skipField(block, position)) {
            int field = readFieldNumber(position);
            if (field == Event.TYPE_FIELD_NUMBER) {
                typeNumber = (int) Wire.readVarint(block, position + 1);
            } else if (field == Event.TIME_MICROS_FIELD_NUMBER) {
                timeMicros = (long) LONGS.get(block, position + 1);
                return;
            }
        }
    }

    int getTypeNumber() {
        return typeNumber;
    }

    long getTimeMicros() {
        return timeMicros;
    }

    long readCallKey() {
        return readCallKey(start);
    }

    boolean hasCallState() {
        return new WireMessage(array, start, end, Event.CALL_FIELD_NUMBER).hasField(Event.CALL_FIELD_NUMBER);
    }

    /** Passes the call key of each source of a join to {@code consumer}. */
    void visitSources(LongConsumer consumer) {
        for (int position = start; position < end; position = Wire.skipField(array, position)) {
            if (readFieldNumber(position) == Event.SOURCES_FIELD_NUMBER) {
                consumer.accept(readCallKey(Wire.skipHeader(array, position)));
            }
        }
    }

    /** Visits each number, agent, queue, interaction and tenant that the event names for its own call. */
    void visitValues() {
        // A split also names the agent to whom it transfers, whom only a target has.
        boolean isSplit = typeNumber == EventType.CALL_SPLIT_VALUE;
        for (int position = start; position < end; position = Wire.skipField(array, position)) {
            switch (readFieldNumber(position)) {
                case Event.INTERACTION_ID_FIELD_NUMBER -> visitValue(SearchField.INTERACTION_ID, position);
                case Event.AGENT_IDS_FIELD_NUMBER -> {
                    if (!isSplit) {
                        visitValue(SearchField.AGENT_ID, position);
                    }
                }
                case Event.SOURCES_FIELD_NUMBER -> {
                    if (isSplit) {
                        visitSourceAgents(position);
                    }
                }
                case Event.QUEUE_FIELD_NUMBER -> visitValue(SearchField.QUEUE, position);
                case Event.TENANT_FIELD_NUMBER -> visitValue(SearchField.TENANT, position);
                case Event.CALL_FIELD_NUMBER -> visitCall(position);
                // The leg is the first field of both.
                case Event.NEW_LEG_FIELD_NUMBER, Event.BILL_FIELD_NUMBER -> visitLeg(Wire.skipHeader(array, position));
                default -> {}
            }
        }
    }

    private void visitSourceAgents(int fieldPosition) {
        int sourceEnd = Wire.skipField(array, fieldPosition);
        for (int position = Wire.skipHeader(array, fieldPosition);
                position < sourceEnd;
                position = Wire.skipField(array, position)) {
            if (readFieldNumber(position) == RelatedCall.AGENT_IDS_FIELD_NUMBER) {
                visitValue(SearchField.AGENT_ID, position);
            }
        }
    }

    private void visitCall(int fieldPosition) {
        int callEnd = Wire.skipField(array, fieldPosition);
        for (int position = Wire.skipHeader(array, fieldPosition);
                position < callEnd;
                position = Wire.skipField(array, position)) {
            switch (readFieldNumber(position)) {
                case CallState.LEGS_FIELD_NUMBER -> visitLeg(position);
                case CallState.FROM_FIELD_NUMBER, CallState.TO_FIELD_NUMBER, CallState.CALLER_FIELD_NUMBER ->
                    visitValue(SearchField.NUMBER, position);
                default -> {}
            }
        }
    }

    private void visitLeg(int fieldPosition) {
        int legEnd = Wire.skipField(array, fieldPosition);
        for (int position = Wire.skipHeader(array, fieldPosition);
                position < legEnd && readFieldNumber(position) <= Leg.TO_FIELD_NUMBER;
                position = Wire.skipField(array, position)) {
            if (readFieldNumber(position) >= Leg.FROM_FIELD_NUMBER) {
                visitValue(SearchField.NUMBER, position);
            }
        }
    }

    private void visitValue(SearchField field, int fieldPosition) {
        int valueStart = Wire.skipHeader(array, fieldPosition);
        int valueEnd = Wire.skipField(array, fieldPosition);
        if (valueStart < valueEnd) {
            visitor.visitValue(field, array, valueStart, valueEnd);
        }
    }

    /** The call id is the first field of an event and of a source. */
    private long readCallKey(int messageStart) {
        return CallKeys.toCallKey(array, Wire.skipHeader(array, messageStart), Wire.skipField(array, messageStart));
    }

    private int readFieldNumber(int position) {
        return WireFormat.getTagFieldNumber((int) Wire.readVarint(array, position));
    }
}
