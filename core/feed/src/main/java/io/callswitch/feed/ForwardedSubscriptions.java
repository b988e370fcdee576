package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.feed.segment.OffsetSearch;
import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.feed.subscription.SubscriptionTable;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns calls of {@link Subscriptions} into operations in the feed's log. */
final class ForwardedSubscriptions implements Subscriptions {
    private static final int MAX_NAME_LENGTH = 256;
    private static final int MAX_FILTER_BYTES = 64 << 10;
    private static final int MAX_TABLE_BYTES = 256 << 20;

    private final FeedSettings settings;
    private final ClusterView cluster;
    private final Supplier<FeedState> state;
    private final OperationForwarder forwarder;
    private final EventStore store;
    private final Availability availability;

    ForwardedSubscriptions(
            FeedSettings settings,
            ClusterView cluster,
            Supplier<FeedState> state,
            OperationForwarder forwarder,
            EventStore store,
            Availability availability) {
        this.settings = settings;
        this.cluster = cluster;
        this.state = state;
        this.forwarder = forwarder;
        this.store = store;
        this.availability = availability;
    }

    @Override
    public void put(
            SubscriptionKey key,
            Filter filter,
            boolean startEarliest,
            int quota,
            Consumer<Result<Subscription>> callback) {
        if (key.name().isEmpty() || key.name().length() > MAX_NAME_LENGTH) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "A subscription name has 1 to " + MAX_NAME_LENGTH + " characters, not "
                            + key.name().length()));
        } else if (filter.getSerializedSize() > MAX_FILTER_BYTES) {
            callback.accept(Result.ofError(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The filter has " + filter.getSerializedSize() + " bytes; the limit is " + MAX_FILTER_BYTES));
        } else {
            var put = Operation.Put.newBuilder()
                    .setFilter(filter)
                    .setStartEarliest(startEarliest)
                    .setApplicationQuota(quota)
                    .setMaxTableBytes(MAX_TABLE_BYTES)
                    .setClusterQuota((int) cluster.getSettings().getValue(ClusterSetting.MAX_SUBSCRIPTIONS));
            submit(createOperation(key).setPut(put), callback);
        }
    }

    @Override
    public void get(SubscriptionKey key, Consumer<Result<Subscription>> callback) {
        submit(createOperation(key), callback);
    }

    @Override
    public @Nullable Subscription findLocal(SubscriptionKey key) {
        SubscriptionState subscription = state.get().getSubscriptionTable().findSubscription(key);
        return subscription == null ? null : state.get().describeSubscription(subscription);
    }

    @Override
    public SubscriptionPage listLocal(@Nullable String application, String after, int maxCount) {
        SubscriptionTable table = state.get().getSubscriptionTable();
        Iterator<SubscriptionKey> keys = table.iterateKeys(application, after);
        List<Subscription> subscriptions = new ArrayList<>();
        long byteCount = 0;
        while (keys.hasNext() && subscriptions.size() < maxCount && byteCount < SubscriptionPage.MAX_BYTES) {
            SubscriptionState subscription = Objects.requireNonNull(table.findSubscription(keys.next()));
            subscriptions.add(state.get().describeSubscription(subscription));
            byteCount += SubscriptionTable.countBytes(subscription);
        }
        return new SubscriptionPage(subscriptions, keys.hasNext(), byteCount);
    }

    @Override
    public int getApplicationQuota() {
        return Math.ceilDiv((int) cluster.getSettings().getValue(ClusterSetting.MAX_SUBSCRIPTIONS), 2);
    }

    @Override
    public void delete(SubscriptionKey key, Consumer<Result<Subscription>> callback) {
        submit(createOperation(key).setDelete(true), callback);
    }

    @Override
    public void seek(SubscriptionKey key, long offset, Consumer<Result<Subscription>> callback) {
        submit(createOperation(key).setSeekOffset(state.get().getOffsets().translateOffset(offset)), callback);
    }

    @Override
    public void connect(
            SubscriptionKey key,
            String instanceId,
            long attempt,
            BooleanSupplier isClosed,
            Consumer<Result<Subscription>> callback) {
        if (instanceId.length() > MAX_NAME_LENGTH) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "instance_id has " + instanceId.length() + " characters; the limit is " + MAX_NAME_LENGTH));
            return;
        }
        var connect = Operation.Connect.newBuilder()
                .setExpectedEpoch(state.get().getSubscriptionTable().getConsumerEpoch(key))
                .setInstanceId(instanceId)
                .setAttempt(attempt);
        submitUnlessCancelled(createOperation(key).setConnect(connect), isClosed, callback);
    }

    @Override
    public void acknowledge(
            SubscriptionKey key,
            long consumerEpoch,
            long throughOffset,
            LongList offsets,
            Consumer<Result<Subscription>> callback) {
        var acknowledgment = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(consumerEpoch)
                .setThroughOffset(throughOffset)
                .setMaxTableBytes(MAX_TABLE_BYTES)
                .setMaxAckedOffsets(settings.maxAckedOffsets());
        long[] sortedOffsets = offsets.toLongArray();
        Arrays.sort(sortedOffsets);
        for (long offset : sortedOffsets) {
            acknowledgment.addOffsets(offset);
        }
        submit(createOperation(key).setAcknowledge(acknowledgment), callback);
    }

    @Override
    public void findOffsets(
            Map<String, Long> sequences,
            long afterOffset,
            Predicate<ByteString> eventFilter,
            Consumer<Result<LongList>> callback) {
        OffsetMap offsetMap = state.get().getOffsets();
        store.findOffsets(
                new OffsetSearch(
                        sequences, offsetMap.toStored(afterOffset), eventFilter, 2 * settings.maxAckedOffsets()),
                result -> callback.accept(result.map(
                        offsets -> LongArrayList.toList(offsets.longStream().map(offsetMap::toPublic)))));
    }

    /** Evaluates {@code read} once this replica has applied an entry that was proposed after this call. */
    <T> void readLinearizably(Supplier<T> read, Consumer<Result<T>> callback) {
        // No subscription has an empty name, so "not found" is the result of a committed read.
        submit(
                Operation.newBuilder(),
                result -> callback.accept(
                        result instanceof Result.Failure<Subscription>(var problem)
                                        && problem.code() != ErrorCode.SUBSCRIPTION_NOT_FOUND
                                ? new Result.Failure<>(problem)
                                : Result.of(read.get())));
    }

    private void submit(Operation.Builder operation, Consumer<Result<Subscription>> callback) {
        submitUnlessCancelled(operation, () -> false, callback);
    }

    private void submitUnlessCancelled(
            Operation.Builder operation, BooleanSupplier isCancelled, Consumer<Result<Subscription>> callback) {
        if (availability.admitRequest(callback)) {
            forwarder.submit(
                    operation.build(),
                    isCancelled,
                    result -> callback.accept(result.map(state.get()::describeSubscription)));
        }
    }

    private static Operation.Builder createOperation(SubscriptionKey key) {
        return Operation.newBuilder().setApplication(key.application()).setName(key.name());
    }
}
