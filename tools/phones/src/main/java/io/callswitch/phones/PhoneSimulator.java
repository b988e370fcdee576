package io.callswitch.phones;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Phones that ring and answer at once, except {@code busy} and {@code no-answer}, and that play every prompt to its end.
 * The number {@code talk-N} hangs up N milliseconds after it answers. A phone's only state of its own is its timers, so any
 * instance can continue it.
 */
public final class PhoneSimulator {
    public static final String BUSY_NUMBER = "busy";
    public static final String NO_ANSWER_NUMBER = "no-answer";

    private static final Pattern TIMED_NUMBER = Pattern.compile("talk-([0-9]{1,9})");
    private static final long MICROS_PER_MILLISECOND = 1000;
    private static final int CAUSE_USER_BUSY = 17;
    private static final long MEDIA_DURATION_MICROS = 1_000_000;
    private static final long SPEECH_MICROS_PER_CHARACTER = 60_000;

    /** The name of the timer of a hangup. Any other timer has the id of its playback. */
    private static final String HANGUP_TIMER = "hangup";

    /** An instance learns of a new one only from the answers to its heartbeats. Steps are counted, so a pause of its own is not. */
    private static final long MAX_STEPS_WITHOUT_RECEIVER = 3_000_000 / TrunkClient.DRAIN_INTERVAL_MICROS;

    /** The monotonic deadlines of each phone's timers, by name. */
    private final Map<String, Map<String, Long>> timersByLegId = new HashMap<>();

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
                timersByLegId.remove(phoneRecord.legId());
                observer.onLegFinished(phoneRecord);
            }

            @Override
            public void onLegAdopted(TrunkLeg leg, ByteString adapterState) {
                restoreTimers(leg, adapterState);
                observer.onLegAdopted(leg, adapterState);
            }

            @Override
            public void onLegLost(TrunkLeg leg) {
                timersByLegId.remove(leg.getLegId());
                observer.onLegLost(leg);
            }
        });
    }

    /** Returns the trunk, through which a caller can make the phones send further signals. */
    public TrunkClient getTrunk() {
        return trunk;
    }

    /** Drains this instance and hands its phones to the others. {@code onDone} runs once it has stopped, or no other has taken phones for 3 s. */
    public void handOffPhones(Runnable onDone) {
        continueHandoff(onDone, /* stepsWithoutReceiver= */ 0);
    }

    private void continueHandoff(Runnable onDone, int stepsWithoutReceiver) {
        if (trunk.drainLegs(this::handOffPhone) || stepsWithoutReceiver == MAX_STEPS_WITHOUT_RECEIVER) {
            onDone.run();
        } else {
            scheduler.schedule(
                    TrunkClient.DRAIN_INTERVAL_MICROS,
                    () -> continueHandoff(onDone, trunk.canHandOff() ? 0 : stepsWithoutReceiver + 1));
        }
    }

    /** The state has a line for each timer, with its name and its remaining time. */
    private void handOffPhone(TrunkLeg leg) {
        long nowMicros = scheduler.getMonotonicMicros();
        String state = timersByLegId.getOrDefault(leg.getLegId(), Map.of()).entrySet().stream()
                .map(timer -> timer.getKey() + " " + Math.max(0, timer.getValue() - nowMicros))
                .collect(Collectors.joining("\n"));
        if (trunk.tryHandOffLeg(leg, ByteString.copyFromUtf8(state))) {
            timersByLegId.remove(leg.getLegId());
        }
    }

    private void restoreTimers(TrunkLeg leg, ByteString state) {
        state.toStringUtf8()
                .lines()
                .map(line -> line.split(" ", 2))
                .forEach(fields -> startTimer(leg, fields[0], Long.parseLong(fields[1])));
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
            if (!playback.getLoop()) {
                startTimer(leg, playback.getPlaybackId(), durationMicros);
            }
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
            startTimer(leg, HANGUP_TIMER, Long.parseLong(timedNumber.group(1)) * MICROS_PER_MILLISECOND);
        }
    }

    private void startTimer(TrunkLeg leg, String name, long delayMicros) {
        Map<String, Long> timers = timersByLegId.computeIfAbsent(leg.getLegId(), _ -> new LinkedHashMap<>());
        long deadlineMicros = scheduler.getMonotonicMicros() + delayMicros;
        timers.put(name, deadlineMicros);
        scheduler.schedule(delayMicros, () -> {
            Map<String, Long> currentTimers = timersByLegId.get(leg.getLegId());
            if (currentTimers != null && leg.canSignal() && currentTimers.remove(name, deadlineMicros)) {
                fireTimer(leg, name);
            }
        });
    }

    private void fireTimer(TrunkLeg leg, String name) {
        if (name.equals(HANGUP_TIMER)) {
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HANGUP));
        } else if (Objects.requireNonNull(leg.getDirective()).getPlaybacksList().stream()
                .anyMatch(playback -> playback.getPlaybackId().equals(name))) {
            trunk.sendSignal(
                    leg,
                    Signal.newBuilder().setType(Signal.Type.PLAYBACK_FINISHED).setPlaybackId(name));
        }
    }
}
