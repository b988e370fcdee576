package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Checks that the bill of a phone's own hangup is an estimate only if the events show a cause for that. */
final class EstimateRules {
    static final String MANUAL_TRUNK = "manual";

    private final Findings findings;
    private final IdMap<Leg> legs = new IdMap<>();
    private volatile boolean mayHaveUnreachableInstance;

    EstimateRules(Findings findings) {
        this.findings = findings;
    }

    /** Any thread may call this. */
    void allowUnreachableInstances() {
        mayHaveUnreachableInstance = true;
    }

    /** {@code call} already has the legs that remain after {@code event}. */
    void applyEvent(CallModel call, Event event) {
        switch (event.type()) {
            case "call.created" ->
                event.data().legs().forEach(leg -> getLeg(Objects.requireNonNull(leg.legId())).trunk = leg.trunk());
            case "leg.created" -> getLeg(event.legId()).trunk = event.data().trunk();
            case "leg.ringing", "leg.answered", "leg.held", "leg.unheld" ->
                getLeg(event.legId()).applyStateChange(event);
            case "leg.hangup" -> removeLeg(call, event);
            default -> {}
        }
    }

    private void removeLeg(CallModel call, Event hangup) {
        Leg leg = Objects.requireNonNullElseGet(legs.removeValue(hangup.legId()), Leg::new);
        boolean released = hangup.signalSequence() == 0;
        boolean estimated = hangup.data().estimated();
        for (PendingEstimate estimate : leg.peerEstimates) {
            estimate.peerLost |= released && estimated;
            if (--estimate.livePeerCount == 0 && !estimate.peerLost) {
                reportEstimate(estimate.hangup);
            }
        }
        if (released || !estimated || !call.complete || leg.mayHaveInexactHolds(hangup)) {
            return;
        }
        List<Leg> peers = call.legIds.stream().map(this::getLeg).toList();
        // A hangup waits for a peer on its own instance, but no event shows that another instance or trunk is
        // unreachable.
        boolean hasOtherTrunk = mayHaveUnreachableInstance
                || peers.stream().anyMatch(peer -> !peer.trunk.equals(leg.trunk) && !peer.trunk.equals(MANUAL_TRUNK));
        if (peers.stream().allMatch(peer -> peer.trunk.equals(MANUAL_TRUNK))) {
            reportEstimate(hangup);
        } else if (!hasOtherTrunk && !isDelayedOrSkewed(hangup)) {
            var estimate = new PendingEstimate(hangup, peers.size());
            peers.forEach(peer -> peer.peerEstimates.add(estimate));
        }
    }

    private void reportEstimate(Event hangup) {
        findings.report(Rule.BILL_MISMATCH, hangup + " is estimated, although no signal was delayed and no peer lost");
    }

    private static boolean isDelayedOrSkewed(Event signal) {
        return Math.abs(signal.getTimeMicros() - signal.getOccurredAtMicros()) > TOLERANCE_MICROS;
    }

    private Leg getLeg(String legId) {
        return legs.obtainValue(legId, Leg::new);
    }

    private static final class Leg {
        final List<PendingEstimate> peerEstimates = new ArrayList<>(0);
        String trunk = "";
        int commandCount;
        long commandMicros;
        boolean hasUnorderedHold;

        void applyStateChange(Event event) {
            if (event.signalSequence() == 0) {
                commandCount++;
                commandMicros = event.getTimeMicros();
            } else if (event.type().endsWith("held")) {
                hasUnorderedHold |= event.getOccurredAtMicros() < commandMicros - TOLERANCE_MICROS;
            }
        }

        /** A hold applied by arrival although it preceded a command, or a delayed signal precedes the holds that a leg retains. */
        boolean mayHaveInexactHolds(Event hangup) {
            return hasUnorderedHold
                    || (commandCount > 0 && commandCount + hangup.signalSequence() > HoldRules.RETAINED_HOLD_COUNT);
        }
    }

    /** An estimate that is valid only if one of its peers turns out to be lost, as after a restart of the trunk. */
    private static final class PendingEstimate {
        final Event hangup;
        int livePeerCount;
        boolean peerLost;

        PendingEstimate(Event hangup, int livePeerCount) {
            this.hangup = hangup;
            this.livePeerCount = livePeerCount;
        }
    }
}
