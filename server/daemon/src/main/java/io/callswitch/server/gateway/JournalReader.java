package io.callswitch.server.gateway;

import io.callswitch.delivery.query.CallQueries.Journal;
import io.callswitch.delivery.query.Lease;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.CallView;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Reads one page of a journal from the feed. Only the call's owner can resolve a conference id, and tell whether a call of
 * which the feed has no event does not exist, is unpublished, or has expired events.
 */
record JournalReader(
        Scheduler core,
        long afterSequence,
        BiConsumer<String, Consumer<Result<Lease<Journal>>>> pageReader,
        BiConsumer<String, Consumer<Result<CallView>>> callReader,
        Consumer<Result<Lease<Journal>>> responder) {
    private static final int MAX_RETRY_COUNT = 20;
    private static final long RETRY_DELAY_MICROS = 50_000;

    void readJournal(String targetId) {
        Runnable askOwner =
                () -> readCall(targetId, view -> readKnownCall(view, view.publishedIndex(), MAX_RETRY_COUNT));
        if (!CallIds.isConferenceId(targetId)) {
            readPage(targetId, askOwner);
        } else if (afterSequence == 0) {
            core.execute(askOwner);
        } else {
            responder.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "after_sequence needs a call id, because the call of conference " + targetId
                            + " changes with each join and split. Use the call_id of the event with that sequence."));
        }
    }

    private void readKnownCall(CallView view, long publishedIndex, int retryCount) {
        String callId = view.call().getCallId();
        readPage(callId, () -> {
            boolean lacksEvents = view.call().getSequence() > afterSequence;
            if (!lacksEvents || publishedIndex >= view.lastEventIndex()) {
                List<String> successors = view.call().getSuccessorsList().stream()
                        .map(CallState.Successor::getCallId)
                        .toList();
                var journal = new Journal(List.of(), /* hasMore= */ false, /* truncated= */ lacksEvents, successors);
                responder.accept(Result.of(new Lease<>(journal, () -> {})));
            } else if (retryCount > 0) {
                core.schedule(
                        RETRY_DELAY_MICROS,
                        () -> readCall(callId, later -> readKnownCall(view, later.publishedIndex(), retryCount - 1)));
            } else {
                responder.accept(Result.ofError(
                        ErrorCode.UNAVAILABLE,
                        "The owner of " + callId + " has events that the feed has not taken yet."));
            }
        });
    }

    private void readCall(String targetId, Consumer<CallView> onRead) {
        callReader.accept(targetId, result -> {
            switch (result) {
                case Result.Failure<CallView>(Problem problem) -> responder.accept(new Result.Failure<>(problem));
                case Result.Success<CallView>(CallView view)
                when view.offline() ->
                    responder.accept(
                            Result.ofError(ErrorCode.CALL_OFFLINE, "The owner of " + targetId + " is unreachable."));
                case Result.Success<CallView>(CallView view) -> onRead.accept(view);
            }
        });
    }

    private void readPage(String callId, Runnable onNotFound) {
        pageReader.accept(callId, result -> {
            if (result instanceof Result.Failure<Lease<Journal>>(Problem problem)
                    && problem.code() == ErrorCode.CALL_NOT_FOUND) {
                onNotFound.run();
            } else {
                responder.accept(result);
            }
        });
    }
}
