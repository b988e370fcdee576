package io.callswitch.server.gateway;

import io.callswitch.delivery.Acknowledgment;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionPage;
import io.callswitch.server.http.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

/** The JSON of subscriptions and acknowledgments. */
final class SubscriptionJson {
    private static final List<String> ACKNOWLEDGMENT_FIELDS = List.of("type", "consumer_epoch", "offset", "calls");

    private SubscriptionJson() {}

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
            return new Acknowledgment.ThroughOffset(
                    consumerEpoch, Inputs.readNonNegativeInteger("offset", body.path("offset")));
        }
        if (!body.path("calls").isObject()) {
            throw Inputs.createInvalidRequest("\"calls\" must be an object that maps call ids to sequences.");
        }
        Map<String, Long> sequences = new LinkedHashMap<>();
        body.path("calls")
                .forEachEntry((callId, sequence) ->
                        sequences.put(callId, Inputs.readNonNegativeInteger("calls." + callId, sequence)));
        return new Acknowledgment.OfCalls(consumerEpoch, sequences);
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

    private static void writeSubscription(JsonGenerator generator, Subscription subscription) {
        generator.writeStartObject();
        generator.writeStringProperty("name", subscription.key().name());
        generator.writeStringProperty("application", subscription.key().application());
        FilterJson.writeFilter(generator, subscription.filter());
        generator.writeNumberProperty("consumer_epoch", subscription.consumerEpoch());
        generator.writeNumberProperty("acked_offset", subscription.ackedOffset());
        generator.writeNumberProperty(
                "acked_above_cursor", subscription.ackedOffsetsAboveCursor().size());
        generator.writeNumberProperty("lag_events", subscription.lagEvents());
        generator.writeNumberProperty("lag_seconds", TimeUnit.MICROSECONDS.toMillis(subscription.lagMicros()) / 1000.0);
        generator.writeBooleanProperty("expired", subscription.expired());
        generator.writeEndObject();
    }
}
