package io.callswitch.client.model;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** The fields of an event that precede {@code data}, which is always last. */
final class EventHeader {
    String callId = "";
    long sequence;
    long epoch;
    String owner = "";
    String typeName = "";
    String tenant = Event.DEFAULT_TENANT;
    String interactionId = "";

    @Nullable
    String legId;

    List<String> agentIds = List.of();

    @Nullable
    String queue;

    @Nullable
    String requestId;

    @Nullable
    String application;

    long signalSequence;

    EventHeader(byte[] json) {
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null && !name.equals("data"); name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "call_id" -> callId = parser.getString();
                    case "sequence" -> sequence = parser.getLongValue();
                    case "epoch" -> epoch = parser.getLongValue();
                    case "owner" -> owner = parser.getString();
                    case "type" -> typeName = parser.getString();
                    case "tenant" -> tenant = parser.getString();
                    case "interaction_id" -> interactionId = parser.getString();
                    case "leg_id" -> legId = parser.getString();
                    case "agent_ids" -> agentIds = readStrings(parser);
                    case "queue" -> queue = parser.getString();
                    case "request_id" -> requestId = parser.getString();
                    case "application" -> application = parser.getString();
                    case "signal_sequence" -> signalSequence = parser.getLongValue();
                    default -> parser.skipChildren();
                }
            }
        }
    }

    private static List<String> readStrings(JsonParser parser) {
        List<String> values = new ArrayList<>(2);
        while (parser.nextToken() == JsonToken.VALUE_STRING) {
            values.add(parser.getString());
        }
        return Collections.unmodifiableList(values);
    }
}
