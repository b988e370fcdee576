package io.callswitch.delivery.query;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.feed.Feed;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.SubscriptionPage;
import io.callswitch.feed.TenantFilters;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Snapshots of the live calls, journals of single calls and lists of subscriptions. All include everything that the feed had committed
 * when they were requested. The methods may be called from any thread, and their callbacks run on the core thread.
 */
public final class CallQueries {
    /** The objects that refer to the encoded state of one call. */
    private static final int CALL_OVERHEAD_BYTES = 96;

    private static final int MAX_RUNNING_QUERIES = 4;

    /** One agent has few calls, and all such queries that are waiting share one replay of the latest events. */
    private static final int MAX_RUNNING_AGENT_QUERIES = 128;

    private final Scheduler core;
    private final Feed feed;
    private final DeliverySettings settings;
    private final DeliveryMetrics metrics;

    // Separate, so that a journal does not wait for snapshots of all calls.
    private final QueryQueue<Snapshot> snapshotQueue;
    private final QueryQueue<Snapshot> agentSnapshotQueue;
    private final QueryQueue<Journal> journalQueue;
    private final QueryQueue<SubscriptionPage> listQueue;
    private final QueryQueue<SubscriptionSearch.Matches> searchQueue;
    private final Worker snapshotWorker;
    private final Worker agentSnapshotWorker;
    private final Worker journalWorker;

    /** The oldest of the {@code callCount} live calls that match a filter after the event at {@code offset}. */
    public record Snapshot(long offset, int callCount, List<LiveCall> calls, long byteCount) {}

    /** A page of one call's events, as in {@link JournalPage}. */
    public record Journal(List<FeedEvent> events, boolean hasMore, boolean truncated, List<String> successors) {}

    public CallQueries(Scheduler core, Feed feed, DeliverySettings settings, DeliveryMetrics metrics) {
        this.core = core;
        this.feed = feed;
        this.settings = settings;
        this.metrics = metrics;
        snapshotQueue = createQueue("snapshot", Snapshot::byteCount);
        agentSnapshotQueue = new QueryQueue<>(
                "agent snapshot", MAX_RUNNING_AGENT_QUERIES, core, feed, settings, metrics, Snapshot::byteCount);
        journalQueue = createQueue("journal", CallQueries::countBytes);
        listQueue = createQueue("subscription list", SubscriptionPage::byteCount);
        searchQueue = createQueue("subscription search", SubscriptionSearch.Matches::countBytes);
        snapshotWorker = core.createWorker("snapshot-query");
        agentSnapshotWorker = core.createWorker("snapshot-query");
        journalWorker = core.createWorker("journal-query");
    }

    /** Returns a queue for one kind of query, with its own limits. {@code sizeFunction} estimates a result's memory. */
    public <T> QueryQueue<T> createQueue(String name, ToLongFunction<T> sizeFunction) {
        return new QueryQueue<>(name, MAX_RUNNING_QUERIES, core, feed, settings, metrics, sizeFunction);
    }

    public void readSnapshot(
            String application,
            Filter requestedFilter,
            CallSearch search,
            long maxCalls,
            Consumer<Result<Lease<Snapshot>>> callback) {
        Filter filter = TenantFilters.restrictFilter(application, requestedFilter);
        boolean ofOneAgent = filter.getAgentIdsCount() == 1;
        QueryQueue<Snapshot> queue = ofOneAgent ? agentSnapshotQueue : snapshotQueue;
        Worker worker = ofOneAgent ? agentSnapshotWorker : snapshotWorker;
        queue.submitQuery(
                application,
                List.of(filter, search, maxCalls),
                onRead -> feed.readLiveCalls(
                        filter,
                        stored -> worker.submit(
                                () -> stored.map(candidates -> createSnapshot(
                                        candidates.offset(), filterCalls(candidates, filter, search), maxCalls)),
                                onRead)),
                callback);
    }

    public void readJournal(
            String application,
            String callId,
            long afterSequence,
            int maxEvents,
            Consumer<Result<Lease<Journal>>> callback) {
        journalQueue.submitQuery(
                application,
                List.of(callId, afterSequence, maxEvents),
                onRead -> feed.readJournal(
                        callId,
                        afterSequence,
                        maxEvents,
                        stored -> journalWorker.submit(
                                () -> stored instanceof Result.Success<JournalPage>(JournalPage page)
                                                && !Tenants.canAccess(Tenants.getTenant(application), page.tenant())
                                        ? new Result.Failure<Journal>(JournalPage.createNotFound(callId))
                                        : stored.map(CallQueries::renderJournal),
                                onRead)),
                callback);
    }

    /** Lists the subscriptions of {@code owner}, or all if it is null, for a client of {@code application}. */
    public void listSubscriptions(
            String application,
            @Nullable String owner,
            String after,
            int maxCount,
            Consumer<Result<Lease<SubscriptionPage>>> callback) {
        // Subscriptions change with no new offset, so no two requests may share a result.
        listQueue.submitQuery(
                application,
                new Object(),
                onRead -> core.execute(
                        () -> onRead.accept(Result.of(feed.getSubscriptions().listLocal(owner, after, maxCount)))),
                callback);
    }

    public void searchSubscriptions(
            String application,
            SubscriptionSearch.Query query,
            Consumer<Result<Lease<SubscriptionSearch.Matches>>> callback) {
        searchQueue.submitQuery(
                application,
                new Object(),
                onRead -> core.execute(() -> new SubscriptionSearch(
                                core, feed.getSubscriptions(), query, matches -> onRead.accept(Result.of(matches)))
                        .searchAfter("")),
                callback);
    }

    private static Snapshot createSnapshot(long offset, List<LiveCall> matches, long maxCalls) {
        List<LiveCall> calls = matches.stream().limit(maxCalls).toList();
        long byteCount = calls.stream()
                .mapToLong(call -> call.state().size() + CALL_OVERHEAD_BYTES)
                .sum();
        return new Snapshot(offset, matches.size(), calls, byteCount);
    }

    private static List<LiveCall> filterCalls(LiveCallsSnapshot snapshot, Filter filter, CallSearch search) {
        List<LiveCall> calls = snapshot.calls().stream()
                .filter(call -> call.isVisibleTo(filter.getTenant()))
                .toList();
        if (Filters.matchesWholeTenant(filter) && search.matchesAll()) {
            return calls;
        }
        var matcher = new EventMatcher(filter, snapshot.descendants());
        return calls.stream()
                .filter(candidate -> {
                    CallState call = candidate.decodeState();
                    return matcher.matchesCall(call) && search.matchesCall(call);
                })
                .toList();
    }

    private static Journal renderJournal(JournalPage page) {

        List<FeedEvent> events = page.entries().stream()
                .map(entry -> new FeedEvent(
                        entry.offset(), WireMessage.wrapContent(entry.event(), EventJson.MAX_FIELD_NUMBER)))
                .toList();
        FeedEvent.renderEvents(events);
        return new Journal(events, page.hasMore(), page.truncated(), page.successors());
    }

    /** An encoded event is smaller than its JSON. */
    private static long countBytes(Journal journal) {
        return journal.events().stream()
                .mapToLong(event -> 2L * event.getJson().length)
                .sum();
    }
}
