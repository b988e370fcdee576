package io.callswitch.calls;

import io.callswitch.protocol.proto.CallState.ReleasePolicy;
import java.util.List;

/** Decides which legs are released because others have left their call. */
final class Releases {
    private Releases() {}

    /**
     * Returns the legs of {@code call} that have nobody left to talk to.
     *
     * @param targetFailed whether only legs for which {@link WireLeg#isUnansweredTarget} holds have left
     */
    static List<WireLeg> selectLegs(WireCall call, boolean targetFailed) {
        if ((targetFailed && call.getReleasePolicy() == ReleasePolicy.RELEASE_IF_ANSWERED) || canContinue(call)) {
            return List.of();
        }
        return Calls.filterLegs(call.getLegs(), leg -> !leg.isKeptAlone());
    }

    /** Returns whether the parties of {@code call} can talk, or may wait for another party. */
    static boolean canContinue(WireCall call) {
        List<WireLeg> parties = Calls.filterLegs(call.getLegs(), WireLeg::isParty);
        if (parties.size() == 1) {
            WireLeg party = parties.getFirst();
            return party.isKeptAlone() || (call.getReleasePolicy() == ReleasePolicy.KEEP && !party.isDialed());
        }
        // Dialed parties continue if two of them talk, or if a customer waits for one that rings.
        return parties.stream().anyMatch(leg -> !leg.isDialed() || (leg.isAnswered() && !leg.hasAgent()))
                || parties.stream().filter(WireLeg::isAnswered).count() >= 2;
    }
}
