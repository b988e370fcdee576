package io.callswitch.checker;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Brings together each leg's events, signals and phone record, which arrive in any order. */
final class LegLedger {
    private static final int ENDED = 1;

    private final Findings findings;
    private final EventWindow window;
    private final CorrectionRules corrections;
    private final int phoneWindow;
    private final IdMap<LegModel> liveLegs = new IdMap<>();
    private final SequencedMap<String, LegModel> legsAwaitingPhone = new LinkedHashMap<>();
    private final Map<String, PhoneRecord> phonesAwaitingHangup = new LinkedHashMap<>();
    private final FinishedIds endedLegs;
    private long signalCount;
    private long phoneCount;

    LegLedger(Findings findings, CheckerSettings settings, EventWindow window, CorrectionRules corrections) {
        this.findings = findings;
        this.window = window;
        this.corrections = corrections;
        phoneWindow = settings.phoneWindow();
        endedLegs = new FinishedIds(settings.finishedIdWindow());
    }

    long getSignalCount() {
        return signalCount;
    }

    long getPhoneCount() {
        return phoneCount;
    }

    boolean hasEnded(String legId) {
        return liveLegs.findValue(legId) == null && endedLegs.getValue(legId) == ENDED;
    }

    boolean hasMissingEvents() {
        return !phonesAwaitingHangup.isEmpty()
                || liveLegs.getValues().stream()
                        .anyMatch(leg -> lacksCreation(leg) || leg.getSignals().hasMissingEvents());
    }

    void createLeg(Event event) {
        if (hasEnded(event.legId()) || getLeg(event.legId()).isCreated()) {
            findings.report(Rule.LEG_REUSED, event + " creates leg " + event.legId() + " again");
        }
        getLeg(event.legId()).markCreated(event);
    }

    void addAudiblePlayback(String legId, String playbackId) {
        getLeg(legId).addAudiblePlayback(playbackId);
    }

    void permitUnknownPlaybacks(String legId) {
        getLeg(legId).permitUnknownPlaybacks();
    }

    /** {@code commandNumber} is that of the command whose result {@code event} is, or 0. Only a hangup has a {@code hangupCause}. */
    void applyEvent(Event event, long version, long commandNumber, ReleaseCauses.@Nullable Cause hangupCause) {
        if (hasEnded(event.legId())) {
            findings.report(Rule.LEG_NOT_IN_CALL, event + " names leg " + event.legId() + ", which has hung up");
            return;
        }
        LegModel leg = getLeg(event.legId());
        leg.applyEvent(event, version);
        if (hangupCause != null) {
            leg.checkBill(event, hangupCause);
            leg.getSignals().checkConfirmedBefore(commandNumber);
            endLeg(event.legId(), leg);
        }
    }

    void addSignal(Observation.Signal signal) {
        signalCount++;
        LegModel leg = hasEnded(signal.legId()) ? legsAwaitingPhone.get(signal.legId()) : getLeg(signal.legId());
        if (leg != null) {
            leg.getSignals().addSignal(signal);
        }
    }

    void confirmSignals(String legId, long signalSequence, long commandCount) {
        LegModel leg = liveLegs.findValue(legId);
        if (leg == null) {
            leg = legsAwaitingPhone.get(legId);
        }
        if (leg != null) {
            leg.getSignals().confirmThrough(signalSequence, commandCount);
        }
    }

    void addPhone(PhoneRecord phone) {
        phoneCount++;
        LegModel leg = legsAwaitingPhone.remove(phone.legId());
        if (leg != null) {
            leg.finishLeg(phone);
        } else if (hasEnded(phone.legId())) {
            findings.countUnverified(UnverifiedCause.PHONE_WINDOW);
        } else {
            phonesAwaitingHangup.put(phone.legId(), phone);
        }
    }

    void finish() {
        legsAwaitingPhone.values().forEach(leg -> leg.finishLeg(null));
        liveLegs.getValues().forEach(leg -> {
            if (lacksCreation(leg)) {
                findings.report(
                        Rule.SIGNAL_LOST, "leg " + leg.getLegId() + " has confirmed signals, but no event creates it");
            }
            leg.getSignals().checkConfirmedBefore(Long.MAX_VALUE);
        });
        for (String legId : phonesAwaitingHangup.keySet()) {
            if (window.isComplete() || liveLegs.findValue(legId) != null) {
                findings.report(Rule.PHONE_WITHOUT_HANGUP, "the phone of leg " + legId + " ended with no leg.hangup");
            } else {
                findings.countUnverified(UnverifiedCause.PHONE_WINDOW);
            }
        }
    }

    private boolean lacksCreation(LegModel leg) {
        return window.isComplete() && !leg.isCreated() && leg.getSignals().hasConfirmedSignals();
    }

    private void endLeg(String legId, LegModel leg) {
        liveLegs.removeValue(legId);
        endedLegs.putValue(legId, ENDED);
        PhoneRecord phone = phonesAwaitingHangup.remove(legId);
        if (phone != null) {
            leg.finishLeg(phone);
            return;
        }
        legsAwaitingPhone.put(legId, leg);
        if (legsAwaitingPhone.size() > phoneWindow) {
            legsAwaitingPhone.pollFirstEntry().getValue().finishLeg(null);
        }
    }

    private LegModel getLeg(String legId) {
        LegModel leg = liveLegs.findValue(legId);
        if (leg == null) {
            leg = new LegModel(legId, findings, corrections);
            liveLegs.putValue(legId, leg);
        }
        return leg;
    }
}
