package io.callswitch.calls.command;

import static io.callswitch.calls.encoding.EventDraft.createLegEvent;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallLimits;
import io.callswitch.calls.CallSize;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WirePlayback;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import java.util.List;

/** Starts and finishes playbacks. */
public final class Playbacks {
    private Playbacks() {}

    public static void startPlayback(CallEditor editor, Command command) {
        if (!command.getLegId().isEmpty()) {
            Calls.requireLeg(editor.getCall(), command.getLegId());
        }
        String playbackId = editor.formatNextEventId('p');
        WirePlayback playback = WirePlayback.encodePlayback(playbackId, command);
        requireCapacity(editor.getCall(), 1, playback.getSizeBytes());
        editor.emitResult(
                        command,
                        createLegEvent(EventType.PLAYBACK_STARTED, command.getLegId())
                                .setPayload(EventPayload.ofStartedPlayback(playback)))
                .setPlaybackId(playbackId);
        CallSize.requireWithinLimits(editor.getCall());
    }

    public static void stopPlayback(CallEditor editor, Command command) {
        WireCall call = editor.getCall();
        WirePlayback playback = call.findPlayback(command.getPlaybackId());
        if (playback == null) {
            throw Calls.createInvalidState("Playback " + command.getPlaybackId() + " has finished or is not in call "
                    + call.getCallId() + ".");
        }
        if (!command.getLegId().isEmpty() && !playback.isAudible(command.getLegId())) {
            throw Calls.createInvalidState(
                    "Playback " + command.getPlaybackId() + " is not for leg " + command.getLegId() + ".");
        }
        editor.emitResult(command, createFinishedEvent(playback, Reason.STOPPED));
    }

    /** Finishes the playbacks of one leg or, for an empty {@code legId}, those of the whole call. */
    public static void finishPlaybacks(CallEditor editor, String legId, Reason reason) {
        for (WirePlayback playback : editor.getCall().getPlaybacks()) {
            if (playback.getLegId().equals(legId)) {
                editor.emitEvent(createFinishedEvent(playback, reason));
            }
        }
    }

    public static EventDraft createFinishedEvent(WirePlayback playback, Reason reason) {
        return createLegEvent(EventType.PLAYBACK_FINISHED, playback.getLegId())
                .setPayload(EventPayload.ofFinishedPlayback(playback))
                .setReason(reason);
    }

    /** Throws {@code invalid_state} unless {@code call} has room for {@code additions}. */
    public static void requireCapacity(WireCall call, List<WirePlayback> additions) {
        requireCapacity(call, additions.size(), countBytes(additions));
    }

    private static void requireCapacity(WireCall call, int addedCount, int addedBytes) {
        List<WirePlayback> playbacks = call.getPlaybacks();
        int playbackCount = playbacks.size() + addedCount;
        int byteCount = countBytes(playbacks) + addedBytes;
        if (playbackCount > CallLimits.MAX_PLAYBACK_COUNT || byteCount > CallLimits.MAX_PLAYBACK_BYTES) {
            throw Calls.createInvalidState("The call would have " + playbackCount + " unfinished playbacks of "
                    + byteCount + " bytes, and the limits are " + CallLimits.MAX_PLAYBACK_COUNT + " and "
                    + CallLimits.MAX_PLAYBACK_BYTES + ".");
        }
    }

    private static int countBytes(List<WirePlayback> playbacks) {
        int byteCount = 0;
        for (WirePlayback playback : playbacks) {
            byteCount += playback.getSizeBytes();
        }
        return byteCount;
    }
}
