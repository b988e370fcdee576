package io.callswitch.server.http;

import java.io.ByteArrayOutputStream;
import java.util.Locale;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/** Streaming JSON input and output. */
public final class Json {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(MAX_NESTING_DEPTH)
                    .build())
            .build();

    private Json() {}

    /** Returns the UTF-8 bytes of what {@code writer} generates. */
    public static byte[] write(Consumer<JsonGenerator> writer) {
        var output = new ByteArrayOutputStream(0);
        try (JsonGenerator generator = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
            writer.accept(generator);
        }
        return output.toByteArray();
    }

    /** Returns one object with the properties that {@code writer} generates. */
    public static byte[] writeObject(Consumer<JsonGenerator> writer) {
        return write(generator -> {
            writer.accept(generator.writeStartObject());
            generator.writeEndObject();
        });
    }

    public static void writeStrings(JsonGenerator generator, String name, Iterable<String> values) {
        generator.writeArrayPropertyStart(name);
        values.forEach(generator::writeString);
        generator.writeEndArray();
    }

    /** Returns the API's spelling of {@code constant}. */
    public static String formatEnum(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    public static JsonParser createParser(byte[] json) {
        return FACTORY.createParser(ObjectReadContext.empty(), json);
    }
}
