package io.callswitch.checker;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that an estimated bill is corrected exactly once, after its hangup and to the true figures. These rules relate several legs, so
 * the stages of calls and legs share them. Only calls that have an estimate take the lock.
 */
final class CorrectionRules {
    static final String EVENT_TYPE = "bill.corrected";

    /** A shard remembers about 10,000 calls with estimates, so beyond this many legs a correction may be missing. */
    private static final int MAX_REQUIRED_COUNT = 8_000;

    private final Findings findings;
    private final EventWindow window;
    private final int maxLegCount;
    private final SequencedMap<String, EstimatedLeg> legs = new LinkedHashMap<>();

    /** Only the stage of calls uses it: the legs in {@code legs} that are still live. */
    private final IdMap<EstimatedLeg> livePeers = new IdMap<>();

    private final Set<String> lostRecordLegIds = new HashSet<>();

    private boolean hasEvictedLegs;

    CorrectionRules(Findings findings, CheckerSettings settings, EventWindow window) {
        this.findings = findings;
        this.window = window;
        maxLegCount = Math.max(MAX_REQUIRED_COUNT, settings.phoneWindow());
    }

    /**
     * Must run before the call's other rules apply {@code hangup}.
     *
     * @param releasedByPeer whether the leg is one that the hangup of its only peer releases
     */
    void applyHangup(CallModel call, Event hangup, boolean releasedByPeer) {
        if (call.previousHangup != null && call.previousHangup.getTimeMicros() != hangup.getTimeMicros()) {
            call.lastEndedLegIds.clear();
        }
        if (hangup.data().estimated() || livePeers.findValue(hangup.legId()) != null) {
            addHangup(call, hangup, releasedByPeer);
        }
        call.previousHangup = hangup;
        call.lastEndedLegIds.add(hangup.legId());
        if (!hangup.data().reason().equals("peer_hangup")) {
            call.causingHangup = hangup;
        }
    }

    /** Returns the lineage of the hangup that {@code correction} replaces, or null if that is unknown. */
    synchronized @Nullable Lineage applyCorrection(Event correction) {
        EstimatedLeg leg = legs.get(correction.legId());
        Event hangup = leg == null ? null : leg.hangup;
        if (leg == null || hangup == null || !hangup.data().estimated()) {
            if (hangup != null || (window.isComplete() && !hasEvictedLegs)) {
                findings.report(Rule.CORRECTION_MISMATCH, correction + " follows no estimated bill of its leg");
            } else {
                findings.countUnverified(UnverifiedCause.PHONE_WINDOW);
            }
            return null;
        }
        if (leg.correction != null) {
            findings.report(Rule.CORRECTION_MISMATCH, correction + " repeats " + leg.correction);
        } else if (correction.data().estimated()) {
            findings.report(Rule.CORRECTION_MISMATCH, correction + " is an estimate");
        } else if (!listLabels(correction, correction.data().sourceCallId())
                .equals(listLabels(hangup, hangup.callId()))) {
            findings.report(Rule.CORRECTION_MISMATCH, correction + " lacks the source, shard or labels of " + hangup);
        }
        leg.correction = correction;
        return leg.lineage;
    }

    /** Adds the estimated {@code bill} of a finished leg, and its phone's record if there is one. */
    synchronized void addBill(String legId, BillRules bill, @Nullable PhoneRecord phone) {
        EstimatedLeg leg = legs.get(legId);
        if (leg != null) {
            leg.answerSignaled = bill.hasAnswerSignal();
            leg.phone = phone;
            leg.bill = phone == null ? null : bill;
        }
    }

    synchronized void addLostRecords(List<String> legIds) {
        lostRecordLegIds.addAll(legIds);
    }

    synchronized List<String> listUncorrectedLegIds() {
        return legs.keySet().stream()
                .filter(legId -> getLeg(legId).lacksCorrection() && !mayLackCorrection(getLeg(legId)))
                .toList();
    }

    /** A correction needs the record of every leg of its call whose signals were behind. */
    private boolean mayLackCorrection(EstimatedLeg leg) {
        return hasEvictedLegs
                || legs.size() > MAX_REQUIRED_COUNT
                || lostRecordLegIds.contains(leg.legId)
                || leg.peers.stream().anyMatch(peer -> lostRecordLegIds.contains(peer.legId))
                || leg.formerPeerIds.stream().anyMatch(lostRecordLegIds::contains);
    }

    synchronized void finish() {
        for (String legId : listUncorrectedLegIds()) {
            findings.report(
                    Rule.CORRECTION_MISSING,
                    getLeg(legId).hangup + " stays an estimate, although the trunk has " + getLeg(legId).phone);
        }
        legs.values().stream()
                .filter(leg -> leg.lacksCorrection() && mayLackCorrection(leg))
                .forEach(_ -> findings.countUnverified(UnverifiedCause.UNCORRECTED_ESTIMATE));
        legs.values().forEach(this::checkFigures);
    }

    private synchronized void addHangup(CallModel call, Event hangup, boolean releasedByPeer) {
        EstimatedLeg leg = getLeg(hangup.legId());
        livePeers.removeValue(hangup.legId());
        leg.hangup = hangup;
        if (!hangup.data().estimated()) {
            leg.mayBeFinal = true;
            return;
        }
        leg.lineage = call.lineage;
        leg.ringingThroughMicros = call.releaseCauses.getRingingThroughMicros();
        leg.expiresAtMicros = call.releaseCauses.getExpiresAtMicros();
        Event previous = call.previousHangup;
        if (previous != null && !previous.data().estimated()) {
            getLeg(previous.legId()).hangup = previous;
            leg.peers.add(getLeg(previous.legId()));
        }
        leg.peers.addAll(call.estimatedLegs);
        leg.aloneAtMicros = call.estimatedLegs.isEmpty()
                ? call.releaseCauses.getConnectedThroughMicros()
                : call.estimatedLegs.getFirst().aloneAtMicros;
        for (String legId : call.legIds) {
            if (!legId.equals(hangup.legId())) {
                leg.peers.add(getLeg(legId));
                livePeers.putValue(legId, getLeg(legId));
            }
        }
        call.estimatedLegs.add(leg);
        leg.endsInJoinOrSplit = leg.aloneAtMicros == hangup.getTimeMicros();
        leg.formerPeerIds.addAll(call.lastEndedLegIds);
        if (hangup.data().reason().equals("blind_transfer")) {
            leg.formerPeerIds.addAll(call.splitLegIds);
        }
        leg.releasingPeer = releasedByPeer && leg.peers.size() == 1 ? leg.peers.getFirst() : null;
        // A delayed hangup ends its peers at a later join, split or departure, which no record changes.
        long endMicros = Event.toMicros(hangup.data().endedAt());
        long previousMicros =
                previous == null ? endMicros : Event.toMicros(previous.data().endedAt());
        Event cause = call.causingHangup;
        boolean endsAtLaterAction = hangup.data().reason().equals("peer_hangup")
                && (previousMicros < leg.aloneAtMicros
                        || (cause != null
                                && !cause.data().estimated()
                                && (endMicros == leg.aloneAtMicros
                                        || endMicros
                                                > Event.toMicros(cause.data().endedAt()))));
        // A phone that rang after its deadline hides that deadline, which may precede the join or split.
        boolean hasHiddenCause = cause != null
                && leg.aloneAtMicros != 0
                && cause.data().reason().equals("ring_timeout")
                && hangup.data().reason().equals("peer_hangup")
                && cause.data().endedAt() != null
                && cause.data().endedAt().equals(cause.data().ringingAt());
        leg.mayBeFinal = endsAtLaterAction
                || hasHiddenCause
                || !call.complete
                || hangup.data().reason().equals("data_loss");
        while (legs.size() > maxLegCount) {
            hasEvictedLegs = true;
            checkFigures(legs.pollFirstEntry().getValue());
        }
    }

    private void checkFigures(EstimatedLeg leg) {
        Event correction = leg.correction;
        if (correction != null && leg.hangup != null) {
            leg.checkCorrection(
                    correction.data(),
                    leg.hangup,
                    (field, expected) -> findings.report(
                            Rule.CORRECTION_MISMATCH,
                            correction + " has a wrong " + field + ", expected " + expected + " for " + leg.phone));
        }
    }

    private static List<Object> listLabels(Event event, @Nullable String sourceCallId) {
        return List.of(
                String.valueOf(sourceCallId),
                SubscriptionPartition.parseShard(event.callId()),
                event.interactionId(),
                event.agentIds(),
                event.queue());
    }

    private EstimatedLeg getLeg(String legId) {
        return legs.computeIfAbsent(legId, EstimatedLeg::new);
    }
}
