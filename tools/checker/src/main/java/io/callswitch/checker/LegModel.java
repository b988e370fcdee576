package io.callswitch.checker;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** What one leg's events say, against which its bill and its phone's record are checked. */
final class LegModel {
    private final String legId;
    private final Findings findings;
    private final SignalTracker signals;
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
        bill = new BillRules(findings, 0);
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
        bill.applyEvent(event);
        signals.setLastCommandMicros(bill.getLastCommandMicros());
        if (event.type().equals("playback.finished") && event.signalSequence() != 0) {
            completedPlaybackIds.add(event.data().getActivity().id());
        }
    }

    void checkBill(Event hangup, ReleaseCauses.Cause cause, boolean hasPeers) {
        bill.checkBill(hangup, cause, hasPeers);
    }

    /** Checks a phone's record, after the leg's hangup. */
    void checkPhone(PhoneRecord phone) {
        bill.checkPhone(phone);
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
