package io.callswitch.calls;

import static io.callswitch.calls.EventDraft.createLegEvent;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.NewLeg;
import io.callswitch.protocol.wire.WireWriter;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** The commands that create a leg or change its state. */
final class LegCommands {
    private static final int DEFAULT_RING_TIMEOUT_MILLIS = 120_000;

    private LegCommands() {}

    static void createCall(TransitionBuilder transition, Command command) {
        long nowMicros = transition.getNowMicros();
        CallState.Builder call = CallState.newBuilder().setCallId(transition.allocateCallId());
        Leg leg = createLeg(CallIds.formatLegId(call.getCallId(), 1), command, "", Trunks.SIMULATOR, nowMicros);
        call.setInteractionId(
                        command.getInteractionId().isEmpty()
                                ? "i" + call.getCallId().substring(1)
                                : command.getInteractionId())
                .addLegs(leg)
                .setCreatedLegCount(1)
                .setFrom(command.getFrom())
                .setTo(command.getTo())
                .setQueue(command.getQueue())
                .setEndDeadlineMicros(computeDeadline(nowMicros, command.getMaxDurationMs()));
        for (Attribute attribute : command.getAttributesList()) {
            if (!attribute.getValueJson().isEmpty()) {
                call.addAttributes(attribute);
            }
        }
        var event = createLegEvent(EventType.CALL_CREATED, leg.getLegId())
                .setReason(leg.getInbound() ? Reason.INCOMING : Reason.ORIGINATE);
        transition
                .editCall(WireCall.encodeState(call.build()))
                .emitResult(command, event)
                .setLegId(leg.getLegId());
    }

    static void dialLeg(CallEditor editor, Command command) {
        WireCall call = editor.getCall();
        requireLegCount(call.getLegs().size() + 1);
        boolean dialsAgent = !command.getAgentId().isEmpty();
        String caller = dialsAgent ? Customers.selectNumber(call.getLegs(), call.getCaller()) : call.getCaller();
        // An agent who dials a further customer must not present the previous customer's number.
        boolean presentsCaller =
                dialsAgent || call.getLegs().getFirst().getPhoneNumber().equals(caller);
        Leg leg = createLeg(
                CallIds.formatLegId(call.getCallId(), call.getCreatedLegCount() + 1),
                command,
                presentsCaller ? caller : call.getFrom(),
                call.getLegs().getFirst().getTrunk(),
                editor.getNowMicros());
        var newLeg = new WireWriter(leg.getSerializedSize());
        newLeg.writeMessage(NewLeg.LEG_FIELD_NUMBER, leg);
        newLeg.writeString(NewLeg.CALLER_FIELD_NUMBER, caller);
        newLeg.copyField(NewLeg.ATTRIBUTES_FIELD_NUMBER, call, CallState.ATTRIBUTES_FIELD_NUMBER);
        boolean newAgent = editor.addAgent(leg.getAgentId());
        editor.emitResult(
                        command,
                        createLegEvent(EventType.LEG_CREATED, leg.getLegId())
                                .setPayload(Event.NEW_LEG_FIELD_NUMBER, newLeg.toByteString())
                                .setNeedsContext(newAgent))
                .setLegId(leg.getLegId());
        CallSize.requireWithinLimits(editor.getCall());
    }

    /** Returns a new leg for the destination in {@code command}. */
    static Leg createLeg(String legId, Command command, String defaultFrom, String defaultTrunk, long nowMicros) {
        boolean inbound = command.getType() == Command.Type.INCOMING;
        String trunk = command.getTrunk().isEmpty() ? defaultTrunk : command.getTrunk();
        int ringTimeoutMillis = command.getRingTimeoutMs();
        if (ringTimeoutMillis == 0 && !inbound && !trunk.equals(Trunks.MANUAL)) {
            ringTimeoutMillis = DEFAULT_RING_TIMEOUT_MILLIS;
        }
        return Leg.newBuilder()
                .setLegId(legId)
                .setTrunk(trunk)
                .setInbound(inbound)
                .setFrom(command.getFrom().isEmpty() ? defaultFrom : command.getFrom())
                .setTo(command.getTo())
                .setAgentId(command.getAgentId())
                .setDialed(command.getType() == Command.Type.DIAL)
                .setKeepAlone(command.getKeepAlone())
                .setCreatedAtMicros(nowMicros)
                .setRingDeadlineMicros(computeDeadline(nowMicros, ringTimeoutMillis))
                .build();
    }

    static void requireLegCount(int legCount) {
        if (legCount > CallLimits.MAX_LEG_COUNT) {
            throw Calls.createInvalidState(
                    "The call would have " + legCount + " legs, and the limit is " + CallLimits.MAX_LEG_COUNT + ".");
        }
    }

    static void answerLeg(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.isAnswered()) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " is already answered.");
        }
        editor.emitResult(command, createAnsweredEvent(editor.getCall(), leg, editor.getNowMicros()));
    }

    static EventDraft createAnsweredEvent(WireCall call, WireLeg leg, long timeMicros) {
        EventDraft event = createLegEvent(EventType.LEG_ANSWERED, leg.getLegId());
        return leg.isParty() ? QueueStays.endWait(call, leg, event, timeMicros) : event;
    }

    static void holdLeg(CallEditor editor, Command command) {
        changeState(editor, command, Leg.State.ANSWERED, EventType.LEG_HELD);
    }

    static void unholdLeg(CallEditor editor, Command command) {
        changeState(editor, command, Leg.State.HELD, EventType.LEG_UNHELD);
    }

    static void setMuted(CallEditor editor, Command command, boolean muted) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.isMuted() == muted) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + (muted ? " is already muted." : " is not muted."));
        }
        editor.emitResult(command, createLegEvent(muted ? EventType.LEG_MUTED : EventType.LEG_UNMUTED, leg.getLegId()));
    }

    static void setRole(CallEditor editor, Command command) {
        WireLeg leg = requireConferenceLeg(editor.getCall(), command.getLegId());
        if (leg.getRole() == command.getRole()) {
            throw Calls.createInvalidState(
                    "Leg " + leg.getLegId() + " already has the role " + formatName(leg.getRole()) + ".");
        }
        EventDraft event =
                createLegEvent(EventType.LEG_ROLE_CHANGED, leg.getLegId()).setRole(command.getRole());
        boolean becomesAudible = leg.isAnswered() && !leg.isParty() && WireLeg.isPartyRole(command.getRole());
        editor.emitResult(
                command,
                becomesAudible ? QueueStays.endWait(editor.getCall(), leg, event, editor.getNowMicros()) : event);
    }

    static WireLeg requireConferenceLeg(WireCall call, String legId) {
        if (call.getConferenceId().isEmpty()) {
            throw Calls.createInvalidState("Call " + call.getCallId() + " is not a conference.");
        }
        return Calls.requireLeg(call, legId);
    }

    private static void changeState(CallEditor editor, Command command, Leg.State expectedState, EventType type) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.getState() != expectedState) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " is in state " + formatName(leg.getState())
                    + ", and " + formatName(command.getType()) + " requires " + formatName(expectedState) + ".");
        }
        editor.emitResult(command, createLegEvent(type, leg.getLegId()));
    }

    private static long computeDeadline(long nowMicros, int timeoutMillis) {
        return timeoutMillis == 0 ? 0 : nowMicros + TimeUnit.MILLISECONDS.toMicros(timeoutMillis);
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
