package io.callswitch.server.gateway;

import io.callswitch.calls.json.EventJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.query.CallQueries;
import io.callswitch.delivery.query.CallQueries.Journal;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.commands.CallReadLimiter;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.callswitch.shard.CallRequests;
import io.netty.handler.codec.http.HttpMethod;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/** Serves the journal of one call. */
public final class JournalRoutes {
    private static final int MAX_PAGE_SIZE = 1000;

    private final Scheduler core;
    private final CallQueries queries;
    private final CallRequests requests;
    private final CallReadLimiter readLimiter;
    private final JsonArrayResponse.Factory responses = new JsonArrayResponse.Factory();

    public JournalRoutes(Scheduler core, CallQueries queries, CallRequests requests) {
        this.core = core;
        this.queries = queries;
        this.requests = requests;
        this.readLimiter = new CallReadLimiter(core);
    }

    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/calls/{call_id}/events", Scope.EVENTS, this::getJournal);
    }

    private void getJournal(Exchange exchange) {
        String application = exchange.getPrincipal().application();
        long afterSequence = Inputs.parseQueryInteger(exchange, "after_sequence", 0, Long.MAX_VALUE)
                .orElse(0);
        int limit = (int)
                Inputs.parseQueryInteger(exchange, "limit", 1, MAX_PAGE_SIZE).orElse(MAX_PAGE_SIZE);
        new JournalReader(
                        core,
                        afterSequence,
                        (callId, callback) -> queries.readJournal(application, callId, afterSequence, limit, callback),
                        (targetId, callback) -> readLimiter.submitRead(
                                application, onRead -> requests.readCall(application, targetId, onRead), callback),
                        responses.createResponder(exchange, JournalRoutes::createBody))
                .readJournal(exchange.getPathParameter("call_id"));
    }

    private static JsonArrayResponse.Body<FeedEvent> createBody(Journal journal, Redaction redaction) {
        Consumer<JsonGenerator> propertyWriter = generator -> {
            generator.writeBooleanProperty("has_more", journal.hasMore());
            if (journal.hasMore()) {
                generator.writeNumberProperty(
                        "next_after_sequence",
                        journal.events().getLast().getEvent().getSequence());
            }
            generator.writeBooleanProperty("truncated", journal.truncated());
            Json.writeStrings(generator, "successors", journal.successors());
        };
        EventJson redactor = EventJson.createRedactor(redaction);
        return new JsonArrayResponse.Body<>(
                propertyWriter, "events", journal.events(), event -> event.getJson(redactor));
    }
}
