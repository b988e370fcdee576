package io.callswitch.checker;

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
    private final CorrectionRules corrections;
    private final SignalTracker signals;
    private final GatherRules gathers;
    private final List<String> audiblePlaybackIds = new ArrayList<>(0);
    private final List<String> completedPlaybackIds = new ArrayList<>(0);
    private LegState state = LegState.UNKNOWN;
    private BillRules bill;
    private boolean created;
    private boolean posted;
    private boolean playbacksKnown;

    LegModel(String legId, Findings findings, CorrectionRules corrections) {
        this.legId = legId;
        this.findings = findings;
        this.corrections = corrections;
        signals = new SignalTracker(findings);
        gathers = new GatherRules(findings);
        bill = new BillRules(findings, 0);
        signals.setHolds(bill.getHolds());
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

    void markCreated(Event event) {
        bill = new BillRules(findings, event.getTimeMicros());
        signals.setHolds(bill.getHolds());
        String trunk = event.data().trunk();
        for (Event.Data leg : event.data().legs()) {
            trunk = legId.equals(leg.legId()) ? leg.trunk() : trunk;
        }
        posted = trunk.equals(EstimateRules.MANUAL_TRUNK);
        bill.getHolds().setPosted(posted);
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

    void applyEvent(Event event, long version) {
        if (state != LegState.UNKNOWN && !state.permitsEvent(event.type())) {
            findings.report(Rule.INVALID_LEG_TRANSITION, event + " finds leg " + event.legId() + " in state " + state);
        }
        state = state.applyEvent(event.type());
        checkOrder(event, event.signalSequence() == 0 ? null : matchSignal(event));
        signals.applyEvent(event, state);
        bill.applyEvent(event, version);
        gathers.applyEvent(event, version);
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
            // Nothing that a phone does after its own hangup counts.
            if (bill.hasHangupSignal() || signal.type().equals("hangup")) {
                break;
            }
            bill.addSkippedSignal(signal, /* confirmed= */ signal.signalSequence() <= confirmedSequence);
            bill.addUnappliedSignal(signal);
        }
        bill.checkSkippedSignals(legId, phone);
        if (phone != null) {
            checkPhone(phone);
        }
        if (bill.isEstimated()) {
            corrections.addBill(legId, bill, phone);
        }
    }

    /** Returns the recorded signal of {@code event}, and passes the earlier signals without an event to the bill. */
    private Observation.@Nullable Signal matchSignal(Event event) {
        List<Observation.Signal> recorded = signals.listPendingSignals(event.signalSequence());
        if (recorded.size() < event.signalSequence() - signals.getLastAppliedSequence()) {
            bill.permitUnknownSignals();
        }
        Observation.Signal own = null;
        for (Observation.Signal signal : recorded) {
            if (signal.signalSequence() < event.signalSequence()) {
                bill.addSkippedSignal(signal, /* confirmed= */ true);
            } else {
                own = signal;
            }
        }
        return own;
    }

    private void checkOrder(Event event, Observation.@Nullable Signal own) {
        switch (event.type()) {
            case "dtmf.received", "speech.transcribed" ->
                gathers.applyInput(new GatherRules.Input(event, own, posted), created);
            case "leg.held", "leg.unheld" -> {
                if (own != null && bill.getHolds().isOverruled(own)) {
                    findings.report(Rule.SIGNAL_MISMATCH, event + " undoes a command that its phone had not received");
                }
            }
            default -> {}
        }
    }

    private void checkPhone(PhoneRecord phone) {
        bill.checkPhone(phone);
        if (phone.releasedAtMicros() != 0) {
            gathers.reportTimedViolation();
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
