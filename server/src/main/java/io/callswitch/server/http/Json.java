package io.callswitch.server.http;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.io.ByteArrayOutputStream;
import java.util.Locale;
import java.util.function.Consumer;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads request bodies and writes response bodies. */
public final class Json {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(MAX_NESTING_DEPTH).build())
            .build();
    private static final JsonMapper MAPPER = JsonMapper.builder(FACTORY)
            .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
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

    /** Parses one JSON object, or throws a {@link ProblemException}. */
    public static JsonNode readObject(byte[] json) {
        try {
            JsonNode node = MAPPER.readTree(json);
            if (!node.isObject()) {
                throw new ProblemException(ErrorCode.INVALID_REQUEST, "The body must be a JSON object.");
            }
            return node;
        } catch (JacksonException exception) {
            throw createSyntaxProblem(exception);
        }
    }

    public static ProblemException createSyntaxProblem(JacksonException exception) {
        return new ProblemException(ErrorCode.INVALID_REQUEST, "Invalid JSON: " + exception.getOriginalMessage());
    }
}
