package io.callswitch.delivery.page;

import io.callswitch.calls.WireEvent;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongCollection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The calls of a page's events, as keys that pack a call's number and shard. Only partitioned subscriptions read them. Immutable. */
public final class PageCalls {
    private static final int SHARD_BITS = 12;

    private final long[] callKeys;
    private boolean hasOnlyDefaultTenant = true;
    private final Int2ObjectMap<Succession> successions = new Int2ObjectOpenHashMap<>();

    /** The calls that a join, a split or a call's end closes, and those that it creates. */
    public record Succession(List<Long> sourceKeys, List<Long> targetKeys) {}

    PageCalls(EventPage page) {
        callKeys = new long[page.getEventCount()];
        int[] fieldIndex = EventPage.createFieldIndex();
        for (int index = 0; index < callKeys.length; index++) {
            WireMessage event = page.peekEvent(index, fieldIndex);
            callKeys[index] = parseKey(event.getString(Event.CALL_ID_FIELD_NUMBER));
            hasOnlyDefaultTenant &= !event.hasField(Event.TENANT_FIELD_NUMBER);
            if (event.hasField(Event.SOURCES_FIELD_NUMBER)) {
                successions.put(
                        index,
                        new Succession(
                                listKeys(event, Event.SOURCES_FIELD_NUMBER),
                                listKeys(event, Event.TARGETS_FIELD_NUMBER)));
            } else if (WireEvent.readType(event) == EventType.CALL_ENDED
                    || WireEvent.readType(event) == EventType.BILL_CORRECTED) {
                successions.put(index, new Succession(List.of(callKeys[index]), List.of()));
            }
        }
    }

    public static int getShard(long callKey) {
        return (int) (callKey & ((1 << SHARD_BITS) - 1));
    }

    public static List<String> formatCallIds(LongCollection callKeys) {
        return callKeys.longStream()
                .mapToObj(callKey -> CallIds.formatCallId(getShard(callKey), callKey >>> SHARD_BITS))
                .toList();
    }

    /** Returns true only if {@code tenant} may access every event. */
    public boolean isVisibleTo(String tenant) {
        return tenant.equals(Tenants.ALL) || (hasOnlyDefaultTenant && tenant.equals(Tenants.DEFAULT));
    }

    public long getCallKey(int index) {
        return callKeys[index];
    }

    public @Nullable Succession findSuccession(int index) {
        return successions.get(index);
    }

    private static List<Long> listKeys(WireMessage event, int field) {
        return event.listElements(
                field,
                (bytes, offset) -> parseKey(new WireMessage(bytes, offset, RelatedCall.CALL_ID_FIELD_NUMBER)
                        .getString(RelatedCall.CALL_ID_FIELD_NUMBER)));
    }

    private static long parseKey(String callId) {
        return (CallIds.parseCallNumber(callId) << SHARD_BITS) | CallIds.parseShard(callId);
    }
}
