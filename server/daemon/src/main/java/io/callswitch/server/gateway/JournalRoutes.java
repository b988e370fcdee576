package io.callswitch.server.gateway;

import io.callswitch.delivery.CallQueries;
import io.callswitch.delivery.CallQueries.Journal;
import io.callswitch.delivery.FeedEvent;
import io.callswitch.delivery.Lease;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.callswitch.shard.CallRequests;
import io.callswitch.shard.CallView;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;

/**
 * Serves the journal of one call from the feed. Only the call's owner can resolve a conference id, and tell a call that
 * does not exist from one of which the feed has no event.
 */
public final class JournalRoutes {
    private static final int MAX_PAGE_SIZE = 1000;

    // A new call's events get 500 ms to reach the feed before they count as missing.
    private static final int MAX_RETRY_COUNT = 10;
    private static final long RETRY_DELAY_MICROS = 50_000;

    private final Scheduler core;
    private final CallQueries queries;
    private final CallRequests requests;
    private final JsonArrayResponse.Factory responses = new JsonArrayResponse.Factory();

    private record PageRequest(
            String application, long afterSequence, int limit, Consumer<Result<Lease<Journal>>> responder) {}

    public JournalRoutes(Scheduler core, CallQueries queries, CallRequests requests) {
        this.core = core;
        this.queries = queries;
        this.requests = requests;
    }

    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/calls/{call_id}/events", Scope.EVENTS, this::getJournal);
    }

    private void getJournal(Exchange exchange) {
        var request = new PageRequest(
                exchange.getPrincipal().application(),
                Inputs.parseQueryInteger(exchange, "after_sequence", 0, Long.MAX_VALUE)
                        .orElse(0),
                (int) Inputs.parseQueryInteger(exchange, "limit", 1, MAX_PAGE_SIZE)
                        .orElse(MAX_PAGE_SIZE),
                responses.createResponder(exchange, JournalRoutes::createBody));
        String targetId = exchange.getPathParameter("call_id");
        if (CallIds.isConferenceId(targetId)) {
            core.execute(() -> resolveAndRead(targetId, request));
        } else {
            readPage(targetId, request, () -> resolveAndRead(targetId, request));
        }
    }

    private void resolveAndRead(String targetId, PageRequest request) {
        requests.readCall(targetId, resolution -> {
            switch (resolution) {
                case Result.Failure<CallView>(Problem problem) ->
                    request.responder().accept(new Result.Failure<>(problem));
                case Result.Success<CallView>(CallView view)
                when view.offline() ->
                    request.responder()
                            .accept(Result.ofError(
                                    ErrorCode.CALL_OFFLINE, "The owner of " + targetId + " is unreachable."));
                case Result.Success<CallView>(CallView view) -> readKnownCall(view.call(), request, MAX_RETRY_COUNT);
            }
        });
    }

    private void readKnownCall(CallState call, PageRequest request, int retryCount) {
        readPage(call.getCallId(), request, () -> {
            boolean truncated = call.getSequence() > request.afterSequence();
            if (truncated && retryCount > 0) {
                core.schedule(RETRY_DELAY_MICROS, () -> readKnownCall(call, request, retryCount - 1));
            } else {
                var journal = new Journal(List.of(), /* hasMore= */ false, truncated, List.of());
                request.responder().accept(Result.of(new Lease<>(journal, () -> {})));
            }
        });
    }

    private void readPage(String callId, PageRequest request, Runnable onNotFound) {
        queries.readJournal(request.application(), callId, request.afterSequence(), request.limit(), result -> {
            if (result instanceof Result.Failure<Lease<Journal>>(Problem problem)
                    && problem.code() == ErrorCode.CALL_NOT_FOUND) {
                onNotFound.run();
            } else {
                request.responder().accept(result);
            }
        });
    }

    private static JsonArrayResponse.Body<FeedEvent> createBody(Journal journal) {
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
        return new JsonArrayResponse.Body<>(propertyWriter, "events", journal.events(), FeedEvent::getJson);
    }
}
