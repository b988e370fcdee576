package io.callswitch.client.consumer;

import io.callswitch.client.model.Subscription;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.Paths;
import io.callswitch.client.transport.Requests;
import io.callswitch.client.transport.RetryPolicy;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** The gateways of one consumer, and how it sends requests to them. */
record GatewayAccess(Requests requests, EndpointGroup gateways, RetryPolicy policy) {
    private static final Duration ACK_TIMEOUT = Duration.ofSeconds(5);

    CompletableFuture<JsonNode> postAck(String subscriptionName, Map<String, Object> ack) {
        // Other partitions may wait for a partition's acknowledgment, so it leaves a silent gateway as soon as a
        // command does.
        Duration hedgeDelay = policy.hedgeDelay().multipliedBy(ack.containsKey("partition") ? 1 : 4);
        var ackPolicy = new RetryPolicy(ACK_TIMEOUT, hedgeDelay, true);
        return requests.postAcknowledgment(
                gateways, ackPolicy, Paths.formatResource("subscriptions", subscriptionName) + "/acks", ack);
    }

    CompletableFuture<Subscription> getSubscription(String name) {
        return requests.sendHttp(gateways, policy, HttpMethod.GET, Paths.formatResource("subscriptions", name), null)
                .thenApply(Subscription::new);
    }
}
