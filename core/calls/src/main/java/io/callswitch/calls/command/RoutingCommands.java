package io.callswitch.calls.command;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.Attributes;
import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallSize;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.join.Customers;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.QueueStay;

/** The commands that routing applications use: attributes and queue stays. */
public final class RoutingCommands {
    private RoutingCommands() {}

    public static void setAttributes(CallEditor editor, Command command) {
        editor.emitResult(
                command,
                createEvent(EventType.CALL_ATTRIBUTES_CHANGED)
                        .setPayload(EventPayload.ofAttributeChanges(command.getAttributesList())));
        // Checking the merged result avoids a second merge. A rejection discards the whole transition.
        Attributes.requireWithinLimit(editor.getCall(), ErrorCode.REQUEST_TOO_LARGE);
    }

    public static void enqueueCall(CallEditor editor, Command command) {
        WireCall call = editor.getCall();
        if (QueueStays.isWaiting(call) && call.getQueueStay().getQueue().equals(command.getQueue())) {
            throw Calls.createInvalidState(
                    "Call " + call.getCallId() + " is already in queue " + command.getQueue() + ".");
        }
        editor.emitResult(
                command,
                prepareEnqueue(
                        editor,
                        command.getQueue(),
                        Customers.selectLeg(call.getLegs()).getLegId()));
        CallSize.requireWithinLimits(editor.getCall());
    }

    public static void dequeueCall(CallEditor editor, Command command) {
        WireCall call = editor.getCall();
        if (!call.hasQueueStay()) {
            throw Calls.createInvalidState("Call " + call.getCallId() + " is not enqueued.");
        }
        if (!command.getQueue().isEmpty() && !command.getQueue().equals(call.getQueue())) {
            throw Calls.createInvalidState("Call " + call.getCallId() + " is in queue " + call.getQueue() + ", not "
                    + command.getQueue() + ".");
        }
        editor.emitResult(command, createDequeuedEvent(editor, call.getQueueStay(), Reason.DEQUEUED));
    }

    /** Closes the current stay, and returns the event that starts one of {@code legId} in {@code queue}. */
    public static EventDraft prepareEnqueue(CallEditor editor, String queue, String legId) {
        if (editor.getCall().hasQueueStay()) {
            editor.emitEvent(createDequeuedEvent(editor, editor.getCall().getQueueStay(), Reason.MOVED));
        }
        var stay = QueueStay.newBuilder()
                .setStayId(editor.formatNextEventId('q'))
                .setQueue(queue)
                .setLegId(legId)
                .setEnqueuedAtMicros(editor.getNowMicros())
                .build();
        return createEvent(EventType.CALL_ENQUEUED)
                .setPayload(EventPayload.ofQueueStay(stay))
                .setQueue(queue)
                .setNeedsContext(!queue.equals(editor.getCall().getQueue()));
    }

    public static EventDraft createDequeuedEvent(CallEditor editor, QueueStay stay, Reason reason) {
        long answeredAtMicros = QueueStays.getAnsweredAtMicros(stay);
        boolean estimated = answeredAtMicros == 0
                ? editor.isEndEstimated(stay.getEndedAtMicros())
                : editor.isEstimatedThrough(answeredAtMicros);
        return createEvent(EventType.CALL_DEQUEUED)
                .setPayload(EventPayload.ofQueueStay(stay.toBuilder()
                        .setAnsweredAtMicros(answeredAtMicros)
                        .setEstimated(estimated || stay.getEstimated())
                        .clearSignaledAnswerMicros()
                        .build()))
                .setQueue(stay.getQueue())
                .setReason(reason);
    }
}
