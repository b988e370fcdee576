package io.callswitch.checker;

import static io.callswitch.checker.CallResultRules.MASK;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one leg's events say, against which its bill and its phone's record are checked. */
final class LegModel {
    private final String legId;
    private final Findings findings;
    private final SignalTracker signals;
    private final GatherRules gathers;
    private final List<String> audiblePlaybackIds = new ArrayList<>(0);
    private final List<String> completedPlaybackIds = new ArrayList<>(0);
    private LegState state = LegState.UNKNOWN;
    private BillRules bill;
    private boolean created;
    private boolean playbacksKnown;

    LegModel(String legId, Findings findings) {
        this.legId = legId;
        this.findings = findings;
        signals = new SignalTracker(findings);
        gathers = new GatherRules(findings);
        bill = new BillRules(findings, 0);
        signals.setClock(bill.getClock());
    }

    String getLegId() {
        return legId;
    }

    SignalTracker getSignals() {
        return signals;
    }

    /** Returns whether the history has the event that created this leg. */
    boolean isCreated() {
        return created;
    }

    void markCreated(long timeMicros) {
        bill = new BillRules(findings, timeMicros);
        signals.setClock(bill.getClock());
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
        if (event.signalSequence() != 0) {
            compareSignals(event);
        }
        signals.applyEvent(event, state);
        bill.applyEvent(event);
        gathers.applyEvent(event);
        if (event.type().equals("playback.finished") && event.signalSequence() != 0) {
            completedPlaybackIds.add(event.data().getActivity().id());
        }
    }

    void checkBill(Event hangup, ReleaseCauses.Cause cause) {
        bill.checkBill(hangup, cause);
    }

    /** Runs once after the leg's hangup: when its phone's record arrives, or with null when none is expected any more. */
    void finishLeg(@Nullable PhoneRecord phone) {
        long confirmedSequence = signals.getLastConfirmedSequence();
        for (Observation.Signal signal : signals.listPendingSignals(Long.MAX_VALUE)) {
            bill.addSkippedSignal(signal, /* confirmed= */ signal.signalSequence() <= confirmedSequence);
        }
        bill.checkSkippedSignals(legId, phone);
        if (phone != null) {
            checkPhone(phone);
        }
    }

    /** Compares the key in {@code event} with its signal's, and passes the earlier signals without an event to the bill. */
    private void compareSignals(Event event) {
        List<Observation.Signal> recorded = signals.listPendingSignals(event.signalSequence());
        if (recorded.size() < event.signalSequence() - signals.getLastAppliedSequence()) {
            bill.permitUnknownSignals();
        }
        for (Observation.Signal signal : recorded) {
            if (signal.signalSequence() < event.signalSequence()) {
                bill.addSkippedSignal(signal, /* confirmed= */ true);
            } else if (!signal.digit().isEmpty() && !signal.digit().equals(MASK)) {
                String digit = event.data().digit();
                if (!signal.digit().equals(digit) && !(MASK.equals(digit) && (!created || gathers.mayMaskKeys()))) {
                    findings.report(Rule.DIGIT_MISMATCH, signal + " became " + event + " with digit " + digit);
                }
            }
        }
    }

    private void checkPhone(PhoneRecord phone) {
        bill.checkPhone(phone);
        if (phone.releasedAtMicros() != 0) {
            gathers.checkIgnoredKeys();
        }
        List<String> heardIds = phone.heardPlaybackIds();
        Set<String> distinctHeardIds = new HashSet<>(heardIds);
        Set<String> audibleIds = new LinkedHashSet<>(audiblePlaybackIds);
        if (distinctHeardIds.size() < heardIds.size()
                || !distinctHeardIds.containsAll(completedPlaybackIds)
                || (playbacksKnown && !audibleIds.containsAll(heardIds))) {
            findings.report(
                    Rule.PLAYBACK_MISMATCH,
                    "the phone of leg %s heard %s, but the events start %s and complete %s"
                            .formatted(legId, heardIds, audibleIds, completedPlaybackIds));
        }
    }
}
