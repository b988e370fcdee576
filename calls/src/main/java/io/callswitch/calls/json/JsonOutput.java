package io.callswitch.calls.json;

import io.callswitch.protocol.proto.Attribute;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Writes the properties of JSON objects with the API's conventions for absent values, times and durations. Every gateway
 * renders every event, so this appends to a byte array directly, without a {@code JsonGenerator}; see
 * journal/gateway-cpu.md. Each value is followed by a comma, which the end of its object or array overwrites.
 */
final class JsonOutput {
    private static final byte[] TIME_TEMPLATE = "\"0000-00-00T00:00:00.000000Z\",".getBytes(StandardCharsets.US_ASCII);
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final int MICROS_PER_MILLI = 1000;
    private static final int INITIAL_CAPACITY = 256;

    private byte[] buffer = new byte[INITIAL_CAPACITY];
    private int size;

    /** Returns one object as UTF-8 with no line break. */
    static byte[] renderObject(Consumer<JsonOutput> propertyWriter) {
        return new JsonOutput().renderNextObject(propertyWriter);
    }

    /** The same as {@link #renderObject}, but reuses this instance's buffer. */
    byte[] renderNextObject(Consumer<JsonOutput> propertyWriter) {
        size = 0;
        appendCharacter('{');
        propertyWriter.accept(this);
        closeContainer('}');
        return Arrays.copyOf(buffer, size - 1);
    }

    void writeString(String name, String value) {
        appendQuoted(name, ':');
        appendQuoted(value, ',');
    }

    /** Omits an empty {@code value}. */
    void writeOptionalString(String name, String value) {
        if (!value.isEmpty()) {
            writeString(name, value);
        }
    }

    void writeNumber(String name, long value) {
        writeRawValue(name, Long.toString(value));
    }

    void writeBoolean(String name, boolean value) {
        writeRawValue(name, Boolean.toString(value));
    }

    /** Writes milliseconds. A negative duration, which the clocks of two machines can produce, becomes 0. */
    void writeDuration(String name, long durationMicros) {
        writeNumber(name, Math.max(0, durationMicros) / MICROS_PER_MILLI);
    }

    /** Writes an RFC 3339 time, or nothing for 0. {@code DateTimeFormatter} is too slow for every event. */
    void writeOptionalTime(String name, long timeMicros) {
        if (timeMicros == 0) {
            return;
        }
        var time = LocalDateTime.ofEpochSecond(Math.floorDiv(timeMicros, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
        appendQuoted(name, ':');
        int start = size + 1;
        appendBytes(TIME_TEMPLATE);
        putDigits(start + 3, time.getYear());
        putDigits(start + 6, time.getMonthValue());
        putDigits(start + 9, time.getDayOfMonth());
        putDigits(start + 12, time.getHour());
        putDigits(start + 15, time.getMinute());
        putDigits(start + 18, time.getSecond());
        putDigits(start + 25, Math.floorMod(timeMicros, MICROS_PER_SECOND));
    }

    void writeStrings(String name, List<String> values) {
        openContainer(name, '[');
        for (int index = 0; index < values.size(); index++) {
            appendQuoted(values.get(index), ',');
        }
        closeContainer(']');
    }

    <T> void writeObject(String name, T value, BiConsumer<JsonOutput, T> propertyWriter) {
        openContainer(name, '{');
        propertyWriter.accept(this, value);
        closeContainer('}');
    }

    <T> void writeObjects(String name, Iterable<T> values, BiConsumer<JsonOutput, T> propertyWriter) {
        openContainer(name, '[');
        for (T value : values) {
            appendCharacter('{');
            propertyWriter.accept(this, value);
            closeContainer('}');
        }
        closeContainer(']');
    }

    /** Writes the property {@code attributes}, with null for a removed key. */
    void writeAttributes(List<Attribute> attributes) {
        openContainer("attributes", '{');
        for (Attribute attribute : attributes) {
            String valueJson = attribute.getValueJson();
            writeRawValue(attribute.getKey(), valueJson.isEmpty() ? "null" : valueJson);
        }
        closeContainer('}');
    }

    private void writeRawValue(String name, String json) {
        appendQuoted(name, ':');
        appendBytes(json.getBytes(StandardCharsets.UTF_8));
        appendCharacter(',');
    }

    private void openContainer(String name, char bracket) {
        appendQuoted(name, ':');
        appendCharacter(bracket);
    }

    private void closeContainer(char bracket) {
        if (buffer[size - 1] == ',') {
            size--;
        }
        appendCharacter(bracket);
        appendCharacter(',');
    }

    private void appendQuoted(String text, char separator) {
        reserveBytes(text.length() + "\"\",".length());
        byte[] target = buffer;
        int start = size + 1;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (character < ' ' || character > '~' || character == '"' || character == '\\') {
                appendEscaped(text, separator);
                return;
            }
            target[start + index] = (byte) character;
        }
        int end = start + text.length();
        target[start - 1] = '"';
        target[end] = '"';
        target[end + 1] = (byte) separator;
        size = end + 2;
    }

    private void appendEscaped(String text, char separator) {
        // The round trip replaces an unpaired surrogate, which the encoder rejects, as storing the text does.
        String wellFormed = new String(text.getBytes(StandardCharsets.UTF_8), StandardCharsets.UTF_8);
        appendCharacter('"');
        appendBytes(JsonStringEncoder.getInstance().quoteAsUTF8(wellFormed));
        appendCharacter('"');
        appendCharacter(separator);
    }

    private void appendCharacter(char character) {
        reserveBytes(1);
        buffer[size++] = (byte) character;
    }

    private void appendBytes(byte[] bytes) {
        reserveBytes(bytes.length);
        System.arraycopy(bytes, 0, buffer, size, bytes.length);
        size += bytes.length;
    }

    private void reserveBytes(int byteCount) {
        if (size + byteCount > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(size + byteCount, 2 * buffer.length));
        }
    }

    private void putDigits(int lastIndex, int value) {
        int index = lastIndex;
        for (int remainder = value; remainder > 0; remainder /= 10) {
            buffer[index--] = (byte) ('0' + remainder % 10);
        }
    }
}
