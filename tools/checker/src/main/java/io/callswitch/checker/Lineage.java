package io.callswitch.checker;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** A call and its ancestors. It is garbage once no descendant is live or in the replay window. */
final class Lineage {
    final String tenant;
    private final String callId;
    private final String interactionId;
    private final List<Lineage> parents;
    private Set<FilterKey> cachedKeys = Set.of();
    private int cachedKeyCount;

    Lineage(String tenant, String callId, String interactionId, List<Lineage> parents) {
        this.tenant = tenant;
        this.callId = callId;
        this.interactionId = interactionId;
        this.parents = parents;
    }

    /** Returns those of {@code watchedKeys}, a set that only grows, that name this call or an ancestor. */
    Set<FilterKey> findKeys(Set<FilterKey> watchedKeys) {
        if (cachedKeyCount == watchedKeys.size()) {
            return cachedKeys;
        }
        Set<FilterKey> keys = new HashSet<>();
        Set<Lineage> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        var remaining = new ArrayDeque<>(List.of(this));
        while (!remaining.isEmpty()) {
            Lineage call = remaining.remove();
            if (call.cachedKeyCount == watchedKeys.size()) {
                keys.addAll(call.cachedKeys);
            } else if (visited.add(call)) {
                keys.add(new FilterKey(FilterKey.Field.CALL_ID, call.callId));
                keys.add(new FilterKey(FilterKey.Field.INTERACTION_ID, call.interactionId));
                remaining.addAll(call.parents);
            }
        }
        keys.retainAll(watchedKeys);
        cachedKeys = Set.copyOf(keys);
        cachedKeyCount = watchedKeys.size();
        return cachedKeys;
    }
}
