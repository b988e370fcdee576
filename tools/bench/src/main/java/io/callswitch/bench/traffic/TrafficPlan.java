package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Activity;
import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Flow;
import io.callswitch.bench.workload.Phase;
import io.callswitch.bench.workload.Step;
import io.callswitch.bench.workload.Workload;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * A workload's rates and sizes for one run.
 *
 * @param durationSeconds the time to which the phases together are stretched
 */
public record TrafficPlan(
        Workload workload, double scale, int switchCount, double durationSeconds, Partition partition) {
    /** Plans a run in a single process. */
    public TrafficPlan(Workload workload, double scale, int switchCount, double durationSeconds) {
        this(workload, scale, switchCount, durationSeconds, Partition.WHOLE);
    }

    public static String formatQueue(int index) {
        return "queue-" + index;
    }

    public static String formatAgentId(int index) {
        return "a" + index;
    }

    public int getAgentCount() {
        return (int) Math.max(1, Math.round(workload.agents() * scale));
    }

    public int getLiveCallCount() {
        return (int) Math.round(workload.liveCalls() * scale);
    }

    /** Returns the index of the phase at {@code elapsedSeconds} after the start of the warm-up. The last never ends. */
    int findPhaseIndex(double elapsedSeconds) {
        if (workload.phases().size() == 1) {
            return 0;
        }
        double remainingSeconds =
                (elapsedSeconds - workload.warmUpSeconds()) * sumPhaseSeconds(workload) / durationSeconds;
        int index = 0;
        while (index < workload.phases().size() - 1
                && remainingSeconds >= workload.phases().get(index).seconds()) {
            remainingSeconds -= workload.phases().get(index++).seconds();
        }
        return index;
    }

    public static double sumPhaseSeconds(Workload workload) {
        return workload.phases().stream().mapToDouble(Phase::seconds).sum();
    }

    /** Returns a flow's sessions per second. One in {@code switchCount} pairs of calls has a single owner. */
    double getFlowRate(Phase phase, String flowName) {
        boolean compensate = getFlow(flowName).crossNode() && switchCount > 1;
        return phase.flowsPerSecond().getOrDefault(flowName, 0.0)
                * scale
                * (compensate ? switchCount / (switchCount - 1.0) : 1);
    }

    /** Returns an activity's starts per second, such that all activities and flows add up to the phase's event rate. */
    double getActivityRate(Phase phase, Activity activity) {
        double eventRate = phase.eventsPerSecond() * scale - getFlowEventRate(phase);
        double weightedEventCount = workload.activities().values().stream()
                .mapToDouble(other -> other.weight() * Step.countEvents(other.steps()))
                .sum();
        return eventRate <= 0 || weightedEventCount == 0 ? 0 : eventRate * activity.weight() / weightedEventCount;
    }

    /** Returns this partition's highest event rate in any phase or burst. */
    double getPeakEventRate() {
        return workload.phases().stream()
                        .mapToDouble(phase -> getEventRate(phase) * phase.getMaxRateFactor())
                        .max()
                        .orElseThrow()
                / partition.count();
    }

    double getEventRate(Phase phase) {
        return Math.max(phase.eventsPerSecond() * scale, getFlowEventRate(phase));
    }

    boolean hasSurge() {
        return workload.faults().stream().anyMatch(fault -> fault.type() == Fault.Type.SURGE);
    }

    private double getFlowEventRate(Phase phase) {
        return sumOverSessions(phase, flow -> Step.countEvents(flow.getAllSteps()));
    }

    double getConversationRate(Phase phase) {
        return sumOverSessions(phase, flow -> flow.hasConversation() ? 1 : 0);
    }

    /** Returns the mean length of a conversation at which, by Little's law, the live call count stays at its target. */
    double getMeanConversationSeconds(Phase phase) {
        double callsInSteps = sumOverSessions(
                phase,
                flow -> flow.getAllSteps().stream().mapToDouble(Step::delayMs).sum() / 1e3);
        double conversationRate = getConversationRate(phase);
        return conversationRate == 0 ? 0 : Math.max(0, getLiveCallCount() - callsInSteps) / conversationRate;
    }

    Flow getFlow(String name) {
        return Objects.requireNonNull(workload.flows().get(name));
    }

    /** Sums {@code value} over the sessions that start in one second. */
    private double sumOverSessions(Phase phase, ToDoubleFunction<Flow> value) {
        return phase.flowsPerSecond().keySet().stream()
                .mapToDouble(name -> getFlowRate(phase, name) * value.applyAsDouble(getFlow(name)))
                .sum();
    }
}
