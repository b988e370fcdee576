package io.callswitch.calls;

import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.calls.encoding.CallWriter;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.encoding.LegPatch;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Appends one action's events to one call. The state changes only through {@link CallReducer}. */
public final class CallEditor {
    private static final int INITIAL_PATCH_BYTES = 48;

    private final TransitionBuilder transition;
    private final boolean created;
    private final WireWriter patch = new WireWriter(INITIAL_PATCH_BYTES);
    private final List<WireEvent> events = new ArrayList<>(1);
    private final WireCall initialCall;
    private WireCall call;
    private long partiesWatermarkMicros;
    private long overtakenHangupMicros = Long.MAX_VALUE;
    private boolean endsLostLegs;
    private @Nullable String movedLegId;
    private @Nullable EndTime releaseCause;
    private @Nullable EndTime stayEnd;
    /** Never shrinks, so an agent who leaves receives the rest of the action, including {@code call.ended}. */
    private List<String> agentIds;

    CallEditor(TransitionBuilder transition, WireCall call) {
        this.transition = transition;
        this.initialCall = call;
        this.call = call;
        this.created = call.getSequence() == 0 && call.isActive();
        this.agentIds = call.getAgentIds();
    }

    public WireCall getCall() {
        return call;
    }

    public long getNowMicros() {
        return transition.getNowMicros();
    }

    public CallContext getContext() {
        return transition.getContext();
    }

    public boolean canWriteFormat4() {
        return transition.canWriteFormat4();
    }

    WireCall getInitialCall() {
        return initialCall;
    }

    Stream<Event> streamHangups() {
        return events.stream()
                .filter(event -> event.getType() == EventType.LEG_HANGUP)
                .map(WireEvent::decodeEvent);
    }

    /** Lets the estimated bill of {@code leg}, which has {@code end}, be corrected, unless no missing signal could make it exact. */
    public void recordEstimate(WireLeg leg, EndTime end) {
        EndTime cause = getReleaseCause();
        if (endsLostLegs) {
            transition.obtainEstimate().addBill(leg.getLegId(), getNowMicros());
        } else if (!cause.estimated()
                && (overtakenHangupMicros == Long.MAX_VALUE
                        || end.estimated()
                        || isUnconfirmedThrough(getSignalsWatermarkMicros(), cause.micros()))) {
            transition.obtainEstimate().addBill(leg.getLegId(), end.estimated() ? cause.micros() : end.micros());
        }
    }

    /** Marks an action that releases lost legs and their peers now, although its cause is estimated to be earlier. */
    void markEndsLostLegs() {
        endsLostLegs = true;
    }

    public boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        return transition.hasPendingHangup(leg, timeMicros);
    }

    public void requireSignals(WireLeg leg, long timeMicros) {
        transition.requireSignals(leg, timeMicros);
    }

    /** Returns whether a figure through {@code timeMicros} is an estimate, because a party may have answered or hung up before it. */
    public boolean isEstimatedThrough(long timeMicros) {
        return isUnconfirmedThrough(getPartiesWatermarkMicros(), timeMicros);
    }

    /** Returns whether a party that was last known to be live at {@code liveMicros} makes a figure through {@code timeMicros} an estimate. */
    public boolean isUnconfirmedThrough(long liveMicros, long timeMicros) {
        return liveMicros < Math.min(timeMicros, getNowMicros()) - EndTime.MAX_UNCONFIRMED_MICROS;
    }

    /** Returns the time after which the figures of this action are estimates. */
    public long getPartiesWatermarkMicros() {
        return Math.min(getSignalsWatermarkMicros(), overtakenHangupMicros);
    }

    private long getSignalsWatermarkMicros() {
        if (partiesWatermarkMicros == 0) {
            partiesWatermarkMicros = transition.getPartiesWatermarkMicros(initialCall);
        }
        return partiesWatermarkMicros;
    }

    /** Returns whether the action computes a corrected bill. */
    public boolean isReplay() {
        return transition.isReplay();
    }

    /** Makes the figures beyond {@code timeMicros} estimates, until the next call. {@link Long#MAX_VALUE} affects none, and neither does a replay. */
    public void setOvertakenHangup(long timeMicros) {
        overtakenHangupMicros = isReplay() ? Long.MAX_VALUE : timeMicros;
    }

    /** Makes the following figures of this action estimates if they extend beyond {@code liveMicros}. */
    public void limitPartiesWatermarkMicros(long liveMicros) {
        partiesWatermarkMicros = Math.min(getPartiesWatermarkMicros(), liveMicros);
    }

    /** Returns whether the end of a recording or wait at {@code endMicros}, or now if that is 0, is an estimate. */
    public boolean isEndEstimated(long endMicros) {
        return getReleaseCause().estimated() || isEstimatedThrough(endMicros == 0 ? getNowMicros() : endMicros);
    }

    /** Returns the time of what causes the following releases: by default now, and never after the call's expiry. */
    public EndTime getReleaseCause() {
        EndTime cause = releaseCause == null ? new EndTime(getNowMicros(), false) : releaseCause;
        return new EndTime(Calls.selectEarlierDeadline(cause.micros(), call.getEndDeadlineMicros()), cause.estimated());
    }

    public void setReleaseCause(EndTime cause) {
        releaseCause = cause;
    }

    /** Returns when the leg of the queue stay ended, if it did in this action. */
    public @Nullable EndTime getStayEnd() {
        return stayEnd;
    }

    public void setStayEnd(EndTime end) {
        stayEnd = end;
    }

    /** Returns whether the ring timer of {@code leg} precedes the cause of its release, but has not fired yet. */
    public boolean hasRingTimedOut(WireLeg leg) {
        return transition.hasRingTimedOut(leg, getReleaseCause().micros());
    }

    /** Returns when the bill of a released leg ends. A trunk's progress says nothing about entries that a recovery lost. */
    public EndTime resolveEnd(WireLeg leg, Reason reason) {
        EndTime cause = getReleaseCause();
        return (reason == Reason.DATA_LOSS ? cause : transition.confirmEnd(leg, cause, reason)).clampToSetUp(leg);
    }

    /** Returns a unique id for what the next event starts. {@code prefix} names its kind. */
    public String formatNextEventId(char prefix) {
        return prefix + call.getCallId().substring(1) + "-" + (call.getSequence() + 1);
    }

    /** Lists {@code agentId}, unless it is empty, on the following events. Returns whether it is new. */
    public boolean addAgent(String agentId) {
        if (agentId.isEmpty() || agentIds.contains(agentId)) {
            return false;
        }
        agentIds = new ArrayList<>(agentIds);
        return agentIds.add(agentId);
    }

    /** Encodes the event and applies it. A call's first event gets the state as its payload. */
    public void emitEvent(EventDraft draft) {
        long sequence = call.getSequence() + 1;
        WireCall initialState = sequence == 1 ? CallWriter.copyWithFirstSequence(call) : null;
        if (initialState != null) {
            draft.setPayload(EventPayload.ofInitialState(initialState));
        } else if (draft.needsContext()) {
            draft.setCallContext(CallReducer.applyEvent(call, transition.previewEvent(draft, call, sequence)));
        }
        WireEvent event = transition.addEvent(draft, call, sequence, agentIds);
        events.add(event);
        call = initialState != null ? initialState : CallReducer.applyEvent(call, event, patch);
    }

    /** Emits the result event of {@code command}, and returns the response for further fields. */
    public CommandResult.Builder emitResult(Command command, EventDraft event) {
        emitEvent(event.setCommand(command));
        return transition.getResult().setCallId(call.getCallId()).setSequence(call.getSequence());
    }

    /** Consumes the number of a signal that has no event. {@code correction} may change only fields that no read shows. */
    public void skipSignal(WireLeg leg, long signalSequence, Consumer<LegPatch> correction) {
        call = CallReducer.skipSignal(call, leg, signalSequence, correction, patch);
    }

    /** Changes the instance of {@code leg}, which gets the leg's directive. No read shows that, so no event describes it. */
    public void changeInstance(WireLeg leg, Consumer<LegPatch> change) {
        skipSignal(leg, leg.getLastSignalSequence(), change);
        movedLegId = leg.getLegId();
    }

    /** Makes the bill of {@code legId} an estimate. No read shows that, so no event describes it. */
    public void markHoldsIncomplete(String legId) {
        WireLeg leg = Calls.requireLeg(call, legId);
        skipSignal(leg, leg.getLastSignalSequence(), LegPatch::markHoldsIncomplete);
    }

    /** {@code stay} may differ from the call's only in fields that no read shows, because no event describes the change. */
    public void replaceQueueStay(QueueStay stay) {
        var changes = new CallPatch(call, patch);
        changes.setQueueStay(stay);
        call = changes.toCall();
    }

    /** Returns the call's change, and adds the directives that it causes to {@code directives}. */
    ChangedCall finishChange(List<LegDirective> directives) {
        int previousCount = directives.size();
        boolean replaced = created || !call.isActive();
        boolean deadlineChanged = replaced || call.hasFallback() || initialCall.hasFallback();
        Directives.collectChanges(initialCall, call, events, directives);
        if (movedLegId != null) {
            Directives.collectOne(call, movedLegId, directives);
        }
        for (int index = 0; index < events.size(); index++) {
            deadlineChanged = deadlineChanged || CallReducer.mayChangeDeadline(call, events.get(index));
        }
        if (events.size() > 1 && directives.size() > previousCount + 1 && call.isActive()) {
            // Several events may have added the same directive.
            var legIds = new HashSet<String>();
            directives.subList(previousCount, directives.size()).removeIf(directive -> !legIds.add(directive.legId()));
        }
        return new ChangedCall(
                call, replaced ? null : patch, created, deadlineChanged, directives.size() > previousCount);
    }
}
