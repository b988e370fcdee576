package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import java.util.List;

/** Decides which legs are released because others have left their call. */
final class Releases {
    private Releases() {}

    /** Returns the legs of {@code call} that have nobody left to talk to after {@code departedLegs} have hung up at {@code cause}. */
    static List<WireLeg> selectLegs(WireCall call, List<WireLeg> departedLegs, EndTime cause) {
        List<WireLeg> parties = call.listParties();
        List<WireLeg> departedParties = Calls.filterLegs(departedLegs, WireLeg::isParty);
        boolean targetFailed = departedParties.stream().allMatch(WireLeg::isUnansweredTarget);
        boolean keepsParties = departedParties.isEmpty()
                || (targetFailed && call.getReleasePolicy() == ReleasePolicy.RELEASE_IF_ANSWERED);
        boolean continues = keepsParties ? !parties.isEmpty() : canContinue(call, parties, targetFailed);
        if (continues && (targetFailed || !isAnsweredAfterDeparture(call, parties, cause))) {
            return List.of();
        }
        return Calls.filterLegs(call.getLegs(), leg -> !leg.isKeptAlone());
    }

    /** Returns whether the dialed parties of {@code call} talk only because they kept ringing after a hangup at {@code cause}. */
    private static boolean isAnsweredAfterDeparture(WireCall call, List<WireLeg> parties, EndTime cause) {
        long raceEndMicros = cause.micros() + SignalTime.MAX_CLOCK_SKEW_MICROS;
        List<WireLeg> answered = Calls.filterLegs(parties, WireLeg::isAnswered);
        return answered.size() >= 2
                && !cause.estimated()
                && answered.stream().allMatch(leg -> leg.getAnsweredAtMicros() > raceEndMicros)
                && parties.stream().allMatch(leg -> leg.isDialed() && !staysAlone(call, leg));
    }

    /** Returns whether the departure of other parties of {@code call} can release {@code leg}. */
    static boolean isReleasable(WireCall call, WireLeg leg) {
        return !leg.isKeptAlone()
                && (LegacyCalls.isDialed(call, leg) || !leg.isParty() || call.getReleasePolicy() != ReleasePolicy.KEEP);
    }

    /** Returns whether the legs that a blind transfer leaves behind in {@code call} stay. */
    static boolean canContinueAfterTransfer(WireCall call, boolean partyMoved, boolean targetMoved) {
        List<WireLeg> parties = call.listParties();
        if (!partyMoved) {
            return !parties.isEmpty();
        }
        if (parties.size() == 1 && !call.isPartyConference()) {
            return staysAlone(call, parties.getFirst());
        }
        return canContinue(call, parties, /* targetFailed= */ targetMoved);
    }

    /** Returns whether {@code parties} can talk, or may wait for another party. */
    private static boolean canContinue(WireCall call, List<WireLeg> parties, boolean targetFailed) {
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
                        || parties.stream().allMatch(WireLeg::isUnansweredTarget));
        // Dialed parties continue if two of them talk, or if a customer waits for one that rings.
        return (!onlyTargets && parties.stream().anyMatch(leg -> canWaitForTarget(call, leg)))
                || parties.stream().filter(WireLeg::isAnswered).count() >= 2;
    }

    static boolean canWaitForTarget(WireCall call, WireLeg party) {
        return !LegacyCalls.isDialed(call, party) || (party.isAnswered() && !party.hasAgent());
    }

    private static boolean staysAlone(WireCall call, WireLeg party) {
        return party.isKeptAlone() || QueueStays.isWaiting(call, party);
    }
}
