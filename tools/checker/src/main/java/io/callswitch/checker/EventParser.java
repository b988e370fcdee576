package io.callswitch.checker;

import io.callswitch.checker.Event.Data;
import io.callswitch.checker.Event.RelatedCall;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Parses an event's JSON token by token, which takes half the time of data binding. Malformed input causes a
 * {@code JacksonException}, an {@link IllegalArgumentException} or a {@link java.time.DateTimeException}.
 */
record EventParser(JsonReader reader) {
    private static final Data EMPTY_DATA = new EventParser(new JsonReader(new byte[] {'{', '}'})).readData();

    static Event parseEvent(byte[] json) {
        var reader = new JsonReader(json);
        Event event = new EventParser(reader).readEvent(/* skipData= */ false);
        reader.requireEnd();
        return event;
    }

    /** Parses the fields that identify an event and that filters read. It stops at {@code data}, the last field. */
    static Event parseEnvelope(byte[] json) {
        return new EventParser(new JsonReader(json)).readEvent(/* skipData= */ true);
    }

    private Event readEvent(boolean skipData) {
        long offset = 0;
        String callId = null;
        long sequence = 0;
        long epoch = 0;
        String owner = null;
        String type = null;
        String time = null;
        String tenant = "default";
        String interactionId = "";
        String legId = "";
        List<String> agentIds = List.of();
        String queue = "";
        String otherQueue = "";
        String requestId = "";
        long signalSequence = 0;
        Data data = null;
        reader.beginObject();
        for (String name = reader.readName(); name != null; name = reader.readName()) {
            if (skipData && name.equals("data")) {
                data = EMPTY_DATA;
                break;
            }
            switch (name) {
                case "offset" -> offset = reader.readLong();
                case "call_id" -> callId = reader.readString();
                case "sequence" -> sequence = reader.readLong();
                case "epoch" -> epoch = reader.readLong();
                case "owner" -> owner = reader.readSymbol();
                case "type" -> type = reader.readSymbol();
                case "time" -> time = reader.readString();
                case "tenant" -> tenant = reader.readSymbol();
                case "interaction_id" -> interactionId = reader.readString();
                case "leg_id" -> legId = reader.readString();
                case "agent_ids" -> agentIds = readList(reader::readString);
                case "queue" -> queue = reader.readSymbol();
                case "other_queue" -> otherQueue = reader.readSymbol();
                case "request_id" -> requestId = reader.readString();
                case "signal_sequence" -> signalSequence = reader.readLong();
                case "data" -> data = readData();
                default -> reader.skipValue();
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
                tenant,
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
        long holdMs = 0;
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
        String digits = "";
        String text = null;
        String playbackId = null;
        String gatherId = null;
        String recordingId = null;
        String stayId = null;
        String sourceCallId = null;
        String role = "";
        String trunk = "";
        long fallbackAfterMs = 0;
        boolean byFallback = false;
        reader.beginObject();
        for (String name = reader.readName(); name != null; name = reader.readName()) {
            switch (name) {
                case "reason" -> reason = reader.readSymbol();
                case "occurred_at" -> occurredAt = Timestamps.parseInstant(reader.readString());
                case "created_at" -> createdAt = Timestamps.parseInstant(reader.readString());
                case "ringing_at" -> ringingAt = Timestamps.parseInstant(reader.readString());
                case "answered_at" -> answeredAt = Timestamps.parseInstant(reader.readString());
                case "ended_at" -> endedAt = Timestamps.parseInstant(reader.readString());
                case "talk_ms" -> talkMs = reader.readLong();
                case "hold_ms" -> holdMs = reader.readLong();
                case "estimated" -> estimated = reader.readBoolean();
                case "expires_at" -> expiresAt = Timestamps.parseInstant(reader.readString());
                case "sources" -> sources = readList(this::readRelatedCall);
                case "targets" -> targets = readList(this::readRelatedCall);
                case "legs" -> legs = readList(this::readData);
                case "playbacks" -> playbacks = readList(this::readData);
                case "gather" -> gather = readData();
                case "recording" -> recording = readData();
                case "queue_stay" -> queueStay = readData();
                case "call" -> call = readData();
                case "conference_id" -> conferenceId = reader.readString();
                case "leg_id" -> legId = reader.readString();
                case "keep_alone" -> keepAlone = reader.readBoolean();
                case "abandoned" -> abandoned = reader.readBoolean();
                case "sensitive" -> sensitive = reader.readBoolean();
                case "max_digits" -> maxDigits = Math.clamp(reader.readLong(), Integer.MIN_VALUE, Integer.MAX_VALUE);
                case "terminator" -> terminator = reader.readString();
                case "digit" -> digit = reader.readString();
                case "digits" -> digits = reader.readString();
                case "text" -> text = reader.readString();
                case "playback_id" -> playbackId = reader.readString();
                case "gather_id" -> gatherId = reader.readString();
                case "recording_id" -> recordingId = reader.readString();
                case "role" -> role = reader.readSymbol();
                case "trunk" -> trunk = reader.readSymbol();
                case "fallback" -> fallbackAfterMs = readData().fallbackAfterMs();
                case "after_ms" -> fallbackAfterMs = reader.readLong();
                case "by_fallback" -> byFallback = reader.readBoolean();
                case "stay_id" -> stayId = reader.readString();
                case "source_call_id" -> sourceCallId = reader.readString();
                default -> reader.skipValue();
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
                holdMs,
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
                digits,
                text,
                playbackId,
                gatherId,
                recordingId,
                stayId,
                sourceCallId,
                role,
                trunk,
                fallbackAfterMs,
                byFallback);
    }

    private RelatedCall readRelatedCall() {
        String callId = "";
        long lastSequence = 0;
        List<String> legIds = List.of();
        String interactionId = "";
        List<String> agentIds = List.of();
        String queue = "";
        reader.beginObject();
        for (String name = reader.readName(); name != null; name = reader.readName()) {
            switch (name) {
                case "call_id" -> callId = reader.readString();
                case "last_sequence" -> lastSequence = reader.readLong();
                case "leg_ids" -> legIds = readList(reader::readString);
                case "interaction_id" -> interactionId = reader.readString();
                case "agent_ids" -> agentIds = readList(reader::readString);
                case "queue" -> queue = reader.readSymbol();
                default -> reader.skipValue();
            }
        }
        return new RelatedCall(callId, lastSequence, legIds, interactionId, agentIds, queue);
    }

    private <T> List<T> readList(Supplier<T> readElement) {
        reader.beginArray();
        List<T> elements = new ArrayList<>(2);
        while (reader.advanceToElement()) {
            elements.add(readElement.get());
        }
        return List.copyOf(elements);
    }
}
