package io.callswitch.server.gateway;

import io.callswitch.history.CallHistory;
import io.callswitch.history.CallPosition;
import io.callswitch.history.CallQuery;
import io.callswitch.history.SearchField;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Serves searches of the call history. */
record HistoryRoutes(CallHistory history, JsonArrayResponse.Factory responses) {
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_PAGE_SIZE = 1000;
    private static final int MAX_VALUE_LENGTH = 256;
    private static final List<String> PARAMETERS = Stream.concat(
                    SearchField.QUERY_FIELDS.stream().map(Json::formatEnum),
                    Stream.of("from_time", "to_time", "limit", "after"))
            .toList();

    HistoryRoutes(CallHistory history) {
        this(history, new JsonArrayResponse.Factory());
    }

    void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/calls", Scope.EVENTS, this::findCalls);
    }

    private void findCalls(Exchange exchange) {
        exchange.getQueryParameters().forEach(HistoryRoutes::checkParameter);
        Map<SearchField, String> values = new EnumMap<>(SearchField.class);
        for (SearchField field : SearchField.QUERY_FIELDS) {
            String value = exchange.getQueryParameter(Json.formatEnum(field));
            if (value != null) {
                values.put(field, value);
            }
        }
        if (values.containsKey(SearchField.NUMBER)
                && exchange.getPrincipal().redaction().hidesNumbers()) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN, "The token redacts numbers, so it cannot search by \"number\".");
        }
        // In a query string, an unescaped plus sign is a space.
        values.computeIfPresent(SearchField.NUMBER, (_, number) -> number.replaceFirst("^ (?=[0-9])", "+"));
        var query = new CallQuery(
                values,
                Inputs.parseQueryTime(exchange, "from_time").orElse(CallQuery.NO_FROM_TIME),
                Inputs.parseQueryTime(exchange, "to_time").orElse(CallQuery.NO_TO_TIME),
                parseCursor(exchange),
                (int) Inputs.parseQueryInteger(exchange, "limit", 1, MAX_PAGE_SIZE)
                        .orElse(DEFAULT_PAGE_SIZE));
        if (query.fromMicros() > query.toMicros()) {
            throw Inputs.createInvalidRequest("\"from_time\" must not be after \"to_time\".");
        }
        history.findCalls(
                exchange.getPrincipal().application(),
                query,
                responses.createResponder(exchange, HistoryJson::createPageBody));
    }

    private static CallPosition parseCursor(Exchange exchange) {
        String cursor = exchange.getQueryParameter("after");
        return cursor == null
                ? CallQuery.FIRST_PAGE
                : CallPosition.parseCursor(cursor)
                        .orElseThrow(
                                () -> Inputs.createInvalidRequest("\"after\" must be the \"next_after\" of a page."));
    }

    /** Ignoring an unknown, repeated or empty parameter would widen the search. */
    private static void checkParameter(String name, List<String> values) {
        if (Inputs.isCredentialParameter(name)) {
            return;
        }
        if (!PARAMETERS.contains(name)) {
            throw Inputs.createInvalidRequest(
                    "The query parameter \"%s\" is unknown. Expected one of %s.".formatted(name, PARAMETERS));
        }
        if (values.size() > 1
                || values.getFirst().isBlank()
                || values.getFirst().codePoints().count() > MAX_VALUE_LENGTH) {
            throw Inputs.createInvalidRequest(
                    "\"%s\" must have one value of 1 to %d characters.".formatted(name, MAX_VALUE_LENGTH));
        }
    }
}
