package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable operations on subscriptions, from any replica, under the threading rules of {@link Feed}. The operations
 * of one replica are batched, and each application's are applied in call order. A callback runs once the local replica has applied the
 * committed operation. Besides the errors of {@link Feed}, an operation may fail with {@code SUBSCRIPTION_NOT_FOUND} or
 * {@code OUTCOME_UNKNOWN}.
 */
public interface Subscriptions {
    /** How long a consumer keeps its partition after its gateway has failed or, if it is balanced, after its last acknowledgment. */
    long SESSION_TIMEOUT_MICROS = 5_000_000;

    /**
     * Creates a subscription, or returns the existing one if its filter and partitioning are equal. Fails with {@code
     * SUBSCRIPTION_CONFLICT} if they differ, and with {@code OVERLOADED} if the application already has {@code
     * quota} subscriptions, or they have reached its part of the memory budget.
     */
    void put(
            SubscriptionKey key,
            Filter filter,
            Partitioning partitioning,
            boolean startEarliest,
            int quota,
            Consumer<Result<Subscription>> callback);

    /**
     * Changes the filter or the partitioning for the events after the feed's current end. The change is pending until every partition has
     * acknowledged that offset. Fails with {@code INVALID_REQUEST} before format 4.
     */
    void change(SubscriptionKey key, Operation.Change change, Consumer<Result<Subscription>> callback);

    void get(SubscriptionKey key, Consumer<Result<Subscription>> callback);

    /** Returns the subscription as this replica has applied it, which may be out of date, or null if there is none. */
    @Nullable
    Subscription findLocal(SubscriptionKey key);

    /**
     * Lists the subscriptions of {@code application}, or of all applications if it is null, as this replica has applied
     * them. The page starts after the {@link SubscriptionKey#formatPosition position} {@code after}.
     */
    SubscriptionPage listLocal(@Nullable String application, String after, int maxCount);

    /** Returns the number of subscriptions that one application may have: half of the cluster's limit. */
    int getApplicationQuota();

    /** Deletes a subscription and returns its last state. */
    void delete(SubscriptionKey key, Consumer<Result<Subscription>> callback);

    /**
     * Sets the cursor and raises the epoch of every partition or, from format 4, of the one that {@code key} names. Fails with {@code CURSOR_EXPIRED} below the floor and with {@code
     * INVALID_REQUEST} above the end.
     */
    void seek(SubscriptionKey key, long offset, Consumer<Result<Subscription>> callback);

    /**
     * Takes a partition under a new epoch. Fails with {@code UNAVAILABLE}, which the client may retry, if another
     * connection took it after the epoch that this replica knows now, or the same instance made a later attempt.
     *
     *
     * @param isClosed evaluated on the core thread just before the operation is sent; true drops it
     */
    void connect(
            SubscriptionKey key,
            ConsumerIdentity consumer,
            ConnectCondition condition,
            BooleanSupplier isClosed,
            Consumer<Result<Subscription>> callback);

    /** Returns the partitions that the replicated state shows as connected to this node, by consumer epoch. The result is a live view. */
    Map<Long, SubscriptionKey> getLocalConnections();

    /** Records the status of the connection with {@code consumerEpoch}, or its end if {@code status} is null. Has no effect once it has ended. */
    void reportConnection(
            SubscriptionKey key,
            long consumerEpoch,
            @Nullable ConnectionStatus status,
            Consumer<Result<Subscription>> callback);

    /** Ends the connection of {@code partition}. A balanced consumer keeps it if it has acknowledged since that view. */
    void reportSilentConnection(Subscription partition);

    /** Makes {@code instanceId} the successor of a partition's consumer, if that evens out the instances' partition counts. */
    void claimPartition(SubscriptionKey key, String instanceId, Runnable onFinished);

    /**
     * Acknowledges every offset up to {@code throughOffset} and each of {@code offsets}. The cursor never moves back,
     * and advances over acknowledged offsets that directly follow it. A gateway also uses {@code throughOffset} to pass
     * filtered-out offsets. Fails with {@code CONSUMER_SUPERSEDED} under another epoch, with {@code INVALID_REQUEST}
     * above the end, and with {@code OVERLOADED} past {@link FeedSettings#maxAckedOffsets}.
     *
     * @param unmatchedEventCount the number of consecutive events through {@code throughOffset} that are known not to match
     */
    void acknowledge(
            SubscriptionKey key,
            long consumerEpoch,
            long throughOffset,
            long unmatchedEventCount,
            LongList offsets,
            Consumer<Result<Subscription>> callback);

    /**
     * Finds, ascending, the offsets above {@code afterOffset} of each call's events through its sequence in {@code
     * sequences}, among the events that this replica has applied. Fails with {@code INVALID_REQUEST} if a call has not
     * reached its sequence.
     *
     * @param eventFilter selects among the encoded events, on a worker
     */
    void findOffsets(
            String tenant,
            Map<String, Long> sequences,
            long afterOffset,
            Predicate<ByteString> eventFilter,
            Consumer<Result<LongList>> callback);
}
