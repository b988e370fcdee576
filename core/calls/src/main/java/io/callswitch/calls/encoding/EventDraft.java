package io.callswitch.calls.encoding;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fields of an {@link Event} that depend on its action. The others come from its call and its owner. */
public final class EventDraft {

    private final EventType type;
    private String legId = "";
    private String requestId = "";
    private String application = "";
    private String userData = "";
    private String queue = "";
    private String sourceCallId = "";
    private String gatherId = "";
    private boolean recordsHoldVersion;
    private boolean isFallback;
    private boolean keepsAlone;
    private @Nullable Fallback fallback;
    private long signalSequence;
    private long stayAnsweredAtMicros;
    private long typedAtMicros;
    private boolean needsContext;
    private @Nullable WireCall callContext;
    private long occurredAtMicros;
    private List<RelatedCallDraft> relatedCalls = List.of();
    private int reasonNumber;
    private @Nullable EventPayload payload;

    private EventDraft(EventType type) {
        this.type = type;
    }

    public static EventDraft createEvent(EventType type) {
        return new EventDraft(type);
    }

    public static EventDraft createLegEvent(EventType type, String legId) {
        return createEvent(type).setLegId(legId);
    }

    public EventDraft setLegId(String newLegId) {
        legId = newLegId;
        return this;
    }

    public EventDraft setCommand(Command command) {
        requestId = command.getRequestId();
        application = command.getApplication();
        userData = command.getUserData();
        isFallback = command.getIsFallback();
        return this;
    }

    public EventDraft setFallback(Fallback newFallback) {
        fallback = newFallback.getCommandsCount() == 0 ? null : newFallback;
        return this;
    }

    public EventDraft setSignal(long sequence, long timeMicros, String newUserData) {
        signalSequence = sequence;
        occurredAtMicros = timeMicros;
        userData = newUserData;
        return this;
    }

    /** Names another queue than the call's. */
    public EventDraft setQueue(String newQueue) {
        queue = newQueue;
        return this;
    }

    public EventDraft setStayAnsweredAt(long timeMicros) {
        stayAnsweredAtMicros = timeMicros;
        return this;
    }

    public EventDraft setTypedAt(long timeMicros) {
        typedAtMicros = timeMicros;
        return this;
    }

    public EventDraft setGatherId(String newGatherId) {
        gatherId = newGatherId;
        return this;
    }

    public EventDraft setKeepsAlone(boolean keeps) {
        keepsAlone = keeps;
        return this;
    }

    public EventDraft setRecordsHoldVersion(boolean records) {
        recordsHoldVersion = records;
        return this;
    }

    /** Marks an event with which the call may enter a filter, and which must therefore describe all of the call. */
    public EventDraft setNeedsContext(boolean newNeedsContext) {
        needsContext = newNeedsContext;
        return this;
    }

    public boolean needsContext() {
        return needsContext;
    }

    public void setCallContext(WireCall call) {
        callContext = call;
    }

    public EventType getType() {
        return type;
    }

    public String getLegId() {
        return legId;
    }

    public EventDraft setSourceCallId(String callId) {
        sourceCallId = callId;
        return this;
    }

    /** The sources precede the targets. */
    public EventDraft setRelatedCalls(List<RelatedCallDraft> calls) {
        relatedCalls = calls;
        return this;
    }

    public EventDraft setReason(Event.Reason reason) {
        reasonNumber = reason.getNumber();
        return this;
    }

    public EventDraft setPayload(EventPayload newPayload) {
        payload = newPayload;
        return this;
    }

    /** Appends the event, after its length, to the event block {@code output}. */
    public WireEvent appendEvent(
            WireWriter output, WireCall call, long sequence, List<String> agentIds, CallContext context) {
        int start = output.beginContent();
        output.copyField(Event.CALL_ID_FIELD_NUMBER, call, CallState.CALL_ID_FIELD_NUMBER);
        output.writeVarint(Event.SEQUENCE_FIELD_NUMBER, sequence);
        output.writeVarint(Event.EPOCH_FIELD_NUMBER, context.getEpoch());
        output.writeString(Event.OWNER_FIELD_NUMBER, context.getOwner());
        output.writeVarint(Event.TYPE_FIELD_NUMBER, type.getNumber());
        output.writeFixed64(Event.TIME_MICROS_FIELD_NUMBER, context.getNowMicros());
        output.copyField(Event.INTERACTION_ID_FIELD_NUMBER, call, CallState.INTERACTION_ID_FIELD_NUMBER);
        output.writeString(Event.LEG_ID_FIELD_NUMBER, legId);
        for (int index = 0; index < agentIds.size(); index++) {
            output.writeString(Event.AGENT_IDS_FIELD_NUMBER, agentIds.get(index));
        }
        if (queue.isEmpty()) {
            output.copyField(Event.QUEUE_FIELD_NUMBER, call, CallState.QUEUE_FIELD_NUMBER);
        } else {
            output.writeString(Event.QUEUE_FIELD_NUMBER, queue);
        }
        writeActionFields(output);
        if (!queue.isEmpty() && !queue.equals(call.getQueue())) {
            output.copyField(Event.OTHER_QUEUE_FIELD_NUMBER, call, CallState.QUEUE_FIELD_NUMBER);
        }
        if (callContext != null) {
            output.writeMessage(Event.CALL_CONTEXT_FIELD_NUMBER, callContext);
        }
        output.writeFixed64(Event.STAY_ANSWERED_AT_MICROS_FIELD_NUMBER, stayAnsweredAtMicros);
        output.writeFixed64(Event.TYPED_AT_MICROS_FIELD_NUMBER, typedAtMicros);
        output.writeString(Event.GATHER_ID_FIELD_NUMBER, gatherId);
        output.writeBoolean(Event.RECORDS_HOLD_VERSION_FIELD_NUMBER, recordsHoldVersion);
        output.writeBoolean(Event.IS_FALLBACK_FIELD_NUMBER, isFallback);
        if (fallback != null) {
            output.writeMessage(Event.FALLBACK_FIELD_NUMBER, fallback);
        }
        output.copyField(Event.TENANT_FIELD_NUMBER, call, CallState.TENANT_FIELD_NUMBER);
        if (!application.isEmpty() && context.canWriteFormat4()) {
            output.writeString(Event.APPLICATION_FIELD_NUMBER, application);
        }
        output.writeBoolean(Event.KEEP_ALONE_FIELD_NUMBER, keepsAlone);
        return new WireEvent(output.wrapMessage(output.endContent(start), WireEvent.LAST_FIELD), type, legId);
    }

    private void writeActionFields(WireWriter output) {
        output.writeString(Event.REQUEST_ID_FIELD_NUMBER, requestId);
        output.writeVarint(Event.SIGNAL_SEQUENCE_FIELD_NUMBER, signalSequence);
        for (int index = 0; index < relatedCalls.size(); index++) {
            relatedCalls.get(index).writeField(output);
        }
        output.writeFixed64(Event.OCCURRED_AT_MICROS_FIELD_NUMBER, occurredAtMicros);
        output.writeString(Event.USER_DATA_FIELD_NUMBER, userData);
        output.writeVarint(Event.REASON_FIELD_NUMBER, reasonNumber);
        if (payload != null) {
            payload.writePayload(output);
        }
        output.writeString(Event.SOURCE_CALL_ID_FIELD_NUMBER, sourceCallId);
    }
}
