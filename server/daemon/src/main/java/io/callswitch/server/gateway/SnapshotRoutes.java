package io.callswitch.server.gateway;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.json.CallJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.query.CallQueries;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;

/** Serves snapshots of the live calls. */
record SnapshotRoutes(CallQueries queries, JsonArrayResponse.Factory responses) {

    SnapshotRoutes(CallQueries queries) {
        this(queries, new JsonArrayResponse.Factory());
    }

    void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/snapshot", Scope.EVENTS, this::getSnapshot);
    }

    private void getSnapshot(Exchange exchange) {
        Filter filter = FilterJson.parseQuery(exchange.getQueryParameters(), List.of("limit", "search"));
        long limit =
                Inputs.parseQueryInteger(exchange, "limit", 0, Long.MAX_VALUE).orElse(Long.MAX_VALUE);
        queries.readSnapshot(
                exchange.getPrincipal().application(),
                filter,
                new CallSearch(
                        Inputs.parseSearchText(exchange),
                        exchange.getPrincipal().redaction()),
                limit,
                responses.createResponder(exchange, SnapshotRoutes::createBody));
    }

    private static JsonArrayResponse.Body<LiveCall> createBody(CallQueries.Snapshot snapshot, Redaction redaction) {
        return new JsonArrayResponse.Body<>(
                generator -> {
                    generator.writeNumberProperty("offset", snapshot.offset());
                    generator.writeNumberProperty("call_count", snapshot.callCount());
                },
                "calls",
                snapshot.calls(),
                call -> CallJson.renderCall(call, redaction));
    }
}
