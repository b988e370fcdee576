package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.FeedClient;
import io.callswitch.delivery.filter.Filters;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.subscription.AckedOffsets;
import io.callswitch.delivery.subscription.MatchSearch;
import io.callswitch.delivery.subscription.SubscriptionFollower;
import io.callswitch.feed.ConnectCondition;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.subscription.Assignments;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The steps between a stream's request and its {@code ready} message. An {@code after_offset} that may be invalid is
 * checked before the connect, so that a rejected request does not supersede the running consumer. That consumer can acknowledge
 * until the connect, which therefore fails if the cursor has passed the checked offset. Before format 3, only a check after the connect finds that.
 */
public final class StreamOpener {
    private final DeliveryLoop loop;
    private final FeedClient feedClient;
    private final StreamRegistry registry;
    private final EventStream stream;
    private final StreamRequest request;
    private final StreamSink sink;

    /** Whether a seek or a deletion has overridden the offset of a standby's request. Confined to the core thread. */
    private boolean offsetOverridden;

    /** Whether format 4 was active at the connect. The core thread sets it before it passes on that result. */
    private boolean hasFormat4;

    /** The last scan, which a check after the connect need not repeat. */
    private @Nullable UnmatchedRange unmatchedRange;

    /** No event in ({@code afterOffset}, {@code throughOffset}] matches {@code filter} in {@code partition}. */
    private record UnmatchedRange(Filter filter, Partition partition, long afterOffset, long throughOffset) {}

    /** The offsets that a stream may start after, and the requested one in the feed's current numbering. */
    private record Bounds(long floorOffset, long endOffset, OptionalLong requestedOffset, boolean offsetLost) {}

    /** A linearizable view of a subscription, which this stream has taken if {@code connected}. */
    private record SubscriptionView(Subscription subscription, Bounds bounds, boolean connected) {}

    public StreamOpener(
            DeliveryLoop loop, StreamRegistry registry, EventStream stream, StreamRequest request, StreamSink sink) {
        this.loop = loop;
        this.feedClient = loop.getContext().feedClient();
        this.registry = registry;
        this.stream = stream;
        this.request = request;
        this.sink = sink;
    }

    public static Problem createLostOffsetProblem(long offset) {
        return Problem.createLostOffset(
                "The offset %d has expired: it is of another cluster, or a recovery has lost events around it."
                        .formatted(offset));
    }

    public void start() {
        switch (request.source()) {
            case StreamRequest.Ephemeral ephemeral -> {
                if (stream.reserveFilter(ephemeral.filter())) {
                    this.<Bounds>callFeed(this::readBounds, bounds -> startEphemeral(ephemeral, bounds));
                }
            }
            case StreamRequest.Durable durable
            when durable.consumer().standby() ->
                this.<SubscriptionView>callFeed(
                        (feed, callback) -> waitForPartition(feed, durable, callback),
                        view -> checkCursor(durable, view));
            case StreamRequest.Durable durable ->
                this.<SubscriptionView>callFeed(
                        (feed, callback) -> connectOrRead(feed, durable, callback), view -> checkCursor(durable, view));
        }
    }

    private void startEphemeral(StreamRequest.Ephemeral ephemeral, Bounds bounds) {
        long afterOffset =
                bounds.requestedOffset().orElse(ephemeral.startEarliest() ? bounds.floorOffset() : bounds.endOffset());
        if (checkBounds(afterOffset, bounds)) {
            startStream(ephemeral.filter(), 0, afterOffset);
        }
    }

    private void checkCursor(StreamRequest.Durable durable, SubscriptionView view) {
        if (stream.isClosed()) {
            loop.unregisterStream(durable.key(), stream);
            return;
        }
        Subscription subscription = view.subscription();
        // Epoch 0 suggests a deletion, but a restored subscription from before its first connection has it too.
        Problem refusal = subscription.consumerEpoch() == 0
                        && durable.consumer().resumedEpoch() > 0
                        && view.bounds().offsetLost()
                ? createLostOffsetProblem(request.afterOffset().orElseThrow())
                : findRefusal(durable, subscription);
        if (refusal != null) {
            refuseStream(refusal);
            return;
        }
        stream.setAckedOffsets(AckedOffsets.of(subscription));
        if (view.connected()) {
            stream.assignPartition(subscription, selectWindow(durable));
        }
        long cursor = subscription.ackedOffset();
        long requestedOffset = view.bounds().requestedOffset().orElse(cursor);
        if (!view.bounds().offsetLost()) {
            // The present filter and partition say nothing about which earlier events the consumer got.
            requestedOffset = Math.max(requestedOffset, subscription.definitionOffset());
        }
        // Other consumers have processed the events that were acknowledged while a standby waited. Events that do not
        // match may have expired.
        boolean skipsToCursor = stream.isStandby()
                || (requestedOffset >= cursor - subscription.unmatchedEventCount()
                        && !view.bounds().offsetLost());
        long afterOffset = Math.max(requestedOffset, skipsToCursor ? cursor : 0);
        if (!checkBounds(afterOffset, view.bounds()) || !stream.reserveFilter(subscription.filter())) {
            return;
        }
        if (afterOffset >= cursor) {
            acceptOffset(durable, view, afterOffset);
            return;
        }
        LongConsumer onScanned = unmatchedThrough -> {
            if (unmatchedThrough == cursor) {
                unmatchedRange =
                        new UnmatchedRange(subscription.filter(), Partition.of(subscription), afterOffset, cursor);
                acceptOffset(durable, view, cursor);
            } else {
                loop.getContext().metrics().cursorConflicts.increment();
                refuseStream(new Problem(
                        ErrorCode.CURSOR_CONFLICT,
                        "The offset %d is below the cursor %d, and the event at offset %d is already acknowledged. Omit the offset, or seek."
                                .formatted(afterOffset, cursor, unmatchedThrough + 1)));
            }
        };
        searchMatch(subscription, findScanOffset(subscription, afterOffset), cursor, onScanned, this::refuseStream);
    }

    /** Until format 4 is active, the consumer may reconnect to a gateway of 0.3.0, which would never free a delayed call. */
    private OptionalLong selectWindow(StreamRequest.Durable durable) {
        return durable.clientBarriers()
                ? OptionalLong.of(hasFormat4 ? loop.getContext().settings().getBarrierWindowBytes() : 0)
                : OptionalLong.empty();
    }

    /** Lets the stream's first acknowledgment extend the subscription's count of unmatched events. The stream does not wait for this. */
    private void scanSkippedEvents(Subscription subscription, long startOffset) {
        long cursor = subscription.ackedOffset();
        if (!(Filters.isEmpty(subscription.filter())
                        && Partition.of(subscription).hasAllShards())
                && loop.getContext()
                        .unmatchedRanges()
                        .tryStartScan(startOffset - cursor, loop.getScheduler().getMonotonicMicros())) {
            LongConsumer onScanned = unmatchedThrough -> {
                if (unmatchedThrough == startOffset) {
                    stream.getUnmatchedRanges().recordPrecedingRange(cursor, startOffset);
                }
            };
            searchMatch(subscription, cursor, startOffset, onScanned, _ -> {});
        }
    }

    /** Runs a {@link MatchSearch} over the events in ({@code afterOffset}, {@code limitOffset}]. */
    private void searchMatch(
            Subscription subscription,
            long afterOffset,
            long limitOffset,
            LongConsumer onSuccess,
            Consumer<Problem> onFailure) {
        String application = request.source().application();
        feedClient.createMatcher(
                application,
                subscription.filter(),
                afterOffset,
                matcher -> loop.getFanOut()
                        .addScanner(new MatchSearch(
                                application,
                                matcher,
                                Partition.of(subscription),
                                new AckedOffsets(afterOffset, LongList.of(), /* expired= */ false),
                                limitOffset,
                                stream::isClosed,
                                onSuccess,
                                onFailure)),
                onFailure);
    }

    private long findScanOffset(Subscription subscription, long afterOffset) {
        UnmatchedRange range = unmatchedRange;
        return range != null
                        && range.afterOffset() == afterOffset
                        && range.filter().equals(subscription.filter())
                        && range.partition().equals(Partition.of(subscription))
                ? Math.min(range.throughOffset(), subscription.ackedOffset())
                : afterOffset;
    }

    private static @Nullable Problem findResumeRefusal(ConsumerIdentity consumer, Subscription subscription) {
        return Assignments.isResumeSuperseded(
                        consumer.instanceId(),
                        consumer.resumedEpoch(),
                        subscription.holder().instanceId(),
                        subscription.consumerEpoch())
                ? new Problem(
                        ErrorCode.CONSUMER_SUPERSEDED,
                        "Another consumer, a seek or a deletion took subscription '%s' from consumer_epoch %d."
                                .formatted(subscription.key().name(), consumer.resumedEpoch()))
                : null;
    }

    private static @Nullable Problem findRefusal(StreamRequest.Durable durable, Subscription subscription) {
        Problem invalidKey = subscription.partitioning().validateKey(durable.key());
        ConsumerIdentity consumer = durable.consumer();
        Problem resumeRefusal = findResumeRefusal(consumer, subscription);
        if (resumeRefusal != null) {
            return resumeRefusal;
        }
        if (invalidKey != null) {
            return invalidKey;
        }
        if (consumer.balanced()
                && !consumer.standby()
                // If a recovery has lost the resumed connection, the offset may be lost too, and is checked first.
                && consumer.resumedEpoch() <= subscription.consumerEpoch()
                && !consumer.instanceId().equals(subscription.holder().instanceId())) {
            return new Problem(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "instance_id '%s' does not hold this partition. Connect with standby=true."
                            .formatted(consumer.instanceId()));
        }
        return SubscriptionFollower.findExpiry(subscription);
    }

    private void acceptOffset(StreamRequest.Durable durable, SubscriptionView view, long afterOffset) {
        long epoch = view.subscription().consumerEpoch();
        if (view.connected()) {
            startStream(view.subscription().filter(), epoch, afterOffset);
            scanSkippedEvents(view.subscription(), afterOffset);
        } else if (!stream.isClosed()) {
            long maxCursor =
                    view.bounds().requestedOffset().isPresent() && !stream.isStandby() ? afterOffset : Long.MAX_VALUE;
            // A replica that lags or was paused takes a healthy holder for a silent one.
            Subscription.Holder holder = view.subscription().holder();
            boolean replacesSilentHolder = durable.consumer().standby()
                    && holder.connection() != null
                    && !holder.instanceId().equals(durable.consumer().instanceId());
            var condition = new ConnectCondition(
                    maxCursor, replacesSilentHolder ? OptionalLong.of(holder.lastAckMicros()) : OptionalLong.empty());
            this.<SubscriptionView>callFeed(
                    (feed, callback) -> connectOrWait(feed, durable, epoch, condition, callback),
                    connected -> checkCursor(durable, connected));
        }
    }

    private boolean checkBounds(long afterOffset, Bounds bounds) {
        if (afterOffset > bounds.endOffset()) {
            refuseStream(new Problem(
                    ErrorCode.INVALID_REQUEST,
                    "The offset %d is past the end of the feed, which is %d."
                            .formatted(afterOffset, bounds.endOffset())));
        } else if (afterOffset < bounds.floorOffset() && bounds.offsetLost()) {
            refuseStream(createLostOffsetProblem(afterOffset));
        } else if (afterOffset < bounds.floorOffset()) {
            refuseStream(new Problem(
                    ErrorCode.CURSOR_EXPIRED,
                    "The offset %d has expired: the retained events start after offset %d."
                            .formatted(afterOffset, bounds.floorOffset())));
        }
        return !stream.isClosed();
    }

    private void startStream(Filter filter, long consumerEpoch, long afterOffset) {
        feedClient.createMatcher(
                request.source().application(),
                filter,
                afterOffset,
                matcher -> stream.start(matcher, consumerEpoch, afterOffset),
                problem -> stream.getReader().recoverFromExpiry(problem, this::refuseStream));
    }

    /** A connect with an unknown outcome is safe to repeat, and an {@code EventSource} retries only a refusal. */
    private void refuseStream(Problem problem) {
        stream.closeWithProblem(
                problem.code() == ErrorCode.OUTCOME_UNKNOWN
                        ? new Problem(ErrorCode.UNAVAILABLE, problem.detail())
                        : problem);
    }

    private <T> void callFeed(BiConsumer<Feed, Consumer<Result<T>>> operation, Consumer<T> onSuccess) {
        feedClient.callFeed(
                (feed, callback) -> {
                    Problem refusal = registry.findRefusal();
                    if (refusal == null) {
                        operation.accept(feed, callback);
                    } else {
                        callback.accept(new Result.Failure<>(refusal));
                    }
                },
                onSuccess,
                this::refuseStream);
    }

    // The methods below run on the core thread.

    private Bounds getBounds(Feed feed) {
        return new Bounds(
                feed.getFloorOffset(),
                feed.getEndOffset(),
                offsetOverridden
                        ? OptionalLong.empty()
                        : request.afterOffset().stream()
                                .map(feed::translateOffset)
                                .findFirst(),
                hasLostOffset(feed));
    }

    private void readBounds(Feed feed, Consumer<Result<Bounds>> callback) {
        if (request.afterOffset().orElse(Long.MAX_VALUE) <= feed.getEndOffset()) {
            callback.accept(Result.of(getBounds(feed)));
        } else {
            feed.readEndOffset(result -> callback.accept(result.map(_ -> getBounds(feed))));
        }
    }

    private void waitForPartition(
            Feed feed, StreamRequest.Durable durable, Consumer<Result<SubscriptionView>> callback) {
        Consumer<Result<Subscription>> onFree = result -> callback.accept(
                result instanceof Result.Success<Subscription> && hasLostOffset(feed)
                        ? new Result.Failure<>(
                                createLostOffsetProblem(request.afterOffset().orElseThrow()))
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
    private void connectOrWait(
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

    private void connectOrRead(Feed feed, StreamRequest.Durable durable, Consumer<Result<SubscriptionView>> callback) {
        Subscription local = feed.getSubscriptions().findLocal(durable.key());
        if (local != null
                && isOffsetValidLocally(feed, local)
                && findResumeRefusal(durable.consumer(), local) == null) {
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
        return afterOffset >= Math.max(local.ackedOffset(), feed.getFloorOffset())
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
