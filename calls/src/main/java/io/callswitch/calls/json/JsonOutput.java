package io.callswitch.calls.json;

import io.callswitch.protocol.proto.Attribute;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes the properties of JSON objects with the API's conventions for absent values, times and durations. */
final class JsonOutput {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final byte[] TIME_TEMPLATE = "0000-00-00T00:00:00.000000Z".getBytes(StandardCharsets.US_ASCII);
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final int MICROS_PER_MILLI = 1000;

    private final JsonGenerator generator;

    private JsonOutput(JsonGenerator generator) {
        this.generator = generator;
    }

    /** Returns one object as UTF-8 with no line break. */
    static byte[] renderObject(Consumer<JsonOutput> propertyWriter) {
        // The generator has a recycled buffer and usually flushes once, so the stream grows to the exact size.
        var bytes = new ByteArrayOutputStream(0);
        try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
            generator.writeStartObject();
            propertyWriter.accept(new JsonOutput(generator));
            generator.writeEndObject();
        }
        return bytes.toByteArray();
    }

    void writeString(String name, String value) {
        generator.writeStringProperty(name, value);
    }

    /** Omits an empty {@code value}. */
    void writeOptionalString(String name, String value) {
        if (!value.isEmpty()) {
            writeString(name, value);
        }
    }

    void writeNumber(String name, long value) {
        generator.writeNumberProperty(name, value);
    }

    void writeBoolean(String name, boolean value) {
        generator.writeBooleanProperty(name, value);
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
        byte[] text = TIME_TEMPLATE.clone();
        putDigits(text, 3, time.getYear());
        putDigits(text, 6, time.getMonthValue());
        putDigits(text, 9, time.getDayOfMonth());
        putDigits(text, 12, time.getHour());
        putDigits(text, 15, time.getMinute());
        putDigits(text, 18, time.getSecond());
        putDigits(text, 25, Math.floorMod(timeMicros, MICROS_PER_SECOND));
        generator.writeName(name).writeRawUTF8String(text, 0, text.length);
    }

    void writeStrings(String name, List<String> values) {
        generator.writeArrayPropertyStart(name);
        for (int index = 0; index < values.size(); index++) {
            generator.writeString(values.get(index));
        }
        generator.writeEndArray();
    }

    <T> void writeObject(String name, T value, BiConsumer<JsonOutput, T> propertyWriter) {
        generator.writeObjectPropertyStart(name);
        propertyWriter.accept(this, value);
        generator.writeEndObject();
    }

    <T> void writeObjects(String name, Iterable<T> values, BiConsumer<JsonOutput, T> propertyWriter) {
        generator.writeArrayPropertyStart(name);
        for (T value : values) {
            generator.writeStartObject();
            propertyWriter.accept(this, value);
            generator.writeEndObject();
        }
        generator.writeEndArray();
    }

    /** Writes the property {@code attributes}, with null for a removed key. */
    void writeAttributes(List<Attribute> attributes) {
        generator.writeObjectPropertyStart("attributes");
        for (Attribute attribute : attributes) {
            String valueJson = attribute.getValueJson();
            generator.writeName(attribute.getKey()).writeRawValue(valueJson.isEmpty() ? "null" : valueJson);
        }
        generator.writeEndObject();
    }

    private static void putDigits(byte[] text, int lastIndex, int value) {
        int index = lastIndex;
        for (int remainder = value; remainder > 0; remainder /= 10) {
            text[index--] = (byte) ('0' + remainder % 10);
        }
    }
}
