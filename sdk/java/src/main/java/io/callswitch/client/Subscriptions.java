package io.callswitch.client;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.client.transport.Paths;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;

/** Manages the application's durable subscriptions. */
public final class Subscriptions {
    private final CallswitchClient client;

    Subscriptions(CallswitchClient client) {
        this.client = client;
    }

    /** Creates a subscription, or returns the existing one with the same name and filter. */
    public CompletableFuture<Subscription> createSubscription(String name, Filter filter, Subscription.Start start) {
        return createSubscription(name, filter, start, 1, Subscription.Order.CAUSAL);
    }

    /** Creates a subscription whose partitions several consumers can share. */
    public CompletableFuture<Subscription> createSubscription(
            String name, Filter filter, Subscription.Start start, int partitionCount, Subscription.Order order) {
        var body = Map.of(
                "filter", filter.toMap(),
                "start", start.name().toLowerCase(Locale.ROOT),
                "partitions", partitionCount,
                "order", order.name().toLowerCase(Locale.ROOT));
        return client.sendGatewayRequest("PUT", formatPath(name), body).thenApply(Subscription::new);
    }

    /** Applies {@code filter} to the events from now on. Running consumers continue, and get the earlier events of the old filter first. */
    public CompletableFuture<Subscription> changeFilter(String name, Filter filter) {
        return sendChange(name, Map.of("filter", filter.toMap()));
    }

    /** Divides the events from now on anew, once all earlier ones are acknowledged. Consumers that share the partitions adapt to that. */
    public CompletableFuture<Subscription> changePartitions(String name, int partitionCount, Subscription.Order order) {
        return sendChange(
                name, Map.of("partitions", partitionCount, "order", order.name().toLowerCase(Locale.ROOT)));
    }

    public CompletableFuture<Subscription> getSubscription(String name) {
        return client.sendGatewayRequest("GET", formatPath(name), null).thenApply(Subscription::new);
    }

    public CompletableFuture<List<Subscription>> listSubscriptions() {
        return readPages("/v1/subscriptions", "", new ArrayList<>());
    }

    /** Lists the subscriptions of {@code application}, or of all if it is {@code *}. Needs the admin scope. */
    public CompletableFuture<List<Subscription>> listSubscriptions(String application) {
        return readPages(
                "/v1/subscriptions?application=" + URLEncoder.encode(application, StandardCharsets.UTF_8),
                "",
                new ArrayList<>());
    }

    /** Moves the cursor to {@code offset}, which supersedes the connected consumer. */
    public CompletableFuture<Subscription> seekSubscription(String name, long offset) {
        return sendSeek(name, Map.of("offset", offset));
    }

    /** Moves the cursor to just before the first event after {@code time}, which supersedes the connected consumer. */
    public CompletableFuture<Subscription> seekSubscription(String name, Instant time) {
        return sendSeek(name, Map.of("time", time.toString()));
    }

    /** Moves the cursor of {@code partition} alone to {@code offset}, which supersedes its consumer. */
    public CompletableFuture<Subscription> seekPartition(String name, int partition, long offset) {
        return sendSeek(name, Map.of("offset", offset, "partition", partition));
    }

    public CompletableFuture<JsonNode> deleteSubscription(String name) {
        String path = formatPath(name);
        // A proxy may repeat a DELETE, so only an earlier read shows that the subscription was absent.
        return client.sendGatewayRequest("GET", path, null)
                .thenCompose(existing -> client.sendGatewayRequest("DELETE", path, null)
                        .exceptionallyCompose(failure -> failure instanceof CallswitchException exception
                                        && exception.getCode().equals("subscription_not_found")
                                ? CompletableFuture.completedFuture(existing)
                                : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Subscription> sendChange(String name, Map<String, Object> body) {
        return client.sendGatewayRequest("PATCH", formatPath(name), body).thenApply(Subscription::new);
    }

    private CompletableFuture<Subscription> sendSeek(String name, Map<String, Object> body) {
        return client.sendGatewayRequest("POST", formatPath(name) + "/seek", body)
                .thenApply(Subscription::new);
    }

    private CompletableFuture<List<Subscription>> readPages(
            String path, String pageQuery, List<Subscription> subscriptions) {
        return client.sendGatewayRequest("GET", path + pageQuery, null).thenCompose(page -> {
            page.path("subscriptions").forEach(json -> subscriptions.add(new Subscription(json)));
            if (!page.path("has_more").asBoolean()) {
                return CompletableFuture.completedFuture(subscriptions);
            }
            String after = URLEncoder.encode(page.path("next_after").asString(), StandardCharsets.UTF_8);
            return readPages(path, (path.contains("?") ? "&" : "?") + "after=" + after, subscriptions);
        });
    }

    private static String formatPath(String name) {
        return Paths.formatResource("subscriptions", name);
    }
}
