package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.EventBlockBuilder;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntToLongFunction;

/**
 * Releases events in causal order, given each shard's events in log order. A join waits until each source's shard is
 * taken through the index that the join names, and no event of that source is held. Every call that descends from a
 * waiting event waits with it. Calls with no held event have no state here.
 *
 * <p><b>A call's events keep their order.</b> A call is in {@code heldCalls} for as long as any of its events is held. Its later
 * events then join the same queue, which is released from its head.
 *
 * <p><b>A join follows every event of its sources.</b> A source emits nothing after {@code last_event_index}. Once {@code
 * lastIndexOfShard} has reached that index, each of its events has arrived, so a source that is not in {@code heldCalls} is
 * released whole. A source in the join's own shard precedes the join in that log. The join is its target's first event, so the
 * argument extends to all ancestors. The only exception is a source whose events {@code lostSources} reports as lost.
 *
 * <p><b>A split precedes its targets' events.</b> They follow it in one log, and a held split puts them in {@code heldCalls} with
 * {@code awaitsSplit}.
 *
 * <p><b>Every held event is released.</b> An event waits only for events that were created before it, so waits form no cycle. The
 * end of each wait adds the call to {@code callsToRecheck}: through {@code indexWaitsByShard} for an index, through {@code
 * joinTargetsBySource} for a held source, and directly for a split.
 *
 * <p><b>Replicas release in the same order.</b> Those two indexes are sorted, no hash order is used, and {@code
 * heldEventsByArrival} alone rebuilds every field from a snapshot.
 */
final class HoldbackQueue {
    private final Map<String, HeldCall> heldCalls = new HashMap<>();
    private final Int2IntOpenHashMap heldCallCountsByShard = new Int2IntOpenHashMap();
    private final Map<Long, ByteString> heldEventsByArrival = new LinkedHashMap<>();
    private final Map<String, SortedSet<String>> joinTargetsBySource = new HashMap<>();
    private final Int2ObjectMap<TreeSet<IndexWait>> indexWaitsByShard = new Int2ObjectOpenHashMap<>();
    private final ArrayDeque<String> callsToRecheck = new ArrayDeque<>();
    private final IntToLongFunction lastIndexOfShard;
    private final LostSources lostSources;
    private long arrivalCount;
    private long heldBytes;

    HoldbackQueue(Collection<ByteString> heldEvents, IntToLongFunction lastIndexOfShard, LostSources lostSources) {
        this.lastIndexOfShard = lastIndexOfShard;
        this.lostSources = lostSources;
        heldEvents.forEach(event -> holdEvent(EventHeader.parse(event), event));
    }

    boolean holdsCallOfShard(int shard) {
        return !heldCalls.isEmpty() && heldCallCountsByShard.get(shard) > 0;
    }

    boolean mustHold(EventHeader header) {
        return heldCalls.containsKey(header.callId()) || hasUnreleasedSource(header);
    }

    /** Holds an event, or appends it to {@code released}. */
    void addEvent(ByteString event, EventBlockBuilder released) {
        EventHeader header = EventHeader.parse(event);
        if (mustHold(header)) {
            holdEvent(header, event);
        } else {
            releaseEvent(header, event, released);
        }
    }

    /** Appends to {@code released} the events that waited for {@code shard} to be taken through {@code index}. */
    void onEntryTaken(int shard, long index, EventBlockBuilder released) {
        TreeSet<IndexWait> waits = indexWaitsByShard.get(shard);
        while (waits != null && !waits.isEmpty() && waits.first().index() <= index) {
            callsToRecheck.add(waits.removeFirst().joinTargetId());
        }
        recheckCalls(released);
    }

    /** Appends to {@code released} the events that no longer wait, after a truncation. */
    void recheckJoins(EventBlockBuilder released) {
        callsToRecheck.addAll(new TreeSet<>(heldCalls.keySet()));
        recheckCalls(released);
    }

    /** Returns a view of the held events, in arrival order. */
    Collection<ByteString> getHeldEvents() {
        return heldEventsByArrival.values();
    }

    long getHeldBytes() {
        return heldBytes;
    }

    private boolean hasUnreleasedSource(EventHeader header) {
        if (header.isJoin()) {
            for (RelatedCall source : header.sources()) {
                if (heldCalls.containsKey(source.getCallId())
                        || (!isTaken(source) && !lostSources.isTruncated(source.getCallId()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isTaken(RelatedCall source) {
        return lastIndexOfShard.applyAsLong(CallIds.parseShard(source.getCallId())) >= source.getLastEventIndex();
    }

    private void holdEvent(EventHeader header, ByteString event) {
        var heldEvent = new HeldEvent(arrivalCount++, header, Messages.copyField(event));
        heldEventsByArrival.put(heldEvent.arrivalNumber(), heldEvent.event());
        heldBytes += event.size();
        getOrAddCall(header.callId()).events.add(heldEvent);
        if (header.isJoin()) {
            header.sources().forEach(source -> addWait(source, header.callId()));
        } else if (header.isSplit()) {
            header.targets().forEach(target -> getOrAddCall(target.getCallId()).awaitsSplit = true);
        }
    }

    private HeldCall getOrAddCall(String callId) {
        return heldCalls.computeIfAbsent(callId, _ -> {
            heldCallCountsByShard.addTo(CallIds.parseShard(callId), 1);
            return new HeldCall();
        });
    }

    private void addWait(RelatedCall source, String joinTargetId) {
        joinTargetsBySource
                .computeIfAbsent(source.getCallId(), _ -> new TreeSet<>())
                .add(joinTargetId);
        if (!isTaken(source)) {
            getIndexWaits(source).add(new IndexWait(source.getLastEventIndex(), joinTargetId));
        }
    }

    private void removeWait(RelatedCall source, String joinTargetId) {
        joinTargetsBySource.computeIfPresent(source.getCallId(), (_, targetIds) -> {
            targetIds.remove(joinTargetId);
            return targetIds.isEmpty() ? null : targetIds;
        });
        getIndexWaits(source).remove(new IndexWait(source.getLastEventIndex(), joinTargetId));
    }

    private SortedSet<IndexWait> getIndexWaits(RelatedCall source) {
        return indexWaitsByShard.computeIfAbsent(
                CallIds.parseShard(source.getCallId()), _ -> new TreeSet<>(IndexWait.ORDER));
    }

    private void recheckCalls(EventBlockBuilder released) {
        while (!callsToRecheck.isEmpty()) {
            releaseHeldEvents(callsToRecheck.remove(), released);
        }
        if (heldEventsByArrival.isEmpty()
                && (heldBytes != 0 || !heldCalls.isEmpty() || !joinTargetsBySource.isEmpty())) {
            throw new IllegalStateException("No event is held, but heldBytes is " + heldBytes + ", heldCalls has "
                    + heldCalls.keySet() + " and joinTargetsBySource is " + joinTargetsBySource);
        }
    }

    private void releaseHeldEvents(String callId, EventBlockBuilder released) {
        HeldCall call = heldCalls.get(callId);
        if (call == null || call.awaitsSplit) {
            return;
        }
        while (!call.events.isEmpty()) {
            if (hasUnreleasedSource(call.events.element().header())) {
                return;
            }
            releaseHeldEvent(call.events.remove(), released);
        }
        heldCalls.remove(callId);
        heldCallCountsByShard.addTo(CallIds.parseShard(callId), -1);
        SortedSet<String> joinTargetIds = joinTargetsBySource.get(callId);
        if (joinTargetIds != null) {
            callsToRecheck.addAll(joinTargetIds);
        }
    }

    private void releaseHeldEvent(HeldEvent heldEvent, EventBlockBuilder released) {
        EventHeader header = heldEvent.header();
        heldEventsByArrival.remove(heldEvent.arrivalNumber());
        heldBytes -= heldEvent.event().size();
        releaseEvent(header, heldEvent.event(), released);
        if (header.isJoin()) {
            header.sources().forEach(source -> removeWait(source, header.callId()));
        } else if (header.isSplit()) {
            for (RelatedCall target : header.targets()) {
                getOrAddCall(target.getCallId()).awaitsSplit = false;
                callsToRecheck.add(target.getCallId());
            }
        }
    }

    private void releaseEvent(EventHeader header, ByteString event, EventBlockBuilder released) {
        released.addEvent(event);
        if (header.isJoin()
                && lostSources.hasTruncations()
                && header.sources().stream().anyMatch(source -> lostSources.isTruncated(source.getCallId()))) {
            lostSources.addMovedLegs(
                    Messages.parseMessage(Event.parser(), event).getCall());
        }
    }

    private record HeldEvent(long arrivalNumber, EventHeader header, ByteString event) {}

    private record IndexWait(long index, String joinTargetId) {
        static final Comparator<IndexWait> ORDER =
                Comparator.comparingLong(IndexWait::index).thenComparing(IndexWait::joinTargetId);
    }

    private static final class HeldCall {
        final ArrayDeque<HeldEvent> events = new ArrayDeque<>(4);
        boolean awaitsSplit;
    }
}
