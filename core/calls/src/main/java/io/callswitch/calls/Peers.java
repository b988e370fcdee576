package io.callswitch.calls;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Selects the leg with which each leg exchanges audio, so that their trunks can connect the two endpoints directly.
 *
 * <p>The first two parties that are inbound or answered, and not held, are each other's peers. While there is only one, it is
 * the peer of every ringing target, and its own peer is that target if there is exactly one.
 */
final class Peers {
    private Peers() {}

    /** Returns whether the directives of {@code call} name peers. Other calls do not pay for the additional directives. */
    static boolean hasEndpointDetails(WireCall call) {
        List<WireLeg> legs = call.getLegs();
        for (int index = 0; index < legs.size(); index++) {
            if (legs.get(index).hasEndpointDetails()) {
                return true;
            }
        }
        return false;
    }

    static @Nullable WireLeg findPeer(WireCall call, String legId) {
        if (!hasEndpointDetails(call)) {
            return null;
        }
        List<WireLeg> parties = Calls.filterLegs(call.listParties(), leg -> !leg.isHeld());
        List<WireLeg> connected = Calls.filterLegs(parties, leg -> !leg.isUnansweredTarget());
        List<WireLeg> pair = connected.size() >= 2 ? connected.subList(0, 2) : parties;
        if (pair.stream().noneMatch(leg -> leg.hasId(legId))) {
            return null;
        }
        if (pair.size() == 2) {
            return pair.get(pair.getFirst().hasId(legId) ? 1 : 0);
        }
        return connected.size() == 1 && !connected.getFirst().hasId(legId) ? connected.getFirst() : null;
    }
}
