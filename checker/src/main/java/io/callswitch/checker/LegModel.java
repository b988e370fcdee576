package io.callswitch.checker;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one leg's events say, against which its bill and its phone's record are checked. */
final class LegModel {
    private static final long MICROS_PER_MILLI = 1_000;

    private final Findings findings;
    private final SignalTracker signals;
    private final Set<String> audiblePlaybackIds = new LinkedHashSet<>();
    private final Set<String> completedPlaybackIds = new LinkedHashSet<>();
    private LegState state = LegState.UNKNOWN;
    private BillingClock clock = new BillingClock(0);
    private boolean created;
    private boolean playbacksKnown;
    private long answeredAtMicros;
    private long answerSignalMicros;
    private long hangupSignalMicros;

    LegModel(Findings findings) {
        this.findings = findings;
        signals = new SignalTracker(findings);
    }

    SignalTracker getSignals() {
        return signals;
    }

    /** Returns whether the history has the event that created this leg. */
    boolean isCreated() {
        return created;
    }

    void markCreated(long timeMicros) {
        clock = new BillingClock(timeMicros);
        created = true;
        playbacksKnown = true;
        state = LegState.CREATED;
        signals.resetState(state);
    }

    void addAudiblePlayback(String playbackId) {
        audiblePlaybackIds.add(playbackId);
    }

    void permitUnknownPlaybacks() {
        playbacksKnown = false;
    }

    void applyEvent(Event event) {
        if (state != LegState.UNKNOWN && !state.permitsEvent(event.type())) {
            findings.report(Rule.INVALID_LEG_TRANSITION, event + " finds leg " + event.legId() + " in state " + state);
        }
        state = state.applyEvent(event.type());
        signals.applyEvent(event, state);
        boolean isSignal = event.signalSequence() != 0;
        long billedMicros = clock.applyEvent(event);
        if (event.type().equals("leg.answered")) {
            answeredAtMicros = billedMicros;
            answerSignalMicros = event.getOccurredAtMicros();
        } else if (event.type().equals("playback.finished") && isSignal) {
            completedPlaybackIds.add(event.data().getActivity().id());
        } else if (event.type().equals("leg.hangup")) {
            hangupSignalMicros = event.getOccurredAtMicros();
            checkBill(event, billedMicros);
        }
    }

    /** Checks a phone's record, after the leg's hangup. */
    void checkPhone(PhoneRecord phone) {
        String legId = phone.legId();
        // An applied hangup signal means that the owner has also handled the earlier answer signal.
        if (answerSignalMicros != 0 || (created && hangupSignalMicros != 0 && answeredAtMicros == 0)) {
            compareBillField(legId, "answered_at", answerSignalMicros, phone.answeredAtMicros());
        }
        if (hangupSignalMicros != 0) {
            compareBillField(legId, "ended_at", hangupSignalMicros, phone.hungUpAtMicros());
        }
        List<String> heardIds = phone.heardPlaybackIds();
        Set<String> distinctHeardIds = new HashSet<>(heardIds);
        if (distinctHeardIds.size() < heardIds.size()
                || !distinctHeardIds.containsAll(completedPlaybackIds)
                || (playbacksKnown && !audiblePlaybackIds.containsAll(heardIds))) {
            findings.report(
                    Rule.PLAYBACK_MISMATCH,
                    "the phone of leg %s heard %s, but the events start %s and complete %s"
                            .formatted(legId, heardIds, audiblePlaybackIds, completedPlaybackIds));
        }
    }

    private void checkBill(Event hangup, long endedAtMicros) {
        Event.Data bill = hangup.data();
        // A signal's billed time depends on all earlier signals of the leg.
        if (created || hangup.signalSequence() == 0) {
            compareBillField(hangup.legId(), "ended_at", Event.toMicros(bill.endedAt()), endedAtMicros);
        }
        if (created) {
            long talkMicros = answeredAtMicros == 0 ? 0 : Math.max(0, endedAtMicros - answeredAtMicros);
            compareBillField(hangup.legId(), "answered_at", Event.toMicros(bill.answeredAt()), answeredAtMicros);
            compareBillField(hangup.legId(), "talk_ms", bill.talkMs(), talkMicros / MICROS_PER_MILLI);
        }
    }

    private void compareBillField(String legId, String field, long actual, long expected) {
        if (actual != expected) {
            findings.report(
                    Rule.BILL_MISMATCH,
                    "the bill of leg " + legId + " has " + field + " " + actual + ", expected " + expected);
        }
    }
}
