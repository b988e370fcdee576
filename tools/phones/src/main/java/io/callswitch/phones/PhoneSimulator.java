package io.callswitch.phones;

import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.Collection;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Phones that ring and answer at once, except {@code busy} and {@code no-answer}, and that play every prompt to its end.
 * The number {@code talk-N} hangs up N milliseconds after it answers.
 */
public final class PhoneSimulator {
    public static final String BUSY_NUMBER = "busy";
    public static final String NO_ANSWER_NUMBER = "no-answer";

    private static final Pattern TIMED_NUMBER = Pattern.compile("talk-([0-9]{1,9})");
    private static final long MICROS_PER_MILLISECOND = 1000;
    private static final int CAUSE_USER_BUSY = 17;
    private static final long MEDIA_DURATION_MICROS = 1_000_000;
    private static final long SPEECH_MICROS_PER_CHARACTER = 60_000;

    private final Scheduler scheduler;
    private final TrunkClient trunk;

    public PhoneSimulator(
            Scheduler scheduler, Network network, Collection<String> switchNodeIds, TrunkSettings settings) {
        this(scheduler, network, switchNodeIds, settings, new TrunkClient.Listener() {});
    }

    /** {@code observer} sees each directive after the phone has reacted to it. */
    public PhoneSimulator(
            Scheduler scheduler,
            Network network,
            Collection<String> switchNodeIds,
            TrunkSettings settings,
            TrunkClient.Listener observer) {
        this.scheduler = scheduler;
        trunk = new TrunkClient(scheduler, network, switchNodeIds, settings, new TrunkClient.Listener() {
            @Override
            public void onDirective(TrunkLeg leg, @Nullable Directive previous) {
                reactToDirective(leg, previous);
                observer.onDirective(leg, previous);
            }

            @Override
            public void onSignalConfirmed(Signal signal) {
                observer.onSignalConfirmed(signal);
            }

            @Override
            public void onLegFinished(PhoneRecord phoneRecord) {
                observer.onLegFinished(phoneRecord);
            }
        });
    }

    /** Returns the trunk, through which a caller can make the phones send further signals. */
    public TrunkClient getTrunk() {
        return trunk;
    }

    private void reactToDirective(TrunkLeg leg, @Nullable Directive previous) {
        if (leg.isReleased()) {
            return;
        }
        Directive directive = Objects.requireNonNull(leg.getDirective());
        if (previous == null && !directive.getInbound() && directive.getState() == Directive.State.RING) {
            ringPhone(leg, directive.getTo());
        }
        for (Directive.Playback playback : TrunkLeg.findNewPlaybacks(previous, directive)) {
            long durationMicros =
                    Math.max(MEDIA_DURATION_MICROS, playback.getText().length() * SPEECH_MICROS_PER_CHARACTER);
            scheduler.schedule(durationMicros, () -> finishPlayback(leg, playback));
        }
    }

    private void ringPhone(TrunkLeg leg, String number) {
        if (number.equals(BUSY_NUMBER)) {
            trunk.sendSignal(
                    leg, Signal.newBuilder().setType(Signal.Type.HANGUP).setCause(CAUSE_USER_BUSY));
            return;
        }
        trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.RINGING));
        if (!number.equals(NO_ANSWER_NUMBER)) {
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.ANSWER));
        }
        Matcher timedNumber = TIMED_NUMBER.matcher(number);
        if (timedNumber.matches()) {
            scheduler.schedule(Long.parseLong(timedNumber.group(1)) * MICROS_PER_MILLISECOND, () -> hangUpPhone(leg));
        }
    }

    private void hangUpPhone(TrunkLeg leg) {
        if (!leg.isReleased()) {
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HANGUP));
        }
    }

    private void finishPlayback(TrunkLeg leg, Directive.Playback playback) {
        if (!leg.isReleased()
                && Objects.requireNonNull(leg.getDirective()).getPlaybacksList().contains(playback)) {
            trunk.sendSignal(
                    leg,
                    Signal.newBuilder().setType(Signal.Type.PLAYBACK_FINISHED).setPlaybackId(playback.getPlaybackId()));
        }
    }
}
