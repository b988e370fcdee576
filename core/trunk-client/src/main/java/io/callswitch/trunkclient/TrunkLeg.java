package io.callswitch.trunkclient;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.protocol.proto.PhoneHandoff;
import io.callswitch.protocol.proto.Signal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The trunk's end of one leg. */
public final class TrunkLeg {
    private static final String MASKED_DIGIT = "X";

    private static final int MAX_RECORDED_SIGNAL_COUNT = 64;

    private static final Set<Signal.Type> BILLED_TYPES = EnumSet.of(
            Signal.Type.RINGING, Signal.Type.ANSWER, Signal.Type.HOLD, Signal.Type.UNHOLD, Signal.Type.HANGUP);

    /** In the order of their numbers. */
    final Queue<UnconfirmedSignal> unconfirmedSignals = new ArrayDeque<>(2);

    String lastNodeId = "";
    long lastSendMicros;
    long probeAtMicros;
    int resendCount;
    long confirmedSignalSequence;

    /** The epoch under which this instance has the leg, or asks for it. */
    long epoch;

    @Nullable
    LegTransfer transfer;

    /** Set from the first unconfirmed signal until that is confirmed or counts as lost. */
    @Nullable
    SendWindow window;

    int windowShard;

    private final long instanceId;
    private final String legId;
    private final List<String> playbackIds = new ArrayList<>();
    private final List<Signal> billedSignals = new ArrayList<>(0);
    private final DirectiveHistory directiveHistory = new DirectiveHistory();
    private long omittedSignalSequence;
    private boolean hadPhone;

    /** A lower bound of the cluster's time minus the monotonic time, with which no signal precedes the leg's creation. */
    private long minClusterOffsetMicros = Long.MIN_VALUE;

    private String callId;
    private @Nullable Directive directive;
    private boolean released;
    private boolean closed;
    private long lastSignalSequence;
    private long answeredAtMicros;
    private long hungUpAtMicros;
    private long releasedAtMicros;
    private String heardDigits = "";

    TrunkLeg(long instanceId, String callId, String legId) {
        this.instanceId = instanceId;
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

    /** Returns false once the leg is released or lost, and while its phone is being handed off. */
    public boolean canSignal() {
        return !released && !closed && (transfer == null || transfer.getStage() == LegTransfer.Stage.TAKING);
    }

    /** Returns whether the leg is live, and waits for nothing from its owner. */
    public boolean canHandOff() {
        return canSignal() && directive != null && !hasUnconfirmedWork();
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

    /** Takes the time in the leg's first directive, which a delay only makes earlier. */
    void setFirstDirectiveTime(long clusterMicros, long monotonicMicros) {
        minClusterOffsetMicros = clusterMicros - monotonicMicros;
    }

    /** Returns {@code estimatedMicros}, or the time that has passed since the first directive if that is later. */
    long toClusterMicros(long estimatedMicros, long monotonicMicros) {
        return monotonicMicros + Math.max(estimatedMicros - monotonicMicros, minClusterOffsetMicros);
    }

    int getShard() {
        return CallIds.parseShard(callId);
    }

    /** Returns how long before {@code monotonicMicros} the oldest unconfirmed signal was submitted or the transfer began, or 0. */
    long getSignalAgeMicros(long monotonicMicros) {
        if (transfer != null) {
            return monotonicMicros - transfer.startMicros;
        }
        UnconfirmedSignal oldest = unconfirmedSignals.peek();
        return oldest == null ? 0 : monotonicMicros - oldest.submittedAtMicros();
    }

    /** Returns null if this process has seen nothing of the leg but its release, because an earlier process may have had the phone. */
    public @Nullable LegRecord createLegRecord() {
        return hadPhone
                ? LegRecord.newBuilder()
                        .addAllSignals(billedSignals)
                        .setOmittedSignalSequence(omittedSignalSequence)
                        .setReleasedAtMicros(releasedAtMicros)
                        .build()
                : null;
    }

    boolean hasUnconfirmedWork() {
        return transfer != null || !unconfirmedSignals.isEmpty();
    }

    /** The result alone is a probe. */
    Signal.Builder createSignalHeader() {
        return addHeader(Signal.newBuilder());
    }

    private Signal.Builder addHeader(Signal.Builder builder) {
        return builder.setCallId(callId)
                .setLegId(legId)
                .setInstanceId(instanceId)
                .setEpoch(epoch);
    }

    /** Requires a directive. */
    PhoneHandoff.Builder createHandoff() {
        return PhoneHandoff.newBuilder()
                .setDirective(Objects.requireNonNull(directive).toBuilder()
                        .setEpoch(epoch)
                        .setCallId(callId))
                .setRecord(Objects.requireNonNull(createLegRecord()))
                .setAnsweredAtMicros(answeredAtMicros)
                .setHungUpAtMicros(hungUpAtMicros)
                .addAllPlaybackIds(playbackIds)
                .setHeardDigits(heardDigits);
    }

    /** Continues from the state of another instance's leg, which this one has had since {@code monotonicMicros}. */
    void restoreHandoff(PhoneHandoff handoff, long monotonicMicros) {
        directive = handoff.getDirective();
        setFirstDirectiveTime(handoff.getTimeMicros(), monotonicMicros);
        directiveHistory.addDirective(directive.getVersion(), monotonicMicros);
        billedSignals.addAll(handoff.getRecord().getSignalsList());
        omittedSignalSequence = handoff.getRecord().getOmittedSignalSequence();
        answeredAtMicros = handoff.getAnsweredAtMicros();
        hungUpAtMicros = handoff.getHungUpAtMicros();
        playbackIds.addAll(handoff.getPlaybackIdsList());
        heardDigits = handoff.getHeardDigits();
        hadPhone = true;
    }

    /** Ends the transfer with {@code grant}, a directive of the leg's epoch. Signals continue after the last saved one. */
    void finishTransfer(Directive grant) {
        if (directive == null) {
            omittedSignalSequence = grant.getLastSignalSequence();
        }
        transfer = null;
        callId = grant.getCallId();
        lastSignalSequence = grant.getLastSignalSequence();
        confirmedSignalSequence = lastSignalSequence;
    }

    /** Refuses signals until the release is applied. */
    void markReleasing() {
        closed = true;
    }

    void markLost() {
        closed = true;
        transfer = null;
        unconfirmedSignals.clear();
    }

    long getSentDigitCount() {
        return directive == null ? 0 : directive.getSentDigitCount();
    }

    long getAppliedVersion() {
        return directive == null ? 0 : directive.getVersion();
    }

    /** Returns false if {@code candidate} is out of date. A release is final, and after a recovery it may have a lower version. */
    boolean applyDirective(Directive candidate, long clusterMicros, long monotonicMicros) {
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
            releasedAtMicros = clusterMicros;
        } else {
            hadPhone = true;
            directiveHistory.addDirective(candidate.getVersion(), monotonicMicros);
        }
        callId = candidate.getCallId();
        lastSignalSequence = Math.max(lastSignalSequence, candidate.getLastSignalSequence());
        return true;
    }

    /**
     * Adds a signal that began {@code ageMicros} before the present, which is {@code clusterMicros} and {@code monotonicMicros}. It holds
     * the watermark at {@code submittedAtMicros}.
     */
    Signal addSignal(
            Signal.Builder builder, long ageMicros, long clusterMicros, long monotonicMicros, long submittedAtMicros) {
        if (directive != null
                && directive.getMaskDigits()
                && !builder.getDigit().isEmpty()
                && Character.isDigit(builder.getDigit().charAt(0))) {
            builder.setDigit(MASKED_DIGIT);
        }
        Signal signal = addHeader(builder)
                .setSignalSequence(++lastSignalSequence)
                .setOccurredAtMicros(clusterMicros - ageMicros)
                .setAppliedVersion(directiveHistory.findVersion(monotonicMicros - ageMicros))
                .build();
        hadPhone = true;
        if (BILLED_TYPES.contains(signal.getType())) {
            recordBilledSignal(signal);
        }
        unconfirmedSignals.add(new UnconfirmedSignal(signal, submittedAtMicros));
        return signal;
    }

    private void recordBilledSignal(Signal signal) {
        if (signal.getType() == Signal.Type.ANSWER && answeredAtMicros == 0 && hungUpAtMicros == 0) {
            answeredAtMicros = signal.getOccurredAtMicros();
        }
        if (signal.getType() == Signal.Type.HANGUP && hungUpAtMicros == 0) {
            hungUpAtMicros = signal.getOccurredAtMicros();
        }
        if (billedSignals.size() == MAX_RECORDED_SIGNAL_COUNT) {
            omittedSignalSequence = billedSignals.removeFirst().getSignalSequence();
        }
        billedSignals.add(Signal.newBuilder()
                .setSignalSequence(signal.getSignalSequence())
                .setType(signal.getType())
                .setOccurredAtMicros(signal.getOccurredAtMicros())
                .setCause(signal.getCause())
                .setAppliedVersion(signal.getAppliedVersion())
                .build());
    }

    /** {@code submittedAtMicros} is on the monotonic clock. */
    record UnconfirmedSignal(Signal signal, long submittedAtMicros) {}
}
