package io.callswitch.calls;

import static io.callswitch.calls.CallEditor.createEvent;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Recording;

/** Starts, pauses and stops a call's one recording. */
final class Recordings {
    private Recordings() {}

    static void startRecording(CallEditor editor, Command command) {
        if (editor.getCall().hasRecording()) {
            throw Calls.createInvalidState("Call " + editor.getCall().getCallId() + " already has a recording.");
        }
        Event.Builder event = createStartedEvent(editor, false);
        editor.emitResult(command, event).setRecordingId(event.getRecording().getRecordingId());
    }

    static void setPaused(CallEditor editor, Command command, boolean paused) {
        Recording recording = requireRecording(editor.getCall());
        if (recording.getPaused() == paused) {
            throw Calls.createInvalidState(
                    "Recording " + recording.getRecordingId() + (paused ? " is already paused." : " is not paused."));
        }
        EventType type = paused ? EventType.RECORDING_PAUSED : EventType.RECORDING_RESUMED;
        editor.emitResult(
                command, createEvent(type).setRecording(recording.toBuilder().setPaused(paused)));
    }

    static void stopRecording(CallEditor editor, Command command) {
        editor.emitResult(command, createStoppedEvent(requireRecording(editor.getCall()), Reason.STOPPED));
    }

    static Event.Builder createStartedEvent(CallEditor editor, boolean paused) {
        var recording = Recording.newBuilder()
                .setRecordingId(editor.formatNextEventId('r'))
                .setStartedAtMicros(editor.getNowMicros())
                .setPaused(paused);
        return createEvent(EventType.RECORDING_STARTED).setRecording(recording);
    }

    static Event.Builder createStoppedEvent(Recording recording, Reason reason) {
        return createEvent(EventType.RECORDING_STOPPED).setRecording(recording).setReason(reason);
    }

    private static Recording requireRecording(CallState call) {
        if (!call.hasRecording()) {
            throw Calls.createInvalidState("Call " + call.getCallId() + " has no recording.");
        }
        return call.getRecording();
    }
}
