package io.callswitch.calls.hangup;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.Trunks;
import java.util.List;

/**
 * When a leg ends, or when the cause of its release occurred.
 *
 * @param estimated whether {@code micros} is only the last time at which a leg was known to be live
 */
public record EndTime(long micros, boolean estimated) {
    /** Exceeds the age of a healthy trunk's progress, and leaves 300 ms of a bill's 1 s tolerance to the clocks. */
    public static final long MAX_UNCONFIRMED_MICROS = 700_000;

    /** Returns whether the ring timer of {@code leg} can fire with no signal lost and no estimate. */
    public static boolean isRingDeadlineConfirmed(WireLeg leg, CallContext context) {
        var deadline = new EndTime(leg.getRingDeadlineMicros(), false);
        return deadline.isConfirmed(leg, context) && !context.mayLackSignals(leg, deadline.micros());
    }

    /** Returns the parties whose undelivered hangup could release a leg of {@code call} before its overdue ring deadline. */
    public static List<WireLeg> listUnconfirmedPeers(WireCall call, CallContext context) {
        long deadlineMicros = call.getLegs().stream()
                .filter(leg -> CallEngine.isDue(leg.getRingDeadlineMicros(), context.getNowMicros())
                        && Releases.isReleasable(call, leg))
                .mapToLong(WireLeg::getRingDeadlineMicros)
                .max()
                .orElse(0);
        return deadlineMicros == 0
                ? List.of()
                : Calls.filterLegs(
                        call.listParties(), leg -> context.mayLackSignals(leg, subtractTolerance(leg, deadlineMicros)));
    }

    /** Returns whether the undelivered hangup of a reachable party could release {@code leg} before the deadline of its gather. */
    public static boolean mayEndBeforeGatherTimeout(WireCall call, WireLeg leg, CallContext context) {
        String legId = leg.getLegId();
        long deadlineMicros = leg.getGatherDeadlineMicros();
        return Releases.isReleasable(call, leg)
                && !context.hasPeerWaitExpired(deadlineMicros)
                && call.getLegs().stream()
                        .anyMatch(peer -> peer.isParty()
                                && !peer.hasId(legId)
                                && context.mayLackSignals(peer, subtractTolerance(peer, deadlineMicros))
                                && context.isReachable(peer));
    }

    /** For the manual trunk, an earlier time could fall before a handoff and count as part of an outage. */
    public static long subtractTolerance(WireLeg leg, long timeMicros) {
        return leg.hasTrunk(Trunks.MANUAL) ? timeMicros : timeMicros - MAX_UNCONFIRMED_MICROS;
    }

    public static EndTime estimateEnd(WireLeg leg, CallContext context) {
        return new EndTime(Math.max(context.getWatermarkMicros(leg), leg.getLastActivityMicros()), true);
    }

    /** Returns false if the phone of {@code leg} may have hung up before this time. */
    public boolean isConfirmed(WireLeg leg, CallContext context) {
        return estimateEnd(leg, context).micros() >= micros - MAX_UNCONFIRMED_MICROS;
    }

    /**
     * Returns whether the phone of {@code leg} may have answered before this time, which changes more than a duration. No report can
     * reach the present, so the time of a command is exempt. A later time comes from a trunk whose clock is ahead.
     */
    public boolean mayLackAnswer(WireLeg leg, CallContext context) {
        return !leg.isAnswered()
                && micros != context.getNowMicros()
                && estimateEnd(leg, context).micros() < micros;
    }

    /** A delayed cause can precede the creation of {@code leg}, or the time at which its phone rang or answered. */
    public EndTime clampToSetUp(WireLeg leg) {
        long signaledMicros = Math.max(leg.getLastActivityMicros(), leg.getSignaledAnswerMicros());
        return new EndTime(Math.max(micros, Math.min(leg.getLastSetUpMicros(), signaledMicros)), estimated);
    }
}
