package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.function.Consumer;
import java.util.function.Function;

/** The steps that searches share, on the core thread. The first failure of any step ends the search. */
abstract class Search<T> {
    final Scheduler core;
    final FeedReplica feed;
    final IndexUpdater updater;
    final OffsetMap offsets;

    /** The search covers at least the events through this offset. */
    final long endOffset;

    private final Consumer<Result<T>> callback;
    private boolean finished;

    Search(Scheduler core, FeedReplica feed, IndexUpdater updater, long endOffset, Consumer<Result<T>> callback) {
        this.core = core;
        this.feed = feed;
        this.updater = updater;
        this.callback = callback;
        offsets = feed.getOffsets();
        this.endOffset = endOffset;
    }

    /** Runs {@code reader} on the worker. */
    final <V> void readIndex(Function<HistoryIndex, V> reader, Consumer<V> onSuccess) {
        if (!feed.hasAllEvents()) {
            finishSearch(Result.ofError(
                    ErrorCode.UNAVAILABLE,
                    "This gateway does not follow the feed, or is still copying its oldest events."));
            return;
        }
        updater.submitTask(
                index -> index.getLastOffset() >= endOffset
                        ? Result.of(reader.apply(index))
                        : Result.<V>ofError(
                                ErrorCode.UNAVAILABLE,
                                "This gateway has yet to index " + (endOffset - index.getLastOffset()) + " events."),
                result -> continueSearch(result, onSuccess));
    }

    final void readEvents(long afterOffset, int maxBytes, Consumer<EventBatch> onSuccess, Runnable onExpired) {
        // A read from memory completes at once, so without execute a long search would overflow the stack.
        updater.readEvents(
                afterOffset,
                maxBytes,
                result -> core.execute(() -> {
                    if (result instanceof Result.Failure<EventBatch>(Problem problem)
                            && problem.code() == ErrorCode.CURSOR_EXPIRED) {
                        continueSearch(Result.of(true), _ -> onExpired.run());
                    } else {
                        continueSearch(result, onSuccess);
                    }
                }));
    }

    final boolean isFinished() {
        return finished;
    }

    final void finishSearch(Result<T> result) {
        if (!finished) {
            finished = true;
            callback.accept(result);
        }
    }

    final <V> void continueSearch(Result<V> result, Consumer<V> onSuccess) {
        if (!offsets.equals(feed.getOffsets())) {
            finishSearch(Result.ofError(ErrorCode.UNAVAILABLE, "A recovery changed the offsets during the search."));
        } else if (!finished) {
            switch (result) {
                case Result.Success<V>(V value) -> onSuccess.accept(value);
                case Result.Failure<V>(Problem problem) -> finishSearch(new Result.Failure<>(problem));
            }
        }
    }
}
