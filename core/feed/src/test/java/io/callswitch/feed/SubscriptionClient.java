package io.callswitch.feed;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.function.Consumer;

/** Builds operations on one subscription through one node, for {@link FeedCluster#awaitResult}. */
record SubscriptionClient(FeedCluster cluster, String nodeId, SubscriptionKey key) {
    static final int QUOTA = 2;

    SubscriptionClient(FeedCluster cluster, String nodeId) {
        this(cluster, nodeId, new SubscriptionKey("billing", "invoices"));
    }

    Consumer<Consumer<Result<Subscription>>> put() {
        return put(Filter.getDefaultInstance(), true);
    }

    Consumer<Consumer<Result<Subscription>>> put(Filter filter, boolean startEarliest) {
        return callback -> getSubscriptions().put(key, filter, Partitioning.NONE, startEarliest, QUOTA, callback);
    }

    Consumer<Consumer<Result<Subscription>>> get() {
        return callback -> getSubscriptions().get(key, callback);
    }

    Consumer<Consumer<Result<Subscription>>> delete() {
        return callback -> getSubscriptions().delete(key, callback);
    }

    Consumer<Consumer<Result<Subscription>>> seek(long offset) {
        return callback -> getSubscriptions().seek(key, offset, callback);
    }

    Consumer<Consumer<Result<Subscription>>> connect(String instanceId, long attempt) {
        return connect(new ConsumerIdentity(instanceId, attempt));
    }

    Consumer<Consumer<Result<Subscription>>> connect(ConsumerIdentity consumer) {
        return callback -> getSubscriptions().connect(key, consumer, ConnectCondition.NONE, () -> false, callback);
    }

    Consumer<Consumer<Result<Subscription>>> acknowledge(long epoch, long throughOffset, long... offsets) {
        return callback -> getSubscriptions().acknowledge(key, epoch, throughOffset, 0, LongList.of(offsets), callback);
    }

    Consumer<Consumer<Result<Subscription>>> acknowledgeCall(long epoch, String callId, long sequence) {
        return callback -> getSubscriptions()
                .findOffsets(Tenants.DEFAULT, Map.of(callId, sequence), 0, _ -> true, result -> {
                    switch (result) {
                        case Result.Success<LongList>(var offsets) ->
                            getSubscriptions().acknowledge(key, epoch, 0, 0, offsets, callback);
                        case Result.Failure<LongList>(var problem) -> callback.accept(new Result.Failure<>(problem));
                    }
                });
    }

    /** Creates the subscription if it is missing, connects and returns the epoch. */
    long openConnection() {
        cluster.awaitValue(put());
        return cluster.awaitValue(connect("", 0)).consumerEpoch();
    }

    Subscriptions getSubscriptions() {
        return cluster.getFeed(nodeId).getSubscriptions();
    }
}
