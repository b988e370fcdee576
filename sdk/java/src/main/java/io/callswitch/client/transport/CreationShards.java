package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.RequestIds;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Learns which shards should take new calls, and generates request ids that select them. The cluster derives a call's shard from the
 * request id alone, so outdated knowledge costs only time. Thread-safe.
 */
public final class CreationShards {
    static final int UNKNOWN_SHARD = -1;

    private static final byte SEPARATOR = (byte) 0xff;
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration OUTAGE_REFRESH_INTERVAL = Duration.ofMillis(200);

    private final Requests requests;
    private final EndpointGroup nodes;
    private final boolean hasSite;
    private final String path;
    private final CompletableFuture<Boolean> firstResponse = new CompletableFuture<>();
    private volatile Snapshot snapshot = new Snapshot("", 0, new BitSet(), new BitSet());
    private volatile long lastRefreshNanos = System.nanoTime() - REFRESH_INTERVAL.toNanos();

    /** The sets never change. {@code shardCount} is 0 until a node has answered. */
    private record Snapshot(String application, int shardCount, BitSet preferred, BitSet offline) {
        int selectShard(String requestId) {
            if (shardCount == 0) {
                return UNKNOWN_SHARD;
            }
            try {
                MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
                sha256.update(application.getBytes(UTF_8));
                sha256.update(SEPARATOR);
                return Math.floorMod(
                        ByteBuffer.wrap(sha256.digest(requestId.getBytes(UTF_8)))
                                .getLong(Long.BYTES),
                        shardCount);
            } catch (NoSuchAlgorithmException exception) {
                throw new IllegalStateException("The JDK has no SHA-256", exception);
            }
        }

        /** Each of {@code shards} must be below {@code shardCount}, so that the loop ends. */
        String generateId(BitSet shards) {
            String requestId = RequestIds.generateId();
            if (!shards.isEmpty() && shards.cardinality() < shardCount) {
                while (!shards.get(selectShard(requestId))) {
                    requestId = RequestIds.generateId();
                }
            }
            return requestId;
        }
    }

    public CreationShards(Requests requests, EndpointGroup nodes, @Nullable String site) {
        this.requests = requests;
        this.nodes = nodes;
        this.hasSite = site != null;
        var query = new QueryStringEncoder("/v1/shards");
        if (hasSite) {
            query.addParam("site", site);
        } else {
            firstResponse.complete(true);
        }
        this.path = query.toString();
    }

    /** Completes once a client with a site has asked for its shards, with or without success. */
    public CompletableFuture<?> waitForFirstResponse() {
        if (!firstResponse.isDone()) {
            refreshIfOlder(REFRESH_INTERVAL);
        }
        return firstResponse;
    }

    /** Returns a UUIDv7 that selects the shard of {@code relatedCallId} if that is online, and otherwise a preferred one. */
    public String generateId(@Nullable String relatedCallId) {
        Snapshot current = snapshot;
        if (hasSite || relatedCallId != null || !current.offline().isEmpty()) {
            refreshIfOlder(REFRESH_INTERVAL);
        }
        int shard = relatedCallId == null ? UNKNOWN_SHARD : parseShard(relatedCallId);
        if (shard < 0 || shard >= current.shardCount() || current.offline().get(shard)) {
            return current.generateId(current.preferred());
        }
        var related = new BitSet();
        related.set(shard);
        return current.generateId(related);
    }

    /** Returns whether {@code requestId} selects an offline shard, while others are online. It asks again if that or {@code failure} suggests an outage. */
    public boolean checkOffline(String requestId, @Nullable CallswitchException failure) {
        Snapshot current = snapshot;
        boolean offline = !current.preferred().isEmpty() && current.offline().get(current.selectShard(requestId));
        if (offline || (failure != null && failure.getCode().equals("call_offline"))) {
            refreshIfOlder(OUTAGE_REFRESH_INTERVAL);
        }
        return offline;
    }

    static int parseShard(String callId) {
        int shard = UNKNOWN_SHARD;
        for (int index = 1; index < Math.min(callId.length(), 10); index++) {
            int digit = callId.charAt(index) - '0';
            if (digit < 0 || digit > 9) {
                return callId.charAt(index) == '-' ? shard : UNKNOWN_SHARD;
            }
            shard = 10 * Math.max(0, shard) + digit;
        }
        return UNKNOWN_SHARD;
    }

    /** Returns the path whose response {@link #handleResponse} takes. */
    String getPath() {
        return path;
    }

    int predictShard(String requestId) {
        return snapshot.selectShard(requestId);
    }

    /** A node that is cut off, or of release 0.3.0, prefers no shard. That does not replace the answer of another node. */
    void handleResponse(JsonNode response) {
        int shardCount = response.path("shard_count").asInt(0);
        BitSet preferred = readShards(response.path("creation_shards"), shardCount);
        if (shardCount > 0 && (!preferred.isEmpty() || snapshot.preferred().isEmpty())) {
            snapshot = new Snapshot(
                    response.path("application").asString(""),
                    shardCount,
                    preferred,
                    readShards(response.path("offline_shards"), shardCount));
        }
    }

    private static BitSet readShards(JsonNode numbers, int shardCount) {
        var shards = new BitSet();
        numbers.valueStream()
                .mapToInt(number -> number.asInt(UNKNOWN_SHARD))
                .filter(shard -> shard >= 0 && shard < shardCount)
                .forEach(shards::set);
        return shards;
    }

    /** Two threads may both refresh, which is harmless. */
    private void refreshIfOlder(Duration maxAge) {
        long startNanos = System.nanoTime();
        if (startNanos - lastRefreshNanos >= maxAge.toNanos()) {
            lastRefreshNanos = startNanos;
            requests.fetchOnce(nodes.selectEndpoint(null), path, REFRESH_INTERVAL, response -> {
                handleResponse(response);
                firstResponse.complete(true);
            });
        }
    }
}
