package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks one leg's bill against its events, its cause and its phone's record. */
final class BillRules {
    private static final long MICROS_PER_MILLI = 1_000;

    private final Findings findings;
    private final long createdAtMicros;
    private final BillingClock clock;
    private final HoldRules holds = new HoldRules();

    /** The signals that have no event because a later command was applied first. */
    private final List<HoldRules.Change> overtakenHolds = new ArrayList<>(0);

    /** The hold signals after the leg's last signal with an event, which only a correction counts. */
    private final List<HoldRules.Change> unappliedHolds = new ArrayList<>(0);

    private long overtakenAnswerMicros;
    private boolean overtakenAnswerConfirmed;
    private boolean hasUnknownSignals;
    private boolean hasUnorderedHold;
    private long holdMillis;
    private long ringingAtMicros;
    private long answeredAtMicros;
    private long endedAtMicros;
    private long answerSignalMicros;
    private long answerCommandMicros;
    private long hangupSignalMicros;
    private boolean estimated;

    /** {@code createdAtMicros} is 0 if the leg is older than the history. */
    BillRules(Findings findings, long createdAtMicros) {
        this.findings = findings;
        this.createdAtMicros = createdAtMicros;
        this.clock = new BillingClock(createdAtMicros);
    }

    void applyEvent(Event event, long version) {
        long billedMicros = clock.applyEvent(event);
        switch (event.type()) {
            case "leg.held", "leg.unheld" -> {
                holds.applyEvent(event, billedMicros, version);
                hasUnorderedHold |= event.signalSequence() != 0
                        && event.getOccurredAtMicros() < clock.getLastCommandMicros() - TOLERANCE_MICROS;
            }
            case "leg.ringing" -> ringingAtMicros = billedMicros;
            case "leg.answered" -> {
                answeredAtMicros = billedMicros;
                answerSignalMicros = event.getOccurredAtMicros();
            }
            case "leg.hangup" -> hangupSignalMicros = event.getOccurredAtMicros();
            default -> {}
        }
    }

    HoldRules getHolds() {
        return holds;
    }

    boolean hasAnswerSignal() {
        return answerSignalMicros != 0;
    }

    boolean hasHangupSignal() {
        return hangupSignalMicros != 0;
    }

    boolean isEstimated() {
        return estimated;
    }

    /** Returns whether the bill is an estimate that no record can correct, because the order of its holds is unknown. */
    boolean mayHaveInexactHolds() {
        return hasUnorderedHold || exceedsRetainedHolds();
    }

    private boolean exceedsRetainedHolds() {
        return holds.getChangeCount() + overtakenHolds.size() > HoldRules.RETAINED_HOLD_COUNT;
    }

    /** Notes that the history does not record every signal of the leg. */
    void permitUnknownSignals() {
        hasUnknownSignals = true;
    }

    /** Adds a signal that has no event, before {@link #applyEvent} gets that of a later signal. */
    void addSkippedSignal(Observation.Signal signal, boolean confirmed) {
        if (signal.occurredAtMicros() == 0 || signal.occurredAtMicros() >= clock.getLastCommandMicros()) {
            return;
        }
        long billedMicros = computeBilledMicros(signal);
        if (signal.type().equals("answer") && overtakenAnswerMicros == 0) {
            overtakenAnswerMicros = billedMicros;
            overtakenAnswerConfirmed = confirmed;
        } else if (signal.type().endsWith("hold")) {
            holds.addSkippedSignal(overtakenHolds, signal, billedMicros, confirmed);
            hasUnorderedHold |= signal.appliedVersion() == Checker.NO_VERSION
                    && signal.occurredAtMicros() < clock.getLastCommandMicros() - TOLERANCE_MICROS;
        }
    }

    /** Adds a signal that the leg's release overtook, also after {@link #addSkippedSignal}. */
    void addUnappliedSignal(Observation.Signal signal) {
        hasUnorderedHold |=
                signal.type().equals("hold") && signal.occurredAtMicros() < answerCommandMicros - TOLERANCE_MICROS;
        if (signal.type().endsWith("hold") && holds.mayBeOverruled(signal)) {
            holds.addSkippedSignal(unappliedHolds, signal, computeBilledMicros(signal), /* confirmed= */ true);
        } else if (signal.type().endsWith("hold")) {
            unappliedHolds.add(new HoldRules.Change(
                    computeBilledMicros(signal), signal.type().equals("hold"), /* certain= */ true));
        }
    }

    /** Returns whether a corrected bill counts every hold of the leg, after {@link #checkSkippedSignals}. */
    boolean matchesCorrectedHold(long correctedMillis, long answerMicros, long endMicros) {
        HoldRules.Total total = holds.sumHolds(
                Stream.concat(overtakenHolds.stream(), unappliedHolds.stream())
                        .filter(_ -> answerMicros != 0)
                        // A hold before an answer command has an effect only if it arrives after that command.
                        .map(hold -> hold.timeMicros() > answerMicros
                                ? hold
                                : new HoldRules.Change(answerMicros, hold.held(), /* certain= */ false))
                        .toList(),
                endMicros);
        long errorMicros =
                Math.abs(correctedMillis * MICROS_PER_MILLI - Math.clamp(endMicros - answerMicros, 0, total.micros()));
        return createdAtMicros == 0 || hasUnknownSignals || errorMicros < total.toleranceMicros() + MICROS_PER_MILLI;
    }

    private long computeBilledMicros(Observation.Signal signal) {
        return Math.max(clock.getLastActivityMicros(), signal.occurredAtMicros() + clock.getCorrectionMicros());
    }

    /** Checks the bill in {@code hangup}, after {@link #applyEvent}. */
    void checkBill(Event hangup, ReleaseCauses.Cause cause) {
        String legId = hangup.legId();
        Event.Data bill = hangup.data();
        endedAtMicros = Event.toMicros(bill.endedAt());
        estimated = bill.estimated();
        holdMillis = bill.holdMs();
        boolean released = hangup.signalSequence() == 0;
        if (!estimated && cause.estimated()) {
            findings.report(
                    Rule.BILL_MISMATCH, hangup + " with reason " + bill.reason() + " has estimated " + estimated);
        }
        // A signal's billed time depends on all earlier signals of the leg.
        if (createdAtMicros == 0) {
            if (released) {
                checkRange(
                        legId,
                        "ended_at",
                        endedAtMicros,
                        estimated ? 1 : cause.earliestMicros(),
                        hangup.getTimeMicros() + TOLERANCE_MICROS);
            }
            return;
        }
        if (answeredAtMicros != 0 && answerSignalMicros == 0) {
            // An answer signal that a command overtook has no event, so checkSkippedSignals verifies an earlier time.
            answerCommandMicros = answeredAtMicros;
            answeredAtMicros = Math.clamp(
                    Event.toMicros(bill.answeredAt()), Math.min(createdAtMicros, answeredAtMicros), answeredAtMicros);
        }
        if (released) {
            checkRelease(legId, cause);
        } else {
            checkValue(legId, "ended_at", endedAtMicros, clock.getLastActivityMicros());
        }
        checkValue(legId, "answered_at", Event.toMicros(bill.answeredAt()), answeredAtMicros);
        checkValue(legId, "talk_ms", bill.talkMs(), getTalkMicros() / MICROS_PER_MILLI);
    }

    /** Checks the figures that a signal without an event can change, after {@link #checkBill} and every {@link #addSkippedSignal}. */
    void checkSkippedSignals(String legId, @Nullable PhoneRecord phone) {
        if (createdAtMicros == 0) {
            return;
        }
        // A trunk that restarts loses its phones' records, and the confirmations in transit.
        boolean allRecorded = !hasUnknownSignals && (phone != null || !estimated || hangupSignalMicros != 0);
        boolean answerSignaled = overtakenAnswerMicros != 0;
        boolean backdated = answeredAtMicros < answerCommandMicros;
        boolean mustBeBackdated =
                overtakenAnswerConfirmed && overtakenAnswerMicros < answerCommandMicros - TOLERANCE_MICROS;
        if (answerSignaled && (backdated || mustBeBackdated)) {
            // An unrecorded signal may be an earlier answer.
            checkRange(
                    legId,
                    "answered_at",
                    answeredAtMicros,
                    hasUnknownSignals ? 1 : overtakenAnswerMicros,
                    overtakenAnswerMicros);
        } else if (backdated && (allRecorded || (phone != null && phone.answeredAtMicros() == 0))) {
            checkValue(legId, "answered_at", answeredAtMicros, answerCommandMicros);
        }
        checkHolds(legId, allRecorded);
    }

    private void checkHolds(String legId, boolean allRecorded) {
        long talkMicros = getTalkMicros();
        // The phone's own answer may have raced with the command, and then preceded such a hold.
        boolean holdRacesAnswer = overtakenHolds.stream()
                .anyMatch(hold -> hold.held()
                        && hold.timeMicros() < answeredAtMicros
                        && hold.timeMicros() >= answeredAtMicros - TOLERANCE_MICROS);
        overtakenHolds.removeIf(hold -> hold.timeMicros() < answeredAtMicros);
        boolean mayHaveDroppedHolds = estimated && exceedsRetainedHolds();
        boolean mayLackHolds = holds.hasCommands() && (!allRecorded || holdRacesAnswer);
        HoldRules.Total total = holds.sumHolds(overtakenHolds, endedAtMicros);
        long toleranceMicros =
                mayHaveDroppedHolds || mayLackHolds ? total.micros() + talkMicros : total.toleranceMicros();
        checkRange(
                legId,
                "hold_ms",
                holdMillis,
                Math.clamp(total.micros() - toleranceMicros, 0, talkMicros) / MICROS_PER_MILLI,
                Math.clamp(total.micros() + toleranceMicros, 0, talkMicros) / MICROS_PER_MILLI);
    }

    private long getTalkMicros() {
        return answeredAtMicros == 0 ? 0 : Math.max(0, endedAtMicros - answeredAtMicros);
    }

    /** Checks a phone's record, after {@link #checkBill}. */
    void checkPhone(PhoneRecord phone) {
        String legId = phone.legId();
        boolean billedAsUnanswered = createdAtMicros != 0 && answeredAtMicros == 0;
        // An applied hangup signal means that the owner has also handled the earlier answer signal.
        if (answerSignalMicros != 0 || (billedAsUnanswered && hangupSignalMicros != 0)) {
            checkValue(legId, "answered_at", answerSignalMicros, phone.answeredAtMicros());
        }
        if (hangupSignalMicros != 0) {
            checkValue(legId, "ended_at", hangupSignalMicros, phone.hungUpAtMicros());
        }
        if (phone.releasedAtMicros() == 0) {
            return;
        }
        long phoneEndMicros = phone.hungUpAtMicros() != 0 ? phone.hungUpAtMicros() : phone.releasedAtMicros();
        // checkRelease has shown that a released leg ends no earlier than its cause.
        checkRange(
                legId,
                "ended_at",
                endedAtMicros,
                hangupSignalMicros == 0 ? 0 : phoneEndMicros - TOLERANCE_MICROS,
                phoneEndMicros + TOLERANCE_MICROS);
        boolean answerRequired = !estimated
                && phone.answeredAtMicros() != 0
                && phone.answeredAtMicros() < endedAtMicros - TOLERANCE_MICROS;
        boolean answerOvertaken = hangupSignalMicros != 0
                && phone.answeredAtMicros() != 0
                && phone.answeredAtMicros() < answerCommandMicros - 2 * TOLERANCE_MICROS;
        if (answerSignalMicros != 0
                || answerOvertaken
                || answeredAtMicros < answerCommandMicros
                || (billedAsUnanswered && answerRequired)) {
            checkRange(
                    legId,
                    "answered_at",
                    answeredAtMicros,
                    phone.answeredAtMicros() - TOLERANCE_MICROS,
                    phone.answeredAtMicros() + TOLERANCE_MICROS);
        }
    }

    /** A released leg ends at its cause, but not before its phone rang or answered. An estimate may go back to its last signal. */
    private void checkRelease(String legId, ReleaseCauses.Cause cause) {
        long activityMicros = clock.getLastActivityMicros();
        long signaledMicros = Math.max(activityMicros, answeredAtMicros < answerCommandMicros ? answeredAtMicros : 0);
        long setUpMicros =
                Math.max(createdAtMicros, Math.min(signaledMicros, Math.max(ringingAtMicros, answeredAtMicros)));
        long earliestMicros = estimated ? Math.min(activityMicros, cause.earliestMicros()) : cause.earliestMicros();
        checkRange(
                legId,
                "ended_at",
                endedAtMicros,
                Math.max(setUpMicros, earliestMicros),
                Math.max(setUpMicros, cause.latestMicros()));
    }

    private void checkValue(String legId, String field, long actual, long expected) {
        checkRange(legId, field, actual, expected, expected);
    }

    private void checkRange(String legId, String field, long actual, long min, long max) {
        if (actual < min || actual > max) {
            findings.report(
                    Rule.BILL_MISMATCH,
                    "the bill of leg " + legId + " has " + field + " " + actual + ", expected " + min
                            + (min == max ? "" : " to " + max));
        }
    }
}
