package io.callswitch.checker;

import io.callswitch.checker.Event.Data;
import io.callswitch.checker.Event.RelatedCall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Parses an event's JSON token by token, which takes half the time of data binding. Malformed input causes a
 * {@code JacksonException}, an {@link IllegalArgumentException} or a {@link java.time.DateTimeException}.
 */
record EventParser(JsonParser parser) {
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final Data EMPTY_DATA = new EventParser(openParser(new byte[] {'{', '}'})).readData();

    static Event parseEvent(byte[] json) {
        try (JsonParser parser = openParser(json)) {
            Event event = new EventParser(parser).readEvent(/* skipData= */ false);
            if (parser.nextToken() != null) {
                throw new IllegalArgumentException("the event is followed by " + parser.currentToken());
            }
            return event;
        }
    }

    /** Parses the fields that identify an event and that filters read. It stops at {@code data}, the last field. */
    static Event parseEnvelope(byte[] json) {
        try (JsonParser parser = openParser(json)) {
            return new EventParser(parser).readEvent(/* skipData= */ true);
        }
    }

    private static JsonParser openParser(byte[] json) {
        JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json);
        parser.nextToken();
        return parser;
    }

    private Event readEvent(boolean skipData) {
        long offset = 0;
        String callId = null;
        long sequence = 0;
        long epoch = 0;
        String owner = null;
        String type = null;
        String time = null;
        String interactionId = "";
        String legId = "";
        List<String> agentIds = List.of();
        String queue = "";
        String otherQueue = "";
        String requestId = "";
        long signalSequence = 0;
        Data data = null;
        requireToken(JsonToken.START_OBJECT);
        while (advanceToValue()) {
            if (skipData && parser.currentName().equals("data")) {
                data = EMPTY_DATA;
                break;
            }
            switch (parser.currentName()) {
                case "offset" -> offset = parser.getLongValue();
                case "call_id" -> callId = readString();
                case "sequence" -> sequence = parser.getLongValue();
                case "epoch" -> epoch = parser.getLongValue();
                case "owner" -> owner = readString();
                case "type" -> type = readString();
                case "time" -> time = readString();
                case "interaction_id" -> interactionId = readString();
                case "leg_id" -> legId = readString();
                case "agent_ids" -> agentIds = readList(this::readString);
                case "queue" -> queue = readString();
                case "other_queue" -> otherQueue = readString();
                case "request_id" -> requestId = readString();
                case "signal_sequence" -> signalSequence = parser.getLongValue();
                case "data" -> data = readData();
                default -> parser.skipChildren();
            }
        }
        if (callId == null || owner == null || type == null || time == null || data == null) {
            throw new IllegalArgumentException("call_id, owner, type, time and data are required");
        }
        return new Event(
                offset,
                callId,
                sequence,
                epoch,
                owner,
                type,
                time,
                interactionId,
                legId,
                agentIds,
                queue,
                otherQueue,
                requestId,
                signalSequence,
                data);
    }

    private Data readData() {
        String reason = "";
        Instant occurredAt = null;
        Instant createdAt = null;
        Instant ringingAt = null;
        Instant answeredAt = null;
        Instant endedAt = null;
        long talkMs = 0;
        boolean estimated = false;
        Instant expiresAt = null;
        List<RelatedCall> sources = List.of();
        List<RelatedCall> targets = List.of();
        List<Data> legs = List.of();
        List<Data> playbacks = List.of();
        Data gather = null;
        Data recording = null;
        Data queueStay = null;
        Data call = null;
        String conferenceId = null;
        String legId = null;
        boolean keepAlone = false;
        boolean abandoned = false;
        boolean sensitive = false;
        int maxDigits = 0;
        String terminator = null;
        String digit = null;
        String text = null;
        String playbackId = null;
        String gatherId = null;
        String recordingId = null;
        String stayId = null;
        requireToken(JsonToken.START_OBJECT);
        while (advanceToValue()) {
            switch (parser.currentName()) {
                case "reason" -> reason = readString();
                case "occurred_at" -> occurredAt = Timestamps.parseInstant(readString());
                case "created_at" -> createdAt = Timestamps.parseInstant(readString());
                case "ringing_at" -> ringingAt = Timestamps.parseInstant(readString());
                case "answered_at" -> answeredAt = Timestamps.parseInstant(readString());
                case "ended_at" -> endedAt = Timestamps.parseInstant(readString());
                case "talk_ms" -> talkMs = parser.getLongValue();
                case "estimated" -> estimated = parser.getBooleanValue();
                case "expires_at" -> expiresAt = Timestamps.parseInstant(readString());
                case "sources" -> sources = readList(this::readRelatedCall);
                case "targets" -> targets = readList(this::readRelatedCall);
                case "legs" -> legs = readList(this::readData);
                case "playbacks" -> playbacks = readList(this::readData);
                case "gather" -> gather = readData();
                case "recording" -> recording = readData();
                case "queue_stay" -> queueStay = readData();
                case "call" -> call = readData();
                case "conference_id" -> conferenceId = readString();
                case "leg_id" -> legId = readString();
                case "keep_alone" -> keepAlone = parser.getBooleanValue();
                case "abandoned" -> abandoned = parser.getBooleanValue();
                case "sensitive" -> sensitive = parser.getBooleanValue();
                case "max_digits" -> maxDigits = parser.getIntValue();
                case "terminator" -> terminator = readString();
                case "digit" -> digit = readString();
                case "text" -> text = readString();
                case "playback_id" -> playbackId = readString();
                case "gather_id" -> gatherId = readString();
                case "recording_id" -> recordingId = readString();
                case "stay_id" -> stayId = readString();
                default -> parser.skipChildren();
            }
        }
        return new Data(
                reason,
                occurredAt,
                createdAt,
                ringingAt,
                answeredAt,
                endedAt,
                talkMs,
                estimated,
                expiresAt,
                sources,
                targets,
                legs,
                playbacks,
                gather,
                recording,
                queueStay,
                call,
                conferenceId,
                legId,
                keepAlone,
                abandoned,
                sensitive,
                maxDigits,
                terminator,
                digit,
                text,
                playbackId,
                gatherId,
                recordingId,
                stayId);
    }

    private RelatedCall readRelatedCall() {
        String callId = "";
        long lastSequence = 0;
        List<String> legIds = List.of();
        String interactionId = "";
        List<String> agentIds = List.of();
        String queue = "";
        requireToken(JsonToken.START_OBJECT);
        while (advanceToValue()) {
            switch (parser.currentName()) {
                case "call_id" -> callId = readString();
                case "last_sequence" -> lastSequence = parser.getLongValue();
                case "leg_ids" -> legIds = readList(this::readString);
                case "interaction_id" -> interactionId = readString();
                case "agent_ids" -> agentIds = readList(this::readString);
                case "queue" -> queue = readString();
                default -> parser.skipChildren();
            }
        }
        return new RelatedCall(callId, lastSequence, legIds, interactionId, agentIds, queue);
    }

    /** Moves to the next property's value that is not null. Returns false at the end of the object. */
    private boolean advanceToValue() {
        while (parser.nextName() != null) {
            if (parser.nextToken() != JsonToken.VALUE_NULL) {
                return true;
            }
        }
        return false;
    }

    private <T> List<T> readList(Supplier<T> readElement) {
        requireToken(JsonToken.START_ARRAY);
        List<T> elements = new ArrayList<>(2);
        while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(readElement.get());
        }
        return List.copyOf(elements);
    }

    private String readString() {
        requireToken(JsonToken.VALUE_STRING);
        return parser.getString();
    }

    private void requireToken(JsonToken expected) {
        if (parser.currentToken() != expected) {
            throw new IllegalArgumentException("expected " + expected + " at "
                    + parser.streamReadContext().pathAsPointer() + ", but got " + parser.currentToken());
        }
    }
}
