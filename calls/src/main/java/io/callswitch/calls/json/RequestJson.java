package io.callswitch.calls.json;

import io.callswitch.calls.CallLimits;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;

/** Reads request bodies strictly: one object with no duplicate key, of bounded size and depth, with exact numbers. */
public final class RequestJson {
    private static final int MAX_NESTING_DEPTH = 32;
    private static final JsonMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_NESTING_DEPTH)
                            .build())
                    .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .build())
            .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS, JsonNodeFeature.WRITE_PROPERTIES_SORTED)
            .build();

    private RequestJson() {}

    /** Returns the JSON object in {@code body}, or throws {@link ProblemException}. */
    public static JsonNode parseObject(byte[] body) {
        if (body.length > CallLimits.MAX_REQUEST_BYTES) {
            throw new ProblemException(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The request has " + body.length + " bytes, and the limit is " + CallLimits.MAX_REQUEST_BYTES
                            + ".");
        }
        try {
            return requireObject(MAPPER.readTree(body));
        } catch (JacksonException exception) {
            throw createInvalidRequest("The body is not valid JSON: " + exception.getOriginalMessage());
        } catch (NumberFormatException exception) {
            throw createInvalidRequest("The body has a number that is out of range: " + exception.getMessage());
        }
    }

    static JsonNode requireObject(JsonNode node) {
        if (!node.isObject()) {
            throw createInvalidRequest("The body must be a JSON object.");
        }
        return node;
    }

    /** Returns compact JSON with sorted keys, so that equal values have equal text. */
    static String formatCanonical(JsonNode node) {
        return MAPPER.writeValueAsString(node);
    }

    static ProblemException createInvalidRequest(String detail) {
        return new ProblemException(ErrorCode.INVALID_REQUEST, detail);
    }
}
