package io.callswitch.calls.correction;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.Leg;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Collects what {@link BillCorrections} needs to run one action again. */
public final class EstimateBuilder {
    private final Map<String, Long> causeMicrosByLegId = new HashMap<>();

    /** Adds an estimated bill. Its leg ended at {@code causeMicros}, unless a missing signal ends it earlier. */
    public void addBill(String legId, long causeMicros) {
        causeMicrosByLegId.put(legId, causeMicros);
    }

    /**
     * Returns null if no leg lacks signals, so that nothing could change the bills.
     *
     * @param calls the calls before the action
     * @param hangups the action's {@code leg.hangup} events, which are all in one call
     * @param isUnconfirmed whether the watermark of a leg is behind the action
     */
    public @Nullable Estimate build(List<WireCall> calls, List<Event> hangups, Predicate<WireLeg> isUnconfirmed) {
        Estimate.Builder estimate = Estimate.newBuilder().setHangupHeader(copyHeader(hangups.getFirst()));
        Set<String> lostLegIds = new HashSet<>();
        for (Event hangup : hangups) {
            estimate.addEndings(Estimate.Ending.newBuilder()
                    .setLegId(hangup.getLegId())
                    .setReason(hangup.getReason())
                    .setHungUpBy(hangup.getBill().getHungUpBy())
                    .setCause(hangup.getBill().getCause())
                    .setCauseMicros(causeMicrosByLegId.getOrDefault(
                            hangup.getLegId(), hangup.getBill().getEndedAtMicros()))
                    .setCorrectable(causeMicrosByLegId.containsKey(hangup.getLegId())));
            if (hangup.getReason() == Reason.TRUNK_LOST) {
                lostLegIds.add(hangup.getLegId());
            }
        }
        for (WireCall call : calls) {
            estimate.addCalls(removeUnbilledState(call.decodeState()));
            call.getLegs().stream()
                    .filter(isUnconfirmed.or(leg -> lostLegIds.contains(leg.getLegId())))
                    .forEach(leg -> estimate.addUnconfirmedLegIds(leg.getLegId()));
        }
        return estimate.getUnconfirmedLegIdsCount() == 0 ? null : estimate.build();
    }

    private static Event.Builder copyHeader(Event hangup) {
        return Event.newBuilder()
                .setCallId(hangup.getCallId())
                .setTimeMicros(hangup.getTimeMicros())
                .setTenant(hangup.getTenant())
                .setInteractionId(hangup.getInteractionId())
                .addAllAgentIds(hangup.getAgentIdsList())
                .setQueue(hangup.getQueue());
    }

    /** An estimate outlives its call by a day, so it keeps no attributes and no digits. */
    private static CallState.Builder removeUnbilledState(CallState call) {
        CallState.Builder reduced = call.toBuilder()
                .clearAttributes()
                .clearPlaybacks()
                .clearRecording()
                .clearFallback()
                .clearFallbackDeadlineMicros()
                .clearReleasedLegs()
                .clearEndedInheritedLegIds();
        for (Leg.Builder leg : reduced.getLegsBuilderList()) {
            leg.clearGather().clearMasking().clearSentDigits().clearHeaders().clearMedia();
        }
        return reduced;
    }
}
