package io.callswitch.delivery;

import com.google.protobuf.ByteString;
import io.callswitch.calls.LiveCall;
import io.callswitch.feed.ConnectCondition;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.FeedListener.Cause;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.SubscriptionPage;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.TenantFilters;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.subscription.Operations;
import io.callswitch.feed.subscription.SubscriptionTable;
import io.callswitch.feed.subscription.SubscriptionViews;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A feed replica that a test controls. Its subscriptions use the production table. */
final class InMemoryFeed implements Feed, Subscriptions {
    private static final long DELAY_MICROS = 500;
    private static final String NODE_ID = "gateway-1";

    final List<Event> events = new ArrayList<>();
    final List<LiveCall> liveCalls = new ArrayList<>();
    long floorOffset;
    long lostOffset = -1;
    boolean readsStalled;
    /** Is committed before each connect, and applied only with it. */
    Runnable entryBeforeConnect = () -> {};

    int maxAckedOffsets = Integer.MAX_VALUE;

    private final Scheduler core;
    private final List<FeedListener> listeners = new ArrayList<>();
    private final SubscriptionTable table;
    /** Runs between a connect and its result, as the next operation of the same entry does. */
    Runnable operationAfterConnect = () -> {};

    private final Queue<Runnable> unappliedEntries = new ArrayDeque<>();
    private boolean available = true;

    InMemoryFeed(Scheduler core) {
        this.core = core;
        table = new SubscriptionTable(FeedSnapshot.getDefaultInstance(), new FeedListener() {
            @Override
            public void onSuperseded(SubscriptionKey key, long consumerEpoch, Cause cause) {
                listeners.forEach(listener -> listener.onSuperseded(key, consumerEpoch, cause));
            }

            @Override
            public void onDefinitionChanged(SubscriptionKey key) {
                listeners.forEach(listener -> listener.onDefinitionChanged(key));
            }

            @Override
            public void onCursorMoved(SubscriptionKey key, long consumerEpoch, long cursor) {
                listeners.forEach(listener -> listener.onCursorMoved(key, consumerEpoch, cursor));
            }

            @Override
            public void onPartitionChanged(SubscriptionKey key) {
                listeners.forEach(listener -> listener.onPartitionChanged(key));
            }
        });
    }

    void appendEvents(List<Event> appended) {
        var batch = new EventBatch(
                events.size() + 1L, appended.stream().map(Event::toByteString).toList());
        events.addAll(appended);
        listeners.forEach(listener -> listener.onEvents(batch));
    }

    void setAvailable(boolean available) {
        this.available = available;
        listeners.forEach(listener -> listener.onAvailabilityChanged(available));
    }

    /** Models a lagging replica: {@code entry} is committed, but is applied only before the next operation. */
    void commitWithoutApplying(Runnable entry) {
        unappliedEntries.add(entry);
    }

    Result<Subscription> applyOperation(SubscriptionKey key, Operation.Builder operation) {
        Operations.setKey(operation, key);
        return table.applyOperation(operation.build(), floorOffset, getEndOffset())
                .map(state -> new SubscriptionViews(floorOffset, getEndOffset(), _ -> 0).describeKey(key, state));
    }

    @Override
    public void addListener(FeedListener listener) {
        listeners.add(listener);
    }

    @Override
    public boolean isAvailable() {
        return available;
    }

    @Override
    public long getEndOffset() {
        return events.size();
    }

    @Override
    public long getFloorOffset() {
        return floorOffset;
    }

    @Override
    public boolean isOffsetLost(long offset) {
        return offset == lostOffset;
    }

    @Override
    public void readEndOffset(Consumer<Result<Long>> callback) {
        completeLater(callback, () -> Result.of(getEndOffset()));
    }

    @Override
    public void readEvents(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback) {
        if (readsStalled) {
            return;
        }
        completeLater(callback, () -> {
            if (afterOffset < floorOffset) {
                return Result.ofError(ErrorCode.CURSOR_EXPIRED, "Below the floor");
            }
            List<ByteString> encoded = new ArrayList<>();
            int byteCount = 0;
            for (int index = (int) afterOffset; index < events.size() && byteCount < maxBytes; index++) {
                encoded.add(events.get(index).toByteString());
                byteCount += encoded.getLast().size();
            }
            return Result.of(new EventBatch(afterOffset + 1, encoded));
        });
    }

    @Override
    public void findUnrelatedOffset(Set<String> callIds, long afterOffset, Consumer<Result<Long>> callback) {
        completeLater(callback, () -> {
            if (afterOffset < floorOffset) {
                return Result.ofError(ErrorCode.CURSOR_EXPIRED, "Below the floor");
            }
            int index = (int) afterOffset;
            while (index < events.size() && !isRelated(events.get(index), callIds)) {
                index++;
            }
            return Result.of((long) index);
        });
    }

    private static boolean isRelated(Event event, Set<String> callIds) {
        return callIds.contains(event.getCallId())
                || callIds.contains(event.getSourceCallId())
                || Stream.concat(event.getSourcesList().stream(), event.getTargetsList().stream())
                        .anyMatch(call -> callIds.contains(call.getCallId()));
    }

    @Override
    public void readJournal(String callId, long afterSequence, int maxEvents, Consumer<Result<JournalPage>> callback) {
        List<JournalPage.Entry> entries = findOffsets(
                        event -> event.getCallId().equals(callId) && event.getSequence() > afterSequence)
                .mapToObj(offset -> new JournalPage.Entry(
                        offset, events.get((int) offset - 1).toByteString()))
                .toList();
        completeLater(
                callback,
                () -> Result.of(new JournalPage(
                        entries.stream().limit(maxEvents).toList(),
                        entries.size() > maxEvents,
                        /* truncated= */ false,
                        List.of(),
                        Tenants.DEFAULT)));
    }

    @Override
    public void readDescendants(Filter filter, long afterOffset, Consumer<Result<Descendants>> callback) {
        completeLater(
                callback,
                () -> Result.of(ReferenceFilter.findDescendants(filter, events.subList(0, (int) afterOffset))));
    }

    @Override
    public void readLiveCalls(Filter filter, Consumer<Result<LiveCallsSnapshot>> callback) {
        completeLater(
                callback,
                () -> Result.of(new LiveCallsSnapshot(
                        getEndOffset(), List.copyOf(liveCalls), ReferenceFilter.findDescendants(filter, events))));
    }

    @Override
    public Subscriptions getSubscriptions() {
        return this;
    }

    @Override
    public @Nullable Subscription findLocal(SubscriptionKey key) {
        return applyOperation(key, Operation.newBuilder()) instanceof Result.Success<Subscription>(Subscription found)
                ? found
                : null;
    }

    @Override
    public void put(
            SubscriptionKey key,
            Filter filter,
            Partitioning partitioning,
            boolean startEarliest,
            int quota,
            Consumer<Result<Subscription>> callback) {
        var put = Operation.Put.newBuilder()
                .setFilter(TenantFilters.restrictFilter(key.application(), filter))
                .setPartitionCount(partitioning.count())
                .setCallOrder(!partitioning.causal())
                .setStartEarliest(startEarliest)
                .setApplicationQuota(quota)
                .setClusterQuota(quota);
        submitOperation(key, Operation.newBuilder().setPut(put), callback);
    }

    @Override
    public void change(SubscriptionKey key, Operation.Change change, Consumer<Result<Subscription>> callback) {
        submitOperation(key, Operation.newBuilder().setChange(change), callback);
    }

    @Override
    public void get(SubscriptionKey key, Consumer<Result<Subscription>> callback) {
        submitOperation(key, Operation.newBuilder(), callback);
    }

    @Override
    public int getApplicationQuota() {
        return Integer.MAX_VALUE;
    }

    @Override
    public SubscriptionPage listLocal(@Nullable String application, String after, int maxCount) {
        throw new UnsupportedOperationException("Delivery does not list subscriptions");
    }

    @Override
    public void delete(SubscriptionKey key, Consumer<Result<Subscription>> callback) {
        submitOperation(key, Operation.newBuilder().setDelete(true), callback);
    }

    @Override
    public void seek(SubscriptionKey key, long offset, Consumer<Result<Subscription>> callback) {
        submitOperation(key, Operation.newBuilder().setSeekOffset(offset), callback);
    }

    @Override
    public void connect(
            SubscriptionKey key,
            ConsumerIdentity consumer,
            ConnectCondition condition,
            BooleanSupplier isClosed,
            Consumer<Result<Subscription>> callback) {
        if (isClosed.getAsBoolean()) {
            callback.accept(Result.ofError(ErrorCode.UNAVAILABLE, "The socket has closed"));
            return;
        }
        commitWithoutApplying(entryBeforeConnect);
        var connect = Operations.setCondition(
                Operations.createConnect(consumer, NODE_ID, table.getConsumerEpoch(key)), condition);
        submitOperation(key, Operation.newBuilder().setConnect(connect), result -> {
            operationAfterConnect.run();
            callback.accept(result);
        });
    }

    @Override
    public Map<Long, SubscriptionKey> getLocalConnections() {
        return table.getConnections().getConnections(NODE_ID);
    }

    @Override
    public void reportConnection(
            SubscriptionKey key,
            long consumerEpoch,
            @Nullable ConnectionStatus status,
            Consumer<Result<Subscription>> callback) {
        submitOperation(
                key, Operation.newBuilder().setReport(Operations.createReport(consumerEpoch, status)), callback);
    }

    @Override
    public void reportSilentConnection(Subscription partition) {
        submitOperation(
                partition.key(), Operation.newBuilder().setReport(Operations.createSilenceReport(partition)), _ -> {});
    }

    @Override
    public void claimPartition(SubscriptionKey key, String instanceId, Runnable onFinished) {
        submitOperation(key, Operation.newBuilder().setClaimingInstanceId(instanceId), _ -> onFinished.run());
    }

    @Override
    public void acknowledge(
            SubscriptionKey key,
            long consumerEpoch,
            long throughOffset,
            long unmatchedEventCount,
            LongList offsets,
            Consumer<Result<Subscription>> callback) {
        var acknowledge = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(consumerEpoch)
                .setThroughOffset(throughOffset)
                .setUnmatchedEventCount(unmatchedEventCount)
                .addAllOffsets(offsets)
                .setWallMicros(core.getWallMicros())
                .setMaxAckedOffsets(maxAckedOffsets);
        submitOperation(key, Operation.newBuilder().setAcknowledge(acknowledge), callback);
    }

    @Override
    public void findOffsets(
            String tenant,
            Map<String, Long> sequences,
            long afterOffset,
            Predicate<ByteString> eventFilter,
            Consumer<Result<LongList>> callback) {
        LongStream offsets = findOffsets(event -> event.getSequence() <= sequences.getOrDefault(event.getCallId(), 0L)
                && eventFilter.test(event.toByteString()));
        completeLater(callback, () -> Result.of(LongArrayList.toList(offsets.filter(offset -> offset > afterOffset))));
    }

    private LongStream findOffsets(Predicate<Event> condition) {
        return LongStream.rangeClosed(1, events.size()).filter(offset -> condition.test(events.get((int) offset - 1)));
    }

    private void submitOperation(
            SubscriptionKey key, Operation.Builder operation, Consumer<Result<Subscription>> callback) {
        completeLater(callback, () -> applyOperation(key, operation));
    }

    private <T> void completeLater(Consumer<Result<T>> callback, Supplier<Result<T>> operation) {
        core.schedule(DELAY_MICROS, () -> {
            while (!unappliedEntries.isEmpty()) {
                unappliedEntries.remove().run();
            }
            callback.accept(available ? operation.get() : Result.ofError(ErrorCode.UNAVAILABLE, "No leader"));
        });
    }
}
