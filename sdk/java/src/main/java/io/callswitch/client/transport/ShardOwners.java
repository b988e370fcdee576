package io.callswitch.client.transport;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Learns which of a client's URLs owns each shard, by asking each one about itself. It never uses another address, and
 * a node forwards what it does not own, so an outdated or proxied answer costs only that hop. Thread-safe.
 */
public final class ShardOwners {
    /** Keeps the refreshes of a low-rate client to a tenth of its requests. */
    private static final int REQUESTS_PER_REFRESHED_URL = 10;

    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);

    /** Slow responses suggest that a node is degraded, and that its shards are moving. */
    private static final Duration SHORT_REFRESH_INTERVAL = Duration.ofMillis(200);

    private final Requests requests;
    private final EndpointGroup nodes;
    private final List<Owner> candidates;
    private final Map<Integer, Owner> ownersByShard = new ConcurrentHashMap<>();
    private final CreationShards creationShards;
    private long requestCount;
    private long lastRefreshNanos = System.nanoTime() - REFRESH_INTERVAL.toNanos();

    /** {@code group} has all nodes, and prefers {@code endpoint}. */
    private record Owner(Endpoint endpoint, EndpointGroup group) {}

    /** Unless it is {@code enabled}, it knows no owner. */
    public ShardOwners(Requests requests, EndpointGroup nodes, CreationShards creationShards, boolean enabled) {
        this.requests = requests;
        this.nodes = nodes;
        this.creationShards = creationShards;
        List<Endpoint> endpoints = nodes.endpoints();
        candidates = IntStream.range(0, enabled && !nodes.hasSingleUrl() ? endpoints.size() : 0)
                .mapToObj(index -> new Owner(
                        endpoints.get(index), new EndpointGroup(endpoints, () -> index, /* selectsOwner= */ true)))
                .toList();
    }

    /** Returns the nodes for one request to {@code callId}. They prefer its owner if that is known and healthy. */
    public EndpointGroup routeRequest(String callId) {
        return routeToShard(CreationShards.parseShard(callId));
    }

    /** Does the same for the command with {@code requestId} that creates a call. */
    public EndpointGroup routeCreation(String requestId) {
        return routeToShard(creationShards.predictShard(requestId));
    }

    public boolean knowsOwner(String callId) {
        return findHealthyOwner(CreationShards.parseShard(callId)) != null;
    }

    public boolean knowsOwnerOfNewCall(String requestId) {
        return findHealthyOwner(creationShards.predictShard(requestId)) != null;
    }

    private EndpointGroup routeToShard(int shard) {
        if (countRequest()) {
            candidates.forEach(owner -> requests.fetchOnce(
                    owner.endpoint(),
                    creationShards.getPath(),
                    REFRESH_INTERVAL,
                    response -> replaceShards(owner, response)));
        }
        Owner owner = findHealthyOwner(shard);
        return owner == null ? nodes : owner.group();
    }

    private @Nullable Owner findHealthyOwner(int shard) {
        Owner owner = ownersByShard.get(shard);
        return owner != null && owner.endpoint().isHealthy() ? owner : null;
    }

    /** Returns whether a refresh is due. */
    private synchronized boolean countRequest() {
        if (++requestCount < (long) REQUESTS_PER_REFRESHED_URL * candidates.size() || !hasRefreshIntervalPassed()) {
            return false;
        }
        requestCount = 0;
        lastRefreshNanos = System.nanoTime();
        return true;
    }

    /** Each call checks one node for slow responses, so its cost is constant. */
    private boolean hasRefreshIntervalPassed() {
        long ageNanos = System.nanoTime() - lastRefreshNanos;
        Endpoint sampled =
                nodes.endpoints().get((int) (requestCount % nodes.endpoints().size()));
        return ageNanos
                >= (sampled.hasRespondedSlowlySince(lastRefreshNanos) ? SHORT_REFRESH_INTERVAL : REFRESH_INTERVAL)
                        .toNanos();
    }

    /** A node that gave no {@code response} has no shards. */
    private void replaceShards(Owner owner, JsonNode response) {
        owner.endpoint()
                .setDegraded(
                        response.path("degraded").asBoolean(owner.endpoint().isDegraded()));
        creationShards.handleResponse(response);
        Set<Integer> shards = new HashSet<>();
        response.path("owned_shards").forEach(shard -> shards.add(shard.asInt(Integer.MIN_VALUE)));
        shards.forEach(shard -> ownersByShard.put(shard, owner));
        ownersByShard
                .entrySet()
                .removeIf(entry ->
                        entry.getValue().endpoint().equals(owner.endpoint()) && !shards.contains(entry.getKey()));
    }
}
