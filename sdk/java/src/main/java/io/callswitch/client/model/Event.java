package io.callswitch.client.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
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
    static final String DEFAULT_TENANT = "default";

    private static final byte[] PREFIX = "{\"offset\":".getBytes(UTF_8);
    private static final ObjectReader RELATED_CALLS_READER =
            Json.MAPPER.readerFor(RelatedCall[].class).without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private final byte[] array;
    private final int start;
    private final int length;
    private final boolean borrowed;
    private final long offset;
    /** The one thread that may read a borrowed {@code array}, until the loan ends. */
    private @Nullable Thread borrower;

    private volatile byte @Nullable [] copy;
    private volatile @Nullable EventHeader header;
    private volatile @Nullable JsonNode tree;

    private Event(byte[] array, int start, int end, @Nullable Thread borrower) {
        this.array = array;
        this.start = start;
        this.length = end - start;
        this.borrowed = borrower != null;
        this.borrower = borrower;
        this.offset = parseOffset(array, start, end);
    }

    /** A source (with {@code lastSequence}) or target (with {@code legIds}) of a join or split. */
    public record RelatedCall(
            String callId,
            long lastSequence,
            List<String> legIds,
            String interactionId,
            List<String> agentIds,
            @Nullable String queue) {}

    /** The billing record of a {@code leg.hangup}. If it is {@code estimated}, that of a {@code bill.corrected} can replace it. */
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
    public static boolean isEvent(byte[] bytes, int start, int end) {
        return end - start > PREFIX.length
                && Arrays.equals(bytes, start, start + PREFIX.length, PREFIX, 0, PREFIX.length);
    }

    /** Wraps an event as a gateway renders it, without copying {@code json}. */
    public static Event fromJson(byte[] json) {
        return new Event(json, 0, json.length, null);
    }

    /** Wraps part of an array that the calling thread reuses after {@link #endLoan}. */
    public static Event borrowJson(byte[] bytes, int start, int end) {
        return new Event(bytes, start, end, Thread.currentThread());
    }

    /** Makes a borrowed event's JSON unreadable, unless {@code keepJson} is set or {@link #getBytes} has copied it. */
    public void endLoan(boolean keepJson) {
        if (keepJson) {
            getBytes();
        }
        borrower = null;
    }

    private static long parseOffset(byte[] bytes, int start, int end) {
        long offset = 0;
        if (isEvent(bytes, start, end)) {
            for (int index = start + PREFIX.length;
                    index < end && bytes[index] >= '0' && bytes[index] <= '9';
                    index++) {
                offset = offset * 10 + (bytes[index] - '0');
            }
        }
        if (offset <= 0) {
            throw new IllegalArgumentException(
                    "An event must start with a positive offset: " + new String(bytes, start, end - start, UTF_8));
        }
        return offset;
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

    /** Returns the tenant of the event's call, which is {@code default} unless the cluster has others. */
    public String getTenant() {
        return getHeader().tenant;
    }

    /** Returns the application that sent the command, if this is its result event and was saved by release 0.4.0 or later. */
    public @Nullable String getApplication() {
        return getHeader().application;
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

    /** Returns the billing record. The event must be a {@code leg.hangup} or a {@code bill.corrected}. */
    public Bill getBill() {
        if (getType() != EventType.LEG_HANGUP && getType() != EventType.BILL_CORRECTED) {
            throw new IllegalStateException(
                    "Only leg.hangup and bill.corrected have a bill, but the type is " + getTypeName());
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
            parsed = Json.MAPPER.readTree(getBytes());
            tree = parsed;
        }
        return parsed;
    }

    /** Returns the UTF-8 JSON as received. The caller must not modify it. */
    public byte[] getBytes() {
        if (!borrowed) {
            return array;
        }
        byte[] copied = copy;
        if (copied == null) {
            copied = Arrays.copyOfRange(getReadableArray(), start, start + length);
            copy = copied;
        }
        return copied;
    }

    /** Returns the same bytes with no copy, between the position and the limit of a buffer that has an array. */
    public ByteBuffer getBuffer() {
        byte[] copied = copy;
        return ByteBuffer.wrap(copied == null ? getReadableArray() : copied, copied == null ? start : 0, length);
    }

    public int getByteCount() {
        return length;
    }

    @Override
    public String toString() {
        return new String(getBytes(), UTF_8);
    }

    private byte[] getReadableArray() {
        if (borrowed && !Thread.currentThread().equals(borrower)) {
            throw new IllegalStateException("The event at offset " + offset
                    + " was not copied. With handleInPlace, call getBytes in the handler to keep an event.");
        }
        return array;
    }

    private List<RelatedCall> getRelatedCalls(String name) {
        EventType type = getType();
        if (type != EventType.CALL_JOINED && type != EventType.CALL_SPLIT) {
            return List.of();
        }
        try (JsonParser parser = Json.MAPPER.createParser(getBytes())) {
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
            parsed = new EventHeader(getBytes());
            header = parsed;
        }
        return parsed;
    }
}
