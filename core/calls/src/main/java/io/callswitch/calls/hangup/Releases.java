package io.callswitch.calls.hangup;

import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.QueueStays;
import io.callswitch.calls.legacy.LegacyCalls;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Decides which legs are released because others have left their call. */
public final class Releases {
    private Releases() {}

    /**
     * Returns the legs of {@code call} that have nobody left to talk to after {@code departedLegs} have hung up at {@code departureMicros}.
     *
     * @param cause {@code departureMicros}, or a later join, split or departure
     */
    static List<WireLeg> selectLegs(
            WireCall call, List<WireLeg> departedLegs, long departureMicros, EndTime cause, long nowMicros) {
        List<WireLeg> parties = call.listParties();
        List<WireLeg> departedParties = Calls.filterLegs(departedLegs, WireLeg::isParty);
        boolean targetFailed = departedParties.stream().allMatch(WireLeg::isUnansweredTarget);
        boolean keepsParties = departedParties.isEmpty()
                || (targetFailed && call.getReleasePolicy() == ReleasePolicy.RELEASE_IF_ANSWERED);
        boolean continues =
                keepsParties ? !parties.isEmpty() : canContinue(call, parties, targetFailed, WireLeg::isAnswered);
        if (continues
                && (targetFailed || !isAnsweredAfterDeparture(call, parties, departureMicros, cause, nowMicros))) {
            return List.of();
        }
        return Calls.filterLegs(call.getLegs(), leg -> !leg.isKeptAlone());
    }

    /** Returns whether {@code parties} can continue only because some kept ringing after a delayed hangup, and answered. */
    private static boolean isAnsweredAfterDeparture(
            WireCall call, List<WireLeg> parties, long departureMicros, EndTime cause, long nowMicros) {
        // If this call had dialed all of them by the hangup, no later action has brought them together.
        boolean dialedBeforeHangup = parties.stream()
                .allMatch(leg ->
                        Calls.hasCreatedLeg(call, leg.getLegId()) && leg.getCreatedAtMicros() <= departureMicros);
        long raceEndMicros = (dialedBeforeHangup ? departureMicros : cause.micros()) + SignalTime.MAX_CLOCK_SKEW_MICROS;
        if (cause.estimated() || raceEndMicros >= nowMicros) {
            return false;
        }
        // A time in the future precedes a backward step of the owner's clock.
        LongPredicate isLate =
                micros -> micros > raceEndMicros && micros <= nowMicros + SignalTime.MAX_CLOCK_SKEW_MICROS;
        boolean waited = isLate.test(QueueStays.getAnsweredAtMicros(call.getQueueStay()))
                && call.findLeg(call.getQueueStay().getLegId()) != null;
        return !waited
                && parties.stream().noneMatch(leg -> staysAlone(call, leg))
                && !canContinue(
                        call,
                        parties,
                        /* targetFailed= */ false,
                        leg -> leg.isAnswered() && !isLate.test(leg.getAnsweredAtMicros()));
    }

    /** Returns whether the departure of other parties of {@code call} can release {@code leg}. */
    static boolean isReleasable(WireCall call, WireLeg leg) {
        return !leg.isKeptAlone()
                && (LegacyCalls.isDialed(call, leg) || !leg.isParty() || call.getReleasePolicy() != ReleasePolicy.KEEP);
    }

    /** Returns whether the legs that a blind transfer leaves behind in {@code call} stay. */
    public static boolean canContinueAfterTransfer(WireCall call, boolean partyMoved, boolean targetMoved) {
        List<WireLeg> parties = call.listParties();
        if (!partyMoved) {
            return !parties.isEmpty();
        }
        if (parties.size() == 1 && !call.isPartyConference()) {
            return staysAlone(call, parties.getFirst());
        }
        return canContinue(call, parties, /* targetFailed= */ targetMoved, WireLeg::isAnswered);
    }

    /** Returns whether {@code parties} can talk, or may wait for another party. */
    private static boolean canContinue(
            WireCall call, List<WireLeg> parties, boolean targetFailed, Predicate<WireLeg> isAnswered) {
        boolean bridged = call.getReleasePolicy() != ReleasePolicy.KEEP;
        if (parties.size() == 1) {
            WireLeg party = parties.getFirst();
            return staysAlone(call, party) || (!bridged && !LegacyCalls.isDialed(call, party));
        }
        // Without a customer, the targets of a bridge or transfer count as dialed parties.
        boolean onlyTargets = bridged
                && !targetFailed
                && parties.stream().noneMatch(leg -> QueueStays.isWaiting(call, leg))
                && (parties.stream().allMatch(WireLeg::hasAgent)
                        || parties.stream().noneMatch(isAnswered.or(WireLeg::isInbound)));
        // Dialed parties continue if two of them talk, or if a customer waits for one that rings.
        return (!onlyTargets && parties.stream().anyMatch(leg -> canWaitForTarget(call, leg, isAnswered.test(leg))))
                || parties.stream().filter(isAnswered).count() >= 2;
    }

    static boolean canWaitForTarget(WireCall call, WireLeg party, boolean answered) {
        return !LegacyCalls.isDialed(call, party) || (answered && !party.hasAgent());
    }

    private static boolean staysAlone(WireCall call, WireLeg party) {
        return party.isKeptAlone() || QueueStays.isWaiting(call, party);
    }
}
