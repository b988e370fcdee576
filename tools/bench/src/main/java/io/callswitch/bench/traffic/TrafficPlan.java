package io.callswitch.bench.traffic;

import io.callswitch.bench.workload.Activity;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Flow;
import io.callswitch.bench.workload.Phase;
import io.callswitch.bench.workload.Site;
import io.callswitch.bench.workload.Step;
import io.callswitch.bench.workload.Workload;
import io.callswitch.launcher.LaunchException;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/**
 * A workload's rates and sizes for one run.
 *
 * @param durationSeconds the time to which the phases together are stretched
 */
public record TrafficPlan(
        Workload workload, double scale, int switchCount, double durationSeconds, Partition partition) {
    public TrafficPlan {
        int siteCount = listClientSites(workload).size();
        if (!partition.spansSites() && partition.count() % siteCount != 0) {
            throw new LaunchException(
                    "The workload has traffic in %d sites, so --partitions must be a multiple of that, but is %d."
                            .formatted(siteCount, partition.count()));
        }
    }

    /** Plans a run in a single process. */
    public TrafficPlan(Workload workload, double scale, int switchCount, double durationSeconds) {
        this(workload, scale, switchCount, durationSeconds, Partition.WHOLE);
    }

    /** Returns the sites that have sessions and consumers. Without sites, that is {@link Site#UNNAMED}. */
    public List<String> listClientSites() {
        return listClientSites(workload);
    }

    private static List<String> listClientSites(Workload workload) {
        return workload.sites().isEmpty()
                ? List.of(Site.UNNAMED)
                : workload.sites().stream()
                        .filter(site -> site.trafficShare() > 0)
                        .map(Site::name)
                        .toList();
    }

    /** Returns the sites whose sessions and consumers this process runs. Partitions take the sites in turn. */
    public List<String> listOwnSites() {
        List<String> sites = listClientSites();
        return partition.spansSites() ? sites : List.of(sites.get((partition.number() - 1) % sites.size()));
    }

    /** Returns the fraction of all sessions that start in {@code site}. */
    double getSiteShare(String site) {
        return workload.sites().stream()
                .filter(candidate -> candidate.name().equals(site))
                .mapToDouble(Site::trafficShare)
                .findFirst()
                .orElse(1);
    }

    /** Returns the fraction of all sessions that this process starts in {@code site}. */
    double getOwnShare(String site) {
        int processesPerSite = partition.spansSites()
                ? partition.count()
                : partition.count() / listClientSites().size();
        return listOwnSites().contains(site) ? getSiteShare(site) / processesPerSite : 0;
    }

    /** Returns whether each of several processes has its own queues, and so need not read the whole feed. */
    public boolean dividesQueues() {
        return workload.companies() > 0 && partition.count() > 1;
    }

    /** Returns the fraction of all sessions that the process {@code number} starts. */
    double getPartitionShare(int number) {
        var other = new TrafficPlan(
                workload,
                scale,
                switchCount,
                durationSeconds,
                new Partition(number, partition.count(), partition.delaysClients()));
        return other.listOwnSites().stream().mapToDouble(other::getOwnShare).sum();
    }

    public static String formatQueue(int index) {
        return "queue-" + index;
    }

    public static String formatAgentId(int index) {
        return "a" + index;
    }

    public int getAgentCount() {
        return (int) Math.max(workload.companies() > 0 ? workload.queues() : 1, Math.round(workload.agents() * scale));
    }

    /** Returns the number of consumers in a group with the filter {@code company}, which follows the scale as agents do. */
    public int getApplicationCount(ConsumerGroup group) {
        return (int) Math.max(Math.min(1, group.count()), Math.round(group.count() * scale));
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
    double getActivityRate(Phase phase, String activityName) {
        return phase.activitiesPerSecond().getOrDefault(activityName, 0.0) * scale
                + getWeightedRate(phase, getActivity(activityName));
    }

    private double getWeightedRate(Phase phase, Activity activity) {
        double eventRate = phase.eventsPerSecond() * scale - getNamedEventRate(phase);
        double weightedEventCount = workload.activities().values().stream()
                .mapToDouble(other -> other.weight() * Step.countEvents(other.steps()))
                .sum();
        return eventRate <= 0 || weightedEventCount == 0 ? 0 : eventRate * activity.weight() / weightedEventCount;
    }

    /** Returns this partition's highest event rate in any phase or burst. */
    public double getPeakEventRate() {
        return listOwnSites().stream().mapToDouble(this::getPeakEventRate).sum();
    }

    double getPeakEventRate(String site) {
        return workload.phases().stream()
                        .mapToDouble(phase -> getEventRate(phase) * phase.getMaxRateFactor())
                        .max()
                        .orElseThrow()
                * getOwnShare(site);
    }

    double getEventRate(Phase phase) {
        return Math.max(phase.eventsPerSecond() * scale, getNamedEventRate(phase));
    }

    public boolean hasSurge() {
        return workload.faults().stream().anyMatch(fault -> fault.type() == Fault.Type.SURGE);
    }

    /** Returns the events per second of the flows and activities whose rates the phase names. */
    private double getNamedEventRate(Phase phase) {
        return sumOverSessions(phase, flow -> Step.countEvents(flow.getAllSteps()))
                + phase.activitiesPerSecond().entrySet().stream()
                        .mapToDouble(rate -> rate.getValue()
                                * scale
                                * Step.countEvents(getActivity(rate.getKey()).steps()))
                        .sum();
    }

    private Activity getActivity(String name) {
        return Objects.requireNonNull(workload.activities().get(name));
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
