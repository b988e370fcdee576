package io.callswitch.delivery.stream;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.FeedClient;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.stream.StreamConnector.Bounds;
import io.callswitch.delivery.stream.StreamConnector.SubscriptionView;
import io.callswitch.delivery.subscription.AckedOffsets;
import io.callswitch.delivery.subscription.MatchSearch;
import io.callswitch.feed.ConnectCondition;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.segment.Backfill;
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
    private final StreamConnector connector;

    /** The last scan, which a check after the connect need not repeat. */
    private @Nullable UnmatchedRange unmatchedRange;

    /** No event in ({@code afterOffset}, {@code throughOffset}] matches {@code filter} in {@code partition}. */
    private record UnmatchedRange(Filter filter, Partition partition, long afterOffset, long throughOffset) {}

    public StreamOpener(
            DeliveryLoop loop, StreamRegistry registry, EventStream stream, StreamRequest request, StreamSink sink) {
        this.loop = loop;
        this.feedClient = loop.getContext().feedClient();
        this.registry = registry;
        this.stream = stream;
        this.request = request;
        connector = new StreamConnector(registry, stream, request, sink);
    }

    public void start() {
        switch (request.source()) {
            case StreamRequest.Ephemeral ephemeral -> {
                if (stream.reserveFilter(ephemeral.filter())) {
                    this.<Bounds>callFeed(connector::readBounds, bounds -> startEphemeral(ephemeral, bounds));
                }
            }
            case StreamRequest.Durable durable
            when durable.consumer().standby() ->
                this.<SubscriptionView>callFeed(
                        (feed, callback) -> connector.waitForPartition(feed, durable, callback),
                        view -> checkCursor(durable, view));
            case StreamRequest.Durable durable ->
                this.<SubscriptionView>callFeed(
                        (feed, callback) -> connector.connectOrRead(feed, durable, callback),
                        view -> checkCursor(durable, view));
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
                ? StreamRefusals.createLostOffsetProblem(request.afterOffset().orElseThrow())
                : StreamRefusals.findRefusal(durable, subscription);
        if (refusal != null) {
            refuseStream(refusal);
            return;
        }
        stream.setAckedOffsets(AckedOffsets.of(subscription));
        if (view.connected()) {
            stream.assignPartition(subscription, durable.clientBarriers(), connector.hasFormat4());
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

    /** Lets the stream's first acknowledgment extend the subscription's count of unmatched events. The stream does not wait for this. */
    private void scanSkippedEvents(Subscription subscription, long startOffset) {
        long cursor = subscription.ackedOffset();
        if (!loop.getContext().matchesEveryOffset(subscription.filter(), Partition.of(subscription))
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
                    (feed, callback) -> connector.connectOrWait(feed, durable, epoch, condition, callback),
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
            refuseStream(StreamRefusals.createLostOffsetProblem(afterOffset));
        } else if (afterOffset < bounds.floorOffset()) {
            refuseStream(new Problem(
                    ErrorCode.CURSOR_EXPIRED,
                    "The offset %d has expired: the retained events start after offset %d."
                            .formatted(afterOffset, bounds.floorOffset())));
        } else if (afterOffset < bounds.backfillEndOffset()) {
            refuseStream(Backfill.describeAbsence(bounds.backfillEndOffset()));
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
}
