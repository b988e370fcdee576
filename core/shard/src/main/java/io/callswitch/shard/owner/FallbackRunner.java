package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.join.Customers;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.proto.Control;

/** Proposes the due steps of fallbacks. It depends on no consumer and not on the feed, whose outage silences every application at once. */
final class FallbackRunner {
    /** Lets 192 shards start 40,000 fallbacks in about 4 s. */
    private static final long START_INTERVAL_MICROS = 20_000;

    private final SwitchContext node;
    private final Proposer proposer;
    private long nextStartMicros = Long.MIN_VALUE;

    FallbackRunner(SwitchContext node, Proposer proposer) {
        this.node = node;
        this.proposer = proposer;
    }

    /** A step that has to wait stays due, so the next tick tries it again. */
    void runIfDue(WireCall call) {
        // After an outage of the owner, the application gets the time to retry its command.
        if (!CallEngine.isDue(call.getFallbackDueMicros(), proposer.getNowMicros())
                || proposer.getManualRetries().isInRetryPeriod()
                || mayLackSignals(call)
                || node.leases().lacksEventBytes(call, node.getMonotonicMicros())
                || (!call.isFallbackRunning() && !tryStart())) {
            return;
        }

        Transition transition = Fallbacks.runNextStep(call, proposer);
        proposer.proposeControl(
                Control.newBuilder().setPassesAncestorIds(transition.changes().size() > 1), transition);
        proposer.chargeEventBytes(call, transition, /* chargedBytes= */ 0);
    }

    /** An undelivered answer may have connected two parties. Only the customer's trunk is worth waiting for while it is unreachable. */
    private boolean mayLackSignals(WireCall call) {
        long timeMicros =
                Math.max(call.getFallbackDueMicros(), proposer.getNowMicros() - EndTime.MAX_UNCONFIRMED_MICROS);
        String customerLegId = Customers.selectLeg(call.getLegs()).getLegId();
        for (WireLeg leg : call.getLegs()) {
            if (proposer.mayLackSignals(leg, timeMicros) && (leg.hasId(customerLegId) || proposer.isReachable(leg))) {
                return true;
            }
        }
        return false;
    }

    /** Allows a burst of one tick's starts. */
    private boolean tryStart() {
        long nowMicros = node.getMonotonicMicros();
        if (nextStartMicros > nowMicros) {
            return false;
        }
        nextStartMicros = Math.max(nextStartMicros, nowMicros - node.settings().tickMicros()) + START_INTERVAL_MICROS;
        node.incrementCounter(Name.FALLBACKS);
        return true;
    }
}
