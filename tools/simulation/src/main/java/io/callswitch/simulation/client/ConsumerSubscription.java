package io.callswitch.simulation.client;

import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.Gateway;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.cluster.SimulatedCluster;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The requests for one subscription or partition. Each is a single attempt on a random gateway, whose callback runs on success. */
final class ConsumerSubscription {
    private final SimulatedCluster cluster;
    private final ClientNetwork network;

    private final SubscriptionKey key;

    /** Rises with each seek or deletion, which voids the responses to earlier requests. */
    private int generation;

    ConsumerSubscription(SimulatedCluster cluster, ClientNetwork network, SubscriptionKey key) {
        this.cluster = cluster;
        this.network = network;

        this.key = key;
    }

    SubscriptionKey getKey() {
        return key;
    }

    void createAtEarliest(Filter filter, Partitioning partitioning, Consumer<Subscription> callback) {
        callSubscriptions(
                (subscriptions, onResult) ->
                        subscriptions.put(key, filter, partitioning, true, Integer.MAX_VALUE, onResult),
                callback);
    }

    void seekTo(long offset, Consumer<Subscription> callback) {
        generation++;
        callSubscriptions((subscriptions, onResult) -> subscriptions.seek(key, offset, onResult), callback);
    }

    void deleteSubscription() {
        callSubscriptions((subscriptions, onResult) -> subscriptions.delete(key, onResult), _ -> {});
        generation++;
    }

    void ignorePendingResponses() {
        generation++;
    }

    /** Fails if the stored cursor is below {@code minOffset}, an offset whose acknowledgment is confirmed. */
    void verifyCursor(long minOffset) {
        callSubscriptions((subscriptions, onResult) -> subscriptions.get(key, onResult), stored -> {
            if (stored.ackedOffset() < minOffset) {
                throw new AssertionError(
                        key + " has the cursor " + stored.ackedOffset() + " after " + minOffset + " was confirmed");
            }
        });
    }

    void sendAcknowledgment(ConsumerRecorder recorder, Acknowledgment acknowledgment, Runnable callback) {
        recordAcknowledgment(recorder, acknowledgment, false);
        sendUnrecorded(acknowledgment, () -> {
            recordAcknowledgment(recorder, acknowledgment, true);
            callback.run();
        });
    }

    void sendUnrecorded(Acknowledgment acknowledgment, Runnable callback) {
        callGateway(
                (gateway, onResult) -> {
                    DeliveryLoop loop = gateway.getLoops().getFirst();
                    loop.getScheduler().execute(() -> loop.acknowledge(key, acknowledgment, onResult));
                },
                _ -> callback.run());
    }

    private static void recordAcknowledgment(
            ConsumerRecorder recorder, Acknowledgment acknowledgment, boolean confirmed) {
        if (acknowledgment instanceof Acknowledgment.OfCalls calls) {
            calls.sequences().forEach((callId, sequence) -> recorder.recordCallAck(callId, sequence, confirmed));
        } else if (confirmed && acknowledgment instanceof Acknowledgment.ThroughOffset through) {
            recorder.recordConfirmedAck(through.offset());
        }
    }

    private void callSubscriptions(
            BiConsumer<Subscriptions, Consumer<Result<Subscription>>> operation, Consumer<Subscription> callback) {
        callGateway(
                (gateway, onResult) ->
                        gateway.callSubscriptions(subscriptions -> operation.accept(subscriptions, onResult)),
                callback);
    }

    private void callGateway(
            BiConsumer<Gateway, Consumer<Result<Subscription>>> operation, Consumer<Subscription> callback) {
        int requestGeneration = generation;
        network.<Subscription>sendAttempt(
                cluster.pickRandom(cluster.getNodes(Role.GATEWAY)),
                (node, onResult) -> operation.accept(Objects.requireNonNull(node.getGateway()), onResult),
                result -> {
                    if (generation != requestGeneration) {
                        return;
                    }
                    if (result instanceof Result.Success<Subscription>(Subscription subscription)) {
                        callback.accept(subscription);
                    } else if (result instanceof Result.Failure<Subscription>(Problem problem)
                            && problem.code().getOutcome() == ErrorCode.Outcome.REJECTED
                            && problem.code() != ErrorCode.CONSUMER_SUPERSEDED) {
                        throw new AssertionError(key + " got the impossible error " + problem);
                    }
                });
    }
}
