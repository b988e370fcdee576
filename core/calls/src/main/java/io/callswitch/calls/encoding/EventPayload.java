package io.callswitch.calls.encoding;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.WirePlayback;
import io.callswitch.calls.hangup.Hangups;
import io.callswitch.calls.signal.Holds;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ConferenceRole;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.NewLeg;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The payload of an {@link Event}, which is encoded straight into its event. */
public interface EventPayload {
    void writePayload(WireWriter output);

    static EventPayload ofInitialState(WireCall call) {
        return output -> output.writeMessage(Event.CALL_FIELD_NUMBER, call);
    }

    /** The new leg's agent sees {@code caller} and the attributes of {@code call}. */
    static EventPayload ofNewLeg(LegDraft leg, String caller, WireCall call) {
        return output -> {
            int start = output.beginMessage(Event.NEW_LEG_FIELD_NUMBER);
            leg.writeField(output, NewLeg.LEG_FIELD_NUMBER);
            output.writeString(NewLeg.CALLER_FIELD_NUMBER, caller);
            output.copyField(NewLeg.ATTRIBUTES_FIELD_NUMBER, call, CallState.ATTRIBUTES_FIELD_NUMBER);
            output.endContent(start);
        };
    }

    /** The bill's leg omits its id, which the event has, and what only a live leg needs. */
    static EventPayload ofBill(
            WireLeg leg,
            Hangups.Ending ending,
            boolean estimated,
            boolean recordsDeparture,
            boolean recordsRelease,
            boolean estimatesStay) {
        return output -> {
            int billStart = output.beginMessage(Event.BILL_FIELD_NUMBER);
            int legStart = output.beginMessage(Bill.LEG_FIELD_NUMBER);
            output.copyFields(leg, Leg.STATE_FIELD_NUMBER, Leg.RINGING_AT_MICROS_FIELD_NUMBER);
            output.writeFixed64(Leg.ANSWERED_AT_MICROS_FIELD_NUMBER, leg.getAnsweredAtMicros());
            output.copyField(leg, Leg.HELD_AT_MICROS_FIELD_NUMBER);
            output.writeVarint(
                    Leg.HOLD_MICROS_FIELD_NUMBER,
                    Holds.sumHoldsBefore(leg, ending.time().micros()));
            output.copyField(leg, Leg.SENT_DIGIT_COUNT_FIELD_NUMBER);
            output.endContent(legStart);
            output.writeFixed64(Bill.ENDED_AT_MICROS_FIELD_NUMBER, ending.time().micros());
            output.writeVarint(Bill.CAUSE_FIELD_NUMBER, ending.cause());
            output.writeVarint(Bill.HUNG_UP_BY_FIELD_NUMBER, ending.initiator().getNumber());
            output.writeBoolean(Bill.ESTIMATED_FIELD_NUMBER, estimated);
            output.writeBoolean(Bill.RECORDS_DEPARTURE_FIELD_NUMBER, recordsDeparture);
            output.writeBoolean(Bill.RECORDS_RELEASE_FIELD_NUMBER, recordsRelease);
            output.writeBoolean(Bill.ESTIMATES_STAY_FIELD_NUMBER, estimatesStay);
            output.endContent(billStart);
        };
    }

    static EventPayload ofAttributeChanges(List<Attribute> changes) {
        return output -> {
            int start = output.beginMessage(Event.ATTRIBUTE_CHANGES_FIELD_NUMBER);
            for (int index = 0; index < changes.size(); index++) {
                CallWriter.writeAttribute(output, AttributeChanges.ATTRIBUTES_FIELD_NUMBER, changes.get(index));
            }
            output.endContent(start);
        };
    }

    static EventPayload ofQueueStay(QueueStay stay) {
        return output -> output.writeMessage(Event.QUEUE_STAY_FIELD_NUMBER, stay);
    }

    static EventPayload ofStartedPlayback(WirePlayback playback) {
        return output -> output.writeMessage(Event.PLAYBACK_FIELD_NUMBER, playback);
    }

    /** Omits the media and the text. */
    static EventPayload ofFinishedPlayback(WirePlayback playback) {
        return output -> {
            int start = output.beginMessage(Event.PLAYBACK_FIELD_NUMBER);
            output.copyFields(playback, Playback.PLAYBACK_ID_FIELD_NUMBER, Playback.LEG_ID_FIELD_NUMBER);
            output.endContent(start);
        };
    }

    static EventPayload ofGather(Gather gather) {
        return output -> output.writeMessage(Event.GATHER_FIELD_NUMBER, gather);
    }

    static EventPayload ofRecording(Recording recording) {
        return output -> output.writeMessage(Event.RECORDING_FIELD_NUMBER, recording);
    }

    static EventPayload ofText(String text) {
        return output -> {
            byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
            output.writeHeader(Event.TEXT_FIELD_NUMBER, encoded.length);
            output.appendRange(encoded, 0, encoded.length);
        };
    }

    /** Its field is the highest, so the event must have no field between the other payloads and it. */
    static EventPayload ofMedia(String media) {
        return output -> output.writeString(Event.MEDIA_FIELD_NUMBER, media);
    }

    static EventPayload ofRole(ConferenceRole role) {
        return output -> output.writeExplicitVarint(Event.ROLE_FIELD_NUMBER, role.getNumber());
    }
}
