package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.calls.correction.EstimateBuilder;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.legacy.LegacyCalls;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Collects the events, calls and result of one action. */
public final class TransitionBuilder {
    private static final int USUAL_PREVIEW_BYTES = 320;

    private final CallContext context;
    private final List<CallEditor> editors = new ArrayList<>(1);
    private final List<WireLeg> unconfirmedLegs = new ArrayList<>(0);
    private List<WireCall> joinSources = List.of();
    private @Nullable EstimateBuilder estimate;
    private @Nullable WireWriter eventBlock;
    private int eventCount;
    private String signalingLegId = "";
    private long signalMicros;
    private boolean appliesHangup;
    private CommandResult.@Nullable Builder result;

    public TransitionBuilder(CallContext context) {
        this.context = context;
    }

    public long getNowMicros() {
        return context.getNowMicros();
    }

    public CallContext getContext() {
        return context;
    }

    boolean isReplay() {
        return context.isReplay();
    }

    boolean canWriteFormat4() {
        return context.canWriteFormat4();
    }

    boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        return leg.hasId(signalingLegId)
                ? appliesHangup && signalMicros < timeMicros
                : context.hasPendingHangup(leg, timeMicros);
    }

    /** Names the leg whose next signal the action applies, and which therefore lacks none before {@code timeMicros}. */
    public void setSignalingLeg(String legId, long timeMicros, boolean hangup) {
        appliesHangup = hangup;
        signalingLegId = legId;
        signalMicros = timeMicros;
    }

    /** Names the calls whose legs the action starts from, if it edits neither of them. */
    public void setJoinSources(WireCall addressed, WireCall other) {
        joinSources = List.of(addressed, other);
    }

    /** Returns what collects the action's estimated bills, for their correction. */
    EstimateBuilder obtainEstimate() {
        if (estimate == null) {
            estimate = new EstimateBuilder();
        }
        return estimate;
    }

    /** Returns whether {@code leg} is known to have rung until a deadline at or before {@code timeMicros}, so that its later signals end nothing. */
    boolean hasRingTimedOut(WireLeg leg, long timeMicros) {
        return CallEngine.isDue(leg.getRingDeadlineMicros(), timeMicros)
                && EndTime.isRingDeadlineConfirmed(leg, context);
    }

    /** Returns the time before which no party of {@code call} has an undelivered answer or hangup. */
    long getPartiesWatermarkMicros(WireCall call) {
        long liveMicros = Long.MAX_VALUE;
        for (WireLeg leg : call.getLegs()) {
            if (leg.isParty() && !leg.hasId(signalingLegId) && !hasRingTimedOut(leg, getNowMicros())) {
                liveMicros = Math.min(liveMicros, getWatermarkMicros(leg));
            }
        }
        return liveMicros;
    }

    public long getWatermarkMicros(WireLeg leg) {
        return EndTime.estimateEnd(leg, context).micros();
    }

    CommandResult.Builder getResult() {
        if (result == null) {
            result = CommandResult.newBuilder();
        }
        return result;
    }

    /** Returns {@code cause}, or an estimate if {@code leg} is not known to have been live until then. */
    EndTime confirmEnd(WireLeg leg, EndTime cause, Reason reason) {
        if (cause.micros() <= signalMicros && leg.hasId(signalingLegId)) {
            return cause;
        }
        if (cause.isConfirmed(leg, context) && !(reason == Reason.PEER_HANGUP && cause.mayLackAnswer(leg, context))) {
            requireSignals(leg, cause.micros());
            return cause;
        }
        unconfirmedLegs.add(leg);
        return EndTime.estimateEnd(leg, context);
    }

    /** Asks the owner to delay the action while {@code leg} may have a signal before {@code timeMicros}. */
    public void requireSignals(WireLeg leg, long timeMicros) {
        if (!(leg.hasId(signalingLegId) && timeMicros <= signalMicros) && context.mayLackSignals(leg, timeMicros)) {
            unconfirmedLegs.add(leg);
        }
    }

    public String allocateCallId() {
        return context.allocateCallId();
    }

    /** A new call has sequence 0 until its first event. */
    public CallEditor editCall(WireCall call) {
        var editor = new CallEditor(this, call);
        editors.add(editor);
        LegacyCalls.restoreStayAnswer(editor);
        return editor;
    }

    WireEvent addEvent(EventDraft draft, WireCall call, long sequence, List<String> agentIds) {
        if (eventBlock == null) {
            eventBlock = context.getEventBuffer();
            eventBlock.clear();
        }
        eventCount++;
        boolean oversized = eventBlock.getSizeBytes() > CallLimits.MAX_ACTION_EVENT_BYTES;
        return draft.appendEvent(
                eventBlock, call, sequence, oversized ? reduceAgents(draft, call, agentIds) : agentIds, context);
    }

    /** Encodes an event without adding it. */
    WireEvent previewEvent(EventDraft draft, WireCall call, long sequence) {
        return draft.appendEvent(new WireWriter(USUAL_PREVIEW_BYTES), call, sequence, List.of(), context);
    }

    /**
     * Lets a call end that exceeds the limits of {@link CallSize}, as one that release 0.1.0 stored can. Each agent still
     * receives the events of its own leg, and {@code call.ended}.
     */
    private static List<String> reduceAgents(EventDraft draft, WireCall call, List<String> agentIds) {
        return switch (draft.getType()) {
            case LEG_HANGUP, GATHER_FINISHED, PLAYBACK_FINISHED -> {
                WireLeg leg = call.findLeg(draft.getLegId());
                yield leg != null && leg.hasAgent() ? List.of(leg.getAgentId()) : List.of();
            }
            default -> agentIds;
        };
    }

    public Transition build() {
        var changes = new ArrayList<ChangedCall>(editors.size());
        var directives = new ArrayList<LegDirective>(0);
        for (int index = 0; index < editors.size(); index++) {
            changes.add(editors.get(index).finishChange(directives));
        }
        return new Transition(
                eventBlock == null ? ByteString.EMPTY : eventBlock.toByteString(),
                eventCount,
                changes,
                directives.isEmpty() ? List.of() : directives,
                unconfirmedLegs,
                estimate == null || !canWriteFormat4() ? null : buildEstimate(estimate),
                result == null ? CommandResult.getDefaultInstance() : result.build());
    }

    private @Nullable Estimate buildEstimate(EstimateBuilder builder) {
        Set<String> awaitedLegIds =
                unconfirmedLegs.stream().map(WireLeg::getLegId).collect(Collectors.toSet());
        long minWatermarkMicros = getNowMicros() - EndTime.MAX_UNCONFIRMED_MICROS;
        return builder.build(
                joinSources.isEmpty() ? List.of(editors.getFirst().getInitialCall()) : joinSources,
                editors.stream().flatMap(CallEditor::streamHangups).toList(),
                leg -> !leg.hasId(signalingLegId)
                        && !leg.hasTrunk(Trunks.MANUAL)
                        && (getWatermarkMicros(leg) < minWatermarkMicros || awaitedLegIds.contains(leg.getLegId())));
    }
}
