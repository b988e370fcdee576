package io.callswitch.delivery;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.Feed;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs operations of the feed on the core thread, for a delivery loop, and returns their results to that loop. */
record FeedClient(Feed feed, Scheduler core, Scheduler loop) {
    <T> void callFeed(
            BiConsumer<Feed, Consumer<Result<T>>> operation, Consumer<T> onSuccess, Consumer<Problem> onFailure) {
        Consumer<Result<T>> callback = result -> {
            switch (result) {
                case Result.Success<T>(T value) -> loop.execute(() -> onSuccess.accept(value));
                case Result.Failure<T>(Problem problem) -> loop.execute(() -> onFailure.accept(problem));
            }
        };
        core.execute(() -> operation.accept(feed, callback));
    }

    /** Creates a matcher for the events after {@code afterOffset}. */
    void createMatcher(Filter filter, long afterOffset, Consumer<EventMatcher> onSuccess, Consumer<Problem> onFailure) {
        if (Filters.followsLineage(filter)) {
            this.<Descendants>callFeed(
                    (_, callback) -> feed.readDescendants(filter, afterOffset, callback),
                    descendants -> onSuccess.accept(new EventMatcher(filter, descendants)),
                    onFailure);
        } else {
            onSuccess.accept(new EventMatcher(filter));
        }
    }
}
