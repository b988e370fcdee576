package io.callswitch.delivery;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.Feed;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.ConcurrencyLimiter;
import io.callswitch.runtime.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs operations of the feed on the core thread, for a delivery loop, and returns their results to that loop. */
public record FeedClient(Feed feed, Scheduler core, Scheduler loop, ConcurrencyLimiter searches) {
    private static final int MAX_SEARCHES_PER_APPLICATION = 4;

    FeedClient(Feed feed, Scheduler core, Scheduler loop) {
        this(feed, core, loop, new ConcurrencyLimiter(MAX_SEARCHES_PER_APPLICATION));
    }

    public <T> void callFeed(
            BiConsumer<Feed, Consumer<Result<T>>> operation, Consumer<T> onSuccess, Consumer<Problem> onFailure) {
        Consumer<Result<T>> callback = result -> {
            switch (result) {
                case Result.Success<T>(T value) -> loop.execute(() -> onSuccess.accept(value));
                case Result.Failure<T>(Problem problem) -> loop.execute(() -> onFailure.accept(problem));
            }
        };
        core.execute(() -> operation.accept(feed, callback));
    }

    /** The same as {@link #callFeed} for a search of the event store, whose one worker the applications use in turn. */
    public <T> void searchStore(
            String application,
            BiConsumer<Feed, Consumer<Result<T>>> search,
            Consumer<T> onSuccess,
            Consumer<Problem> onFailure) {
        searches.submitTask(
                application,
                onFinished -> callFeed(
                        search, onSuccess.andThen(_ -> onFinished.run()), onFailure.andThen(_ -> onFinished.run())));
    }

    /** Creates a matcher for the events after {@code afterOffset}. */
    public void createMatcher(
            String application,
            Filter filter,
            long afterOffset,
            Consumer<EventMatcher> onSuccess,
            Consumer<Problem> onFailure) {
        if (Filters.followsLineage(filter)) {
            this.<Descendants>searchStore(
                    application,
                    (_, callback) -> feed.readDescendants(filter, afterOffset, callback),
                    descendants -> onSuccess.accept(new EventMatcher(filter, descendants)),
                    onFailure);
        } else {
            onSuccess.accept(new EventMatcher(filter));
        }
    }
}
