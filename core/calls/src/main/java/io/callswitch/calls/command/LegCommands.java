package io.callswitch.calls.command;

import static io.callswitch.calls.encoding.EventDraft.createLegEvent;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.CallSize;
import io.callswitch.calls.Calls;
import io.callswitch.calls.TransitionBuilder;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.CallWriter;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.encoding.LegDraft;
import io.callswitch.calls.join.Customers;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** The commands that create a leg or change its state. */
public final class LegCommands {
    private static final int DEFAULT_RING_TIMEOUT_MILLIS = 120_000;
    private static final int USUAL_NEW_CALL_BYTES = 224;

    private LegCommands() {}

    public static void createCall(TransitionBuilder transition, String tenant, Command command) {
        long nowMicros = transition.getNowMicros();
        String callId = transition.allocateCallId();
        LegDraft leg =
                createLeg(CallIds.formatLegId(callId, 1), command, "", Trunks.SIMULATOR, transition.getContext());
        CallWriter call = new CallWriter(USUAL_NEW_CALL_BYTES)
                .setCallId(callId)
                .setInteractionId(
                        command.getInteractionId().isEmpty() ? "i" + callId.substring(1) : command.getInteractionId())
                .setCreatedLegCount(1)
                .addLeg(leg);
        for (Attribute attribute : command.getAttributesList()) {
            if (!attribute.getValueJson().isEmpty()) {
                call.addAttribute(attribute);
            }
        }
        call.setAddresses(command.getFrom(), command.getTo())
                .setQueue(command.getQueue())
                .setEndDeadlineMicros(computeDeadline(nowMicros, command.getMaxDurationMs()))
                .setFromCustomer(leg.isInbound() && command.getAgentId().isEmpty())
                .setFallback(command.hasFallback() ? command.getFallback() : null, nowMicros)
                .setTenant(tenant);
        var event = createLegEvent(EventType.CALL_CREATED, leg.legId())
                .setReason(leg.isInbound() ? Reason.INCOMING : Reason.ORIGINATE);
        transition
                .editCall(call.toCall(CallIds.parseCallNumber(callId)))
                .emitResult(command, event)
                .setLegId(leg.legId());
    }

    public static void dialLeg(CallEditor editor, Command command) {
        WireCall call = editor.getCall();
        requireLegCount(call.getLegs().size() + 1);
        boolean dialsAgent = !command.getAgentId().isEmpty();
        String caller = Customers.selectCallerAfterDial(call, command);
        // An agent who dials a further customer must not present the previous customer's number.
        boolean customerDeparted = Customers.isFromDepartedCustomer(call);
        boolean presentsCaller =
                (dialsAgent || call.getLegs().getFirst().getPhoneNumber().equals(caller))
                        && !(customerDeparted && caller.equals(call.getFrom()))
                        && !(Customers.hasCallerDeparted(call) && caller.equals(call.getCaller()));
        LegDraft leg = createLeg(
                CallIds.formatLegId(call.getCallId(), call.getCreatedLegCount() + 1),
                command,
                presentsCaller ? caller : Customers.selectDefaultFrom(call),
                call.getLegs().getFirst().getTrunk(),
                editor.getContext());
        boolean newAgent = editor.addAgent(command.getAgentId());
        editor.emitResult(
                        command,
                        createLegEvent(EventType.LEG_CREATED, leg.legId())
                                .setPayload(EventPayload.ofNewLeg(leg, caller, call))
                                .setNeedsContext(newAgent || customerDeparted))
                .setLegId(leg.legId());
        CallSize.requireWithinLimits(editor.getCall());
    }

    /** Returns a new leg for the destination in {@code command}. */
    public static LegDraft createLeg(
            String legId, Command command, String defaultFrom, String defaultTrunk, CallContext context) {
        long nowMicros = context.getNowMicros();
        boolean inbound = command.getType() == Command.Type.INCOMING;
        String trunk = command.getTrunk().isEmpty() ? defaultTrunk : command.getTrunk();
        int ringTimeoutMillis = command.getRingTimeoutMs();
        if (ringTimeoutMillis == 0 && !inbound && !trunk.equals(Trunks.MANUAL)) {
            ringTimeoutMillis = DEFAULT_RING_TIMEOUT_MILLIS;
        }
        return new LegDraft(
                legId,
                command,
                trunk,
                trunk.equals(Trunks.MANUAL)
                        ? InstanceKey.OLDEST
                        : context.selectInstance(trunk, command.getTrunkInstanceId()),
                command.getFrom().isEmpty() ? defaultFrom : command.getFrom(),
                nowMicros,
                computeDeadline(nowMicros, ringTimeoutMillis));
    }

    public static void requireLegCount(int legCount) {
        if (legCount > CallLimits.MAX_LEG_COUNT) {
            throw Calls.createInvalidState(
                    "The call would have " + legCount + " legs, and the limit is " + CallLimits.MAX_LEG_COUNT + ".");
        }
    }

    public static void answerLeg(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.isAnswered()) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " is already answered.");
        }
        editor.emitResult(command, createAnsweredEvent(editor.getCall(), leg, editor.getNowMicros()));
    }

    public static EventDraft createAnsweredEvent(WireCall call, WireLeg leg, long timeMicros) {
        EventDraft event = createLegEvent(EventType.LEG_ANSWERED, leg.getLegId());
        return leg.isParty() ? QueueStays.endWait(call, leg, event, timeMicros) : event;
    }

    public static void holdLeg(CallEditor editor, Command command) {
        changeState(editor, command, Leg.State.ANSWERED, EventType.LEG_HELD);
    }

    public static void unholdLeg(CallEditor editor, Command command) {
        changeState(editor, command, Leg.State.HELD, EventType.LEG_UNHELD);
    }

    public static void setMuted(CallEditor editor, Command command, boolean muted) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.isMuted() == muted) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + (muted ? " is already muted." : " is not muted."));
        }
        editor.emitResult(command, createLegEvent(muted ? EventType.LEG_MUTED : EventType.LEG_UNMUTED, leg.getLegId()));
    }

    /** Releases nobody, because only a departure does. */
    public static void updateLeg(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        editor.emitResult(
                command, createLegEvent(EventType.LEG_UPDATED, leg.getLegId()).setKeepsAlone(command.getKeepAlone()));
    }

    public static void setRole(CallEditor editor, Command command) {
        WireLeg leg = requireConferenceLeg(editor.getCall(), command.getLegId());
        if (leg.getRole() == command.getRole()) {
            throw Calls.createInvalidState(
                    "Leg " + leg.getLegId() + " already has the role " + formatName(leg.getRole()) + ".");
        }
        EventDraft event = createLegEvent(EventType.LEG_ROLE_CHANGED, leg.getLegId())
                .setPayload(EventPayload.ofRole(command.getRole()));
        boolean becomesAudible = leg.isAnswered() && !leg.isParty() && WireLeg.isPartyRole(command.getRole());
        editor.emitResult(
                command,
                becomesAudible ? QueueStays.endWait(editor.getCall(), leg, event, editor.getNowMicros()) : event);
    }

    public static WireLeg requireConferenceLeg(WireCall call, String legId) {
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
        editor.emitResult(
                command, createLegEvent(type, leg.getLegId()).setRecordsHoldVersion(editor.canWriteFormat4()));
    }

    private static long computeDeadline(long nowMicros, int timeoutMillis) {
        return timeoutMillis == 0 ? 0 : nowMicros + TimeUnit.MILLISECONDS.toMicros(timeoutMillis);
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
