package io.callswitch.trunk;

import org.jspecify.annotations.Nullable;

/**
 * An adapter's end of one {@link Leg}. Every method runs on the trunk's thread and must not block. An exception that escapes
 * one hangs up the leg.
 */
public interface Phone {
    /**
     * Brings the phone to the state of {@code directive}. Intermediate directives may be skipped, so the first can be in any
     * state. A {@code RELEASE} is the last call of any method, and also follows the phone's own hangup.
     */
    void onDirective(Leg leg, Directive directive);

    /** Starts a prompt, whose end {@link Leg#sendPlaybackFinished} reports. By default, the playback fails. */
    default void startPlayback(Leg leg, Playback playback) {
        leg.sendPlaybackFailed(playback);
    }

    /** Stops a prompt that has left the directive, also after its own end. */
    default void stopPlayback(Leg leg, Playback playback) {}

    /** Starts or stops recording the leg, and returns whether the phone can do that. By default, the recording fails. */
    default boolean setRecording(Leg leg, boolean recording) {
        return false;
    }

    /**
     * Returns what {@link Adapter#adoptPhone} needs to serve this phone in another instance, in at most 64 KiB. A drain calls it
     * repeatedly. By default it returns null, which keeps the phone here.
     */
    default byte @Nullable [] exportState(Leg leg) {
        return null;
    }

    /** Forgets the phone without hanging it up, because another instance has its leg. It is the last call of any method. */
    default void onLost(Leg leg) {}

    /** Plays the keys of {@code send_dtmf} to the phone. Each key is passed once. */
    default void playDigits(Leg leg, String digits) {}
}
