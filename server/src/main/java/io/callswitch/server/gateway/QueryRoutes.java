package io.callswitch.server.gateway;

import io.callswitch.calls.json.CallJson;
import io.callswitch.delivery.CallQueries;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import tools.jackson.core.JsonGenerator;

/** Serves snapshots of the live calls, and the journal of one call. */
record QueryRoutes(CallQueries queries) {
    private static final int MAX_JOURNAL_PAGE_SIZE = 1000;

    void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/snapshot", Scope.EVENTS, this::getSnapshot);
        router.addRoute(HttpMethod.GET, "/v1/calls/{call_id}/events", Scope.EVENTS, this::getJournal);
    }

    private void getSnapshot(Exchange exchange) {
        Filter filter = FilterJson.parseQuery(exchange.getQueryParameters());
        long limit =
                Inputs.parseQueryInteger(exchange, "limit", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        queries.readSnapshot(filter, snapshot -> renderSnapshot(snapshot, limit), exchange::respond);
    }

    private void getJournal(Exchange exchange) {
        long afterSequence = Inputs.parseQueryInteger(exchange, "after_sequence", 0, Long.MAX_VALUE)
                .orElse(0);
        int limit = (int) Inputs.parseQueryInteger(exchange, "limit", 1, MAX_JOURNAL_PAGE_SIZE)
                .orElse(MAX_JOURNAL_PAGE_SIZE);
        queries.readJournal(
                exchange.getPathParameter("call_id"),
                afterSequence,
                limit,
                QueryRoutes::renderJournal,
                exchange::respond);
    }

    private static byte[] renderSnapshot(CallQueries.Snapshot snapshot, long limit) {
        return Json.write(generator -> {
            generator.writeStartObject();
            generator.writeNumberProperty("offset", snapshot.offset());
            generator.writeNumberProperty("call_count", snapshot.calls().size());
            generator.writeArrayPropertyStart("calls");
            snapshot.calls().stream()
                    .limit(limit)
                    .forEach(call -> writeRawJson(
                            generator, CallJson.renderCall(call.getCall(), call.getEpoch(), call.getOwner())));
            generator.writeEndArray();
            generator.writeEndObject();
        });
    }

    private static byte[] renderJournal(CallQueries.Journal journal) {
        return Json.write(generator -> {
            generator.writeStartObject();
            generator.writeArrayPropertyStart("events");
            journal.events().forEach(event -> writeRawJson(generator, event.getJson()));
            generator.writeEndArray();
            generator.writeBooleanProperty("has_more", journal.hasMore());
            if (journal.hasMore() && !journal.events().isEmpty()) {
                generator.writeNumberProperty(
                        "next_after_sequence",
                        journal.events().getLast().getEvent().getSequence());
            }
            Json.writeStrings(generator, "successors", journal.successors());
            generator.writeEndObject();
        });
    }

    private static void writeRawJson(JsonGenerator generator, byte[] json) {
        generator.writeRawValue(new String(json, StandardCharsets.UTF_8));
    }
}
