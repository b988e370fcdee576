package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Writes the properties of JSON objects with the API's conventions for absent values, times and durations. A method that
 * takes a message and a field number copies the value from the encoded message.
 */
final class JsonOutput {
    private static final int MICROS_PER_MILLI = 1000;
    private static final int INITIAL_CAPACITY = 256;

    private final JsonBuffer buffer;

    JsonOutput(int capacity) {
        buffer = new JsonBuffer(capacity);
    }

    /** Returns one object as UTF-8 with no line break. */
    static byte[] renderObject(Consumer<JsonOutput> propertyWriter) {
        var output = new JsonOutput(INITIAL_CAPACITY);
        output.startDocument();
        propertyWriter.accept(output);
        return output.finishDocument();
    }

    void startDocument() {
        buffer.appendByte('{');
    }

    /** Returns the document, after which this instance can start another. */
    byte[] finishDocument() {
        buffer.appendByte('}');
        return buffer.takeBytes();
    }

    void writeString(String name, String value) {
        buffer.appendName(name);
        appendString(value);
    }

    void writeString(String name, WireMessage message, int field) {
        buffer.appendName(name);
        appendString(message, field);
    }

    /** Omits an empty {@code value}. */
    void writeOptionalString(String name, String value) {
        if (!value.isEmpty()) {
            writeString(name, value);
        }
    }

    void writeOptionalString(String name, WireMessage message, int field) {
        if (message.hasField(field)) {
            writeString(name, message, field);
        }
    }

    void writeNumber(String name, long value) {
        buffer.appendName(name);
        buffer.appendNumber(value);
    }

    void writeBoolean(String name, boolean value) {
        buffer.appendName(name);
        buffer.appendAscii(Boolean.toString(value));
    }

    /** Writes milliseconds. A negative duration, which the clocks of two machines can produce, becomes 0. */
    void writeDuration(String name, long durationMicros) {
        writeNumber(name, Math.max(0, durationMicros) / MICROS_PER_MILLI);
    }

    /** Writes an RFC 3339 time, or nothing for 0. */
    void writeOptionalTime(String name, long timeMicros) {
        if (timeMicros != 0) {
            buffer.appendName(name);
            buffer.appendTime(timeMicros);
        }
    }

    void writeStrings(String name, List<String> values) {
        startArray(name);
        for (int index = 0; index < values.size(); index++) {
            buffer.appendSeparator();
            appendString(values.get(index));
        }
        buffer.appendByte(']');
    }

    void writeObject(String name, WireMessage message, BiConsumer<JsonOutput, WireMessage> propertyWriter) {
        buffer.appendName(name);
        appendObject(message, propertyWriter);
    }

    void writeObjects(String name, WireMessage message, int field, BiConsumer<JsonOutput, WireMessage> propertyWriter) {
        startArray(name);
        for (WireMessage element : message.listMessages(field, EventJson.MAX_FIELD_NUMBER)) {
            buffer.appendSeparator();
            appendObject(element, propertyWriter);
        }
        buffer.appendByte(']');
    }

    /** Writes the property {@code attributes}, with null for a removed key. */
    void writeAttributes(WireMessage message, int field) {
        int valueField = Attribute.VALUE_JSON_FIELD_NUMBER;
        buffer.appendName("attributes");
        buffer.appendByte('{');
        for (WireMessage attribute : message.listMessages(field, valueField)) {
            buffer.appendSeparator();
            appendString(attribute, Attribute.KEY_FIELD_NUMBER);
            buffer.appendByte(':');
            if (attribute.hasField(valueField)) {
                buffer.appendBytes(
                        attribute.getArray(),
                        attribute.getContentOffset(valueField),
                        attribute.getEndOffset(valueField));
            } else {
                buffer.appendAscii("null");
            }
        }
        buffer.appendByte('}');
    }

    private void startArray(String name) {
        buffer.appendName(name);
        buffer.appendByte('[');
    }

    private void appendObject(WireMessage message, BiConsumer<JsonOutput, WireMessage> propertyWriter) {
        buffer.appendByte('{');
        propertyWriter.accept(this, message);
        buffer.appendByte('}');
    }

    private void appendString(String value) {
        byte[] text = value.getBytes(UTF_8);
        buffer.appendString(text, 0, text.length);
    }

    private void appendString(WireMessage message, int field) {
        buffer.appendString(message.getArray(), message.getContentOffset(field), message.getEndOffset(field));
    }
}
