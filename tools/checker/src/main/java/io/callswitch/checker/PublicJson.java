package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/** Parses the API's responses, and identifies an event without parsing it. */
final class PublicJson {
    private static final JsonMapper MAPPER = new JsonMapper();
    private static final byte[] OFFSET_PREFIX = "{\"offset\":".getBytes(US_ASCII);
    private static final int MAX_OFFSET_DIGITS = 18;

    private PublicJson() {}

    /** Returns a missing node if {@code json} is malformed. */
    static JsonNode parseResponse(byte[] json) {
        try {
            return MAPPER.readTree(json);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    /** Returns the offset with which an event starts, or 0 if it starts otherwise. */
    static long parseOffset(byte[] json) {
        return parseOffset(json, 0, json.length);
    }

    static long parseOffset(byte[] json, int eventStart, int eventEnd) {
        int index = eventStart + OFFSET_PREFIX.length;
        if (index > eventEnd || !Arrays.equals(json, eventStart, index, OFFSET_PREFIX, 0, OFFSET_PREFIX.length)) {
            return 0;
        }
        int end = Math.min(eventEnd, index + MAX_OFFSET_DIGITS);
        long offset = 0;
        for (; index < end && json[index] >= '0' && json[index] <= '9'; index++) {
            offset = offset * 10 + json[index] - '0';
        }
        return offset;
    }

    static int hashContent(byte[] json, int start, int end) {
        var checksum = new CRC32C();
        checksum.update(json, start, end - start);
        return (int) checksum.getValue();
    }
}
