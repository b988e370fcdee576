package io.callswitch.calls;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;

/**
 * Derives directives from call state. A version is the call's version base plus its sequence, so it rises for each leg
 * through joins and splits with no counter in the leg. Legs on the manual trunk have no directives.
 */
public final class Directives {
    private Directives() {}

    /** Passes the current directive of each live leg to {@code sink}, as a new owner or a reconnected trunk needs. */
    public static void collectAll(CallState call, Sink sink) {
        for (int index = 0; index < call.getLegsCount(); index++) {
            collectLeg(call, call.getLegs(index), sink);
        }
    }

    /**
     * Passes the directives that {@code event} changed to {@code sink}. A leg that hung up is no longer in the state, so
     * the caller must keep its {@code RELEASE} until the trunk acknowledges it.
     *
     * @param call the state of the event's call after {@code event}, or after a later event
     */
    public static void collectChanges(CallState call, Event event, Sink sink) {
        switch (event.getType()) {
            case CALL_CREATED, CALL_JOINED, RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED, RECORDING_STOPPED ->
                collectAll(call, sink);
            case PLAYBACK_STARTED, PLAYBACK_FINISHED -> {
                if (event.getPlayback().getLegId().isEmpty()) {
                    collectAll(call, sink);
                } else {
                    collectEventLeg(call, event, sink);
                }
            }
            case GATHER_STARTED, GATHER_FINISHED -> {
                if (event.getGather().getSensitive()) {
                    collectEventLeg(call, event, sink);
                }
            }
            case LEG_CREATED, LEG_ANSWERED, LEG_HELD, LEG_UNHELD, LEG_MUTED, LEG_UNMUTED, LEG_ROLE_CHANGED, DTMF_SENT ->
                collectEventLeg(call, event, sink);
            case LEG_HANGUP -> collectRelease(call, event, sink);
            default -> {}
        }
    }

    public static long getVersion(CallState call) {
        return call.getDirectiveVersionBase() + call.getSequence();
    }

    private static void collectEventLeg(CallState call, Event event, Sink sink) {
        Leg leg = Calls.findLeg(call, event.getLegId());
        if (leg != null) {
            collectLeg(call, leg, sink);
        }
    }

    private static void collectLeg(CallState call, Leg leg, Sink sink) {
        if (leg.getTrunk().equals(Trunks.MANUAL)) {
            return;
        }
        Directive.State state = switch (leg.getState()) {
            case ANSWERED -> Directive.State.CONNECT;
            case HELD -> Directive.State.HOLD;
            case CREATED, RINGING, UNRECOGNIZED -> Directive.State.RING;
        };
        Directive.Builder directive = createDirective(call, leg)
                .setState(state)
                .setMuted(leg.getMuted())
                .setRole(leg.getRole())
                .setRecording(call.hasRecording() && !call.getRecording().getPaused())
                .setMaskDigits(leg.getGather().getSensitive())
                .setSentDigitCount(leg.getSentDigitCount())
                .setSentDigits(leg.getSentDigits());
        for (Playback playback : call.getPlaybacksList()) {
            if (Playbacks.isAudible(playback, leg.getLegId())) {
                directive.addPlaybacks(Directive.Playback.newBuilder()
                        .setPlaybackId(playback.getPlaybackId())
                        .setMedia(playback.getMedia())
                        .setText(playback.getText()));
            }
        }
        sink.addDirective(leg.getTrunk(), directive.build());
    }

    private static void collectRelease(CallState call, Event event, Sink sink) {
        Leg leg = event.getBill().getLeg();
        if (!leg.getTrunk().equals(Trunks.MANUAL)) {
            Directive release = createDirective(call, leg)
                    .setLegId(event.getLegId())
                    .setState(Directive.State.RELEASE)
                    .setCause(event.getBill().getCause())
                    .setLastSignalSequence(Math.max(leg.getLastSignalSequence(), event.getSignalSequence()))
                    .build();
            sink.addDirective(leg.getTrunk(), release);
        }
    }

    private static Directive.Builder createDirective(CallState call, Leg leg) {
        return Directive.newBuilder()
                .setLegId(leg.getLegId())
                .setVersion(getVersion(call))
                .setCallId(call.getCallId())
                .setInbound(leg.getInbound())
                .setFrom(leg.getFrom())
                .setTo(leg.getTo())
                .setAgentId(leg.getAgentId())
                .setLastSignalSequence(leg.getLastSignalSequence());
    }

    /** Receives directives with the name of their trunk. */
    public interface Sink {
        void addDirective(String trunk, Directive directive);
    }
}
