package io.callswitch.delivery;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.ComputedList;
import io.callswitch.feed.Feed;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Snapshots of the live calls, and the journals of single calls. Both include every event that the feed had committed
 * when they were requested. The methods may be called from any thread, and their callbacks run on the core thread.
 */
public final class CallQueries {
    private final Scheduler core;
    private final Feed feed;
    private final int maxPendingQueries;

    // Separate, so that a journal does not wait for snapshots of all calls.
    private final QueryQueue snapshotQueue;
    private final QueryQueue journalQueue;

    /** The live calls that match a filter after the event at {@code offset}, oldest first. */
    public record Snapshot(long offset, List<LiveCall> calls) {}

    /** A page of one call's events, as in {@link JournalPage}. */
    public record Journal(List<FeedEvent> events, boolean hasMore, List<String> successors) {}

    CallQueries(Scheduler core, Feed feed, DeliverySettings settings) {
        this.core = core;
        this.feed = feed;
        maxPendingQueries = settings.maxPendingQueries();
        snapshotQueue = new QueryQueue("snapshot", core.createWorker("snapshot-query"));
        journalQueue = new QueryQueue("journal", core.createWorker("journal-query"));
    }

    public void readSnapshot(Filter filter, CallSearch search, Consumer<Result<Snapshot>> callback) {
        core.execute(() -> snapshotQueue.<LiveCallsSnapshot, Snapshot>runQuery(
                onRead -> feed.readLiveCalls(filter, onRead),
                snapshot -> filterCalls(snapshot, filter, search),
                callback));
    }

    public void readJournal(String callId, long afterSequence, int maxEvents, Consumer<Result<Journal>> callback) {
        core.execute(() -> journalQueue.<JournalPage, Journal>runQuery(
                onRead -> feed.readJournal(callId, afterSequence, maxEvents, onRead),
                CallQueries::renderJournal,
                callback));
    }

    private static Snapshot filterCalls(LiveCallsSnapshot snapshot, Filter filter, CallSearch search) {
        List<LiveCall> calls = snapshot.calls();
        if (Filters.isEmpty(filter) && search.matchesAll()) {
            return new Snapshot(snapshot.offset(), calls);
        }
        var matcher = new EventMatcher(filter, snapshot.descendants());
        // Only indexes are kept, because a slow client would hold the decoded calls.
        int[] indexes = IntStream.range(0, calls.size())
                .filter(index -> {
                    CallState call = calls.get(index).decodeState();
                    return matcher.matchesCall(call) && search.matchesCall(call);
                })
                .toArray();
        return new Snapshot(snapshot.offset(), new ComputedList<>(indexes.length, index -> calls.get(indexes[index])));
    }

    private static Journal renderJournal(JournalPage page) {
        var renderer = new EventJson();
        List<FeedEvent> events = page.entries().stream()
                .map(entry -> new FeedEvent(
                        entry.offset(), WireMessage.wrapContent(entry.event(), EventJson.MAX_FIELD_NUMBER), renderer))
                .toList();
        return new Journal(events, page.hasMore(), page.successors());
    }

    private final class QueryQueue {
        private final String name;
        private final Worker worker;
        private int pendingCount;

        QueryQueue(String name, Worker worker) {
            this.name = name;
            this.worker = worker;
        }

        <S, T> void runQuery(
                Consumer<Consumer<Result<S>>> reader, Function<S, T> converter, Consumer<Result<T>> callback) {
            if (pendingCount >= maxPendingQueries) {
                callback.accept(Result.ofError(
                        ErrorCode.OVERLOADED,
                        "This gateway is at its limit of %d running %s requests.".formatted(maxPendingQueries, name)));
                return;
            }
            pendingCount++;
            Consumer<Result<T>> onFinished = result -> {
                pendingCount--;
                callback.accept(result);
            };
            feed.readEndOffset(barrier -> {
                if (barrier instanceof Result.Failure<Long>(Problem problem)) {
                    onFinished.accept(new Result.Failure<>(problem));
                } else {
                    reader.accept(stored -> worker.submit(() -> stored.map(converter), onFinished));
                }
            });
        }
    }
}
