package io.callswitch.server.gateway;

import io.callswitch.calls.json.EnumNames;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.server.http.Json;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import tools.jackson.core.JsonGenerator;

/** Wraps events in the structured JSON format of CloudEvents 1.0, with the whole event as {@code data}. */
final class CloudEventJson {
    private static final byte[] DATA_PROPERTY = ",\"data\":".getBytes(StandardCharsets.US_ASCII);
    private static final int SEQUENCE_DIGITS = 19;

    private CloudEventJson() {}

    static byte[] renderCloudEvent(FeedEvent event, byte[] eventJson) {
        byte[] attributes = Json.write(generator -> writeAttributes(generator, event.getOffset(), event.getEvent()));
        int closingBraceIndex = attributes.length - 1;
        return ByteBuffer.allocate(attributes.length + DATA_PROPERTY.length + eventJson.length)
                .put(attributes, 0, closingBraceIndex)
                .put(DATA_PROPERTY)
                .put(eventJson)
                .put(attributes[closingBraceIndex])
                .array();
    }

    /**
     * Sequence 0 may repeat in a call, so the offset makes that id unique. A recovered shard may reuse the sequence of a
     * lost event, so the time does; unlike the offset, it survives a recovery of the feed. Events of release 0.1.0 keep
     * their ids.
     */
    static String formatId(long offset, Event event) {
        String id = event.getCallId() + ":" + event.getSequence();
        if (event.getSequence() == 0) {
            return id + ":" + offset;
        }
        return Generation.ofTerm(event.getEpoch()).isAfterLegacyGenerations() ? id + ":" + event.getTimeMicros() : id;
    }

    private static void writeAttributes(JsonGenerator generator, long offset, Event event) {
        generator.writeStartObject();
        generator.writeStringProperty("specversion", "1.0");
        generator.writeStringProperty("id", formatId(offset, event));
        generator.writeStringProperty("source", "/callswitch");
        generator.writeStringProperty("type", "io.callswitch." + EnumNames.EVENT_TYPES.getName(event.getType()));
        generator.writeStringProperty("subject", event.getCallId());
        generator.writeStringProperty(
                "time",
                Instant.EPOCH.plus(event.getTimeMicros(), ChronoUnit.MICROS).toString());
        // The sequence extension orders its values as strings.
        String digits = Long.toString(offset);
        generator.writeStringProperty("sequence", "0".repeat(SEQUENCE_DIGITS - digits.length()) + digits);
        generator.writeStringProperty("datacontenttype", "application/json");
        generator.writeEndObject();
    }
}
