package io.callswitch.delivery;

import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Saves acknowledgments, and moves a cursor over the filtered-out offsets that lie between acknowledged ones. */
record Acknowledger(FeedClient feedClient, CatchUp catchUp) {
    void acknowledge(SubscriptionKey key, Acknowledgment acknowledgment, Consumer<Result<Subscription>> callback) {
        saveAcknowledgment(
                key,
                acknowledgment,
                saved -> advanceCursor(saved, advanced -> callback.accept(Result.of(advanced))),
                problem -> callback.accept(new Result.Failure<>(problem)));
    }

    /** The acknowledgment is already saved, so a failure here only leaves the cursor for the next one to advance. */
    private void advanceCursor(Subscription saved, Consumer<Subscription> callback) {
        AckedOffsets acked = AckedOffsets.of(saved);
        if (acked.aboveCursor().isEmpty() || Filters.isEmpty(saved.filter())) {
            callback.accept(saved);
            return;
        }
        Consumer<Problem> onFailure = _ -> callback.accept(saved);
        LongConsumer onScanned = cursor -> {
            if (cursor == acked.cursor()) {
                callback.accept(saved);
            } else {
                saveAcknowledgment(
                        saved.key(),
                        new Acknowledgment.ThroughOffset(saved.consumerEpoch(), cursor),
                        callback,
                        onFailure);
            }
        };
        feedClient.createMatcher(
                saved.key().application(),
                saved.filter(),
                acked.cursor(),
                matcher -> catchUp.addReader(new MatchSearch(
                        saved.key().application(), matcher, acked, acked.getHighestOffset(), onScanned, onFailure)),
                onFailure);
    }

    private void saveAcknowledgment(
            SubscriptionKey key,
            Acknowledgment acknowledgment,
            Consumer<Subscription> onSuccess,
            Consumer<Problem> onFailure) {
        feedClient.callFeed(
                (feed, callback) -> {
                    switch (acknowledgment) {
                        case Acknowledgment.ThroughOffset(long epoch, long offset) ->
                            feed.getSubscriptions().acknowledge(key, epoch, offset, LongList.of(), callback);
                        case Acknowledgment.OfCalls(long epoch, Map<String, Long> sequences) ->
                            feed.getSubscriptions().acknowledgeCalls(key, epoch, sequences, callback);
                    }
                },
                onSuccess,
                onFailure);
    }
}
