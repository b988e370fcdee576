package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A leg that was billed by an estimate, or a peer of one, with all that determines its true bill. */
final class EstimatedLeg {
    final String legId;

    /** The other legs of the call of the hangup. */
    final List<EstimatedLeg> peers = new ArrayList<>(1);

    /** The legs that the action of the hangup had already ended, or moved away by a blind transfer. */
    final List<String> formerPeerIds = new ArrayList<>(0);

    @Nullable
    Event hangup;

    @Nullable
    Lineage lineage;

    @Nullable
    Event correction;

    @Nullable
    PhoneRecord phone;

    /** Set together with {@code phone}, after which its own stage no longer changes it. */
    @Nullable
    BillRules bill;

    /** The only other leg, if its hangup certainly releases this one. */
    @Nullable
    EstimatedLeg releasingPeer;

    /** The join or split that created the call, or the last departure before the estimate. No leg was alone before it. */
    long aloneAtMicros;

    /** The last failure of a target of the call. */
    long ringingThroughMicros;

    long expiresAtMicros = Long.MAX_VALUE;

    /** Whether the action that created the call ended the leg, whose true end then depends on the legs of its source. */
    boolean endsInJoinOrSplit;

    /** Whether the estimate has the time of an applied answer signal, which a correction must keep. */
    boolean answerSignaled;

    /** Whether no record of a trunk can make the estimate exact. */
    boolean mayBeFinal;

    EstimatedLeg(String legId) {
        this.legId = legId;
    }

    /** Returns whether the trunk's record has shown that a correction is due, and there is none. */
    boolean lacksCorrection() {
        return correction == null
                && !mayBeFinal
                && phone != null
                && !phone.unused()
                && bill != null
                && !bill.mayHaveInexactHolds();
    }

    /** Returns when this leg can be alone after a peer's departure. A leg that could wait for a later target is alone once that fails. */
    private LongStream streamAloneTimes(long departureMicros) {
        long micros = Math.max(departureMicros, aloneAtMicros);
        return micros + TOLERANCE_MICROS < ringingThroughMicros
                ? LongStream.of(micros, ringingThroughMicros)
                : LongStream.of(micros);
    }

    /** Passes each field of the correction that is wrong to {@code onError}, with its expected value. */
    void checkCorrection(Event.Data corrected, Event estimate, BiConsumer<String, String> onError) {
        long endMicros = Event.toMicros(corrected.endedAt());
        long answerMicros = Event.toMicros(corrected.answeredAt());
        long talkMillis = answerMicros == 0 ? 0 : Math.max(0, endMicros - answerMicros) / 1_000;
        if (corrected.talkMs() != talkMillis || corrected.holdMs() > talkMillis) {
            onError.accept("talk_ms", talkMillis + ", and hold_ms no higher");
        }
        if (phone != null && phone.releasedAtMicros() == 0) {
            return;
        }
        // A leg never ends before its creation, or before its phone rang or answered. It can end before an answer
        // command.
        long setUpMicros = LongStream.of(
                        Event.toMicros(corrected.createdAt()),
                        Event.toMicros(corrected.ringingAt()),
                        answerMicros > endMicros
                                        && answerMicros
                                                == Event.toMicros(
                                                        estimate.data().answeredAt())
                                ? 0
                                : answerMicros)
                .max()
                .orElseThrow();
        long latestMicros = Math.max(setUpMicros, computeLatestEndMicros(estimate));
        if (endMicros - TOLERANCE_MICROS > latestMicros) {
            onError.accept("ended_at", "at most " + latestMicros);
        } else if (endMicros < setUpMicros
                || streamCauses(corrected.reason(), estimate, endMicros)
                        .noneMatch(
                                cause -> isNear(endMicros, Math.max(setUpMicros, Math.min(cause, expiresAtMicros))))) {
            onError.accept("ended_at", "the time of a cause of reason " + corrected.reason());
        }
        if ((answerMicros != 0 && answerMicros < Event.toMicros(corrected.createdAt()))
                || !isAnswerValid(answerMicros, Event.toMicros(estimate.data().answeredAt()), endMicros)) {
            onError.accept("answered_at", "that of the estimate or of " + phone);
        }
        if (bill != null && !bill.matchesCorrectedHold(corrected.holdMs(), answerMicros, endMicros)) {
            onError.accept("hold_ms", "the sum of the leg's holds");
        }
    }

    private boolean isAnswerValid(long answerMicros, long estimatedMicros, long endMicros) {
        if (answerSignaled) {
            return answerMicros == estimatedMicros;
        }
        if (phone == null) {
            // The trunk may have restarted after the correction, so the phone's answer is unknown.
            return estimatedMicros == 0 || (answerMicros != 0 && answerMicros <= estimatedMicros);
        }
        long phoneMicros = phone.answeredAtMicros();
        if (phoneMicros != 0 && isNear(answerMicros, phoneMicros)) {
            return estimatedMicros == 0 || answerMicros <= estimatedMicros;
        }
        // Only an answer that is over 1 s late replaces the time of an answer command.
        long requiredBeforeMicros =
                estimatedMicros == 0 ? endMicros : Math.min(endMicros, estimatedMicros - TOLERANCE_MICROS);
        return answerMicros == estimatedMicros
                && (phoneMicros == 0 || phoneMicros >= requiredBeforeMicros - TOLERANCE_MICROS);
    }

    private long computeLatestEndMicros(Event estimate) {
        long latestMicros = expiresAtMicros;
        if (!estimate.data().reason().equals("trunk_lost")) {
            latestMicros = Math.min(latestMicros, estimate.getTimeMicros());
        }
        if (phone != null) {
            latestMicros = Math.min(latestMicros, getPhoneEndMicros(phone));
        }
        long peerHangupMicros = releasingPeer == null ? 0 : releasingPeer.getTalkingHangupMicros();
        return peerHangupMicros == 0
                ? latestMicros
                : Math.min(
                        latestMicros, streamAloneTimes(peerHangupMicros).max().orElseThrow());
    }

    /** Returns the time at which the phone hung up after it had answered, or 0. */
    private long getTalkingHangupMicros() {
        return phone != null
                        && phone.answeredAtMicros() != 0
                        && phone.answeredAtMicros() < phone.hungUpAtMicros()
                        && correction != null
                        && correction.data().reason().equals("hangup")
                ? phone.hungUpAtMicros()
                : 0;
    }

    /** Returns the times at which a leg can end with {@code reason}. */
    private LongStream streamCauses(String reason, Event estimate, long endMicros) {
        boolean isSignal = estimate.signalSequence() != 0;
        LongStream release = reason.equals(estimate.data().reason()) && !reason.equals("trunk_lost")
                ? LongStream.of(
                        isSignal
                                ? Event.toMicros(estimate.data().endedAt())
                                : Math.min(estimate.getTimeMicros(), expiresAtMicros))
                : LongStream.empty();
        return LongStream.concat(
                release,
                switch (reason) {
                    // Without the phone's record its times are unknown. No event shows a ring deadline.
                    case "hangup" -> LongStream.of(phone == null ? endMicros : phone.hungUpAtMicros());
                    case "trunk_lost" ->
                        estimate.data().reason().equals(reason)
                                ? LongStream.of(phone == null ? endMicros : phone.releasedAtMicros())
                                : LongStream.empty();
                    case "ring_timeout" -> LongStream.of(endMicros);
                    case "max_duration" -> LongStream.of(expiresAtMicros);
                    case "peer_hangup" ->
                        endsInJoinOrSplit
                                ? LongStream.of(endMicros)
                                : peers.stream()
                                        .flatMapToLong(peer -> peer.streamEnds(endMicros))
                                        .flatMap(this::streamAloneTimes);
                    default -> LongStream.empty();
                });
    }

    /** Returns the true end of this leg, or {@code unknownMicros} if the history does not show it. */
    private LongStream streamEnds(long unknownMicros) {
        Event record = correction != null ? correction : hangup;
        // A peer that had not answered by then may have had its ring deadline, which no event shows.
        if (record == null
                || (record.data().estimated() && phone == null)
                || record.data().answeredAt() == null
                || Event.toMicros(record.data().answeredAt()) > unknownMicros) {
            return LongStream.of(unknownMicros);
        }
        long endMicros = Event.toMicros(record.data().endedAt());
        return record.data().estimated() && phone != null
                ? LongStream.of(endMicros, getPhoneEndMicros(phone))
                : LongStream.of(endMicros);
    }

    private static long getPhoneEndMicros(PhoneRecord phone) {
        return phone.hungUpAtMicros() != 0 ? phone.hungUpAtMicros() : phone.releasedAtMicros();
    }

    private static boolean isNear(long micros, long otherMicros) {
        return Math.abs(micros - otherMicros) <= TOLERANCE_MICROS;
    }
}
