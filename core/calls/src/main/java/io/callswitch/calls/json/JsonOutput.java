package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Header;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the properties of JSON objects with the API's conventions for absent values, times and durations. A method that
 * takes a message and a field number copies the value from the encoded message.
 */
final class JsonOutput {
    private static final int MICROS_PER_MILLI = 1000;
    private static final int INITIAL_CAPACITY = 256;

    private final JsonBuffer buffer;
    private final Redaction redaction;

    /** The storage of nested messages, of which the first {@code usedIndexCount} are in use. */
    private final List<int[]> messageIndexes = new ArrayList<>();

    private final int[] attributeIndex = WireMessage.createIndex(Attribute.VALUE_JSON_FIELD_NUMBER);
    private int usedIndexCount;

    JsonOutput(int capacity, Redaction redaction) {
        this.redaction = redaction;
        buffer = new JsonBuffer(capacity);
    }

    /** Returns one object as UTF-8 with no line break. */
    static byte[] renderObject(Consumer<JsonOutput> propertyWriter) {
        return renderObject(Redaction.NONE, propertyWriter);
    }

    static byte[] renderObject(Redaction redaction, Consumer<JsonOutput> propertyWriter) {
        var output = new JsonOutput(INITIAL_CAPACITY, redaction);
        output.startDocument();
        propertyWriter.accept(output);
        return output.finishDocument();
    }

    Redaction getRedaction() {
        return redaction;
    }

    void startDocument() {
        usedIndexCount = 0;
        buffer.appendByte('{');
    }

    /** Returns the document, after which this instance can start another. */
    byte[] finishDocument() {
        buffer.appendByte('}');
        return buffer.takeBytes();
    }

    /** Returns a nested message, which is valid until the current array element or document ends. */
    WireMessage readMessage(WireMessage message, int field) {
        return new WireMessage(
                message.getArray(), message.getContentOffset(field), message.getEndOffset(field), acquireIndex());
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

    /** Writes a phone number or an address, subject to the redaction. */
    void writeAddress(String name, WireMessage message, int field) {
        writeRedactable(name, message, field, redaction.hidesNumbers());
    }

    void writeOptionalAddress(String name, WireMessage message, int field) {
        if (message.hasField(field)) {
            writeAddress(name, message, field);
        }
    }

    /** Writes speech, keys, a prompt or an application's data, subject to the redaction. */
    void writeContent(String name, WireMessage message, int field) {
        writeRedactable(name, message, field, redaction.hidesContent());
    }

    void writeOptionalContent(String name, WireMessage message, int field) {
        if (message.hasField(field)) {
            writeContent(name, message, field);
        }
    }

    /** An empty value stays empty. */
    void writeRedactable(String name, WireMessage message, int field, boolean redacted) {
        if (redacted && message.hasField(field)) {
            writeString(name, Redaction.PLACEHOLDER);
        } else {
            writeString(name, message, field);
        }
    }

    <E extends Enum<E>> void writeEnum(String name, EnumNames<E> names, @Nullable E constant) {
        buffer.appendName(name);
        buffer.appendByte('"');
        buffer.appendAscii(names.getName(constant));
        buffer.appendByte('"');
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

    void writeStrings(String name, WireMessage message, int field) {
        startArray(name);
        byte[] bytes = message.getArray();
        for (int offset = getFieldOffset(message, field); offset < message.getEndOffset(field); ) {
            int start = Wire.skipHeader(bytes, offset);
            offset = Wire.skipField(bytes, offset);
            buffer.appendSeparator();
            buffer.appendString(bytes, start, offset);
        }
        buffer.appendByte(']');
    }

    void writeObject(String name, WireMessage message, BiConsumer<JsonOutput, WireMessage> propertyWriter) {
        buffer.appendName(name);
        appendObject(message, propertyWriter);
    }

    void writeObjects(String name, WireMessage message, int field, BiConsumer<JsonOutput, WireMessage> propertyWriter) {
        startArray(name);
        byte[] bytes = message.getArray();
        int outerIndexCount = usedIndexCount;
        for (int offset = getFieldOffset(message, field); offset < message.getEndOffset(field); ) {
            int start = Wire.skipHeader(bytes, offset);
            offset = Wire.skipField(bytes, offset);
            buffer.appendSeparator();
            appendObject(new WireMessage(bytes, start, offset, acquireIndex()), propertyWriter);
            usedIndexCount = outerIndexCount;
        }
        buffer.appendByte(']');
    }

    /** Writes the property {@code attributes}, with null for a removed key. It is empty if content is redacted. */
    void writeAttributes(WireMessage message, int field) {
        int valueField = Attribute.VALUE_JSON_FIELD_NUMBER;
        buffer.appendName("attributes");
        buffer.appendByte('{');
        byte[] bytes = message.getArray();
        int endOffset = redaction.hidesContent() ? 0 : message.getEndOffset(field);
        for (int offset = getFieldOffset(message, field); offset < endOffset; ) {
            int start = Wire.skipHeader(bytes, offset);
            offset = Wire.skipField(bytes, offset);
            var attribute = new WireMessage(bytes, start, offset, attributeIndex);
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

    void writeHeaders(List<WireMessage> headers) {
        buffer.appendName("headers");
        buffer.appendByte('{');
        for (WireMessage header : headers) {
            buffer.appendSeparator();
            appendString(header, Header.NAME_FIELD_NUMBER);
            buffer.appendByte(':');
            appendString(header, Header.VALUE_FIELD_NUMBER);
        }
        buffer.appendByte('}');
    }

    private static int getFieldOffset(WireMessage message, int field) {
        return message.getEndOffset(field) - message.getFieldBytes(field);
    }

    private int[] acquireIndex() {
        if (usedIndexCount == messageIndexes.size()) {
            messageIndexes.add(WireMessage.createIndex(EventJson.MAX_FIELD_NUMBER));
        }
        return messageIndexes.get(usedIndexCount++);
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
