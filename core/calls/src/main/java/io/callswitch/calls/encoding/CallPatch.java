package io.callswitch.calls.encoding;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.WirePlayback;
import io.callswitch.calls.join.Customers;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.NewLeg;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.ReleasedLeg;
import io.callswitch.protocol.wire.WireEditor;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Changes the fields of a copy of an encoded call. A method that takes an event copies the new value from its payload. */
public final class CallPatch {
    private final WireCall call;
    private final WireEditor editor;

    /** Appends each edit to {@code patch}. */
    public CallPatch(WireCall call, WireWriter patch) {
        this.call = call;
        this.editor = new WireEditor(call, patch);
    }

    public void setSequence(long sequence) {
        editor.setVarint(CallState.SEQUENCE_FIELD_NUMBER, sequence);
    }

    public void mergeAttributes(WireEvent event) {
        mergeChanges(
                event.getMessage(Event.ATTRIBUTE_CHANGES_FIELD_NUMBER, AttributeChanges.ATTRIBUTES_FIELD_NUMBER),
                AttributeChanges.ATTRIBUTES_FIELD_NUMBER);
    }

    public void mergeAttributes(WireCall source) {
        mergeChanges(source, CallState.ATTRIBUTES_FIELD_NUMBER);
    }

    /** Also sets the call's queue. */
    public void startQueueStay(WireEvent event) {
        editor.setField(
                CallState.QUEUE_FIELD_NUMBER,
                event.getMessage(Event.QUEUE_STAY_FIELD_NUMBER, QueueStay.QUEUE_FIELD_NUMBER),
                QueueStay.QUEUE_FIELD_NUMBER);
        editor.setField(CallState.QUEUE_STAY_FIELD_NUMBER, event, Event.QUEUE_STAY_FIELD_NUMBER);
    }

    public void setQueueStay(QueueStay stay) {
        editor.setMessage(CallState.QUEUE_STAY_FIELD_NUMBER, stay);
    }

    public void recordDeparture(WireLeg leg, long timeMicros) {
        int field = leg.isAnswered()
                ? CallState.CONNECTED_THROUGH_MICROS_FIELD_NUMBER
                : CallState.RINGING_THROUGH_MICROS_FIELD_NUMBER;
        advanceTime(field, timeMicros);
    }

    /** Keeps a delayed hangup from releasing any leg before {@code timeMicros}. */
    public void advanceConnectedThrough(long timeMicros) {
        advanceTime(CallState.CONNECTED_THROUGH_MICROS_FIELD_NUMBER, timeMicros);
    }

    private void advanceTime(int field, long timeMicros) {
        if (timeMicros > call.getLong(field)) {
            editor.setFixed64(field, timeMicros);
        }
    }

    /** A {@code fallback} with no command removes the call's. */
    public void setFallback(Fallback fallback, long deadlineMicros) {
        if (fallback.getCommandsCount() == 0) {
            editor.clearField(CallState.FALLBACK_FIELD_NUMBER);
        } else {
            editor.setMessage(CallState.FALLBACK_FIELD_NUMBER, fallback);
        }
        setFallbackDeadline(fallback.getCommandsCount() == 0 ? 0 : deadlineMicros);
    }

    public void setFallbackDeadline(long deadlineMicros) {
        editor.setFixed64(CallState.FALLBACK_DEADLINE_MICROS_FIELD_NUMBER, deadlineMicros);
    }

    public void clearQueueStay() {
        editor.clearField(CallState.QUEUE_STAY_FIELD_NUMBER);
    }

    public void setRecording(WireEvent event) {
        editor.setField(CallState.RECORDING_FIELD_NUMBER, event, Event.RECORDING_FIELD_NUMBER);
    }

    public void clearRecording() {
        editor.clearField(CallState.RECORDING_FIELD_NUMBER);
    }

    public void addPlayback(WireEvent event) {
        editor.appendElement(CallState.PLAYBACKS_FIELD_NUMBER, event, Event.PLAYBACK_FIELD_NUMBER);
    }

    public void removePlayback(WirePlayback playback) {
        editor.removeElement(CallState.PLAYBACKS_FIELD_NUMBER, playback);
    }

    /** Also counts the leg, and takes the call's caller from it. */
    public void addLeg(WireEvent event) {
        WireMessage newLeg = event.getMessage(Event.NEW_LEG_FIELD_NUMBER, NewLeg.ATTRIBUTES_FIELD_NUMBER);
        editor.setVarint(CallState.CREATED_LEG_COUNT_FIELD_NUMBER, call.getCreatedLegCount() + 1);
        editor.appendElement(CallState.LEGS_FIELD_NUMBER, newLeg, NewLeg.LEG_FIELD_NUMBER);
        boolean customerDeparted = Customers.isFromDepartedCustomer(call);
        if (customerDeparted) {
            var legs = new ArrayList<>(call.getLegs());
            legs.add(new WireLeg(newLeg.getMessage(NewLeg.LEG_FIELD_NUMBER, WireLeg.LAST_FIELD)));
            copyAddressesIfCustomer(Customers.selectLeg(legs));
        }
        if (customerDeparted || !newLeg.getString(NewLeg.CALLER_FIELD_NUMBER).equals(call.getCaller())) {
            editor.setField(CallState.CALLER_FIELD_NUMBER, newLeg, NewLeg.CALLER_FIELD_NUMBER);
        }
    }

    public void removeLeg(WireLeg leg) {
        editor.removeElement(CallState.LEGS_FIELD_NUMBER, leg);
    }

    public void addReleasedLeg(ReleasedLeg leg) {
        WireMessage source = WireMessage.wrapContent(
                CallState.newBuilder().addReleasedLegs(leg).build().toByteString(), WireCall.LAST_FIELD);
        editor.appendElement(CallState.RELEASED_LEGS_FIELD_NUMBER, source, CallState.RELEASED_LEGS_FIELD_NUMBER);
    }

    public void removeReleasedLeg(WireMessage leg) {
        editor.removeElement(CallState.RELEASED_LEGS_FIELD_NUMBER, leg);
    }

    public void addEndedInheritedLeg(WireLeg leg) {
        editor.appendElement(CallState.ENDED_INHERITED_LEG_IDS_FIELD_NUMBER, leg, Leg.LEG_ID_FIELD_NUMBER);
    }

    /** The caller ends the result with {@link LegPatch#finishLeg}. */
    public LegPatch editLeg(WireLeg leg) {
        return new LegPatch(leg, editor.editElement(CallState.LEGS_FIELD_NUMBER, leg));
    }

    /** This patch must not be used afterwards. */
    public WireCall toCall() {
        return new WireCall(editor.toMessage(), call.getNumber());
    }

    /** The {@code from} of an outbound leg may be the number of a departed customer, so the called number replaces it. */
    private void copyAddressesIfCustomer(WireLeg leg) {
        if (Customers.isCustomer(leg)) {
            if (leg.isInbound()) {
                editor.setField(CallState.FROM_FIELD_NUMBER, leg, Leg.FROM_FIELD_NUMBER);
            } else {
                editor.setField(CallState.FROM_FIELD_NUMBER, call, CallState.TO_FIELD_NUMBER);
            }
            editor.setField(CallState.TO_FIELD_NUMBER, leg, Leg.TO_FIELD_NUMBER);
            editor.setVarint(CallState.FROM_CUSTOMER_FIELD_NUMBER, leg.isInbound() ? 1 : 0);
        }
    }

    /** Both lists are sorted by key. A change with an empty value removes its key. */
    private void mergeChanges(WireMessage source, int sourceField) {
        List<WireMessage> attributes =
                call.listMessages(CallState.ATTRIBUTES_FIELD_NUMBER, Attribute.VALUE_JSON_FIELD_NUMBER);
        int index = 0;
        for (WireMessage change : source.listMessages(sourceField, Attribute.VALUE_JSON_FIELD_NUMBER)) {
            while (index < attributes.size() && compareKeys(attributes.get(index), change) < 0) {
                index++;
            }
            if (index < attributes.size() && compareKeys(attributes.get(index), change) == 0) {
                editor.removeElement(CallState.ATTRIBUTES_FIELD_NUMBER, attributes.get(index++));
            }
            if (change.hasField(Attribute.VALUE_JSON_FIELD_NUMBER)) {
                editor.insertElement(
                        CallState.ATTRIBUTES_FIELD_NUMBER,
                        index < attributes.size() ? attributes.get(index) : null,
                        change);
            }
        }
    }

    private static int compareKeys(WireMessage first, WireMessage second) {
        return first.compareStrings(Attribute.KEY_FIELD_NUMBER, second);
    }
}
