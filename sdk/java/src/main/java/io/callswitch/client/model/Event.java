package io.callswitch.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;

/**
 * A saved event. It keeps the JSON as received and parses on demand: the offset needs no parser, and the other
 * top-level fields, except the time, do not parse {@code data}. Thread-safe.
 */
public final class Event {
    private static final byte[] PREFIX = "{\"offset\":".getBytes(UTF_8);
    private static final ObjectReader RELATED_CALLS_READER =
            Json.MAPPER.readerFor(RelatedCall[].class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final byte[] bytes;
    private final long offset;
    private volatile @Nullable EventHeader header;
    private volatile @Nullable JsonNode tree;

    private Event(byte[] bytes, long offset) {
        this.bytes = bytes;
        this.offset = offset;
    }

    /** A source (with {@code lastSequence}) or target (with {@code legIds}) of a join or split. */
    public record RelatedCall(
            String callId,
            long lastSequence,
            List<String> legIds,
            String interactionId,
            List<String> agentIds,
            @Nullable String queue) {}

    /** The billing record of a {@code leg.hangup}. If {@code estimated}, the leg was last known to be live at {@code endedAt}. */
    public record Bill(
            String reason,
            String hungUpBy,
            int cause,
            String direction,
            String trunk,
            @Nullable String from,
            String to,
            @Nullable String agentId,
            Instant createdAt,
            @Nullable Instant ringingAt,
            @Nullable Instant answeredAt,
            Instant endedAt,
            long durationMs,
            long talkMs,
            long holdMs,
            boolean estimated) {}

    /** Returns whether a stream's message is an event, as opposed to a control message. */
    public static boolean isEvent(byte[] json) {
        return json.length > PREFIX.length && Arrays.equals(json, 0, PREFIX.length, PREFIX, 0, PREFIX.length);
    }

    /** Wraps an event as a gateway renders it, without copying {@code json}. */
    public static Event fromJson(byte[] json) {
        long offset = 0;
        if (isEvent(json)) {
            for (int index = PREFIX.length; index < json.length && json[index] >= '0' && json[index] <= '9'; index++) {
                offset = offset * 10 + (json[index] - '0');
            }
        }
        if (offset <= 0) {
            throw new IllegalArgumentException(
                    "An event must start with a positive offset: " + new String(json, UTF_8));
        }
        return new Event(json, offset);
    }

    public long getOffset() {
        return offset;
    }

    public String getCallId() {
        return getHeader().callId;
    }

    public long getSequence() {
        return getHeader().sequence;
    }

    public long getEpoch() {
        return getHeader().epoch;
    }

    public String getOwner() {
        return getHeader().owner;
    }

    public EventType getType() {
        return EventType.fromName(getTypeName());
    }

    public String getTypeName() {
        return getHeader().typeName;
    }

    public Instant getTime() {
        return Instant.parse(getJson().path("time").asString());
    }

    public String getInteractionId() {
        return getHeader().interactionId;
    }

    public @Nullable String getLegId() {
        return getHeader().legId;
    }

    public List<String> getAgentIds() {
        return getHeader().agentIds;
    }

    public @Nullable String getQueue() {
        return getHeader().queue;
    }

    /** Returns the request id if this is a command's result event. */
    public @Nullable String getRequestId() {
        return getHeader().requestId;
    }

    /** Returns the number of the signal that maps to this event, or 0. */
    public long getSignalSequence() {
        return getHeader().signalSequence;
    }

    /** Returns the calls that a join or split ends. Empty for other events. */
    public List<RelatedCall> getSources() {
        return getRelatedCalls("sources");
    }

    /** Returns the calls that a join or split starts. Empty for other events. */
    public List<RelatedCall> getTargets() {
        return getRelatedCalls("targets");
    }

    /** Returns the billing record. The event must be a {@code leg.hangup}. */
    public Bill getBill() {
        if (getType() != EventType.LEG_HANGUP) {
            throw new IllegalStateException("Only leg.hangup has a bill, but the type is " + getTypeName());
        }
        return getData(Bill.class);
    }

    public JsonNode getData() {
        return getJson().path("data");
    }

    /** Maps {@code data} to a class or record whose camelCase properties match its snake_case fields. */
    public <T> T getData(Class<T> type) {
        return Json.MAPPER.treeToValue(getData(), type);
    }

    /** Returns the whole event, with any fields that this SDK does not know. */
    public JsonNode getJson() {
        JsonNode parsed = tree;
        if (parsed == null) {
            parsed = Json.MAPPER.readTree(bytes);
            tree = parsed;
        }
        return parsed;
    }

    /** Returns the UTF-8 JSON as received. The caller must not modify it. */
    public byte[] getBytes() {
        return bytes;
    }

    @Override
    public String toString() {
        return new String(bytes, UTF_8);
    }

    private List<RelatedCall> getRelatedCalls(String name) {
        EventType type = getType();
        if (type != EventType.CALL_JOINED && type != EventType.CALL_SPLIT) {
            return List.of();
        }
        try (JsonParser parser = Json.MAPPER.createParser(bytes)) {
            parser.nextToken();
            advanceToValue(parser, "data");
            advanceToValue(parser, name);
            return List.of(RELATED_CALLS_READER.<RelatedCall[]>readValue(parser));
        }
    }

    private static void advanceToValue(JsonParser parser, String name) {
        while (!Objects.requireNonNull(parser.nextName(), () -> "The event has no " + name)
                .equals(name)) {
            parser.nextToken();
            parser.skipChildren();
        }
        parser.nextToken();
    }

    private EventHeader getHeader() {
        EventHeader parsed = header;
        if (parsed == null) {
            parsed = new EventHeader(bytes);
            header = parsed;
        }
        return parsed;
    }
}
