package io.callswitch.calls;

import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.proto.Recording;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import java.util.Objects;

/** An encoded {@link Event}. */
public final class WireEvent extends WireMessage {
    public static final int LAST_FIELD = Event.KEEP_ALONE_FIELD_NUMBER;

    private final EventType type;
    private final String legId;

    public WireEvent(WireMessage event) {
        this(event, readType(event), event.getString(Event.LEG_ID_FIELD_NUMBER));
    }

    public WireEvent(WireMessage event, EventType type, String legId) {
        super(event);
        this.type = type;
        this.legId = legId;
    }

    public static EventType readType(WireMessage event) {
        return Objects.requireNonNullElse(
                EventType.forNumber((int) event.getLong(Event.TYPE_FIELD_NUMBER)), EventType.UNRECOGNIZED);
    }

    public static boolean hasEstimatedBill(WireMessage event) {
        return event.getMessage(Event.BILL_FIELD_NUMBER, Bill.ESTIMATED_FIELD_NUMBER)
                .hasField(Bill.ESTIMATED_FIELD_NUMBER);
    }

    public boolean hasReason(Reason reason) {
        return getLong(Event.REASON_FIELD_NUMBER) == reason.getNumber();
    }

    EventType getType() {
        return type;
    }

    String getLegId() {
        return legId;
    }

    long getSequence() {
        return getLong(Event.SEQUENCE_FIELD_NUMBER);
    }

    public long getTimeMicros() {
        return getLong(Event.TIME_MICROS_FIELD_NUMBER);
    }

    public long getSignalSequence() {
        return getLong(Event.SIGNAL_SEQUENCE_FIELD_NUMBER);
    }

    String getCallId() {
        return getString(Event.CALL_ID_FIELD_NUMBER);
    }

    public long getOccurredAtMicros() {
        return getLong(Event.OCCURRED_AT_MICROS_FIELD_NUMBER);
    }

    boolean hasGatherId() {
        return hasField(Event.GATHER_ID_FIELD_NUMBER);
    }

    boolean keepsAlone() {
        return hasField(Event.KEEP_ALONE_FIELD_NUMBER);
    }

    boolean recordsHoldVersion() {
        return hasField(Event.RECORDS_HOLD_VERSION_FIELD_NUMBER);
    }

    Event decodeEvent() {
        return parseMessage(Event.parser());
    }

    long getStayAnsweredAtMicros() {
        return getLong(Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER);
    }

    String getText() {
        return getString(Event.TEXT_FIELD_NUMBER);
    }

    WireCall getInitialState() {
        return new WireCall(getMessage(Event.CALL_FIELD_NUMBER, WireCall.LAST_FIELD));
    }

    WirePlayback getPlayback() {
        return new WirePlayback(getMessage(Event.PLAYBACK_FIELD_NUMBER, WirePlayback.LAST_FIELD));
    }

    public Gather getGather() {
        return parseField(Event.GATHER_FIELD_NUMBER, Gather.parser());
    }

    String getStayId() {
        return getMessage(Event.QUEUE_STAY_FIELD_NUMBER, QueueStay.STAY_ID_FIELD_NUMBER)
                .getString(QueueStay.STAY_ID_FIELD_NUMBER);
    }

    String getRecordingId() {
        return getMessage(Event.RECORDING_FIELD_NUMBER, Recording.RECORDING_ID_FIELD_NUMBER)
                .getString(Recording.RECORDING_ID_FIELD_NUMBER);
    }

    List<Successor> getTargets() {
        return listElements(Event.TARGETS_FIELD_NUMBER, (bytes, offset) -> {
            var target = new WireMessage(bytes, offset, RelatedCall.LEG_IDS_FIELD_NUMBER);
            return new Successor(
                    target.getString(RelatedCall.CALL_ID_FIELD_NUMBER),
                    target.listStrings(RelatedCall.LEG_IDS_FIELD_NUMBER));
        });
    }

    /** Returns the last state of a leg that hung up, without its id. */
    WireLeg getBilledLeg() {
        return new WireLeg(getMessage(Event.BILL_FIELD_NUMBER, Bill.LEG_FIELD_NUMBER)
                .getMessage(Bill.LEG_FIELD_NUMBER, WireLeg.LAST_FIELD));
    }

    /** Returns the end of the billed leg if the call's state keeps it, or else 0. */
    long getDepartureMicros() {
        WireMessage bill = getMessage(Event.BILL_FIELD_NUMBER, Bill.RECORDS_DEPARTURE_FIELD_NUMBER);
        return bill.hasField(Bill.RECORDS_DEPARTURE_FIELD_NUMBER) ? bill.getLong(Bill.ENDED_AT_MICROS_FIELD_NUMBER) : 0;
    }

    /** Returns the {@code released_at_micros} of the billed leg if the call's state keeps it, or else 0. */
    long getReleaseMicros() {
        WireMessage bill = getMessage(Event.BILL_FIELD_NUMBER, Bill.RECORDS_RELEASE_FIELD_NUMBER);
        if (!bill.hasField(Bill.RECORDS_RELEASE_FIELD_NUMBER)) {
            return 0;
        }
        return bill.hasField(Bill.ESTIMATED_FIELD_NUMBER)
                ? getTimeMicros()
                : bill.getLong(Bill.ENDED_AT_MICROS_FIELD_NUMBER);
    }

    boolean estimatesStay() {
        return getMessage(Event.BILL_FIELD_NUMBER, Bill.ESTIMATES_STAY_FIELD_NUMBER)
                .hasField(Bill.ESTIMATES_STAY_FIELD_NUMBER);
    }

    public long getHangupCause() {
        return getMessage(Event.BILL_FIELD_NUMBER, Bill.CAUSE_FIELD_NUMBER).getLong(Bill.CAUSE_FIELD_NUMBER);
    }
}
