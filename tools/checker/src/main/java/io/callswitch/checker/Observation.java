package io.callswitch.checker;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One line of a history file. {@code consumer} counts the {@link Consumer} and {@link Partition} lines from 0. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
    @JsonSubTypes.Type(value = Observation.Header.class, name = "history"),
    @JsonSubTypes.Type(value = Observation.Command.class, name = "command"),
    @JsonSubTypes.Type(value = Observation.Address.class, name = "address"),
    @JsonSubTypes.Type(value = Observation.Response.class, name = "response"),
    @JsonSubTypes.Type(value = Observation.Signal.class, name = "signal"),
    @JsonSubTypes.Type(value = Observation.SignalConfirmation.class, name = "signal_confirmation"),
    @JsonSubTypes.Type(value = Observation.Phone.class, name = "phone"),
    @JsonSubTypes.Type(value = Observation.LostRecords.class, name = "lost_records"),
    @JsonSubTypes.Type(value = Observation.InstanceFaults.class, name = "instance_faults"),
    @JsonSubTypes.Type(value = Observation.EventContent.class, name = "event"),
    @JsonSubTypes.Type(value = Observation.FeedStart.class, name = "feed_start"),
    @JsonSubTypes.Type(value = Observation.Reference.class, name = "reference"),
    @JsonSubTypes.Type(value = Observation.Consumer.class, name = "consumer"),
    @JsonSubTypes.Type(value = Observation.Partition.class, name = "partition"),
    @JsonSubTypes.Type(value = Observation.Ordinals.class, name = "ordinals"),
    @JsonSubTypes.Type(value = Observation.Parallel.class, name = "parallel"),
    @JsonSubTypes.Type(value = Observation.HandlerCall.class, name = "handler_call"),
    @JsonSubTypes.Type(value = Observation.Connection.class, name = "connection"),
    @JsonSubTypes.Type(value = Observation.Deliveries.class, name = "deliveries"),
    @JsonSubTypes.Type(value = Observation.Progress.class, name = "progress"),
    @JsonSubTypes.Type(value = Observation.ConfirmedAck.class, name = "confirmed_ack"),
    @JsonSubTypes.Type(value = Observation.CallAck.class, name = "call_ack"),
    @JsonSubTypes.Type(value = Observation.StoredCursor.class, name = "stored_cursor"),
    @JsonSubTypes.Type(value = Observation.Seek.class, name = "seek"),
    @JsonSubTypes.Type(value = Observation.Departure.class, name = "departure"),
    @JsonSubTypes.Type(value = Observation.End.class, name = "end")
})
sealed interface Observation {
    record Header(int version) implements Observation {
        static final Header CURRENT = new Header(1);
    }

    record Command(String requestId, String type, String tenant) implements Observation {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Command parseCommand(JsonNode json) {
            RequiredCommandFields fields = HistoryFile.MAPPER.treeToValue(json, RequiredCommandFields.class);
            return new Command(
                    fields.requestId(), fields.type(), json.path("tenant").asString(EventFilter.ALL_TENANTS));
        }

        private record RequiredCommandFields(String requestId, String type) {}
    }

    record Address(String requestId, String legId) implements Observation {}

    record Response(String requestId, int status, String body) implements Observation {}

    /** {@code digit} is empty if the signal has none, or if it was not recorded. */
    record Signal(
            String legId,
            long signalSequence,
            String type,
            long occurredAtMicros,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) String digit,
            long appliedVersion)
            implements Observation {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Signal parseSignal(JsonNode json) {
            RequiredFields fields = HistoryFile.MAPPER.treeToValue(json, RequiredFields.class);
            return new Signal(
                    fields.legId(),
                    fields.signalSequence(),
                    fields.type(),
                    fields.occurredAtMicros(),
                    json.path("digit").asString(""),
                    json.path("applied_version").asLong(Checker.NO_VERSION));
        }

        private record RequiredFields(String legId, long signalSequence, String type, long occurredAtMicros) {}
    }

    record SignalConfirmation(String legId, long signalSequence) implements Observation {}

    record Phone(PhoneRecord phone) implements Observation {}

    record LostRecords(List<String> legIds) implements Observation {}

    record InstanceFaults() implements Observation {}

    record EventContent(String json) implements Observation {}

    record FeedStart(long afterOffset) implements Observation {}

    /** Declares that the next consumer is the reference. */
    record Reference() implements Observation {}

    record Consumer(String name, EventFilter filter, long afterOffset) implements Observation {}

    record Partition(SubscriptionPartition partition, EventFilter filter, long afterOffset) implements Observation {}

    record Ordinals(int consumer, List<Long> offsets, List<Long> ordinals) implements Observation {}

    record Parallel(int consumer) implements Observation {}

    record HandlerCall(int consumer, long offset, long startOrdinal, long endOrdinal) implements Observation {}

    record Connection(int consumer, long consumerEpoch, long afterOffset) implements Observation {}

    record Deliveries(int consumer, List<Long> offsets, List<Integer> hashes) implements Observation {
        static final int MAX_COUNT = 256;
    }

    record Progress(int consumer, long scannedOffset) implements Observation {}

    record ConfirmedAck(int consumer, long offset) implements Observation {}

    record CallAck(int consumer, String callId, long sequence, boolean confirmed) implements Observation {}

    record StoredCursor(int consumer, long ackedOffset) implements Observation {}

    record Seek(int consumer, long afterOffset) implements Observation {}

    record Departure(int consumer) implements Observation {}

    record End(long requiredOffset) implements Observation {}
}
