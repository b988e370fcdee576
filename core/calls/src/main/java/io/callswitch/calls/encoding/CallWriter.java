package io.callswitch.calls.encoding;

import io.callswitch.calls.Successor;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes a new {@link CallState} from values and from parts of other calls. The caller uses its methods in their order here. */
public final class CallWriter {
    private static final int USUAL_ENDED_BYTES = 96;

    private final WireWriter output;

    public CallWriter(int capacityBytes) {
        output = new WireWriter(capacityBytes);
    }

    /** Returns the state of the new call {@code call} after its first event. */
    public static WireCall copyWithFirstSequence(WireCall call) {
        var writer = new CallWriter(call.getSizeBytes() + WireWriter.MAX_VARINT_BYTES)
                .copyCallId(call)
                .setSequence(1);
        writer.output.copyFields(call, CallState.SEQUENCE_FIELD_NUMBER + 1, WireCall.LAST_FIELD);
        return writer.toCall(call.getNumber());
    }

    /** Keeps only what late commands, signals and reads need. A call with no successor has ended. */
    public static WireCall encodeClosedCall(WireCall call, long sequence, long timeMicros, List<Successor> successors) {
        var writer = new CallWriter(successors.isEmpty() ? USUAL_ENDED_BYTES : 2 * USUAL_ENDED_BYTES)
                .copyCallId(call)
                .setSequence(sequence);
        WireWriter output = writer.output;
        output.writeVarint(
                CallState.STATUS_FIELD_NUMBER,
                successors.isEmpty() ? CallState.Status.ENDED_VALUE : CallState.Status.SUPERSEDED_VALUE);
        output.copyFields(call, CallState.INTERACTION_ID_FIELD_NUMBER, CallState.DIRECTIVE_VERSION_BASE_FIELD_NUMBER);
        output.writeFixed64(CallState.CLOSED_AT_MICROS_FIELD_NUMBER, timeMicros);
        for (Successor successor : successors) {
            int start = output.beginMessage(CallState.SUCCESSORS_FIELD_NUMBER);
            output.writeString(CallState.Successor.CALL_ID_FIELD_NUMBER, successor.callId());
            for (String legId : successor.legIds()) {
                output.writeString(CallState.Successor.LEG_IDS_FIELD_NUMBER, legId);
            }
            output.endContent(start);
        }
        output.copyField(call, CallState.RELEASED_LEGS_FIELD_NUMBER);
        output.copyField(call, CallState.TENANT_FIELD_NUMBER);
        return writer.toCall(call.getNumber());
    }

    public CallWriter setCallId(String callId) {
        output.writeString(CallState.CALL_ID_FIELD_NUMBER, callId);
        return this;
    }

    public CallWriter setInteractionId(String interactionId) {
        output.writeString(CallState.INTERACTION_ID_FIELD_NUMBER, interactionId);
        return this;
    }

    public CallWriter setConferenceId(String conferenceId) {
        output.writeString(CallState.CONFERENCE_ID_FIELD_NUMBER, conferenceId);
        return this;
    }

    public CallWriter setCreatedLegCount(int legCount) {
        output.writeVarint(CallState.CREATED_LEG_COUNT_FIELD_NUMBER, legCount);
        return this;
    }

    public CallWriter setDirectiveVersionBase(long version) {
        output.writeVarint(CallState.DIRECTIVE_VERSION_BASE_FIELD_NUMBER, version);
        return this;
    }

    public CallWriter addLeg(LegDraft leg) {
        leg.writeField(output, CallState.LEGS_FIELD_NUMBER);
        return this;
    }

    public CallWriter copyLegs(WireCall source) {
        output.copyField(source, CallState.LEGS_FIELD_NUMBER);
        return this;
    }

    public CallWriter addAttribute(Attribute attribute) {
        writeAttribute(output, CallState.ATTRIBUTES_FIELD_NUMBER, attribute);
        return this;
    }

    public CallWriter copyAttributes(WireCall source) {
        output.copyField(source, CallState.ATTRIBUTES_FIELD_NUMBER);
        return this;
    }

    public CallWriter setAddresses(String from, String to) {
        output.writeString(CallState.FROM_FIELD_NUMBER, from);
        output.writeString(CallState.TO_FIELD_NUMBER, to);
        return this;
    }

    public CallWriter setQueue(String queue) {
        output.writeString(CallState.QUEUE_FIELD_NUMBER, queue);
        return this;
    }

    public CallWriter setQueueStay(QueueStay stay) {
        output.writeMessage(CallState.QUEUE_STAY_FIELD_NUMBER, stay);
        return this;
    }

    public CallWriter copyRecording(WireCall source) {
        output.copyField(source, CallState.RECORDING_FIELD_NUMBER);
        return this;
    }

    public CallWriter copyPlaybacks(WireCall source) {
        output.copyField(source, CallState.PLAYBACKS_FIELD_NUMBER);
        return this;
    }

    public CallWriter setEndDeadlineMicros(long deadlineMicros) {
        output.writeFixed64(CallState.END_DEADLINE_MICROS_FIELD_NUMBER, deadlineMicros);
        return this;
    }

    public CallWriter setReleasePolicy(CallState.ReleasePolicy policy) {
        output.writeVarint(CallState.RELEASE_POLICY_FIELD_NUMBER, policy.getNumber());
        return this;
    }

    public CallWriter setCaller(String caller) {
        output.writeString(CallState.CALLER_FIELD_NUMBER, caller);
        return this;
    }

    public CallWriter setFromCustomer(boolean fromCustomer) {
        output.writeBoolean(CallState.FROM_CUSTOMER_FIELD_NUMBER, fromCustomer);
        return this;
    }

    public CallWriter setSupervised(boolean supervised) {
        output.writeBoolean(CallState.SUPERVISED_FIELD_NUMBER, supervised);
        return this;
    }

    public CallWriter setConnectedThroughMicros(long timeMicros) {
        output.writeFixed64(CallState.CONNECTED_THROUGH_MICROS_FIELD_NUMBER, timeMicros);
        return this;
    }

    /** Sets {@code fallback}, unless it is null, with a timeout that starts at {@code nowMicros}. */
    public CallWriter setFallback(@Nullable Fallback fallback, long nowMicros) {
        if (fallback != null) {
            output.writeMessage(CallState.FALLBACK_FIELD_NUMBER, fallback);
            output.writeFixed64(
                    CallState.FALLBACK_DEADLINE_MICROS_FIELD_NUMBER,
                    Fallbacks.computeDeadlineMicros(fallback.getAfterMs(), nowMicros));
        }
        return this;
    }

    public CallWriter setTenant(String tenant) {
        output.writeString(CallState.TENANT_FIELD_NUMBER, tenant);
        return this;
    }

    public WireCall toCall(long number) {
        return new WireCall(output.wrapMessage(0, WireCall.LAST_FIELD), number);
    }

    static void writeAttribute(WireWriter output, int field, Attribute attribute) {
        int start = output.beginMessage(field);
        output.writeString(Attribute.KEY_FIELD_NUMBER, attribute.getKey());
        output.writeString(Attribute.VALUE_JSON_FIELD_NUMBER, attribute.getValueJson());
        output.endContent(start);
    }

    private CallWriter copyCallId(WireCall source) {
        output.copyField(source, CallState.CALL_ID_FIELD_NUMBER);
        return this;
    }

    private CallWriter setSequence(long sequence) {
        output.writeVarint(CallState.SEQUENCE_FIELD_NUMBER, sequence);
        return this;
    }
}
