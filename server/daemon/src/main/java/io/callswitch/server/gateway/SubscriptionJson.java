package io.callswitch.server.gateway;

import io.callswitch.delivery.query.SubscriptionSearch;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.SubscriptionPage;
import io.callswitch.feed.proto.ConnectionState;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.PendingChange;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.server.http.Json;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The JSON of subscriptions and acknowledgments. */
final class SubscriptionJson {
    private static final int MAX_QUOTED_ID_LENGTH = 64;
    private static final List<String> CHANGE_FIELDS = List.of("filter", "partitions", "order");
    private static final List<String> ACKNOWLEDGMENT_FIELDS =
            List.of("type", "partition", "consumer_epoch", "offset", "unmatched_event_count", "calls");

    private SubscriptionJson() {}

    static Partitioning parsePartitioning(JsonNode body) {
        JsonNode count = body.path("partitions");
        if (body.hasNonNull("partitions")
                && !(count.isInt() && count.intValue() >= 1 && count.intValue() <= Partitioning.MAX_COUNT)) {
            throw Inputs.createInvalidRequest(
                    "\"partitions\" must be an integer from 1 to " + Partitioning.MAX_COUNT + ".");
        }
        String order = body.hasNonNull("order") ? body.path("order").asString("") : "causal";
        if (!order.equals("causal") && !order.equals("call")) {
            throw Inputs.createInvalidRequest("\"order\" must be \"causal\" or \"call\".");
        }
        return new Partitioning(count.isInt() ? count.intValue() : 1, order.equals("causal"));
    }

    static Operation.Change parseChange(JsonNode body) {
        Inputs.requireObject("A change of a subscription", body, CHANGE_FIELDS);
        if (CHANGE_FIELDS.stream().noneMatch(body::hasNonNull)) {
            throw Inputs.createInvalidRequest("A change must have \"filter\", \"partitions\" or \"order\".");
        }
        Partitioning partitioning = parsePartitioning(body);
        var change = Operation.Change.newBuilder();
        if (body.hasNonNull("filter")) {
            change.setFilter(FilterJson.parseObject(body.path("filter")));
        }
        if (body.hasNonNull("partitions")) {
            change.setPartitionCount(partitioning.count());
        }
        if (body.hasNonNull("order")) {
            change.setCallOrder(!partitioning.causal());
        }
        return change.build();
    }

    /** Returns the key of the partition that an acknowledgment or a seek names, or {@code defaultKey} if it names none. */
    static SubscriptionKey parsePartitionKey(SubscriptionKey defaultKey, JsonNode body) {
        if (!body.hasNonNull("partition")) {
            return defaultKey;
        }
        long partition = Inputs.readNonNegativeInteger("partition", body.path("partition"));
        return defaultKey.withPartition((int) Math.min(partition, Partitioning.MAX_COUNT));
    }

    static Acknowledgment parseAcknowledgment(JsonNode body) {
        Inputs.requireObject("An acknowledgment", body, ACKNOWLEDGMENT_FIELDS);
        if (body.hasNonNull("type") && !body.path("type").asString("").equals("ack")) {
            throw Inputs.createInvalidRequest("\"type\" must be \"ack\".");
        }
        long consumerEpoch = Inputs.readNonNegativeInteger("consumer_epoch", body.path("consumer_epoch"));
        if (body.hasNonNull("offset") == body.hasNonNull("calls")) {
            throw Inputs.createInvalidRequest("An acknowledgment must have either \"offset\" or \"calls\".");
        }
        if (body.hasNonNull("offset")) {
            long offset = Inputs.readNonNegativeInteger("offset", body.path("offset"));
            long unmatchedCount = body.hasNonNull("unmatched_event_count")
                    ? Inputs.readNonNegativeInteger("unmatched_event_count", body.path("unmatched_event_count"))
                    : 0;
            if (unmatchedCount > offset) {
                throw Inputs.createInvalidRequest(
                        "\"unmatched_event_count\" must be at most the \"offset\", %d.".formatted(offset));
            }
            return new Acknowledgment.ThroughOffset(consumerEpoch, offset, unmatchedCount);
        }
        if (!body.path("calls").isObject()) {
            throw Inputs.createInvalidRequest("\"calls\" must be an object that maps call ids to sequences.");
        }
        Map<String, Long> sequences = new LinkedHashMap<>();
        body.path("calls")
                .forEachEntry((callId, sequence) -> sequences.put(
                        requireCallId(callId), Inputs.readNonNegativeInteger("calls." + callId, sequence)));
        return new Acknowledgment.OfCalls(consumerEpoch, sequences);
    }

    /** A sequence counts the events of one call, so it means nothing for a conference or a leg. */
    private static String requireCallId(String id) {
        if (!CallIds.isCallId(id)) {
            throw Inputs.createInvalidRequest("Each key of \"calls\" must be the \"call_id\" of an event, not \"%s\"."
                    .formatted(Inputs.abbreviateText(id, MAX_QUOTED_ID_LENGTH)));
        }
        return id;
    }

    static byte[] renderSubscription(Subscription subscription) {
        return Json.write(generator -> writeSubscription(generator, subscription));
    }

    static JsonArrayResponse.Body<Subscription> createPageBody(SubscriptionPage page) {
        Consumer<JsonGenerator> propertyWriter = generator -> {
            generator.writeBooleanProperty("has_more", page.hasMore());
            if (page.hasMore()) {
                generator.writeStringProperty(
                        "next_after", page.subscriptions().getLast().key().formatPosition());
            }
        };
        return new JsonArrayResponse.Body<>(
                propertyWriter, "subscriptions", page.subscriptions(), SubscriptionJson::renderSubscription);
    }

    static JsonArrayResponse.Body<Subscription> createSearchBody(SubscriptionSearch.Matches matches) {
        return new JsonArrayResponse.Body<>(
                generator -> generator
                        .writeBooleanProperty("has_more", false)
                        .writeNumberProperty("match_count", matches.matchCount()),
                "subscriptions",
                matches.subscriptions(),
                SubscriptionJson::renderSubscription);
    }

    private static void writeSubscription(JsonGenerator generator, Subscription subscription) {
        generator.writeStartObject();
        generator.writeStringProperty("name", subscription.key().name());
        String application = subscription.key().application();
        generator.writeStringProperty("application", Tenants.getApplicationName(application));
        if (!Tenants.getTenant(application).equals(Tenants.DEFAULT)) {
            generator.writeStringProperty("tenant", Tenants.getTenant(application));
        }
        writeDefinition(generator, subscription.filter(), subscription.partitioning());
        PendingChange change = subscription.pendingChange();
        if (change != null) {
            generator.writeObjectPropertyStart("pending_change");
            generator.writeNumberProperty("after_offset", change.getAfterOffset());
            writeDefinition(
                    generator,
                    change.getFilter(),
                    new Partitioning(change.getPartitionCount(), !change.getCallOrder()));
            generator.writeEndObject();
        }
        if (subscription.shared()) {
            generator.writeBooleanProperty("shared", true);
        }
        generator.writeBooleanProperty("expired", subscription.expired());
        writeProgress(generator, subscription);
        if (!subscription.partitions().isEmpty()) {
            generator.writeArrayPropertyStart("partition_states");
            for (Subscription partition : subscription.partitions()) {
                generator.writeStartObject();
                writeProgress(generator, partition);
                generator.writeEndObject();
            }
            generator.writeEndArray();
        }
        generator.writeEndObject();
    }

    private static void writeDefinition(JsonGenerator generator, Filter filter, Partitioning partitioning) {
        FilterJson.writeFilter(generator, filter);
        generator.writeNumberProperty("partitions", partitioning.count());
        generator.writeStringProperty("order", partitioning.formatOrder());
    }

    /** Writes the state of one partition, or the summary of several. */
    private static void writeProgress(JsonGenerator generator, Subscription subscription) {
        int ackedAboveCursor = 0;
        long lastAckMicros = 0;
        boolean connected = true;
        boolean blocked = false;
        boolean stalled = false;
        for (Subscription partition : subscription.listPartitions()) {
            ConnectionState connection = partition.holder().connection();
            ackedAboveCursor += partition.ackedOffsetsAboveCursor().size();
            lastAckMicros = Math.max(lastAckMicros, partition.holder().lastAckMicros());
            connected &= connection != null;
            blocked |= connection != null && connection.getStatus().getSocketBlocked();
            stalled |= connection != null && connection.getStatus().getStalled();
        }
        if (subscription.key().partition() != SubscriptionKey.NO_PARTITION) {
            generator.writeNumberProperty("partition", subscription.key().partition());
        }
        generator.writeNumberProperty("consumer_epoch", subscription.consumerEpoch());
        generator.writeNumberProperty("acked_offset", subscription.ackedOffset());
        generator.writeNumberProperty("acked_above_cursor", ackedAboveCursor);
        generator.writeNumberProperty("lag_events", subscription.lagEvents());
        generator.writeNumberProperty("lag_seconds", TimeUnit.MICROSECONDS.toMillis(subscription.lagMicros()) / 1000.0);
        generator.writeBooleanProperty("connected", connected);
        generator.writeBooleanProperty("blocked", blocked);
        generator.writeBooleanProperty("stalled", stalled);
        if (lastAckMicros != 0) {
            generator.writeStringProperty(
                    "last_ack_time",
                    Instant.EPOCH.plus(lastAckMicros, ChronoUnit.MICROS).toString());
        }
        writeHolder(generator, subscription.holder());
    }

    private static void writeHolder(JsonGenerator generator, Subscription.Holder holder) {
        ConnectionState connection = holder.connection();
        if (connection == null) {
            return;
        }
        generator.writeStringProperty("gateway", connection.getGatewayId());
        generator.writeStringProperty("client_address", connection.getClientAddress());
        if (!holder.instanceId().isEmpty()) {
            generator.writeStringProperty("instance_id", holder.instanceId());
        }
        if (!holder.successorId().isEmpty()) {
            generator.writeBooleanProperty("release_requested", true);
        }
        if (connection.getStatus().hasAwaitedPartition()) {
            generator.writeNumberProperty(
                    "awaited_partition", connection.getStatus().getAwaitedPartition());
        }
    }
}
