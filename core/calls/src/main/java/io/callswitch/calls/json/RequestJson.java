package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.CallLimits;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.math.BigDecimal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Reads request bodies strictly: one object with no duplicate key, of bounded size and depth, with exact numbers. */
public final class RequestJson {
    static final int MAX_NESTING_DEPTH = 32;
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .build())
            .enable(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .build();

    private RequestJson() {}

    /** Returns the JSON object in {@code body}, or throws {@link ProblemException}. */
    public static JsonNode parseObject(byte[] body) {
        requireWithinSizeLimit(body.length);
        JsonNode node = parseValue(body, 0, body.length);
        if (!node.isObject()) {
            throw createNotAnObject();
        }
        return node;
    }

    static void requireWithinSizeLimit(int byteCount) {
        if (byteCount > CallLimits.MAX_REQUEST_BYTES) {
            throw new ProblemException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The request has " + byteCount + " bytes, and the limit is " + CallLimits.MAX_REQUEST_BYTES + ".");
        }
    }

    /** Returns the one value from {@code start} to {@code end}, or a missing node if there is only white space. */
    static JsonNode parseValue(byte[] bytes, int start, int end) {
        try (JsonParser parser =
                MAPPER.tokenStreamFactory().createParser(ObjectReadContext.empty(), bytes, start, end - start)) {
            JsonNode node = parser.nextToken() == null ? MissingNode.getInstance() : readValue(parser);
            if (parser.nextToken() != null) {
                throw createInvalidJson("Content follows the first value.");
            }
            return node;
        } catch (JacksonException exception) {
            throw createInvalidJson(exception.getOriginalMessage());
        } catch (NumberFormatException exception) {
            throw createInvalidRequest("The body has a number that is out of range: " + exception.getMessage());
        }
    }

    /** Returns compact JSON with sorted keys, so that equal values have equal text. */
    static String formatCanonical(String field, JsonNode node) {
        if (!node.isString()) {
            return FieldReader.requireWellFormed(field, MAPPER.writeValueAsString(node));
        }
        return new String(encodeString(FieldReader.requireWellFormed(field, node.stringValue())), UTF_8);
    }

    /** Returns the size of {@code value} as a JSON string, with its quotes and escapes. */
    public static int countStringBytes(String value) {
        return encodeString(value).length;
    }

    private static byte[] encodeString(String value) {
        byte[] text = value.getBytes(UTF_8);
        var buffer = new JsonBuffer(text.length + 2);
        buffer.appendString(text, 0, text.length);
        return buffer.takeBytes();
    }

    /** Builds the tree at the current token. {@code readTree} would set up data binding and a second map for each request. */
    private static JsonNode readValue(JsonParser parser) {
        JsonNodeFactory nodes = JsonNodeFactory.instance;
        return switch (parser.currentToken()) {
            case VALUE_STRING -> nodes.stringNode(parser.getString());
            case START_OBJECT -> readObject(parser);
            case START_ARRAY -> {
                ArrayNode array = nodes.arrayNode();
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    array.add(readValue(parser));
                }
                yield array;
            }
            case VALUE_NUMBER_INT ->
                switch (parser.getNumberType()) {
                    case INT -> nodes.numberNode(parser.getIntValue());
                    case LONG -> nodes.numberNode(parser.getLongValue());
                    default -> nodes.numberNode(parser.getBigIntegerValue());
                };
            case VALUE_NUMBER_FLOAT -> readDecimal(parser);
            case VALUE_TRUE, VALUE_FALSE -> nodes.booleanNode(parser.getBooleanValue());
            default -> nodes.nullNode();
        };
    }

    /** Keeps a number as typed if its canonical form is longer than this parser, or a consumer's, accepts. */
    private static JsonNode readDecimal(JsonParser parser) {
        BigDecimal value = parser.getDecimalValue();
        return value.toString().length() > parser.streamReadConstraints().getMaxNumberLength()
                ? JsonNodeFactory.instance.rawValueNode(new RawValue(parser.getString()))
                : JsonNodeFactory.instance.numberNode(value);
    }

    private static JsonNode readObject(JsonParser parser) {
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            parser.nextToken();
            if (object.replace(name, readValue(parser)) != null) {
                throw createDuplicateKey(name);
            }
        }
        return object;
    }

    static ProblemException createInvalidRequest(String detail) {
        return new ProblemException(ErrorCode.INVALID_REQUEST, detail);
    }

    static ProblemException createInvalidJson(String detail) {
        return createInvalidRequest("The body is not valid JSON: " + detail);
    }

    static ProblemException createDuplicateKey(String name) {
        return createInvalidJson("Duplicate key " + FieldReader.quoteValue(name) + ".");
    }

    static ProblemException createNotAnObject() {
        return createInvalidRequest("The body must be a JSON object in UTF-8.");
    }
}
