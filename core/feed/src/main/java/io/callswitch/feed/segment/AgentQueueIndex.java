package io.callswitch.feed.segment;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.Arrays;
import java.util.Collection;
import java.util.Set;

/**
 * Finds the live calls of one partition by the hash of an agent id or a queue.
 *
 * <p>A call is indexed under at least the keys of its state. An event lists every key that it adds to that state, so the
 * state is decoded only for an event that has a key under which the call is not indexed.
 */
final class AgentQueueIndex {
    private static final int[] KEY_FIELDS = {Event.AGENT_IDS_FIELD_NUMBER, Event.QUEUE_FIELD_NUMBER};

    private final Int2ObjectMap<Set<EncodedCall>> callsByKeyHash = new Int2ObjectOpenHashMap<>();

    AgentQueueIndex(Collection<EncodedCall> calls) {
        calls.forEach(call -> indexCall(call, new IntOpenHashSet()));
    }

    /** Returns a superset of the calls that have {@code key} as an agent id or as their queue. */
    Set<EncodedCall> findCalls(String key) {
        return callsByKeyHash.getOrDefault(EncodedCall.hashKey(key), Set.of());
    }

    /** Follows {@link EncodedCall#applyEvent}. */
    void updateCall(EncodedCall call, WireMessage event) {
        IntSet eventHashes = new IntOpenHashSet(KEY_FIELDS.length);
        EncodedCall.visitKeyHashes(event, KEY_FIELDS, eventHashes::add);
        boolean indexed = event.getLong(Event.SEQUENCE_FIELD_NUMBER) > 1
                && eventHashes.intStream().allMatch(hash -> Arrays.binarySearch(call.indexedHashes, hash) >= 0);
        if (!indexed) {
            removeCall(call);
            indexCall(call, eventHashes);
        }
    }

    void removeCall(EncodedCall call) {
        for (int hash : call.indexedHashes) {
            Set<EncodedCall> calls = callsByKeyHash.get(hash);
            calls.remove(call);
            if (calls.isEmpty()) {
                callsByKeyHash.remove(hash);
            }
        }
    }

    /** Indexes {@code call} under {@code hashes} and the keys of its state. */
    private void indexCall(EncodedCall call, IntSet hashes) {
        call.visitStateKeyHashes(hashes::add);
        call.indexedHashes = hashes.toIntArray();
        Arrays.sort(call.indexedHashes);
        for (int hash : call.indexedHashes) {
            callsByKeyHash
                    .computeIfAbsent(hash, (int _) -> new ObjectOpenHashSet<>(1))
                    .add(call);
        }
    }
}
