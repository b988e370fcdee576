package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;

/** Checks one leg's bill against its events, its cause and its phone's record. */
final class BillRules {
    private static final long MICROS_PER_MILLI = 1_000;

    private final Findings findings;
    private final long createdAtMicros;
    private final BillingClock clock;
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

    void applyEvent(Event event) {
        long billedMicros = clock.applyEvent(event);
        switch (event.type()) {
            case "leg.ringing" -> ringingAtMicros = billedMicros;
            case "leg.answered" -> {
                answeredAtMicros = billedMicros;
                answerSignalMicros = event.getOccurredAtMicros();
            }
            case "leg.hangup" -> hangupSignalMicros = event.getOccurredAtMicros();
            default -> {}
        }
    }

    long getLastCommandMicros() {
        return clock.getLastCommandMicros();
    }

    /** Checks the bill in {@code hangup}, after {@link #applyEvent}. {@code hasPeers} is whether its call has other legs. */
    void checkBill(Event hangup, ReleaseCauses.Cause cause, boolean hasPeers) {
        String legId = hangup.legId();
        Event.Data bill = hangup.data();
        endedAtMicros = Event.toMicros(bill.endedAt());
        estimated = bill.estimated();
        boolean released = hangup.signalSequence() == 0;
        // A peer's undelivered hangup may precede the leg's own, and a hold may have an unknown order with a command.
        boolean mayBeInexact = hasPeers || clock.getLastCommandMicros() != 0;
        if (estimated ? !released && !mayBeInexact : cause.estimated()) {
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
            // An answer signal that a command overtook has no event, so checkPhone verifies an earlier time.
            answerCommandMicros = answeredAtMicros;
            answeredAtMicros = Math.clamp(
                    Event.toMicros(bill.answeredAt()), Math.min(createdAtMicros, answeredAtMicros), answeredAtMicros);
        }
        if (released) {
            checkRelease(legId, cause);
        } else {
            checkValue(legId, "ended_at", endedAtMicros, clock.getLastActivityMicros());
        }
        long talkMicros = answeredAtMicros == 0 ? 0 : Math.max(0, endedAtMicros - answeredAtMicros);
        checkValue(legId, "answered_at", Event.toMicros(bill.answeredAt()), answeredAtMicros);
        checkValue(legId, "talk_ms", bill.talkMs(), talkMicros / MICROS_PER_MILLI);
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
        long setUpMicros =
                Math.max(createdAtMicros, Math.min(activityMicros, Math.max(ringingAtMicros, answeredAtMicros)));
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
