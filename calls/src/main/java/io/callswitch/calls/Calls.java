package io.callswitch.calls;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Queries on a {@link CallState}. */
public final class Calls {
    /** The result of {@link #getNextDeadlineMicros} for a call with no timer. */
    public static final long NO_DEADLINE = Long.MAX_VALUE;

    private Calls() {}

    public static boolean isActive(CallState call) {
        return call.getStatus() == CallState.Status.ACTIVE;
    }

    /** Throws {@code call_ended} or {@code call_superseded} unless {@code call} is active. */
    public static void requireActive(CallState call) {
        if (call.getStatus() == CallState.Status.ENDED) {
            throw new ProblemException(new Problem(
                    ErrorCode.CALL_ENDED, "Call " + call.getCallId() + " has ended.", call.getCallId(), List.of()));
        }
        if (call.getStatus() == CallState.Status.SUPERSEDED) {
            List<String> successorIds = getSuccessorIds(call);
            String detail = "Call " + call.getCallId() + " was superseded by " + String.join(", ", successorIds) + ".";
            throw new ProblemException(new Problem(ErrorCode.CALL_SUPERSEDED, detail, call.getCallId(), successorIds));
        }
    }

    public static List<String> getSuccessorIds(CallState call) {
        return call.getSuccessorsList().stream()
                .map(CallState.Successor::getCallId)
                .toList();
    }

    /** Returns the time from which {@link CallEngine#expireTimers} has an effect, or {@link #NO_DEADLINE}. */
    public static long getNextDeadlineMicros(CallState call) {
        long deadlineMicros = call.getEndDeadlineMicros();
        for (int index = 0; index < call.getLegsCount(); index++) {
            Leg leg = call.getLegs(index);
            deadlineMicros = selectEarlierDeadline(deadlineMicros, leg.getRingDeadlineMicros());
            deadlineMicros =
                    selectEarlierDeadline(deadlineMicros, leg.getGather().getDeadlineMicros());
        }
        return deadlineMicros == 0 ? NO_DEADLINE : deadlineMicros;
    }

    /** Returns the leg, unless it has hung up or is not in {@code call}. */
    public static @Nullable Leg findLeg(CallState call, String legId) {
        int index = findLegIndex(call, legId);
        return index < 0 ? null : call.getLegs(index);
    }

    /** Returns the distinct agents of the call's legs, in leg order. */
    public static List<String> getAgentIds(CallState call) {
        String firstAgentId = null;
        // Most calls have at most one agent and need no set.
        Set<String> agentIds = null;
        for (int index = 0; index < call.getLegsCount(); index++) {
            String agentId = call.getLegs(index).getAgentId();
            if (agentId.isEmpty()) {
                continue;
            }
            if (firstAgentId == null) {
                firstAgentId = agentId;
                continue;
            }
            if (agentIds == null) {
                agentIds = new LinkedHashSet<>(List.of(firstAgentId));
            }
            agentIds.add(agentId);
        }
        if (agentIds != null) {
            return List.copyOf(agentIds);
        }
        return firstAgentId == null ? List.of() : List.of(firstAgentId);
    }

    public static List<String> getLegIds(CallState call) {
        return call.getLegsList().stream().map(Leg::getLegId).toList();
    }

    public static boolean isAnswered(Leg leg) {
        return leg.getState() == Leg.State.ANSWERED || leg.getState() == Leg.State.HELD;
    }

    /** Returns the total time that {@code leg} was on hold until {@code timeMicros}. */
    public static long getHoldMicros(Leg leg, long timeMicros) {
        boolean held = leg.getState() == Leg.State.HELD;
        return leg.getHoldMicros() + (held ? Math.max(0, timeMicros - leg.getHeldAtMicros()) : 0);
    }

    static int findLegIndex(CallState call, String legId) {
        for (int index = 0; index < call.getLegsCount(); index++) {
            if (call.getLegs(index).getLegId().equals(legId)) {
                return index;
            }
        }
        return -1;
    }

    static int findPlaybackIndex(CallState call, String playbackId) {
        for (int index = 0; index < call.getPlaybacksCount(); index++) {
            if (call.getPlaybacks(index).getPlaybackId().equals(playbackId)) {
                return index;
            }
        }
        return -1;
    }

    static Leg requireLeg(CallState call, String legId) {
        Leg leg = findLeg(call, legId);
        if (leg == null) {
            throw createInvalidState("Leg " + legId + " has hung up or is not in call " + call.getCallId() + ".");
        }
        return leg;
    }

    /** Returns whether {@code call} itself created the leg, which a leg id tells without any stored list. */
    static boolean hasCreatedLeg(CallState call, String legId) {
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

    /** Returns the earlier of two deadlines, where 0 means none. */
    static long selectEarlierDeadline(long firstMicros, long secondMicros) {
        return firstMicros == 0 || (secondMicros != 0 && secondMicros < firstMicros) ? secondMicros : firstMicros;
    }

    static ProblemException createInvalidState(String detail) {
        return new ProblemException(ErrorCode.INVALID_STATE, detail);
    }
}
