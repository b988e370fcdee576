package io.callswitch.delivery.subscription;

import com.google.protobuf.ByteString;
import io.callswitch.calls.json.EventJson;
import io.callswitch.delivery.FeedClient;
import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.fanout.FanOut;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.stream.StreamRefusals;
import io.callswitch.feed.Feed;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/** Saves acknowledgments as one operation, and moves a cursor over the filtered-out offsets between acknowledged ones. */
final class AcknowledgmentSaver {
    private final LoopContext context;
    private final FeedClient feedClient;
    private final FanOut fanOut;
    private final SubscriptionKey key;
    private final long consumerEpoch;
    private final Consumer<Result<Subscription>> callback;
    private final Map<String, Long> sequences = new LinkedHashMap<>();
    private final LongList requestedOffsets = new LongArrayList(1);

    /** The highest of {@link #requestedOffsets} in the feed's current numbering. */
    private long throughOffset;

    private long maxRequestedOffset;

    /** The number of consecutive events through {@link #maxRequestedOffset} that do not match. */
    private long unmatchedEventCount;

    private boolean sentByConsumer;

    AcknowledgmentSaver(
            LoopContext context,
            FanOut fanOut,
            SubscriptionKey key,
            long consumerEpoch,
            Consumer<Result<Subscription>> callback) {
        this.context = context;
        this.feedClient = context.feedClient();
        this.fanOut = fanOut;
        this.key = key;
        this.consumerEpoch = consumerEpoch;
        this.callback = callback;
    }

    void addAcknowledgment(Acknowledgment acknowledgment) {
        sentByConsumer |= !(acknowledgment instanceof Acknowledgment.CursorCheck);
        switch (acknowledgment) {
            case Acknowledgment.CursorCheck _ -> {}
            case Acknowledgment.ThroughOffset through -> {
                requestedOffsets.add(through.offset());
                if (through.offset() >= maxRequestedOffset) {
                    maxRequestedOffset = through.offset();
                    unmatchedEventCount = through.unmatchedEventCount();
                }
            }
            case Acknowledgment.OfCalls calls ->
                calls.sequences().forEach((callId, sequence) -> sequences.merge(callId, sequence, Math::max));
        }
    }

    void start(UnmatchedRangeTable unmatchedRanges) {

        unmatchedRanges.countUnmatchedEvents(consumerEpoch, maxRequestedOffset, feedClient.loop(), eventCount -> {
            unmatchedEventCount = Math.max(unmatchedEventCount, eventCount);
            feedClient.<Subscription>callFeed(
                    this::saveOrRead,
                    sequences.isEmpty() ? this::advanceCursor : this::findOffsets,
                    this::reportFailure);
        });
    }

    /** Runs on the core thread. */
    private void saveOrRead(Feed feed, Consumer<Result<Subscription>> onFinished) {
        for (long offset : requestedOffsets) {
            // The offset 0 is a keepalive.
            if (offset == 0) {
                continue;
            }
            if (feed.isOffsetLost(offset)) {
                onFinished.accept(new Result.Failure<>(StreamRefusals.createLostOffsetProblem(offset)));
                return;
            }
            throughOffset = Math.max(throughOffset, feed.translateOffset(offset));
        }
        if (sequences.isEmpty() && sentByConsumer) {
            feed.getSubscriptions()
                    .acknowledge(
                            key,
                            consumerEpoch,
                            throughOffset,
                            throughOffset == maxRequestedOffset ? unmatchedEventCount : 0,
                            LongList.of(),
                            onFinished);
        } else {
            // The read also brings this replica up to the events that the consumer received from another one.
            feed.getSubscriptions().get(key, onFinished);
        }
    }

    private void findOffsets(Subscription current) {
        if (current.consumerEpoch() != consumerEpoch) {
            reportFailure(new Problem(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "Subscription '%s' is at consumer_epoch %d, not %d."
                            .formatted(key.name(), current.consumerEpoch(), consumerEpoch)));
            return;
        }
        Partition partition = Partition.of(current);
        Map<String, Long> otherSequences = new LinkedHashMap<>(sequences);
        otherSequences.keySet().removeIf(callId -> partition.containsShard(CallIds.parseShard(callId)));
        if (otherSequences.isEmpty()) {
            searchOffsets(current, sequences, offsets -> saveCalls(current, offsets));
            return;
        }
        // A change of the partition count may have overtaken this acknowledgment. The cursor then covers its events.
        searchOffsets(current, otherSequences, offsets -> {
            if (offsets.isEmpty()) {
                sequences.keySet().removeAll(otherSequences.keySet());
                findOffsets(current);
            } else {
                reportFailure(new Problem(
                        ErrorCode.INVALID_REQUEST,
                        "Call \"%s\" is not in partition %d."
                                .formatted(otherSequences.keySet().iterator().next(), partition.index())));
            }
        });
    }

    private void searchOffsets(Subscription current, Map<String, Long> sequencesByCall, Consumer<LongList> onSuccess) {
        // Lineage needs a scan of all events. Ignoring it can only acknowledge events that are never sent.
        var matcher = new EventMatcher(current.filter().toBuilder()
                .clearCallIds()
                .clearInteractionIds()
                .build());
        Predicate<ByteString> eventFilter = event -> matcher.matchesWholeTenant()
                || matcher.matchesEvent(
                        FilterKeys.fromEvent(WireMessage.wrapContent(event, EventJson.MAX_FIELD_NUMBER)));
        feedClient.<LongList>searchStore(
                key.application(),
                (feed, onFound) -> feed.getSubscriptions()
                        .findOffsets(
                                current.filter().getTenant(),
                                sequencesByCall,
                                current.ackedOffset(),
                                eventFilter,
                                onFound),
                onSuccess,
                this::reportFailure);
    }

    /** Finds the new cursor first, so that the offsets that it passes do not count against the limit above a cursor. */
    private void saveCalls(Subscription current, LongList offsets) {
        LongList union = new LongArrayList(current.ackedOffsetsAboveCursor());
        union.addAll(offsets);
        union.sort(null);
        findCursor(
                current,
                new AckedOffsets(Math.max(current.ackedOffset(), throughOffset), union, current.expired()),
                cursor -> saveOffsets(
                        cursor > current.ackedOffset() ? cursor : throughOffset,
                        LongArrayList.toList(offsets.longStream().filter(offset -> offset > cursor)),
                        this::advanceCursor,
                        this::reportFailure));
    }

    /** The acknowledgment is already saved, so a failure here only leaves the cursor for the next one to advance. */
    private void advanceCursor(Subscription saved) {
        findCursor(saved, AckedOffsets.of(saved), cursor -> {
            if (cursor == saved.ackedOffset()) {
                reportSuccess(saved);
            } else {
                saveOffsets(cursor, LongList.of(), this::reportSuccess, _ -> reportSuccess(saved));
            }
        });
    }

    /** Finds how far the cursor of {@code acked} can move. After a failed read, it does not move. */
    private void findCursor(Subscription subscription, AckedOffsets acked, LongConsumer onFound) {
        Filter filter = subscription.filter();
        Partition partition = Partition.of(subscription);
        long endOffset = subscription.getEndOffset();
        long limitOffset = !sentByConsumer && subscription.pendingChange() != null
                ? endOffset
                : Math.min(acked.getHighestOffset(), endOffset);
        if (limitOffset <= acked.cursor() || context.matchesEveryOffset(filter, partition)) {
            onFound.accept(acked.cursor());
            return;
        }
        Consumer<Problem> onFailure = _ -> onFound.accept(acked.cursor());
        feedClient.createMatcher(
                key.application(),
                filter,
                acked.cursor(),
                matcher -> fanOut.addScanner(new MatchSearch(
                        key.application(), matcher, partition, acked, limitOffset, () -> false, onFound, onFailure)),
                onFailure);
    }

    private void saveOffsets(
            long cursor, LongList offsets, Consumer<Subscription> onSuccess, Consumer<Problem> onFailure) {
        feedClient.callFeed(
                (feed, onSaved) -> feed.getSubscriptions().acknowledge(key, consumerEpoch, cursor, 0, offsets, onSaved),
                onSuccess,
                onFailure);
    }

    private void reportSuccess(Subscription subscription) {
        callback.accept(Result.of(subscription));
    }

    private void reportFailure(Problem problem) {
        callback.accept(new Result.Failure<>(problem));
    }
}
