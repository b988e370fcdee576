package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.node.MissingNode;

/** Parses the API's events and responses. */
final class PublicJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
            .addModule(new SimpleModule().addDeserializer(Instant.class, new ValueDeserializer<>() {
                @Override
                public Instant deserialize(JsonParser parser, DeserializationContext context) {
                    return Timestamps.parseInstant(parser.getString());
                }
            }))
            .build();
    private static final ObjectReader EVENT_READER = MAPPER.readerFor(Event.class);
    private static final Event.Data EMPTY_DATA = MAPPER.readValue("{}", Event.Data.class);
    private static final byte[] OFFSET_PREFIX = "{\"offset\":".getBytes(US_ASCII);
    private static final int MAX_OFFSET_DIGITS = 18;

    private PublicJson() {}

    static Event parseEvent(byte[] json) {
        return EVENT_READER.readValue(json);
    }

    /** Parses the fields that identify an event and that filters read. It stops at {@code data}, the last field. */
    static Event parseEnvelope(byte[] json) {
        long offset = 0;
        long sequence = 0;
        String callId = "";
        String type = "";
        String interactionId = "";
        String queue = "";
        String otherQueue = "";
        String requestId = "";
        List<String> agentIds = new ArrayList<>(2);
        try (JsonParser parser = MAPPER.tokenStreamFactory().createParser(ObjectReadContext.empty(), json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null && !name.equals("data"); name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "offset" -> offset = parser.getLongValue();
                    case "sequence" -> sequence = parser.getLongValue();
                    case "call_id" -> callId = parser.getString();
                    case "type" -> type = parser.getString();
                    case "interaction_id" -> interactionId = parser.getString();
                    case "queue" -> queue = parser.getString();
                    case "other_queue" -> otherQueue = parser.getString();
                    case "request_id" -> requestId = parser.getString();
                    case "agent_ids" -> {
                        while (parser.nextToken() == JsonToken.VALUE_STRING) {
                            agentIds.add(parser.getString());
                        }
                    }
                    default -> parser.skipChildren();
                }
            }
        }
        return new Event(
                offset,
                callId,
                sequence,
                0,
                "",
                type,
                "",
                interactionId,
                "",
                agentIds,
                queue,
                otherQueue,
                requestId,
                0,
                EMPTY_DATA);
    }

    /** Returns a missing node if {@code json} is malformed. */
    static JsonNode parseResponse(String json) {
        try {
            return MAPPER.readTree(json);
        } catch (JacksonException _) {
            return MissingNode.getInstance();
        }
    }

    /** Returns the offset with which an event starts, or 0 if it starts otherwise. */
    static long parseOffset(byte[] json) {
        int index = OFFSET_PREFIX.length;
        if (json.length < OFFSET_PREFIX.length
                || !Arrays.equals(json, 0, index, OFFSET_PREFIX, 0, OFFSET_PREFIX.length)) {
            return 0;
        }
        int end = Math.min(json.length, index + MAX_OFFSET_DIGITS);
        long offset = 0;
        for (; index < end && json[index] >= '0' && json[index] <= '9'; index++) {
            offset = offset * 10 + json[index] - '0';
        }
        return offset;
    }

    static int hashContent(byte[] json) {
        var checksum = new CRC32C();
        checksum.update(json);
        return (int) checksum.getValue();
    }
}
