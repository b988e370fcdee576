package io.callswitch.calls;

import static io.callswitch.calls.CallEditor.createLegEvent;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Playback;
import java.util.List;

/** Starts and finishes playbacks. */
final class Playbacks {
    private Playbacks() {}

    static void startPlayback(CallEditor editor, Command command) {
        if (!command.getLegId().isEmpty()) {
            Calls.requireLeg(editor.getCall(), command.getLegId());
        }
        Playback playback = Playback.newBuilder()
                .setPlaybackId(editor.formatNextEventId('p'))
                .setLegId(command.getLegId())
                .setMedia(command.getMedia())
                .setText(command.getText())
                .build();
        requireCapacity(editor.getCall(), List.of(playback));
        editor.emitResult(
                        command,
                        createLegEvent(EventType.PLAYBACK_STARTED, command.getLegId())
                                .setPlayback(playback))
                .setPlaybackId(playback.getPlaybackId());
    }

    static void stopPlayback(CallEditor editor, Command command) {
        CallState call = editor.getCall();
        int index = Calls.findPlaybackIndex(call, command.getPlaybackId());
        if (index < 0) {
            throw Calls.createInvalidState("Playback " + command.getPlaybackId() + " has finished or is not in call "
                    + call.getCallId() + ".");
        }
        Playback playback = call.getPlaybacks(index);
        if (!command.getLegId().isEmpty() && !isAudible(playback, command.getLegId())) {
            throw Calls.createInvalidState(
                    "Playback " + playback.getPlaybackId() + " is not for leg " + command.getLegId() + ".");
        }
        editor.emitResult(command, createFinishedEvent(playback, Reason.STOPPED));
    }

    /** Finishes the playbacks of one leg or, for an empty {@code legId}, those of the whole call. */
    static void finishPlaybacks(CallEditor editor, String legId, Reason reason) {
        for (Playback playback : editor.getCall().getPlaybacksList()) {
            if (playback.getLegId().equals(legId)) {
                editor.emitEvent(createFinishedEvent(playback, reason));
            }
        }
    }

    static Event.Builder createFinishedEvent(Playback playback, Reason reason) {
        return createLegEvent(EventType.PLAYBACK_FINISHED, playback.getLegId())
                .setPlayback(playback.toBuilder().clearMedia().clearText())
                .setReason(reason);
    }

    static boolean isAudible(Playback playback, String legId) {
        return playback.getLegId().isEmpty() || playback.getLegId().equals(legId);
    }

    /** Throws {@code invalid_state} unless {@code call} has room for {@code additions}. */
    static void requireCapacity(CallState call, List<Playback> additions) {
        int playbackCount = call.getPlaybacksCount() + additions.size();
        int byteCount = countBytes(call.getPlaybacksList()) + countBytes(additions);
        if (playbackCount > CallLimits.MAX_PLAYBACK_COUNT || byteCount > CallLimits.MAX_PLAYBACK_BYTES) {
            throw Calls.createInvalidState("The call would have " + playbackCount + " unfinished playbacks of "
                    + byteCount + " bytes, and the limits are " + CallLimits.MAX_PLAYBACK_COUNT + " and "
                    + CallLimits.MAX_PLAYBACK_BYTES + ".");
        }
    }

    private static int countBytes(List<Playback> playbacks) {
        int byteCount = 0;
        for (Playback playback : playbacks) {
            byteCount += playback.getSerializedSize();
        }
        return byteCount;
    }
}
