package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.feed.segment.OffsetSearch;
import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.ConnectionIndex;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.feed.subscription.Operations;
import io.callswitch.feed.subscription.SubscriptionTable;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Environment;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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

    /** Twice the interval between the calls of {@link #disconnectFailedGateways}. */
    private static final long MAX_CHECK_INTERVAL_MICROS = 2_000_000;

    private final Environment environment;
    private final FeedSettings settings;
    private final ClusterView cluster;
    private final Supplier<FeedState> state;
    private final OperationForwarder forwarder;
    private final EventStore store;
    private final Availability availability;
    private final Map<String, SessionTimers> timersByFailedGateway = new HashMap<>();
    private long lastCheckMicros;

    ForwardedSubscriptions(
            Environment environment,
            FeedSettings settings,
            ClusterView cluster,
            Supplier<FeedState> state,
            OperationForwarder forwarder,
            EventStore store,
            Availability availability) {
        this.environment = environment;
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
            Partitioning partitioning,
            boolean startEarliest,
            int quota,
            Consumer<Result<Subscription>> callback) {
        if (key.name().isEmpty() || key.name().length() > MAX_NAME_LENGTH) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "A subscription name has 1 to " + MAX_NAME_LENGTH + " characters, not "
                            + key.name().length()));
        } else if (checkFilterSize(filter, callback)) {
            var put = Operation.Put.newBuilder()
                    .setFilter(TenantFilters.restrictFilter(key.application(), filter))
                    .setPartitionCount(partitioning.count())
                    .setCallOrder(!partitioning.causal())
                    .setStartEarliest(startEarliest)
                    .setApplicationQuota(quota)
                    .setMaxTableBytes(MAX_TABLE_BYTES)
                    .setClusterQuota((int) cluster.getSettings().getValue(ClusterSetting.MAX_SUBSCRIPTIONS));
            submit(createOperation(key).setPut(put), callback);
        }
    }

    @Override
    public void change(SubscriptionKey key, Operation.Change change, Consumer<Result<Subscription>> callback) {
        if (requireFormat4("A change of a subscription", callback) && checkFilterSize(change.getFilter(), callback)) {
            Operation.Change.Builder restricted = change.toBuilder().setMaxTableBytes(MAX_TABLE_BYTES);
            if (change.hasFilter()) {
                restricted.setFilter(TenantFilters.restrictFilter(key.application(), change.getFilter()));
            }
            submit(createOperation(key).setChange(restricted), callback);
        }
    }

    @Override
    public void get(SubscriptionKey key, Consumer<Result<Subscription>> callback) {
        submit(createOperation(key), callback);
    }

    @Override
    public @Nullable Subscription findLocal(SubscriptionKey key) {
        SubscriptionState subscription = state.get().getSubscriptionTable().findSubscription(key);
        return subscription == null ? null : state.get().getViews().describeKey(key, subscription);
    }

    @Override
    public SubscriptionPage listLocal(@Nullable String application, String after, int maxCount) {
        SubscriptionTable table = state.get().getSubscriptionTable();
        Iterator<SubscriptionKey> keys = table.iterateKeys(application, after);
        List<Subscription> subscriptions = new ArrayList<>();
        long byteCount = 0;
        while (keys.hasNext() && subscriptions.size() < maxCount && byteCount < SubscriptionPage.MAX_BYTES) {
            SubscriptionState subscription = Objects.requireNonNull(table.findSubscription(keys.next()));
            subscriptions.add(state.get().getViews().describeSubscription(subscription));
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
        if (key.partition() == SubscriptionKey.NO_PARTITION || requireFormat4("A seek of one partition", callback)) {
            submit(createOperation(key).setSeekOffset(state.get().getOffsets().translateOffset(offset)), callback);
        }
    }

    @Override
    public void connect(
            SubscriptionKey key,
            ConsumerIdentity consumer,
            ConnectCondition condition,
            BooleanSupplier isClosed,
            Consumer<Result<Subscription>> callback) {
        if (consumer.instanceId().length() > MAX_NAME_LENGTH) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "instance_id has " + consumer.instanceId().length() + " characters; the limit is "
                            + MAX_NAME_LENGTH));
            return;
        }
        var connect = Operations.createConnect(
                consumer,
                environment.nodeId(),
                state.get().getSubscriptionTable().getConsumerEpoch(key));
        Operations.setCondition(connect, condition)
                .setResumedEpoch(consumer.resumedEpoch())
                .setAdmitsHolder(true);
        submitUnlessCancelled(createOperation(key).setConnect(connect).build(), isClosed, callback);
    }

    @Override
    public Map<Long, SubscriptionKey> getLocalConnections() {
        return state.get().getSubscriptionTable().getConnections().getConnections(environment.nodeId());
    }

    @Override
    public void reportConnection(
            SubscriptionKey key,
            long consumerEpoch,
            @Nullable ConnectionStatus status,
            Consumer<Result<Subscription>> callback) {
        ConnectionStatus reported = status == null || canWriteFormat4()
                ? status
                : status.toBuilder().clearStalled().build();
        submit(createOperation(key).setReport(Operations.createReport(consumerEpoch, reported)), callback);
    }

    @Override
    public void reportSilentConnection(Subscription partition) {
        submit(createOperation(partition.key()).setReport(Operations.createSilenceReport(partition)), _ -> {});
    }

    @Override
    public void claimPartition(SubscriptionKey key, String instanceId, Runnable onFinished) {
        if (state.get().getSubscriptionTable().canClaim(key, instanceId)) {
            submit(createOperation(key).setClaimingInstanceId(instanceId), _ -> onFinished.run());
        } else {
            onFinished.run();
        }
    }

    /** Ends each connection for whose gateway {@code hasFailed} was true at every call during its session timeout. */
    void disconnectFailedGateways(Predicate<String> hasFailed) {
        ConnectionIndex connections = state.get().getSubscriptionTable().getConnections();
        List<String> failedIds =
                connections.getGatewayIds().stream().filter(hasFailed).toList();
        timersByFailedGateway.keySet().retainAll(failedIds);
        long nowMicros = environment.scheduler().getMonotonicMicros();
        if (nowMicros - lastCheckMicros > MAX_CHECK_INTERVAL_MICROS) {
            // This node was paused, and has yet to learn whether the gateways returned meanwhile.
            timersByFailedGateway.clear();
        }
        lastCheckMicros = nowMicros;
        for (String gatewayId : failedIds) {
            SessionTimers timers = timersByFailedGateway.computeIfAbsent(gatewayId, _ -> new SessionTimers());
            for (SubscriptionKey key : connections.getConnections(gatewayId).values()) {
                Subscription partition = Objects.requireNonNull(findLocal(key));
                if (timers.checkTimeout(partition, nowMicros)) {
                    reportSilentConnection(partition);
                }
            }
        }
    }

    @Override
    public void acknowledge(
            SubscriptionKey key,
            long consumerEpoch,
            long throughOffset,
            long unmatchedEventCount,
            LongList offsets,
            Consumer<Result<Subscription>> callback) {
        var acknowledgment = Operation.Acknowledge.newBuilder()
                .setConsumerEpoch(consumerEpoch)
                .setThroughOffset(throughOffset)
                .setWallMicros(environment.scheduler().getWallMicros())
                .setMaxTableBytes(MAX_TABLE_BYTES)
                .setMaxAckedOffsets(settings.maxAckedOffsets())
                .setUnmatchedEventCount(unmatchedEventCount);
        long[] sortedOffsets = offsets.toLongArray();
        Arrays.sort(sortedOffsets);
        for (long offset : sortedOffsets) {
            acknowledgment.addOffsets(offset);
        }
        submit(createOperation(key).setAcknowledge(acknowledgment), result -> {
            // The table takes an offset from before a renumbering for a repeat, and ignores it.
            long lowestOffset = throughOffset > 0 || sortedOffsets.length == 0 ? throughOffset : sortedOffsets[0];
            boolean ignored = lowestOffset > 0 && state.get().getOffsets().toStored(lowestOffset) < 0;
            callback.accept(
                    ignored && result instanceof Result.Success<Subscription>
                            ? Result.ofError(
                                    ErrorCode.OUTCOME_UNKNOWN,
                                    "A recovery renumbered offset " + lowestOffset
                                            + " during its acknowledgment. Send it again.")
                            : result);
        });
    }

    @Override
    public void findOffsets(
            String tenant,
            Map<String, Long> sequences,
            long afterOffset,
            Predicate<ByteString> eventFilter,
            Consumer<Result<LongList>> callback) {
        OffsetMap offsetMap = state.get().getOffsets();
        store.getQueries()
                .findOffsets(
                        new OffsetSearch(
                                tenant,
                                sequences,
                                offsetMap.toStored(afterOffset),
                                eventFilter,
                                2 * settings.maxAckedOffsets()),
                        result -> callback.accept(result.map(offsets ->
                                LongArrayList.toList(offsets.longStream().map(offsetMap::toPublic)))));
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

    /** Returns false, having refused the request, if {@code filter} is too large. */
    private static boolean checkFilterSize(Filter filter, Consumer<Result<Subscription>> callback) {
        int byteCount = filter.getSerializedSize();
        if (byteCount > MAX_FILTER_BYTES) {
            callback.accept(Result.ofError(
                    ErrorCode.REQUEST_TOO_LARGE,
                    "The filter has " + byteCount + " bytes; the limit is " + MAX_FILTER_BYTES));
        }
        return byteCount <= MAX_FILTER_BYTES;
    }

    private boolean canWriteFormat4() {
        return environment.network().getFormats().canWriteFormat4();
    }

    /** Returns false, having refused the request, before format 4 is active. */
    private boolean requireFormat4(String feature, Consumer<Result<Subscription>> callback) {
        if (!canWriteFormat4()) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    feature + " needs format 4, which is active once every node and trunk runs release 0.4.0"));
        }
        return canWriteFormat4();
    }

    private void submit(Operation.Builder operation, Consumer<Result<Subscription>> callback) {
        submitUnlessCancelled(operation.build(), () -> false, callback);
    }

    private void submitUnlessCancelled(
            Operation operation, BooleanSupplier isCancelled, Consumer<Result<Subscription>> callback) {
        if (availability.admitRequest(callback)) {
            SubscriptionKey key = Operations.getKey(operation);
            forwarder.submit(
                    operation,
                    operation.hasAcknowledge()
                            ? state.get().getSubscriptionTable().hasBarriers(key)
                            : !operation.hasReport(),
                    isCancelled,
                    result -> callback.accept(
                            result.map(applied -> state.get().getViews().describeKey(key, applied))));
        }
    }

    private static Operation.Builder createOperation(SubscriptionKey key) {
        return Operations.setKey(Operation.newBuilder(), key);
    }
}
