package io.callswitch.calls;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;

/**
 * Derives directives from call state. A version is the call's version base plus its sequence, so it rises for each leg
 * through joins and splits with no counter in the leg. Legs on the manual trunk have no directives.
 */
public final class Directives {
    private static final int USUAL_DIRECTIVE_BYTES = 96;

    private Directives() {}

    /** Adds the current directive of each live leg to {@code directives}, as a new owner or a reconnected trunk needs. */
    public static void collectAll(WireCall call, List<LegDirective> directives) {
        for (WireLeg leg : call.getLegs()) {
            collectLeg(call, leg, leg.getLegId(), directives);
        }
    }

    public static long getVersion(CallState call) {
        return call.getDirectiveVersionBase() + call.getSequence();
    }

    /**
     * Adds the directives that {@code events} changed to {@code directives}. A leg that hung up is no longer in the state,
     * so the owner must keep its {@code RELEASE} until the trunk acknowledges it.
     *
     * @param call the state after {@code events}
     */
    static void collectChanges(WireCall call, List<WireEvent> events, List<LegDirective> directives) {
        boolean allLegsChanged = false;
        for (int index = 0; index < events.size(); index++) {
            if (changesAllLegs(events.get(index))) {
                allLegsChanged = true;
            } else {
                collectLegChange(call, events.get(index), directives);
            }
        }
        if (allLegsChanged) {
            collectAll(call, directives);
        }
    }

    private static boolean changesAllLegs(WireEvent event) {
        return switch (event.getType()) {
            case CALL_CREATED, CALL_JOINED, RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED, RECORDING_STOPPED ->
                true;
            case PLAYBACK_STARTED, PLAYBACK_FINISHED ->
                !event.getMessage(Event.PLAYBACK_FIELD_NUMBER, WirePlayback.LAST_FIELD)
                        .hasField(Playback.LEG_ID_FIELD_NUMBER);
            default -> false;
        };
    }

    private static void collectLegChange(WireCall call, WireEvent event, List<LegDirective> directives) {
        switch (event.getType()) {
            case GATHER_STARTED, GATHER_FINISHED -> {
                if (event.parseField(Event.GATHER_FIELD_NUMBER, Gather.parser()).getSensitive()) {
                    collectEventLeg(call, event, directives);
                }
            }
            case LEG_CREATED,
                    LEG_ANSWERED,
                    LEG_HELD,
                    LEG_UNHELD,
                    LEG_MUTED,
                    LEG_UNMUTED,
                    LEG_ROLE_CHANGED,
                    DTMF_SENT,
                    PLAYBACK_STARTED,
                    PLAYBACK_FINISHED,
                    MASKING_STOPPED -> collectEventLeg(call, event, directives);
            case LEG_HANGUP -> collectRelease(call, event, directives);
            default -> {}
        }
    }

    private static void collectEventLeg(WireCall call, WireEvent event, List<LegDirective> directives) {
        WireLeg leg = call.findLeg(event.getLegId());
        if (leg != null) {
            collectLeg(call, leg, event.getLegId(), directives);
        }
    }

    private static void collectLeg(WireCall call, WireLeg leg, String legId, List<LegDirective> directives) {
        String trunk = leg.getTrunk();
        if (trunk.equals(Trunks.MANUAL)) {
            return;
        }
        Directive.State state = switch (leg.getState()) {
            case ANSWERED -> Directive.State.CONNECT;
            case HELD -> Directive.State.HOLD;
            case CREATED, RINGING, UNRECOGNIZED -> Directive.State.RING;
        };
        WireWriter output = beginDirective(call, leg, legId, state);
        output.writeBoolean(Directive.MUTED_FIELD_NUMBER, leg.isMuted());
        output.writeBoolean(
                Directive.RECORDING_FIELD_NUMBER,
                call.hasRecording() && !call.getRecording().getPaused());
        // Only a call that release 0.1.0 stored can exceed this limit. Its later playbacks follow as earlier ones
        // finish.
        int remainingBytes =
                CallLimits.MAX_DIRECTIVE_PLAYBACK_BYTES / call.getLegs().size();
        for (WirePlayback playback : call.getPlaybacks()) {
            remainingBytes -= playback.isForWholeCall() ? playback.getSizeBytes() : 0;
            if (playback.isForWholeCall() ? remainingBytes >= 0 : playback.isAudible(legId)) {
                writePlayback(output, playback);
            }
        }
        output.writeBoolean(Directive.MASK_DIGITS_FIELD_NUMBER, leg.isMasked());
        output.copyField(Directive.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER, leg, Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER);
        output.copyField(Directive.ROLE_FIELD_NUMBER, leg, Leg.ROLE_FIELD_NUMBER);
        output.copyField(Directive.SENT_DIGIT_COUNT_FIELD_NUMBER, leg, Leg.SENT_DIGIT_COUNT_FIELD_NUMBER);
        output.copyField(Directive.SENT_DIGITS_FIELD_NUMBER, leg, Leg.SENT_DIGITS_FIELD_NUMBER);
        if (leg.getLastSignalSequence() == 0) {
            output.copyField(Directive.CREATED_AT_MICROS_FIELD_NUMBER, leg, Leg.CREATED_AT_MICROS_FIELD_NUMBER);
        }
        directives.add(new LegDirective(
                trunk,
                legId,
                call.getNumber(),
                call.getDirectiveVersion(),
                /* release= */ false,
                output.toByteString()));
    }

    private static void writePlayback(WireWriter output, WirePlayback playback) {
        int start = output.beginMessage(Directive.PLAYBACKS_FIELD_NUMBER);
        output.copyField(Directive.Playback.PLAYBACK_ID_FIELD_NUMBER, playback, Playback.PLAYBACK_ID_FIELD_NUMBER);
        output.copyField(Directive.Playback.MEDIA_FIELD_NUMBER, playback, Playback.MEDIA_FIELD_NUMBER);
        output.copyField(Directive.Playback.TEXT_FIELD_NUMBER, playback, Playback.TEXT_FIELD_NUMBER);
        output.endContent(start);
    }

    private static void collectRelease(WireCall call, WireEvent event, List<LegDirective> directives) {
        WireMessage bill = event.getMessage(Event.BILL_FIELD_NUMBER, Bill.ESTIMATED_FIELD_NUMBER);
        WireMessage leg = bill.getMessage(Bill.LEG_FIELD_NUMBER, WireLeg.LAST_FIELD);
        String trunk = leg.getString(Leg.TRUNK_FIELD_NUMBER);
        if (trunk.equals(Trunks.MANUAL)) {
            return;
        }
        WireWriter output = beginDirective(call, leg, event.getLegId(), Directive.State.RELEASE);
        output.copyField(Directive.CAUSE_FIELD_NUMBER, bill, Bill.CAUSE_FIELD_NUMBER);
        output.writeVarint(
                Directive.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER,
                Math.max(leg.getLong(Leg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER), event.getSignalSequence()));
        directives.add(new LegDirective(
                trunk,
                event.getLegId(),
                call.getNumber(),
                call.getDirectiveVersion(),
                /* release= */ true,
                output.toByteString()));
    }

    private static WireWriter beginDirective(WireCall call, WireMessage leg, String legId, Directive.State state) {
        var output = new WireWriter(USUAL_DIRECTIVE_BYTES);
        output.writeString(Directive.LEG_ID_FIELD_NUMBER, legId);
        output.writeVarint(Directive.VERSION_FIELD_NUMBER, call.getDirectiveVersion());
        output.copyField(Directive.CALL_ID_FIELD_NUMBER, call, CallState.CALL_ID_FIELD_NUMBER);
        output.writeVarint(Directive.STATE_FIELD_NUMBER, state.getNumber());
        output.copyField(Directive.INBOUND_FIELD_NUMBER, leg, Leg.INBOUND_FIELD_NUMBER);
        output.copyField(Directive.FROM_FIELD_NUMBER, leg, Leg.FROM_FIELD_NUMBER);
        output.copyField(Directive.TO_FIELD_NUMBER, leg, Leg.TO_FIELD_NUMBER);
        output.copyField(Directive.AGENT_ID_FIELD_NUMBER, leg, Leg.AGENT_ID_FIELD_NUMBER);
        return output;
    }
}
