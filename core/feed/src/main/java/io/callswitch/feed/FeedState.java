package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.codec.WireFeedEntry;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.feed.recovery.TermHistory;
import io.callswitch.feed.sequencer.Sequencer;
import io.callswitch.feed.subscription.CompactAcknowledgment;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.feed.subscription.SubscriptionRows;
import io.callswitch.feed.subscription.SubscriptionRows.Row;
import io.callswitch.feed.subscription.SubscriptionTable;
import io.callswitch.feed.subscription.SubscriptionViews;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Everything that a snapshot of the feed holds. The events themselves are in the event store. */
final class FeedState {
    private static final int FORMAT_VERSION = 2;

    private final Scheduler scheduler;
    private final Sequencer sequencer;
    private final SubscriptionTable subscriptionTable;
    private final Timeline timeline;
    private final TermHistory terms;
    private final Map<String, Long> batchCountsByNode = new TreeMap<>();
    private OffsetMap offsets;
    private long endOffset;
    private long floorOffset;

    /** The feed's clock minus the local monotonic clock. Not replicated. */
    private long clockOffsetMicros;

    FeedState(FeedSnapshot snapshot, Scheduler scheduler, FeedListener listener) {
        this.scheduler = scheduler;
        sequencer = new Sequencer(snapshot.getSequencer());
        subscriptionTable = new SubscriptionTable(snapshot, listener);
        timeline = new Timeline(snapshot.getTimeSamplesList());
        snapshot.getBatchCountsList().forEach(count -> batchCountsByNode.put(count.getNodeId(), count.getCount()));
        terms = new TermHistory(snapshot);
        offsets = new OffsetMap(snapshot.getOffsetHistory());
        endOffset = snapshot.getEndOffset();
        floorOffset = snapshot.getFloorOffset();
        setClock(
                snapshot.getTimeSamplesCount() == 0
                        ? 0
                        : snapshot.getTimeSamplesList().getLast().getTimeMicros());
    }

    static FeedSnapshot parseSnapshot(ByteString content) {
        FeedSnapshot snapshot = Messages.parseKnownMessage(FeedSnapshot.parser(), content);
        if (snapshot.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("The feed's snapshot has format version " + snapshot.getFormatVersion()
                    + ", expected " + FORMAT_VERSION);
        }
        return snapshot;
    }

    Supplier<ByteString> captureSnapshot() {
        var builder = FeedSnapshot.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setEndOffset(endOffset)
                .setFloorOffset(floorOffset)
                .setSequencer(sequencer.captureState())
                .setOffsetHistory(offsets.history())
                .addAllTimeSamples(timeline.getSamples());
        terms.writeState(builder);
        Consumer<FeedSnapshot.Builder> addSubscriptions = subscriptionTable.captureState();
        batchCountsByNode.forEach((nodeId, count) -> builder.addBatchCounts(
                FeedSnapshot.BatchCount.newBuilder().setNodeId(nodeId).setCount(count)));
        FeedSnapshot rest = builder.build();
        return () -> {
            FeedSnapshot.Builder snapshot = rest.toBuilder();
            addSubscriptions.accept(snapshot);
            return snapshot.build().toByteString();
        };
    }

    void recordTerm(long term, long timeMicros) {
        terms.recordEntry(term, endOffset, timeMicros);
    }

    Sequencer getSequencer() {
        return sequencer;
    }

    SubscriptionTable getSubscriptionTable() {
        return subscriptionTable;
    }

    long getEndOffset() {
        return endOffset;
    }

    long getFloorOffset() {
        return floorOffset;
    }

    OffsetMap getOffsets() {
        return offsets;
    }

    /**
     * Moves the events and cursors if an entry with the recovery {@code steps} starts a cluster or a generation, and returns whether it starts a
     * generation.
     */
    boolean applyOffsetBase(long term, List<RecoveryStep> steps) {
        Generation previousGeneration = offsets.getGeneration();
        OffsetMap newOffsets = offsets.applyEntry(term, steps, floorOffset, endOffset);
        if (!newOffsets.equals(offsets)) {
            subscriptionTable.moveCursors(
                    moveEvents(newOffsets), newOffsets.getGeneration().getFirstTerm());
        }
        return previousGeneration.isBefore(offsets.getGeneration());
    }

    /** Moves the retained events past every offset that a consumer can hold, so that each gets {@code cursor_expired}. */
    void expireAllOffsets() {
        moveEvents(offsets.addLoss(endOffset - floorOffset + 1));
    }

    private long moveEvents(OffsetMap newOffsets) {
        long distance = newOffsets.toPublic(0) - offsets.toPublic(0);
        offsets = newOffsets;
        endOffset += distance;
        floorOffset += distance;
        timeline.shiftOffsets(distance);
        return distance;
    }

    long getBatchCount(String nodeId) {
        return batchCountsByNode.getOrDefault(nodeId, 0L);
    }

    /** Sets the feed's clock. It counts elapsed time only, so that a jump of a wall clock never expires an event. */
    void setClock(long timeMicros) {
        clockOffsetMicros = timeMicros - scheduler.getMonotonicMicros();
    }

    long getClockOffsetMicros() {
        return clockOffsetMicros;
    }

    private long getNowMicros() {
        return scheduler.getMonotonicMicros() + clockOffsetMicros;
    }

    EventBatch assignOffsets(ReleasedEvents events, WireFeedEntry entry) {
        EventBatch batch = events.toBatch(endOffset + 1, entry.getCompressedEvents());
        timeline.recordTime(batch.getFirstOffset(), entry.getTimeMicros());
        endOffset = batch.getLastOffset();
        return batch;
    }

    /** Applies a batch and returns its results, or null if it is not its node's next batch. */
    OperationForwarder.@Nullable BatchResults applyOperations(OperationBatch batch) {
        if (batch.getPreviousBatchCount() != getBatchCount(batch.getNodeId())) {
            return null;
        }
        batchCountsByNode.merge(batch.getNodeId(), 1L, Long::sum);
        var results = new OperationForwarder.BatchResults(new ArrayList<>(), new ArrayList<>());
        for (int index = 0; index < CompactAcknowledgment.countInBatch(batch); index++) {
            results.acknowledgedRows()
                    .add(subscriptionTable.applyAcknowledgment(
                            CompactAcknowledgment.readFromBatch(batch, index), endOffset));
        }
        for (Operation operation : batch.getOperationsList()) {
            results.operationResults().add(subscriptionTable.applyOperation(operation, floorOffset, endOffset));
        }
        return results;
    }

    void raiseFloor(long offset) {
        floorOffset = Math.max(floorOffset, offset);
    }

    long getMinExpiredAgeMicros() {
        return timeline.getMinAgeMicros(floorOffset, getNowMicros());
    }

    /** Returns the last offset that is older than {@code retentionMicros}. */
    long findExpiredOffset(long retentionMicros) {
        return timeline.findLastOffsetBefore(getNowMicros() - retentionMicros, endOffset);
    }

    /** Lowers {@code offset} to the lowest cursor that has not expired. */
    long limitToCursors(long offset) {
        long lowestOffset = offset;
        for (Row row : subscriptionTable.listRows()) {
            if (row.cursor() >= floorOffset) {
                lowestOffset = Math.min(lowestOffset, row.cursor());
            }
        }
        return lowestOffset;
    }

    /** Returns the {@code maxCount} subscriptions with the lowest cursors. Copies only references, and any thread may consume the result. */
    Stream<Subscription> captureSubscriptions(int maxCount) {
        SubscriptionViews views = createViews(new Timeline(timeline.getSamples()));
        return Stream.of(new ArrayList<>(subscriptionTable.listRows()))
                .flatMap(rows -> SubscriptionRows.selectLowestCursors(rows, maxCount))
                .map(Row::toState)
                .map(views::describeSubscription);
    }

    SubscriptionViews getViews() {
        return createViews(timeline);
    }

    private SubscriptionViews createViews(Timeline times) {
        long nowMicros = getNowMicros();
        return new SubscriptionViews(floorOffset, endOffset, offset -> times.getAgeMicros(offset, nowMicros));
    }
}
