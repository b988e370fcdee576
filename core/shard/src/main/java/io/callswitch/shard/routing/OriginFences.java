package io.callswitch.shard.routing;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a {@link RequestRouter}'s requests in order when a node stops serving a shard and then serves it again. Once the node has returned
 * one attempt to a router, it runs none of that router's for the shard until it has confirmed a probe.
 *
 * <p>Safety. A router that gets an attempt back sends only probes, and after a confirmation it resends the returned requests in their order.
 * Messages keep their order, so the attempts that were on their way precede the probe and are returned too, before the confirmation. Those that
 * already wait in the node must be returned when the fence is added.
 */
public final class OriginFences {
    private final Int2ObjectMap<Set<String>> originIdsByShard = new Int2ObjectOpenHashMap<>();

    public boolean hasFence(String originId, int shard) {
        Set<String> originIds = originIdsByShard.get(shard);
        return originIds != null && originIds.contains(originId);
    }

    /** Returns false if the fence exists. */
    public boolean addFence(String originId, int shard) {
        return originIdsByShard.computeIfAbsent(shard, _ -> new HashSet<>()).add(originId);
    }

    public void removeFence(String originId, int shard) {
        Set<String> originIds = originIdsByShard.get(shard);
        if (originIds != null && originIds.remove(originId) && originIds.isEmpty()) {
            originIdsByShard.remove(shard);
        }
    }
}
