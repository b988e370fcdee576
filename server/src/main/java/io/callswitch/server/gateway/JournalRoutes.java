package io.callswitch.server.gateway;

import io.callswitch.delivery.CallQueries;
import io.callswitch.delivery.CallQueries.Journal;
import io.callswitch.delivery.FeedEvent;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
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
 * does not exist from one whose events have not reached the feed.
 */
public record JournalRoutes(Scheduler core, CallQueries queries, CallRequests requests) {
    private static final int MAX_PAGE_SIZE = 1000;
    private static final Journal EMPTY_JOURNAL = new Journal(List.of(), /* hasMore= */ false, List.of());

    private record Page(long afterSequence, int limit) {}

    public void register(Router router) {
        router.addRoute(HttpMethod.GET, "/v1/calls/{call_id}/events", Scope.EVENTS, this::getJournal);
    }

    private void getJournal(Exchange exchange) {
        var page = new Page(
                Inputs.parseQueryInteger(exchange, "after_sequence", 0, Long.MAX_VALUE)
                        .orElse(0),
                (int) Inputs.parseQueryInteger(exchange, "limit", 1, MAX_PAGE_SIZE)
                        .orElse(MAX_PAGE_SIZE));
        String targetId = exchange.getPathParameter("call_id");
        Consumer<Result<Journal>> responder =
                Responders.createResponder(exchange, journal -> sendJournal(exchange, journal));
        if (CallIds.isConferenceId(targetId)) {
            core.execute(() -> resolveAndRead(targetId, page, responder));
            return;
        }
        queries.readJournal(targetId, page.afterSequence(), page.limit(), result -> {
            if (isNotFound(result)) {
                resolveAndRead(targetId, page, responder);
            } else {
                responder.accept(result);
            }
        });
    }

    private void resolveAndRead(String targetId, Page page, Consumer<Result<Journal>> callback) {
        requests.readCall(targetId, resolution -> {
            switch (resolution) {
                case Result.Failure<CallView>(Problem problem) -> callback.accept(new Result.Failure<>(problem));
                case Result.Success<CallView>(CallView view)
                when view.offline() ->
                    callback.accept(
                            Result.ofError(ErrorCode.CALL_OFFLINE, "The owner of " + targetId + " is unreachable."));
                case Result.Success<CallView>(CallView view) ->
                    queries.readJournal(
                            view.call().getCallId(),
                            page.afterSequence(),
                            page.limit(),
                            result -> callback.accept(isNotFound(result) ? Result.of(EMPTY_JOURNAL) : result));
            }
        });
    }

    private static boolean isNotFound(Result<Journal> result) {
        return result instanceof Result.Failure<Journal>(Problem problem) && problem.code() == ErrorCode.CALL_NOT_FOUND;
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
