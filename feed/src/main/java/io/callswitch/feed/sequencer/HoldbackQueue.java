package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.SequencerState;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Releases events in causal order, given each shard's events in log order. A join waits until the last event of each
 * source is released, and every call that descends from a waiting event waits with it.
 */
final class HoldbackQueue {
    private static final int CALL_NUMBER_BITS = 46;

    /** The last released sequence of each live call. */
    private final Long2LongOpenHashMap lastSequences = new Long2LongOpenHashMap();

    private final Map<String, HeldCall> heldCalls = new HashMap<>();
    private final Map<String, String> joinTargetsBySource = new HashMap<>();
    private final Map<Long, ByteString> heldEventsByArrival = new LinkedHashMap<>();
    private final ArrayDeque<String> callsToRecheck = new ArrayDeque<>();
    private final LostSources lostSources;
    private long arrivalCount;
    private long heldBytes;

    HoldbackQueue(SequencerState state, LostSources lostSources) {
        this.lostSources = lostSources;
        for (int index = 0; index < state.getCallKeysCount(); index++) {
            lastSequences.put(state.getCallKeys(index), state.getLastSequences(index));
        }

        state.getHeldEventsList().forEach(event -> holdEvent(EventHeader.parse(event), event));
    }

    /** Returns whether {@link #addEvent} would accept the event now. */
    boolean canAccept(EventHeader header, long maxHeldBytes) {
        return heldBytes < maxHeldBytes || !mustHold(header);
    }

    /** Holds an event, or appends it and those that waited for it to {@code released}. False if there is no room. */
    boolean addEvent(ByteString event, long maxHeldBytes, List<ByteString> released) {
        EventHeader header = EventHeader.parse(event);
        if (!canAccept(header, maxHeldBytes)) {
            return false;
        }
        if (mustHold(header)) {
            holdEvent(header, event);
            return true;
        }
        if (!header.isResynchronization() || lastSequences.get(toCallKey(header.callId())) != header.liveSequence()) {
            released.add(event);
            recordRelease(header, event);
            recheckCalls(released);
        }
        return true;
    }

    /** Appends to {@code released} the events that no longer wait, after a truncation. */
    void recheckJoins(List<ByteString> released) {
        callsToRecheck.addAll(new TreeSet<>(joinTargetsBySource.values()));
        recheckCalls(released);
    }

    private void recheckCalls(List<ByteString> released) {
        while (!callsToRecheck.isEmpty()) {
            releaseHeldEvents(callsToRecheck.remove(), released);
        }
    }

    int getHeldEventCount() {
        return heldEventsByArrival.size();
    }

    long getHeldBytes() {
        return heldBytes;
    }

    /** Copies the state now. The result writes it later, on any thread. */
    Consumer<SequencerState.Builder> captureState() {
        Long2LongOpenHashMap sequences = lastSequences.clone();
        List<ByteString> heldEvents = List.copyOf(heldEventsByArrival.values());

        return state -> {
            long[] callKeys = sequences.keySet().toLongArray();
            Arrays.sort(callKeys);
            for (long callKey : callKeys) {
                state.addCallKeys(callKey).addLastSequences(sequences.get(callKey));
            }
            state.addAllHeldEvents(heldEvents);
        };
    }

    private boolean mustHold(EventHeader header) {
        return (!heldCalls.isEmpty() && heldCalls.containsKey(header.callId())) || hasUnreleasedSource(header);
    }

    private boolean hasUnreleasedSource(EventHeader header) {
        if (header.isJoin()) {
            for (RelatedCall source : header.sources()) {
                if (!isReleased(source)
                        && (!lostSources.isTruncated(source.getCallId())
                                || heldCalls.containsKey(source.getCallId()))) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean isReleased(RelatedCall source) {
        return lastSequences.get(toCallKey(source.getCallId())) >= source.getLastSequence();
    }

    private void holdEvent(EventHeader header, ByteString event) {
        var heldEvent = new HeldEvent(arrivalCount++, header, Messages.copyField(event));
        heldEventsByArrival.put(heldEvent.arrivalNumber(), heldEvent.event());
        heldBytes += event.size();
        heldCalls.computeIfAbsent(header.callId(), _ -> new HeldCall()).events.add(heldEvent);
        if (header.isJoin()) {
            header.sources().forEach(source -> joinTargetsBySource.put(source.getCallId(), header.callId()));
        } else if (header.isSplit()) {
            for (RelatedCall target : header.targets()) {
                heldCalls.computeIfAbsent(target.getCallId(), _ -> new HeldCall()).awaitsSplit = true;
            }
        }
    }

    private void releaseHeldEvents(String callId, List<ByteString> released) {
        HeldCall call = heldCalls.get(callId);
        if (call == null || call.awaitsSplit) {
            return;
        }
        while (!call.events.isEmpty()) {
            if (hasUnreleasedSource(call.events.element().header())) {
                return;
            }
            HeldEvent heldEvent = call.events.remove();
            heldEventsByArrival.remove(heldEvent.arrivalNumber());
            heldBytes -= heldEvent.event().size();
            released.add(heldEvent.event());
            recordRelease(heldEvent.header(), heldEvent.event());
        }
        heldCalls.remove(callId);
    }

    private void recordRelease(EventHeader header, ByteString event) {
        if (header.liveSequence() == 0) {
            lastSequences.remove(toCallKey(header.callId()));
        } else {
            lastSequences.put(toCallKey(header.callId()), header.liveSequence());
        }
        if (header.isJoin()) {
            for (RelatedCall source : header.sources()) {
                if (!isReleased(source)) {
                    lostSources.addMovedLegs(
                            Messages.parseMessage(Event.parser(), event).getCall());
                }
                lastSequences.remove(toCallKey(source.getCallId()));
                joinTargetsBySource.remove(source.getCallId());
            }
        }
        if (!heldCalls.isEmpty()) {
            recheckSuccessors(header);
        }
    }

    private void recheckSuccessors(EventHeader header) {
        String joinTarget = joinTargetsBySource.get(header.callId());
        if (joinTarget != null) {
            callsToRecheck.add(joinTarget);
        }
        if (header.isSplit()) {
            for (RelatedCall target : header.targets()) {
                HeldCall call = heldCalls.get(target.getCallId());
                if (call != null) {
                    call.awaitsSplit = false;
                    callsToRecheck.add(target.getCallId());
                }
            }
        }
    }

    private static long toCallKey(String callId) {
        long callNumber = CallIds.parseCallNumber(callId);
        if (callNumber >>> CALL_NUMBER_BITS != 0) {
            throw new IllegalStateException("A published event has the invalid call id '" + callId + "'");
        }
        return ((long) CallIds.parseShard(callId) << CALL_NUMBER_BITS) | callNumber;
    }

    private record HeldEvent(long arrivalNumber, EventHeader header, ByteString event) {}

    private static final class HeldCall {
        final ArrayDeque<HeldEvent> events = new ArrayDeque<>(4);
        boolean awaitsSplit;
    }
}
