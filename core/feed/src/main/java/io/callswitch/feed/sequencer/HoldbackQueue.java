package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.codec.WireRelatedCall;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
 * <p><b>A correction follows its hangup.</b> That precedes it in one log, and the correction waits like a join while the hangup's
 * call is held.
 *
 * <p><b>Every held event is released.</b> An event waits only for events that were created before it, so waits form no cycle. The
 * end of each wait adds the call to {@code callsToRecheck}: through {@code indexWaitsByShard} for an index, through {@code
 * joinTargetsBySource} for a held source, and directly for a split.
 *
 * <p><b>Replicas release in the same order.</b> Those two indexes are sorted, no hash order is used, and {@code
 * heldEventsByArrival} alone rebuilds every field from a snapshot.
 */
final class HoldbackQueue {
    private final Long2ObjectMap<HeldCall> heldCalls = new Long2ObjectOpenHashMap<>();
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
        heldEvents.forEach(this::holdEvent);
    }

    boolean holdsCallOfShard(int shard) {
        return !heldCalls.isEmpty() && heldCallCountsByShard.get(shard) > 0;
    }

    boolean holdsCall(String callId) {
        return CallKeys.hasCallKey(callId) && heldCalls.containsKey(CallKeys.toCallKey(callId));
    }

    boolean mustHold(EventHeader header) {
        return (!heldCalls.isEmpty() && heldCalls.containsKey(header.getCallKey())) || hasUnreleasedSource(header);
    }

    /** Returns true if the caller must release the event now, and holds a copy of it otherwise. */
    boolean admitEvent(EventHeader header) {
        if (mustHold(header)) {
            holdEvent(header.getEvent());
            return false;
        }
        recordMovedLegs(header);
        return true;
    }

    /** Appends to {@code released} the events that waited for {@code shard} to be taken through {@code index}. */
    void onEntryTaken(int shard, long index, ReleasedEvents released) {
        if (heldCalls.isEmpty()) {
            return;
        }
        TreeSet<IndexWait> waits = indexWaitsByShard.get(shard);
        while (waits != null && !waits.isEmpty() && waits.first().index() <= index) {
            callsToRecheck.add(waits.removeFirst().joinTargetId());
        }
        recheckCalls(released);
    }

    /** Appends to {@code released} the events that no longer wait, after a truncation. */
    void recheckJoins(ReleasedEvents released) {
        heldCalls.keySet().longStream().mapToObj(CallKeys::toCallId).sorted().forEach(callsToRecheck::add);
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
            for (WireRelatedCall source : header.readSources()) {
                if ((!heldCalls.isEmpty() && heldCalls.containsKey(source.getCallKey()))
                        || (!isTaken(source) && !lostSources.isTruncated(source.getCallId()))) {
                    return true;
                }
            }
        }
        return header.isCorrection() && holdsCall(header.readSourceCallId());
    }

    private boolean isTaken(WireRelatedCall source) {
        return lastIndexOfShard.applyAsLong(source.getShard()) >= source.getLastEventIndex();
    }

    private void holdEvent(ByteString event) {
        EventHeader header = EventHeader.copyEvent(event);
        var heldEvent = new HeldEvent(arrivalCount++, header);
        heldEventsByArrival.put(heldEvent.arrivalNumber(), header.getEvent());
        heldBytes += event.size();
        getOrAddCall(header.getCallId()).events.add(heldEvent);
        if (header.isJoin()) {
            header.readSources().forEach(source -> addWait(source, header.getCallId()));
        } else if (header.isSplit()) {
            header.readTargets().forEach(target -> getOrAddCall(target.getCallId()).awaitsSplit = true);
        } else if (header.isCorrection()) {
            addSourceWait(header.readSourceCallId(), header.getCallId());
        }
    }

    private HeldCall getOrAddCall(String callId) {
        return heldCalls.computeIfAbsent(CallKeys.toCallKey(callId), (long callKey) -> {
            heldCallCountsByShard.addTo(CallKeys.toShard(callKey), 1);
            return new HeldCall();
        });
    }

    private void addSourceWait(String sourceId, String waitingCallId) {
        joinTargetsBySource.computeIfAbsent(sourceId, _ -> new TreeSet<>()).add(waitingCallId);
    }

    private void removeSourceWait(String sourceId, String waitingCallId) {
        joinTargetsBySource.computeIfPresent(sourceId, (_, callIds) -> {
            callIds.remove(waitingCallId);
            return callIds.isEmpty() ? null : callIds;
        });
    }

    private void addWait(WireRelatedCall source, String joinTargetId) {
        addSourceWait(source.getCallId(), joinTargetId);
        if (!isTaken(source)) {
            getIndexWaits(source).add(new IndexWait(source.getLastEventIndex(), joinTargetId));
        }
    }

    private void removeWait(WireRelatedCall source, String joinTargetId) {
        removeSourceWait(source.getCallId(), joinTargetId);
        getIndexWaits(source).remove(new IndexWait(source.getLastEventIndex(), joinTargetId));
    }

    private SortedSet<IndexWait> getIndexWaits(WireRelatedCall source) {
        return indexWaitsByShard.computeIfAbsent(source.getShard(), _ -> new TreeSet<>(IndexWait.ORDER));
    }

    private void recheckCalls(ReleasedEvents released) {
        while (!callsToRecheck.isEmpty()) {
            releaseHeldEvents(callsToRecheck.remove(), released);
        }
        if (heldEventsByArrival.isEmpty()
                && (heldBytes != 0 || !heldCalls.isEmpty() || !joinTargetsBySource.isEmpty())) {
            throw new IllegalStateException("No event is held, but heldBytes is " + heldBytes + ", heldCalls has "
                    + heldCalls.keySet() + " and joinTargetsBySource is " + joinTargetsBySource);
        }
    }

    private void releaseHeldEvents(String callId, ReleasedEvents released) {
        long callKey = CallKeys.toCallKey(callId);
        HeldCall call = heldCalls.get(callKey);
        if (call == null || call.awaitsSplit) {
            return;
        }
        while (!call.events.isEmpty()) {
            if (hasUnreleasedSource(call.events.element().header())) {
                return;
            }
            releaseHeldEvent(call.events.remove(), released);
        }
        heldCalls.remove(callKey);
        heldCallCountsByShard.addTo(CallKeys.toShard(callKey), -1);
        SortedSet<String> joinTargetIds = joinTargetsBySource.get(callId);
        if (joinTargetIds != null) {
            callsToRecheck.addAll(joinTargetIds);
        }
    }

    private void releaseHeldEvent(HeldEvent heldEvent, ReleasedEvents released) {
        EventHeader header = heldEvent.header();
        heldEventsByArrival.remove(heldEvent.arrivalNumber());
        heldBytes -= header.getEvent().size();
        released.addHeldEvent(header.getEvent());
        recordMovedLegs(header);
        if (header.isJoin()) {
            header.readSources().forEach(source -> removeWait(source, header.getCallId()));
        } else if (header.isSplit()) {
            for (WireRelatedCall target : header.readTargets()) {
                getOrAddCall(target.getCallId()).awaitsSplit = false;
                callsToRecheck.add(target.getCallId());
            }
        } else if (header.isCorrection()) {
            removeSourceWait(header.readSourceCallId(), header.getCallId());
        }
    }

    private void recordMovedLegs(EventHeader header) {
        if (header.isJoin()
                && lostSources.hasTruncations()
                && header.readSources().stream().anyMatch(source -> lostSources.isTruncated(source.getCallId()))) {
            lostSources.addMovedLegs(header.decodeCall());
        }
    }

    private record HeldEvent(long arrivalNumber, EventHeader header) {}

    private record IndexWait(long index, String joinTargetId) {
        static final Comparator<IndexWait> ORDER =
                Comparator.comparingLong(IndexWait::index).thenComparing(IndexWait::joinTargetId);
    }

    private static final class HeldCall {
        final ArrayDeque<HeldEvent> events = new ArrayDeque<>(4);
        boolean awaitsSplit;
    }
}
