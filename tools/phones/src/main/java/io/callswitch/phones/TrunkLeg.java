package io.callswitch.phones;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The trunk's end of one leg. */
public final class TrunkLeg {
    private static final String MASKED_DIGIT = "X";

    /** The error of a key's cluster time that the owner allows for when it compares that time with the end of a masking. */
    private static final long MAX_CLUSTER_TIME_ERROR_MICROS = 1_000_000;

    private static final Set<Signal.Type> BILLED_TYPES =
            EnumSet.of(Signal.Type.ANSWER, Signal.Type.HOLD, Signal.Type.UNHOLD, Signal.Type.HANGUP);

    final Queue<Signal> unconfirmedSignals = new ArrayDeque<>(2);
    String lastNodeId = "";
    long lastSendMicros;
    long probeAtMicros;
    int resendCount;
    long confirmedSignalSequence;

    private final String legId;
    private final List<String> playbackIds = new ArrayList<>();
    private final Map<Long, WithheldDigit> withheldDigitsBySequence = new HashMap<>();
    private String callId;
    private @Nullable Directive directive;
    private boolean released;
    private long lastSignalSequence;
    private long answeredAtMicros;
    private long hungUpAtMicros;
    private long releasedAtMicros;
    private String heardDigits = "";

    /** The leg's time minus the monotonic time. */
    private long clockOffsetMicros = Long.MIN_VALUE;

    /** The offset of the first directive or the last billed signal. A lower {@code clockOffsetMicros} would shorten the bill. */
    private long minClockOffsetMicros = Long.MIN_VALUE;

    TrunkLeg(String callId, String legId) {
        this.callId = callId;
        this.legId = legId;
    }

    public String getLegId() {
        return legId;
    }

    /** Returns the latest call that the trunk knows the leg to be in. */
    public String getCallId() {
        return callId;
    }

    /** Returns the newest directive, or null before the first. */
    public @Nullable Directive getDirective() {
        return directive;
    }

    public boolean isReleased() {
        return released;
    }

    public PhoneRecord createRecord() {
        return new PhoneRecord(
                legId, answeredAtMicros, hungUpAtMicros, releasedAtMicros, List.copyOf(playbackIds), heardDigits);
    }

    /** Returns the playbacks of {@code current} that {@code previous} does not have. */
    public static List<Directive.Playback> findNewPlaybacks(@Nullable Directive previous, Directive current) {
        if (previous == null || current.getPlaybacksCount() == 0) {
            return current.getPlaybacksList();
        }
        return current.getPlaybacksList().stream()
                .filter(playback -> !previous.getPlaybacksList().contains(playback))
                .toList();
    }

    void raiseMinTime(long minTimeMicros, long monotonicMicros) {
        minClockOffsetMicros = Math.max(minClockOffsetMicros, minTimeMicros - monotonicMicros);
    }

    /**
     * Returns the leg's time at {@code monotonicMicros}. It follows {@code wallMicros} unless that is known to be ahead. It moves
     * back only as far as the cluster's time, and not while the age of an unconfirmed signal depends on it.
     */
    long updateClock(long wallMicros, ClusterTimeEstimator clusterTime, long monotonicMicros) {
        long clusterMicros = clusterTime.toClusterMicros(monotonicMicros);
        if (clusterMicros != 0 && unconfirmedSignals.isEmpty()) {
            clockOffsetMicros = Math.min(clockOffsetMicros, clusterMicros - monotonicMicros);
        }
        long wallOffsetMicros = clusterTime.correctFastClock(wallMicros, monotonicMicros) - monotonicMicros;
        clockOffsetMicros = Math.max(clockOffsetMicros, Math.max(minClockOffsetMicros, wallOffsetMicros));
        return getTimeMicros(monotonicMicros);
    }

    long getTimeMicros(long monotonicMicros) {
        return monotonicMicros + clockOffsetMicros;
    }

    int getShard() {
        return CallIds.parseShard(callId);
    }

    /** Returns the time of the oldest unconfirmed signal that affects the bill, at most {@code wallMicros}. */
    long getConfirmedThroughMicros(long wallMicros) {
        return findOldestUnconfirmedMicros(BILLED_TYPES, wallMicros);
    }

    /** Returns the time of the oldest unconfirmed signal of any type, at most {@code wallMicros}. */
    long getOldestUnconfirmedMicros(long wallMicros) {
        Signal oldest = unconfirmedSignals.peek();
        return oldest == null ? wallMicros : Math.min(wallMicros, oldest.getOccurredAtMicros());
    }

    long getDigitAgeMicros(long wallMicros) {
        return wallMicros - findOldestUnconfirmedMicros(Set.of(Signal.Type.DTMF), wallMicros);
    }

    private long findOldestUnconfirmedMicros(Set<Signal.Type> types, long wallMicros) {
        for (Signal signal : unconfirmedSignals) {
            if (types.contains(signal.getType())) {
                return Math.min(wallMicros, signal.getOccurredAtMicros());
            }
        }
        return wallMicros;
    }

    long getSentDigitCount() {
        return directive == null ? 0 : directive.getSentDigitCount();
    }

    long getAppliedVersion() {
        return directive == null ? 0 : directive.getVersion();
    }

    /** Returns false if {@code candidate} is out of date. A release is final, and after a recovery it may have a lower version. */
    boolean applyDirective(Directive candidate, long wallMicros) {
        if (isReleased()
                || (candidate.getState() != Directive.State.RELEASE && candidate.getVersion() <= getAppliedVersion())) {
            return false;
        }
        for (Directive.Playback playback : findNewPlaybacks(directive, candidate)) {
            playbackIds.add(playback.getPlaybackId());
        }
        long newDigitCount = candidate.getSentDigitCount() - getSentDigitCount();
        if (newDigitCount > 0) {
            String digits = candidate.getSentDigits();
            heardDigits += digits.substring((int) Math.max(0, digits.length() - newDigitCount));
        }
        directive = candidate;
        released = candidate.getState() == Directive.State.RELEASE;
        if (released) {
            releasedAtMicros = wallMicros;
        }
        callId = candidate.getCallId();
        lastSignalSequence = Math.max(lastSignalSequence, candidate.getLastSignalSequence());
        return true;
    }

    /**
     * Restores the withheld key of an unconfirmed signal, and returns that signal. Returns null if it withholds none. Discards the
     * key instead if {@code clusterOffsetMicros}, which is that of the owner's request, shows that the cluster's clock may have
     * stepped back: the owner has then compared times from both sides of the step.
     */
    @Nullable
    Signal unmaskSignal(long signalSequence, long clusterOffsetMicros) {
        WithheldDigit withheld = withheldDigitsBySequence.remove(signalSequence);
        if (withheld == null) {
            return null;
        }
        String digit = withheld.clusterOffsetMicros() - clusterOffsetMicros > MAX_CLUSTER_TIME_ERROR_MICROS
                ? MASKED_DIGIT
                : withheld.digit();
        Signal unmasked = null;
        for (int count = unconfirmedSignals.size(); count > 0; count--) {
            Signal signal = unconfirmedSignals.remove();
            if (signal.getSignalSequence() == signalSequence) {
                signal = signal.toBuilder().setDigit(digit).clearDigitWithheld().build();
                unmasked = signal;
            }
            unconfirmedSignals.add(signal);
        }
        return unmasked;
    }

    /** Removes and returns the oldest unconfirmed signal. */
    Signal confirmOldestSignal() {
        Signal signal = unconfirmedSignals.remove();
        withheldDigitsBySequence.remove(signal.getSignalSequence());
        return signal;
    }

    /** A time in {@code builder} is on the wall clock. It is moved back by that clock's lead over the leg's. */
    Signal addSignal(Signal.Builder builder, long wallMicros, ClusterTimeEstimator clusterTime, long monotonicMicros) {
        long clusterMicros = clusterTime.toClusterMicros(monotonicMicros);
        long legMicros = updateClock(wallMicros, clusterTime, monotonicMicros);
        long ageMicros = 0;
        if (builder.getOccurredAtMicros() == 0) {
            builder.setOccurredAtMicros(legMicros);
        } else {
            ageMicros = Math.max(0, wallMicros - builder.getOccurredAtMicros());
            builder.setOccurredAtMicros(builder.getOccurredAtMicros() - Math.max(0, wallMicros - legMicros));
        }
        if (clusterMicros != 0) {
            builder.setClusterTimeMicros(clusterMicros - ageMicros);
        }
        if (builder.getType() == Signal.Type.RINGING || BILLED_TYPES.contains(builder.getType())) {
            minClockOffsetMicros = clockOffsetMicros;
        }
        if (directive != null
                && !builder.getDigit().isEmpty()
                && directive.getMaskDigits()
                && Character.isDigit(builder.getDigit().charAt(0))) {
            withheldDigitsBySequence.put(
                    lastSignalSequence + 1, new WithheldDigit(builder.getDigit(), clusterMicros - monotonicMicros));
            builder.setDigit(MASKED_DIGIT).setDigitWithheld(true);
        } else {
            builder.clearDigitWithheld();
        }
        if (builder.getType() == Signal.Type.ANSWER && answeredAtMicros == 0 && hungUpAtMicros == 0) {
            answeredAtMicros = builder.getOccurredAtMicros();
        }
        if (builder.getType() == Signal.Type.HANGUP && hungUpAtMicros == 0) {
            hungUpAtMicros = builder.getOccurredAtMicros();
        }
        Signal signal = builder.setCallId(callId)
                .setLegId(legId)
                .setSignalSequence(++lastSignalSequence)
                .build();
        unconfirmedSignals.add(signal);
        return signal;
    }

    /** {@code clusterOffsetMicros} is the estimated cluster time minus the monotonic time when {@code digit} was typed. */
    private record WithheldDigit(String digit, long clusterOffsetMicros) {}
}
