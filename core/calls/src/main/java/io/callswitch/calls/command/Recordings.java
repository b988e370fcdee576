package io.callswitch.calls.command;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Recording;

/** Starts, pauses and stops a call's one recording. */
public final class Recordings {
    private Recordings() {}

    public static void startRecording(CallEditor editor, Command command) {
        if (editor.getCall().hasRecording()) {
            throw Calls.createInvalidState("Call " + editor.getCall().getCallId() + " already has a recording.");
        }
        String recordingId = formatNextRecordingId(editor);
        editor.emitResult(command, createStartedEvent(editor, false)).setRecordingId(recordingId);
    }

    public static void setPaused(CallEditor editor, Command command, boolean paused) {
        Recording recording = requireRecording(editor.getCall());
        if (recording.getPaused() == paused) {
            throw Calls.createInvalidState(
                    "Recording " + recording.getRecordingId() + (paused ? " is already paused." : " is not paused."));
        }
        editor.emitResult(command, createPauseEvent(recording, paused));
    }

    public static EventDraft createPauseEvent(Recording recording, boolean paused) {
        return createEvent(paused ? EventType.RECORDING_PAUSED : EventType.RECORDING_RESUMED)
                .setPayload(EventPayload.ofRecording(
                        recording.toBuilder().setPaused(paused).build()));
    }

    public static void stopRecording(CallEditor editor, Command command) {
        editor.emitResult(command, createStoppedEvent(editor, requireRecording(editor.getCall()), Reason.STOPPED));
    }

    public static EventDraft createStartedEvent(CallEditor editor, boolean paused) {
        var recording = Recording.newBuilder()
                .setRecordingId(formatNextRecordingId(editor))
                .setStartedAtMicros(editor.getNowMicros())
                .setPaused(paused)
                .build();
        return createEvent(EventType.RECORDING_STARTED).setPayload(EventPayload.ofRecording(recording));
    }

    public static EventDraft createStoppedEvent(CallEditor editor, Recording recording, Reason reason) {
        return createEvent(EventType.RECORDING_STOPPED)
                .setPayload(EventPayload.ofRecording(recording.toBuilder()
                        .setEstimated(editor.isEndEstimated(recording.getEndedAtMicros()))
                        .build()))
                .setReason(reason);
    }

    /** Ends the recording at the time when it came to include {@code leg}, whose trunk has recorded nothing. */
    public static EventDraft createFailedEvent(CallEditor editor, WireLeg leg) {
        WireCall call = editor.getCall();
        Recording recording = call.getRecording();
        long endMicros = Math.max(
                recording.getStartedAtMicros(), Math.max(leg.getCreatedAtMicros(), call.getConnectedThroughMicros()));
        return createStoppedEvent(
                editor, recording.toBuilder().setEndedAtMicros(endMicros).build(), Reason.FAILED);
    }

    private static String formatNextRecordingId(CallEditor editor) {
        return editor.formatNextEventId('r');
    }

    private static Recording requireRecording(WireCall call) {
        if (!call.hasRecording()) {
            throw Calls.createInvalidState("Call " + call.getCallId() + " has no recording.");
        }
        return call.getRecording();
    }
}
