package io.callswitch.delivery.stream;

import io.callswitch.feed.ConnectCondition;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The steps of a {@link StreamOpener} that run on the core thread: they read the feed's bounds, and read or take a subscription. */
final class StreamConnector {
    private final StreamRegistry registry;
    private final EventStream stream;
    private final StreamRequest request;
    private final StreamSink sink;

    /** Whether a seek or a deletion has overridden the offset of a standby's request. */
    private boolean offsetOverridden;

    /** Whether format 4 was active at the connect. The core thread sets it before it passes on that result. */
    private boolean hasFormat4;

    /** The offsets that a stream may start after, and the requested one in the feed's current numbering. */
    record Bounds(
            long floorOffset,
            long backfillEndOffset,
            long endOffset,
            OptionalLong requestedOffset,
            boolean offsetLost) {}

    /** A linearizable view of a subscription, which this stream has taken if {@code connected}. */
    record SubscriptionView(Subscription subscription, Bounds bounds, boolean connected) {}

    StreamConnector(StreamRegistry registry, EventStream stream, StreamRequest request, StreamSink sink) {
        this.registry = registry;
        this.stream = stream;
        this.request = request;
        this.sink = sink;
    }

    /** The stream's loop may call this once it has the result of a connect. */
    boolean hasFormat4() {
        return hasFormat4;
    }

    private Bounds getBounds(Feed feed) {
        return new Bounds(
                feed.getFloorOffset(),
                feed.getBackfillEndOffset(),
                feed.getEndOffset(),
                offsetOverridden
                        ? OptionalLong.empty()
                        : request.afterOffset().stream()
                                .map(feed::translateOffset)
                                .findFirst(),
                hasLostOffset(feed));
    }

    void readBounds(Feed feed, Consumer<Result<Bounds>> callback) {
        if (request.afterOffset().orElse(Long.MAX_VALUE) <= feed.getEndOffset()) {
            callback.accept(Result.of(getBounds(feed)));
        } else {
            feed.readEndOffset(result -> callback.accept(result.map(_ -> getBounds(feed))));
        }
    }

    void waitForPartition(Feed feed, StreamRequest.Durable durable, Consumer<Result<SubscriptionView>> callback) {
        Consumer<Result<Subscription>> onFree = result -> callback.accept(
                result instanceof Result.Success<Subscription> && hasLostOffset(feed)
                        ? new Result.Failure<>(StreamRefusals.createLostOffsetProblem(
                                request.afterOffset().orElseThrow()))
                        : result.map(subscription -> new SubscriptionView(subscription, getBounds(feed), false)));
        feed.getSubscriptions().get(durable.key(), result -> {
            if (result instanceof Result.Failure<Subscription> || stream.isClosed() || hasLostOffset(feed)) {
                onFree.accept(result);
                return;
            }
            registry.getStandbys().watchCursorResets(stream, durable.key(), () -> offsetOverridden = true);
            if (registry.getStandbys().waitForPartition(stream, durable, onFree)) {
                stream.getScheduler().execute(stream::startStandby);
            }
        });
    }

    /** A lost offset is below every cursor, although no other consumer has processed the events between them. */
    private boolean hasLostOffset(Feed feed) {
        return !offsetOverridden && request.afterOffset().stream().anyMatch(feed::isOffsetLost);
    }

    /** A standby that loses the race for a free partition waits again. */
    void connectOrWait(
            Feed feed,
            StreamRequest.Durable durable,
            long expectedEpoch,
            ConnectCondition condition,
            Consumer<Result<SubscriptionView>> callback) {
        connectAtEpoch(feed, durable, expectedEpoch, condition, result -> {
            if (durable.consumer().standby()
                    && result instanceof Result.Failure<SubscriptionView>
                    && (condition.lastAckMicros().isPresent() || hasOtherEpoch(feed, durable.key(), expectedEpoch))) {
                waitForPartition(feed, durable, callback);
            } else {
                callback.accept(result);
            }
        });
    }

    void connectOrRead(Feed feed, StreamRequest.Durable durable, Consumer<Result<SubscriptionView>> callback) {
        Subscription local = feed.getSubscriptions().findLocal(durable.key());
        if (local != null
                && isOffsetValidLocally(feed, local)
                && !StreamRefusals.mustShare(durable, local)
                && StreamRefusals.findResumeRefusal(durable.consumer(), local) == null) {
            connectAtEpoch(
                    feed,
                    durable,
                    local.consumerEpoch(),
                    new ConnectCondition(request.afterOffset().orElse(Long.MAX_VALUE), OptionalLong.empty()),
                    callback);
        } else {
            readSubscription(
                    feed,
                    durable,
                    local == null ? OptionalLong.empty() : OptionalLong.of(local.consumerEpoch()),
                    callback);
        }
    }

    private void readSubscription(
            Feed feed,
            StreamRequest.Durable durable,
            OptionalLong expectedEpoch,
            Consumer<Result<SubscriptionView>> callback) {
        feed.getSubscriptions().get(durable.key(), result -> {
            if (expectedEpoch.isPresent() && hasOtherEpoch(feed, durable.key(), expectedEpoch.getAsLong())) {
                callback.accept(createEpochRefusal());
            } else {
                callback.accept(result.map(subscription -> new SubscriptionView(subscription, getBounds(feed), false)));
            }
        });
    }

    private boolean isOffsetValidLocally(Feed feed, Subscription local) {
        long afterOffset = request.afterOffset().orElse(local.ackedOffset());
        return afterOffset
                        >= Math.max(local.ackedOffset(), Math.max(feed.getFloorOffset(), feed.getBackfillEndOffset()))
                && afterOffset <= feed.getEndOffset();
    }

    private void connectAtEpoch(
            Feed feed,
            StreamRequest.Durable durable,
            long expectedEpoch,
            ConnectCondition condition,
            Consumer<Result<SubscriptionView>> callback) {
        if (hasOtherEpoch(feed, durable.key(), expectedEpoch)) {
            callback.accept(createEpochRefusal());
            return;
        }
        feed.getSubscriptions()
                .connect(durable.key(), durable.consumer(), condition, () -> !sink.isConnected(), result -> {
                    if (result instanceof Result.Failure<Subscription>(Problem problem)
                            && problem.code() == ErrorCode.CURSOR_CONFLICT) {
                        readSubscription(feed, durable, OptionalLong.of(expectedEpoch), callback);
                        return;
                    }
                    hasFormat4 = registry.canWriteFormat4();
                    if (result instanceof Result.Success<Subscription>(Subscription subscription)) {
                        // The stream may start before the registry has it.
                        stream.getReader().limitTo(subscription.getEndOffset());
                    }
                    callback.accept(
                            result.map(subscription -> new SubscriptionView(subscription, getBounds(feed), true)));
                    if (result instanceof Result.Success<Subscription>(Subscription subscription)) {
                        registry.addStream(subscription, stream);
                    }
                });
    }

    private static boolean hasOtherEpoch(Feed feed, SubscriptionKey key, long expectedEpoch) {
        Subscription local = feed.getSubscriptions().findLocal(key);
        return local != null && local.consumerEpoch() != expectedEpoch;
    }

    private static Result<SubscriptionView> createEpochRefusal() {
        return Result.ofError(ErrorCode.UNAVAILABLE, "The consumer_epoch changed while this stream was connecting.");
    }
}
