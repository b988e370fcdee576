package io.callswitch.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One phone's connection to the switch. Its methods must run on the trunk's thread, and never block. The switch applies each
 * signal exactly once and in order, with the time at which it was sent. A signal after a hangup or release is ignored.
 */
public final class Leg {
    static final int CAUSE_TEMPORARY_FAILURE = 41;

    private static final Logger LOGGER = LoggerFactory.getLogger(Leg.class);
    private static final int MAX_CAUSE = 127;
    private static final int MAX_EARLY_SIGNAL_COUNT = 64;

    private final Trunk trunk;

    /** The signals of an inbound leg whose creation is not confirmed yet. */
    private final List<Signal.Builder> earlySignals = new ArrayList<>(0);

    private @Nullable TrunkLeg link;
    private @Nullable Phone phone;
    private io.callswitch.protocol.proto.Directive applied =
            io.callswitch.protocol.proto.Directive.getDefaultInstance();
    private boolean signalsClosed;
    private boolean recording;

    Leg(Trunk trunk) {
        this.trunk = trunk;
    }

    /** Returns the leg's id, which is empty before its first directive. */
    public String getLegId() {
        return link == null ? "" : link.getLegId();
    }

    /** Returns the id of the leg's latest call, which is empty before its first directive. */
    public String getCallId() {
        return link == null ? "" : link.getCallId();
    }

    public void sendRinging() {
        sendSignal(createSignal(Signal.Type.RINGING));
    }

    public void sendAnswer() {
        sendSignal(createSignal(Signal.Type.ANSWER));
    }

    public void sendHold() {
        sendSignal(createSignal(Signal.Type.HOLD));
    }

    public void sendUnhold() {
        sendSignal(createSignal(Signal.Type.UNHOLD));
    }

    /** Reports one of the keys {@code 0-9*#A-D}. During a sensitive gather, a digit is masked before it leaves this process. */
    public void sendDigit(char digit) {
        if ("0123456789*#ABCD".indexOf(digit) < 0) {
            throw new IllegalArgumentException("digit must be one of 0-9*#A-D, but is " + digit);
        }
        sendSignal(createSignal(Signal.Type.DTMF).setDigit(String.valueOf(digit)));
    }

    /** Reports a transcript. {@code startTime} decides whether it is masked, so it must not be later than the first word. */
    public void sendSpeech(String text, Instant startTime) {
        sendSignal(createSignal(Signal.Type.SPEECH)
                .setText(text)
                .setOccurredAtMicros(ChronoUnit.MICROS.between(Instant.EPOCH, startTime)));
    }

    /** Replaces the leg's media description of at most 4 KiB, which its peer then receives. */
    public void sendMedia(String media) {
        int sizeBytes = ByteString.copyFromUtf8(media).size();
        if (sizeBytes > Trunks.MAX_MEDIA_BYTES) {
            throw new IllegalArgumentException(
                    "media has " + sizeBytes + " bytes, and the limit is " + Trunks.MAX_MEDIA_BYTES);
        }
        sendSignal(createSignal(Signal.Type.MEDIA_CHANGED).setText(media));
    }

    public void sendPlaybackFinished(Playback playback) {
        sendSignal(createSignal(Signal.Type.PLAYBACK_FINISHED).setPlaybackId(playback.playbackId()));
    }

    public void sendPlaybackFailed(Playback playback) {
        sendSignal(createSignal(Signal.Type.PLAYBACK_FAILED).setPlaybackId(playback.playbackId()));
    }

    /** Reports the phone's end, with a Q.850 {@code cause}. A normal end has 16, and a busy phone 17. */
    public void sendHangup(int cause) {
        if (cause < 1 || cause > MAX_CAUSE) {
            throw new IllegalArgumentException("cause must be from 1 to " + MAX_CAUSE + ", but is " + cause);
        }
        sendSignal(createSignal(Signal.Type.HANGUP).setCause(cause));
        signalsClosed = true;
    }

    void setPhone(Phone newPhone) {
        phone = newPhone;
    }

    void attachLink(TrunkLeg newLink) {
        link = newLink;
        if (newLink.canSignal()) {
            earlySignals.forEach(signal -> trunk.getClient().sendSignal(newLink, signal));
        }
        earlySignals.clear();
    }

    /** Ends a leg that the switch never created. */
    void releaseLocally(int cause) {
        signalsClosed = true;
        runGuarded(() -> Objects.requireNonNull(phone).onDirective(this, Directive.createRelease(cause)));
    }

    /** Takes the directive that the previous instance has applied, whose playbacks and digits must not be repeated. */
    void completeAdoption() {
        TrunkLeg adopted = Objects.requireNonNull(link);
        applied = Objects.requireNonNullElse(adopted.getDirective(), applied);
        if (adopted.canSignal()) {
            deliverDirective();
        }
    }

    boolean tryHandOff() {
        if (link == null
                || phone == null
                || signalsClosed
                || !link.canHandOff()
                || !trunk.getClient().canHandOff()) {
            return false;
        }
        TrunkLeg movedLink = link;
        Phone movedPhone = phone;
        runGuarded(() -> {
            byte[] state = movedPhone.exportState(this);
            if (state != null && trunk.getClient().tryHandOffLeg(movedLink, ByteString.copyFrom(state))) {
                trunk.detachLeg(movedLink);
            }
        });
        return signalsClosed;
    }

    void markLost() {
        signalsClosed = true;
        if (phone != null) {
            Phone lostPhone = phone;
            runGuarded(() -> lostPhone.onLost(this));
        }
    }

    /** Passes the newest directive of {@code link}, and its differences from the previous one, to the phone. */
    void deliverDirective() {
        var directive = Objects.requireNonNull(link).getDirective();
        Phone target = phone;
        if (directive == null || target == null) {
            return;
        }
        var previous = applied;
        applied = directive;
        runGuarded(() -> {
            for (var playback : previous.getPlaybacksList()) {
                if (!directive.getPlaybacksList().contains(playback)) {
                    target.stopPlayback(this, convertPlayback(playback));
                }
            }
            updateRecording(target, directive.getRecording());
            target.onDirective(this, Directive.convertMessage(directive));
            TrunkLeg.findNewPlaybacks(previous, directive)
                    .forEach(playback -> target.startPlayback(this, convertPlayback(playback)));
            long newDigitCount = directive.getSentDigitCount() - previous.getSentDigitCount();
            if (newDigitCount > 0) {
                String digits = directive.getSentDigits();
                target.playDigits(this, digits.substring((int) Math.max(0, digits.length() - newDigitCount)));
            }
        });
    }

    void runGuarded(Runnable callback) {
        try {
            callback.run();
        } catch (RuntimeException exception) {
            LOGGER.error("Hanging up leg {}, because its adapter threw an exception", getLegId(), exception);
            sendHangup(CAUSE_TEMPORARY_FAILURE);
        }
    }

    /** After a failure {@code recording} stays false, so a later recording fails too, even if the directive between them is skipped. */
    private void updateRecording(Phone target, boolean requested) {
        if (requested != recording) {
            recording = target.setRecording(this, requested) && requested;
            if (requested && !recording) {
                sendSignal(createSignal(Signal.Type.RECORDING_FAILED));
            }
        }
    }

    private void sendSignal(Signal.Builder signal) {
        TrunkClient client = trunk.getClient();
        if (signalsClosed) {
            return;
        }
        if (link == null) {
            if (earlySignals.size() >= MAX_EARLY_SIGNAL_COUNT && signal.getType() != Signal.Type.HANGUP) {
                throw new IllegalStateException(
                        "a leg can send " + MAX_EARLY_SIGNAL_COUNT + " signals before its creation is confirmed");
            }
            earlySignals.add(signal);
        } else if (link.canSignal()) {
            client.sendSignal(link, signal);
        }
    }

    private Signal.Builder createSignal(Signal.Type type) {
        return Signal.newBuilder().setType(type).setOccurredAtMicros(trunk.getSignalMicros());
    }

    private static Playback convertPlayback(io.callswitch.protocol.proto.Directive.Playback playback) {
        return new Playback(playback.getPlaybackId(), playback.getMedia(), playback.getText());
    }
}
