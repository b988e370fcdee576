package io.callswitch.server.gateway;

import io.callswitch.calls.HangupCause;
import io.callswitch.calls.json.Redaction;
import io.callswitch.history.CallPage;
import io.callswitch.history.CallPosition;
import io.callswitch.history.CallSummary;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.server.http.Json;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JsonGenerator;

/** Renders a page of the call history. */
final class HistoryJson {
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder().appendInstant(6).toFormatter(Locale.ROOT);

    private HistoryJson() {}

    static JsonArrayResponse.Body<CallSummary> createPageBody(CallPage page, Redaction redaction) {
        Consumer<JsonGenerator> propertyWriter = generator -> {
            CallPosition cursor = page.nextCursor();
            generator.writeBooleanProperty("has_more", cursor != null);
            writeOptionalString(generator, "next_after", cursor == null ? "" : cursor.formatCursor());
            generator.writeBooleanProperty("range_covered", page.rangeCovered());
            writeOptionalTime(generator, "retained_from", page.retainedFromMicros());
        };
        return new JsonArrayResponse.Body<>(
                propertyWriter,
                "calls",
                page.calls(),
                call -> Json.writeObject(generator -> writeCall(generator, call, redaction)));
    }

    private static void writeCall(JsonGenerator generator, CallSummary call, Redaction redaction) {
        CallSummary.Start start = call.getStart();
        CallSummary.End end = call.getEnd();
        generator.writeStringProperty("call_id", call.getCallId());
        generator.writeStringProperty("status", Json.formatEnum(end.status()));
        writeOptionalString(generator, "tenant", call.getTenant());
        generator.writeStringProperty("interaction_id", call.getInteractionId());
        writeOptionalString(generator, "conference_id", start.conferenceId());
        writeOptionalString(generator, "caller", redaction.redactNumber(call.getCaller()));
        writeOptionalString(generator, "from", redaction.redactNumber(start.from()));
        writeOptionalString(generator, "to", redaction.redactNumber(start.to()));
        Json.writeStrings(generator, "agent_ids", call.getAgentIds());
        Json.writeStrings(generator, "queues", call.getQueues());
        writeOptionalTime(generator, "started_at", start.timeMicros());
        writeOptionalReason(generator, "start_reason", start.reason());
        writeEnding(
                generator,
                end.bill().hasLeg() ? end.bill().getEndedAtMicros() : end.timeMicros(),
                end.reason(),
                end.bill());
        Json.writeStrings(generator, "predecessors", start.predecessors());
        Json.writeStrings(generator, "successors", end.successors());
        generator.writeBooleanProperty("truncated", call.isTruncated());
        generator.writeArrayPropertyStart("legs");
        call.getParties().forEach(party -> writeParty(generator, party, redaction));
        generator.writeEndArray();
    }

    private static void writeParty(JsonGenerator generator, CallSummary.Party party, Redaction redaction) {
        Leg leg = party.bill().getLeg();
        generator.writeStartObject();
        generator.writeStringProperty("leg_id", party.legId());
        generator.writeStringProperty("direction", leg.getInbound() ? "inbound" : "outbound");
        writeOptionalString(generator, "from", redaction.redactNumber(leg.getFrom()));
        generator.writeStringProperty("to", redaction.redactNumber(leg.getTo()));
        writeOptionalString(generator, "agent_id", leg.getAgentId());
        writeOptionalTime(generator, "created_at", leg.getCreatedAtMicros());
        writeOptionalTime(generator, "answered_at", leg.getAnsweredAtMicros());
        writeEnding(generator, party.bill().getEndedAtMicros(), party.endReason(), party.bill());
        generator.writeEndObject();
    }

    private static void writeEnding(JsonGenerator generator, long timeMicros, Event.Reason reason, Bill bill) {
        writeOptionalTime(generator, "ended_at", timeMicros);
        writeOptionalReason(generator, "end_reason", reason);
        if (bill.getEndedAtMicros() != 0) {
            generator.writeNumberProperty("cause", bill.getCause());
            Stream.of(HangupCause.values())
                    .filter(cause -> cause.getCode() == bill.getCause())
                    .forEach(cause -> generator.writeStringProperty("cause_name", Json.formatEnum(cause)));
            generator.writeStringProperty("hung_up_by", Json.formatEnum(bill.getHungUpBy()));
            generator.writeBooleanProperty("estimated", bill.getEstimated());
        }
    }

    private static void writeOptionalReason(JsonGenerator generator, String name, Event.Reason reason) {
        writeOptionalString(generator, name, reason == Event.Reason.REASON_UNSPECIFIED ? "" : Json.formatEnum(reason));
    }

    private static void writeOptionalTime(JsonGenerator generator, String name, long timeMicros) {
        writeOptionalString(
                generator,
                name,
                timeMicros == 0 ? "" : TIME_FORMAT.format(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)));
    }

    private static void writeOptionalString(JsonGenerator generator, String name, String value) {
        if (!value.isEmpty()) {
            generator.writeStringProperty(name, value);
        }
    }
}
