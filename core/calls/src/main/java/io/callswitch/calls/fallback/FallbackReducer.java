package io.callswitch.calls.fallback;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Fallback;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireMessage;

/** Derives a call's fallback and its deadline from its events. */
public final class FallbackReducer {
    private FallbackReducer() {}

    /** Adds what {@code event} changes in the fallback of {@code call}, which is the state before it. */
    public static void applyEvent(WireCall call, WireMessage event, EventType type, CallPatch changes) {
        long timeMicros = event.getLong(Event.TIME_MICROS_FIELD_NUMBER);
        boolean fromApplication = event.hasField(Event.REQUEST_ID_FIELD_NUMBER);
        if (type == EventType.FALLBACK_SET) {
            Fallback fallback = event.parseField(Event.FALLBACK_FIELD_NUMBER, Fallback.parser());
            changes.setFallback(fallback, Fallbacks.computeDeadlineMicros(fallback.getAfterMs(), timeMicros));
        } else if (type == EventType.FALLBACK_STARTED) {
            changes.setFallback(call.getFallback().toBuilder().setRunning(true).build(), timeMicros);
        } else if (!call.isFallbackRunning()) {
            // The application gets its whole timeout to react to the end of a conversation.
            if (fromApplication || (type == EventType.LEG_HANGUP && call.hasConnectedParties())) {
                changes.setFallbackDeadline(Fallbacks.computeDeadlineMicros(call.getFallbackAfterMillis(), timeMicros));
            }
        } else if (fromApplication) {
            changes.setFallback(Fallback.getDefaultInstance(), 0);
        } else if (event.hasField(Event.IS_FALLBACK_FIELD_NUMBER)) {
            removeFirstCommand(
                    call.getFallback(),
                    type == EventType.PLAYBACK_STARTED ? getAwaitedId(event) : "",
                    timeMicros,
                    changes);
        } else if (type == EventType.PLAYBACK_FINISHED
                && getAwaitedId(event).equals(call.getFallback().getAwaitedPlaybackId())) {
            changes.setFallbackDeadline(timeMicros);
        }
    }

    private static void removeFirstCommand(
            Fallback fallback, String awaitedPlaybackId, long timeMicros, CallPatch changes) {
        changes.setFallback(
                fallback.toBuilder()
                        .clearCommands()
                        .addAllCommands(fallback.getCommandsList().subList(1, fallback.getCommandsCount()))
                        .setAwaitedPlaybackId(awaitedPlaybackId)
                        .build(),
                awaitedPlaybackId.isEmpty() ? timeMicros : 0);
    }

    /** Nothing waits for a playback that loops. */
    private static String getAwaitedId(WireMessage event) {
        Playback playback = event.parseField(Event.PLAYBACK_FIELD_NUMBER, Playback.parser());
        return playback.getLoop() ? "" : playback.getPlaybackId();
    }
}
