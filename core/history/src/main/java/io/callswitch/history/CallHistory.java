package io.callswitch.history;

import io.callswitch.delivery.query.CallQueries;
import io.callswitch.delivery.query.Lease;
import io.callswitch.delivery.query.QueryQueue;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.FeedSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.ConcurrencyLimiter;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Searches the retained events by call and by time. A search includes everything that the feed had committed when it was
 * requested. The methods may be called from any thread, and their callbacks run on the core thread.
 */
public final class CallHistory {
    /** With the default segment size, a run has a million postings, which take 8 MiB. */
    private static final int SEGMENT_BYTES_PER_POSTING = 64;

    private static final int MAX_RUN_POSTINGS = 1 << 20;

    /** Over all applications, so that searches never fill the event store's queue. */
    private static final int MAX_RUNNING_PAGE_SEARCHES = 4;

    private final Scheduler core;
    private final FeedReplica feed;

    private final IndexUpdater updater;
    private final QueryQueue<CallPage> pageQueue;
    private final QueryQueue<Long> timeQueue;
    private final ConcurrencyLimiter pageLimiter = new ConcurrencyLimiter(MAX_RUNNING_PAGE_SEARCHES);
    private final List<PageSearch> runningSearches = new ArrayList<>();

    public CallHistory(Environment environment, FeedReplica feed, CallQueries queries, FeedSettings settings) {
        this.feed = feed;
        core = environment.scheduler();

        updater = new IndexUpdater(
                environment,
                feed,
                Math.clamp(settings.segmentBytes() / SEGMENT_BYTES_PER_POSTING, 1, MAX_RUN_POSTINGS));
        pageQueue = queries.createQueue("call search", CallPage::countBytes);
        timeQueue = queries.createQueue("time search", _ -> 0);
        feed.addListener(updater);
        environment
                .metrics()
                .registerGauge(
                        "history_search_buffer_bytes",
                        "The size of the events that call searches hold in memory.",
                        () -> runningSearches.stream()
                                .mapToLong(PageSearch::getBufferBytes)
                                .sum());
    }

    public void findCalls(String application, CallQuery requested, Consumer<Result<Lease<CallPage>>> callback) {
        CallQuery query = requested.withTenant(Tenants.getTenant(application));
        pageQueue.submitQuery(
                application,
                query,
                onRead -> updater.waitForIndex(endOffset -> runPageSearch(query, endOffset, onRead)),
                callback);
    }

    /**
     * Finds the public offset after which a consumer gets every event whose time is after {@code timeMicros}. Fails with
     * {@code CURSOR_EXPIRED} if such an event has expired.
     */
    public void findOffsetAtTime(String application, long timeMicros, Consumer<Result<Long>> callback) {
        timeQueue.submitQuery(
                application,
                timeMicros,
                onRead -> updater.waitForIndex(endOffset ->
                        new TimeSearch(core, feed, updater, endOffset.getAsLong(), timeMicros, onRead).searchAfter(0)),
                result -> callback.accept(
                        switch (result) {
                            case Result.Success<Lease<Long>>(var lease) -> {
                                lease.release().run();
                                yield Result.of(lease.value());
                            }
                            // A read has no effect, and an EventSource retries only a refusal.
                            case Result.Failure<Lease<Long>>(Problem problem) ->
                                Result.ofError(
                                        problem.code() == ErrorCode.OUTCOME_UNKNOWN
                                                ? ErrorCode.UNAVAILABLE
                                                : problem.code(),
                                        problem.detail());
                        }));
    }

    private void runPageSearch(CallQuery query, LongSupplier endOffset, Consumer<Result<CallPage>> callback) {
        pageLimiter.submitTask("", onFinished -> {
            var search = new PageSearch(core, feed, updater, endOffset.getAsLong(), query, callback.andThen(_ -> {
                runningSearches.removeIf(Search::isFinished);
                onFinished.run();
            }));
            runningSearches.add(search);
            search.start();
        });
    }
}
