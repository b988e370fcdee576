package io.callswitch.shard.routing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Counts, for each application, its requests through this node that an owner has reported as {@link Reply.Queued}. The application's command
 * sockets read less while that count rises. Thread-safe.
 */
public final class Backpressure {
    private final Map<Integer, Long> countsByApplicationKey = new ConcurrentHashMap<>();

    public long getQueuedCount(int applicationKey) {
        return countsByApplicationKey.getOrDefault(applicationKey, 0L);
    }

    void countQueuedRequest(int applicationKey) {
        countsByApplicationKey.merge(applicationKey, 1L, Long::sum);
    }
}
