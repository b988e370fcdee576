package io.callswitch.calls;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Queries and checks on a call's state. */
public final class Calls {

    private static final int MAX_SCANNED_LEG_COUNT = 8;

    private Calls() {}

    public static boolean isActive(CallState call) {
        return call.getStatus() == CallState.Status.ACTIVE;
    }

    /** Throws {@code call_ended} or {@code call_superseded} unless {@code call} is active. */
    public static void requireActive(WireCall call) {
        if (call.getStatus() == CallState.Status.ENDED) {
            throw new ProblemException(new Problem(
                    ErrorCode.CALL_ENDED, "Call " + call.getCallId() + " has ended.", call.getCallId(), List.of()));
        }
        if (call.getStatus() == CallState.Status.SUPERSEDED) {
            List<String> successorIds = getSuccessorIds(call.decodeState());
            String detail = "Call " + call.getCallId() + " was superseded by " + String.join(", ", successorIds) + ".";
            throw new ProblemException(new Problem(ErrorCode.CALL_SUPERSEDED, detail, call.getCallId(), successorIds));
        }
    }

    public static List<String> getSuccessorIds(CallState call) {
        return call.getSuccessorsList().stream()
                .map(CallState.Successor::getCallId)
                .toList();
    }

    /** Returns the distinct agents of the call's legs, in leg order. */
    public static List<String> getAgentIds(CallState call) {
        return collectAgentIds(call.getLegsList(), Leg::getAgentId);
    }

    static <L> List<String> collectAgentIds(List<L> legs, Function<L, String> getAgentId) {
        var agentIds = new ArrayList<String>(legs.size());
        Set<String> addedIds = legs.size() > MAX_SCANNED_LEG_COUNT ? HashSet.newHashSet(legs.size()) : null;
        for (int index = 0; index < legs.size(); index++) {
            String agentId = getAgentId.apply(legs.get(index));
            if (!agentId.isEmpty() && (addedIds == null ? !agentIds.contains(agentId) : addedIds.add(agentId))) {
                agentIds.add(agentId);
            }
        }
        return agentIds;
    }

    public static List<String> getLegIds(CallState call) {
        return call.getLegsList().stream().map(Leg::getLegId).toList();
    }

    static boolean isAnswered(Leg.State state) {
        return state == Leg.State.ANSWERED || state == Leg.State.HELD;
    }

    /** A stream costs several times as much for the two or three legs of a usual call. */
    public static List<WireLeg> filterLegs(List<WireLeg> legs, Predicate<WireLeg> condition) {
        var selected = new ArrayList<WireLeg>(legs.size());
        for (int index = 0; index < legs.size(); index++) {
            if (condition.test(legs.get(index))) {
                selected.add(legs.get(index));
            }
        }
        return selected;
    }

    public static WireLeg requireLeg(WireCall call, String legId) {
        WireLeg leg = call.findLeg(legId);
        if (leg == null) {
            throw createInvalidState("Leg " + legId + " has hung up or is not in call " + call.getCallId() + ".");
        }
        return leg;
    }

    /** Returns whether {@code call} itself created the leg, whose id starts with the id of the call that created it. */
    public static boolean hasCreatedLeg(WireCall call, String legId) {
        String prefix = call.getCallId() + "-";
        if (!legId.startsWith(prefix)) {
            return false;
        }
        String suffix = legId.substring(prefix.length());
        try {
            int ordinal = Integer.parseInt(suffix);
            return ordinal >= 1 && ordinal <= call.getCreatedLegCount() && suffix.equals(Integer.toString(ordinal));
        } catch (NumberFormatException _) {
            return false;
        }
    }

    /** Returns the successor of {@code call} that the leg moved to, or null if it did not move. */
    public static @Nullable String findSuccessorId(WireCall call, String legId) {
        for (Successor successor : call.getSuccessors()) {
            if (successor.legIds().contains(legId)) {
                return successor.callId();
            }
        }
        return null;
    }

    /** Returns whether a leg that is not live in {@code call}, and has not moved from it, hung up in it. */
    public static boolean hasEndedLeg(WireCall call, String legId) {
        return hasCreatedLeg(call, legId) || call.getEndedInheritedLegIds().contains(legId);
    }

    /** Returns the earlier of two deadlines, where 0 means none. */
    public static long selectEarlierDeadline(long firstMicros, long secondMicros) {
        return firstMicros == 0 || (secondMicros != 0 && secondMicros < firstMicros) ? secondMicros : firstMicros;
    }

    public static ProblemException createInvalidState(String detail) {
        return new ProblemException(ErrorCode.INVALID_STATE, detail);
    }
}
