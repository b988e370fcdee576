package io.callswitch.server.gateway;

import io.callswitch.calls.json.CallJson;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.delivery.CallQueries;
import io.callswitch.delivery.FeedEvent;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Serves snapshots of the live calls, and the journal of one call. */
record QueryRoutes(CallQueries queries) {
    private static final int MAX_JOURNAL_PAGE_SIZE = 1000;
    private static final int MAX_SEARCH_LENGTH = 256;

    void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/snapshot", Scope.EVENTS, this::getSnapshot);
        router.addRoute(HttpMethod.GET, "/v1/calls/{call_id}/events", Scope.EVENTS, this::getJournal);
    }

    private void getSnapshot(Exchange exchange) {
        Filter filter = FilterJson.parseQuery(exchange.getQueryParameters());
        long limit =
                Inputs.parseQueryInteger(exchange, "limit", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        queries.readSnapshot(
                filter,
                parseSearch(exchange),
                Responders.createResponder(exchange, snapshot -> sendSnapshot(exchange, snapshot, limit)));
    }

    private static CallSearch parseSearch(Exchange exchange) {
        String text = Objects.requireNonNullElse(exchange.getQueryParameter("search"), "");
        if (text.length() > MAX_SEARCH_LENGTH) {
            throw Inputs.createInvalidRequest("\"search\" must have at most " + MAX_SEARCH_LENGTH + " characters.");
        }
        return new CallSearch(text);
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
                Responders.createResponder(exchange, journal -> sendJournal(exchange, journal)));
    }

    private static void sendSnapshot(Exchange exchange, CallQueries.Snapshot snapshot, long limit) {
        List<LiveCall> calls = snapshot.calls();
        JsonArrayResponse.sendResponse(
                exchange,
                generator -> {
                    generator.writeNumberProperty("offset", snapshot.offset());
                    generator.writeNumberProperty("call_count", calls.size());
                },
                "calls",
                calls.subList(0, (int) Math.min(limit, calls.size())),
                call -> CallJson.renderCall(call.getCall(), call.getEpoch(), call.getOwner()));
    }

    private static void sendJournal(Exchange exchange, CallQueries.Journal journal) {
        Consumer<JsonGenerator> propertyWriter = generator -> {
            generator.writeBooleanProperty("has_more", journal.hasMore());
            if (journal.hasMore() && !journal.events().isEmpty()) {
                generator.writeNumberProperty(
                        "next_after_sequence",
                        journal.events().getLast().getEvent().getSequence());
            }
            Json.writeStrings(generator, "successors", journal.successors());
        };
        JsonArrayResponse.sendResponse(exchange, propertyWriter, "events", journal.events(), FeedEvent::getJson);
    }
}
