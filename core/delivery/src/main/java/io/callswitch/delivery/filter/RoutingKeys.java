package io.callswitch.delivery.filter;

import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;

/**
 * The hashes of the agent ids and queues by which a {@link FilterIndex} finds its filters. A gateway computes each event's signature of
 * these values once, so every further scan passes an unrelated event without reading it. See journal/decisions/outsourcer-collapse.md.
 */
public final class RoutingKeys {
    private static final int[] KEY_FIELDS = {
        Event.QUEUE_FIELD_NUMBER, Event.OTHER_QUEUE_FIELD_NUMBER, Event.AGENT_IDS_FIELD_NUMBER
    };

    private final Int2IntOpenHashMap filterCountsByHash = new Int2IntOpenHashMap(0, Hash.VERY_FAST_LOAD_FACTOR);

    /** The filters that are indexed by another field, and so may match an event with any signature. */
    private int otherFilterCount;

    /** Returns the {@link Signatures signature} of the event's agent ids and queues. */
    public static long computeSignature(WireMessage event) {
        if (event.hasField(Event.SOURCES_FIELD_NUMBER) || event.hasField(Event.TARGETS_FIELD_NUMBER)) {
            return Signatures.OVERFLOW;
        }
        byte[] bytes = event.getArray();
        long signature = Signatures.EMPTY;
        for (int field : KEY_FIELDS) {
            int fieldEnd = event.getEndOffset(field);
            for (int end = fieldEnd - event.getFieldBytes(field); end < fieldEnd; ) {
                int start = Wire.skipHeader(bytes, end);
                end = Wire.skipField(bytes, end);
                signature = Signatures.addHash(signature, Signatures.hashValue(bytes, start, end));
            }
        }
        return signature;
    }

    /** Returns the action that removes the filter again. */
    Runnable addFilter(EventMatcher matcher) {
        List<String> keys = switch (matcher.getIndexedField()) {
            case AGENT -> matcher.getFilter().getAgentIdsList();
            case QUEUE -> matcher.getFilter().getQueuesList();
            case LINEAGE, TYPE -> List.of();
        };
        countFilter(keys, 1);
        return () -> countFilter(keys, -1);
    }

    /** Returns whether {@link #mayMatch} can be false. */
    public boolean isSelective() {
        return otherFilterCount == 0;
    }

    /** Returns false only if the event with {@code signature} is a candidate for no filter. */
    public boolean mayMatch(long signature) {
        for (long remainder = signature; remainder != Signatures.EMPTY; remainder >>>= Signatures.HASH_BITS) {
            if (filterCountsByHash.containsKey((int) remainder & Signatures.HASH_MASK)) {
                return true;
            }
        }
        return signature == Signatures.OVERFLOW || !isSelective();
    }

    private void countFilter(List<String> keys, int delta) {
        otherFilterCount += keys.isEmpty() ? delta : 0;
        for (String key : keys) {
            int hash = Signatures.hashValue(key);
            if (filterCountsByHash.addTo(hash, delta) + delta == 0) {
                filterCountsByHash.remove(hash);
            }
        }
    }
}
