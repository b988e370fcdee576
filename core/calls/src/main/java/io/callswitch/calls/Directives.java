package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.calls.encoding.DirectiveWriter;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.EventType;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Derives directives from call state. A version is the call's version base plus its sequence, so it rises for each leg
 * through joins and splits with no counter in the leg. Legs on the manual trunk have no directives.
 */
public final class Directives {
    private static final Set<EventType> PEER_EVENT_TYPES = EnumSet.of(
            EventType.LEG_CREATED,
            EventType.LEG_ANSWERED,
            EventType.LEG_HELD,
            EventType.LEG_UNHELD,
            EventType.LEG_MUTED,
            EventType.LEG_UNMUTED,
            EventType.LEG_ROLE_CHANGED,
            EventType.LEG_MEDIA_CHANGED,
            EventType.LEG_HANGUP);

    private Directives() {}

    /** Adds the current directive of each live leg to {@code directives}, as a new owner or a reconnected trunk needs. */
    public static void collectAll(WireCall call, List<LegDirective> directives) {
        for (WireLeg leg : call.getLegs()) {
            collectLeg(call, leg, leg.getLegId(), directives);
        }
    }

    /** Returns the directives of {@link #collectAll} without their content. */
    public static List<LegDirective> listUnencoded(WireCall call) {
        var directives = new ArrayList<LegDirective>();
        for (WireLeg leg : call.getLegs()) {
            if (!leg.hasTrunk(Trunks.MANUAL)) {
                directives.add(new LegDirective(
                        leg.getInstance(),
                        leg.getEpoch(),
                        leg.getLegId(),
                        call.getNumber(),
                        call.getDirectiveVersion(),
                        /* release= */ false,
                        ByteString.EMPTY));
            }
        }
        return directives;
    }

    /** The same as {@link #collectAll} for one leg, if {@code call} has it. */
    public static void collectOne(WireCall call, String legId, List<LegDirective> directives) {
        WireLeg leg = call.findLeg(legId);
        if (leg != null) {
            collectLeg(call, leg, legId, directives);
        }
    }

    /** Returns whether the directive of {@code legId} could make a phone ring after the deadline at which its leg ends. An adopter dials nothing. */
    public static boolean isExpiredDial(WireCall call, String legId, long nowMicros) {
        WireLeg leg = call.findLeg(legId);
        return leg != null
                && leg.isUnansweredTarget()
                && leg.getEpoch() == 0
                && leg.getLastSignalSequence() == 0
                && CallEngine.isDue(
                        Calls.selectEarlierDeadline(leg.getRingDeadlineMicros(), call.getEndDeadlineMicros()),
                        nowMicros);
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
    static void collectChanges(
            WireCall previousCall, WireCall call, List<WireEvent> events, List<LegDirective> directives) {
        boolean peersChanged =
                mayChangePeers(events) && (Peers.hasEndpointDetails(call) || Peers.hasEndpointDetails(previousCall));
        boolean allLegsChanged = peersChanged;
        for (int index = 0; index < events.size(); index++) {
            WireEvent event = events.get(index);
            if (changesAllLegs(event)) {
                allLegsChanged = true;
            } else if (event.getType() == EventType.LEG_HANGUP) {
                collectRelease(previousCall, call, event, directives);
            } else if (!peersChanged) {
                collectLegChange(call, event, directives);
            }
        }
        if (allLegsChanged) {
            collectAll(call, directives);
        }
    }

    private static boolean mayChangePeers(List<WireEvent> events) {
        for (int index = 0; index < events.size(); index++) {
            if (PEER_EVENT_TYPES.contains(events.get(index).getType())) {
                return true;
            }
        }
        return false;
    }

    private static boolean changesAllLegs(WireEvent event) {
        return switch (event.getType()) {
            case CALL_CREATED, CALL_JOINED, RECORDING_STARTED, RECORDING_PAUSED, RECORDING_RESUMED, RECORDING_STOPPED ->
                true;
            case PLAYBACK_STARTED, PLAYBACK_FINISHED -> event.getPlayback().isForWholeCall();
            default -> false;
        };
    }

    private static void collectLegChange(WireCall call, WireEvent event, List<LegDirective> directives) {
        switch (event.getType()) {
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
                    GATHER_STARTED,
                    GATHER_FINISHED,
                    MASKING_STOPPED -> collectOne(call, event.getLegId(), directives);
            default -> {}
        }
    }

    private static void collectLeg(WireCall call, WireLeg leg, String legId, List<LegDirective> directives) {
        InstanceKey instance = leg.getInstance();
        if (instance.trunk().equals(Trunks.MANUAL)) {
            return;
        }
        Directive.State state = switch (leg.getState()) {
            case ANSWERED -> Directive.State.CONNECT;
            case HELD -> Directive.State.HOLD;
            case CREATED, RINGING, UNRECOGNIZED -> Directive.State.RING;
        };
        boolean recording = call.hasRecording() && !call.getRecording().getPaused();
        ByteString encoded = DirectiveWriter.encodeDirective(
                call, leg, state, recording, selectPlaybacks(call, legId), Peers.findPeer(call, legId));
        directives.add(new LegDirective(
                instance,
                leg.getEpoch(),
                legId,
                call.getNumber(),
                call.getDirectiveVersion(),
                /* release= */ false,
                encoded));
    }

    private static List<WirePlayback> selectPlaybacks(WireCall call, String legId) {
        var audible = new ArrayList<WirePlayback>(0);
        // Only a call that release 0.1.0 stored can exceed this limit. Its later playbacks follow as others finish.
        int remainingBytes =
                CallLimits.MAX_DIRECTIVE_PLAYBACK_BYTES / call.getLegs().size();
        for (WirePlayback playback : call.getPlaybacks()) {
            remainingBytes -= playback.isForWholeCall() ? playback.getSizeBytes() : 0;
            if (playback.isForWholeCall() ? remainingBytes >= 0 : playback.isAudible(legId)) {
                audible.add(playback);
            }
        }
        return audible;
    }

    private static void collectRelease(
            WireCall previousCall, WireCall call, WireEvent event, List<LegDirective> directives) {
        WireLeg leg = Calls.requireLeg(previousCall, event.getLegId());
        InstanceKey instance = leg.getInstance();
        if (!instance.trunk().equals(Trunks.MANUAL) && instance.id() != InstanceKey.UNASSIGNED) {
            long epoch = leg.getEpoch();
            ByteString encoded = DirectiveWriter.encodeRelease(call, event.getBilledLeg(), epoch, event);
            directives.add(new LegDirective(
                    instance,
                    epoch,
                    event.getLegId(),
                    call.getNumber(),
                    call.getDirectiveVersion(),
                    /* release= */ true,
                    encoded));
        }
    }
}
