package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;
import static io.callswitch.config.InvalidKeyException.checkRange;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.callswitch.client.CommandTransport;
import io.callswitch.launcher.SiteDistance;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.protocol.Tenants;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A workload file at scale 1. {@code docs/operators/workloads.md} describes each key. */
@JsonIgnoreProperties(Workloads.PARENT_KEY)
public record Workload(
        int liveCalls,
        int agents,
        int queues,
        int companies,
        boolean companyTenants,
        Map<String, Map<String, Long>> tenants,
        double fillSeconds,
        double warmUpSeconds,
        CommandTransport commandTransport,
        boolean ownerRouting,
        Distributions distributions,
        Payload payload,
        Retries retries,
        double randomRequestIdFraction,
        List<Site> sites,
        List<SiteDistance> siteLinks,
        List<Phase> phases,
        Map<String, Flow> flows,
        Map<String, Activity> activities,
        Map<String, ConsumerGroup> consumers,
        List<Fault> faults,
        boolean repeatFaults,
        int serverCores,
        List<Limit> limits,
        Map<String, String> nodeSettings) {
    private static final String HISTORY_GROUP = "history";

    public Workload {
        checkRange(liveCalls, 0, 10_000_000, "live_calls");
        checkRange(agents, 1, 1_000_000, "agents");
        checkRange(queues, 1, 100_000, "queues");
        checkKey(
                companies == 0 || (companies > 0 && queues % companies == 0),
                "companies",
                "must be 0 or a divisor of queues, " + queues + ", but is " + companies);
        checkKey(companies > 0 || !companyTenants, "company_tenants", "needs the key companies");
        checkKey(fillSeconds > 0, "fill_seconds", "must be positive");
        checkKey(warmUpSeconds >= 0, "warm_up_seconds", "must not be negative");
        checkRange(serverCores, 0, 1024, "server_cores");
        checkKey(
                0 <= randomRequestIdFraction && randomRequestIdFraction <= 1,
                "random_request_id_fraction",
                "must be from 0 to 1");
        Site.checkSites(sites, siteLinks, faults);
        checkPresent(phases, "phases");
        checkPresent(flows, "flows");
        checkPresent(consumers, "consumers");
        checkKey(!phases.isEmpty(), "phases", "needs at least one phase");
        phases.forEach(phase -> phase.flowsPerSecond()
                .keySet()
                .forEach(name -> checkKey(
                        flows.containsKey(name),
                        "phases",
                        "names the flow " + name + ", but the flows are " + flows.keySet())));
        Map<String, Activity> usedActivities = selectUsedActivities(activities, phases);
        flows.forEach((name, flow) -> flow.checkVariables("flows." + name, usedActivities));
        flows.forEach((name, flow) -> checkKey(
                flow.tenant() == null || tenants.containsKey(flow.tenant()),
                "flows." + name + ".tenant",
                "must be a key of tenants, " + tenants.keySet()));
        checkCompanies(companies, flows, usedActivities, consumers);
        for (Fault fault : faults) {
            checkKey(
                    fault.type() != Fault.Type.SURGE || flows.containsKey(fault.target()),
                    "faults",
                    "names the flow " + fault.target() + ", but the flows are " + flows.keySet());
        }
        ConsumerFaults.checkFaults(faults, repeatFaults, consumers);
        limits.forEach(limit -> limit.checkGroups(consumers.keySet()));
        checkKey(
                consumers.entrySet().stream()
                        .anyMatch(group -> group.getValue().receivesAllEvents() && !isTargeted(group.getKey(), faults)),
                "consumers",
                "needs an unfiltered consumer that has one partition and no fault, handler or lag, from which the checker reads every event");
    }

    /** The skew of the traffic: exponents of Zipf distributions, and sigmas of lognormal ones. */
    public record Distributions(
            double queueExponent, double entryNodeExponent, double durationSigma, double activitySigma) {
        public Distributions {
            checkShape(queueExponent, "queue_exponent");
            checkShape(entryNodeExponent, "entry_node_exponent");
            checkShape(durationSigma, "duration_sigma");
            checkShape(activitySigma, "activity_sigma");
        }
    }

    /** The lognormal size and the content of each action's application data. */
    public record Payload(int meanBytes, double sigma, int maxBytes, Content content) {
        /** Words with some numbers and ids, or random characters like those of encrypted data in Base64. */
        public enum Content {
            TEXT,
            RANDOM
        }

        public Payload {
            checkRange(maxBytes, 32, 60_000, "max_bytes");
            checkRange(meanBytes, 32, maxBytes, "mean_bytes");
            checkShape(sigma, "sigma");
            checkPresent(content, "content");
        }
    }

    /**
     * The client's timeouts, and the fraction of commands that are sent twice although nothing failed.
     *
     * @param callAttempts after how many refusals a caller gives up, or 0 to leave refusals to the SDK's retries
     */
    public record Retries(int timeoutMs, int failoverTimeoutMs, double duplicateFraction, int callAttempts) {
        public Retries {
            checkRange(callAttempts, 0, 1_000, "call_attempts");
            checkRange(timeoutMs, 1, 3_600_000, "timeout_ms");
            checkRange(failoverTimeoutMs, 1, timeoutMs, "failover_timeout_ms");
            checkKey(0 <= duplicateFraction && duplicateFraction <= 1, "duplicate_fraction", "must be from 0 to 1");
        }
    }

    /** Partitions the unfiltered groups, and adds the one whole stream that the checker of each of {@code processCount} processes reads. */
    public Workload partitionUnfilteredGroups(int partitionCount, int processCount) {
        Map<String, ConsumerGroup> groups = new LinkedHashMap<>(consumers);
        consumers.forEach((name, group) -> {
            if (group.receivesAllEvents() && partitionCount > 1 && !name.equals(HISTORY_GROUP)) {
                groups.put(name, group.withSubscriptions(group.count(), partitionCount));
                groups.putIfAbsent(HISTORY_GROUP, group.withSubscriptions(processCount, 1));
            }
        });
        return new Workload(
                liveCalls,
                agents,
                queues,
                companies,
                companyTenants,
                tenants,
                fillSeconds,
                warmUpSeconds,
                commandTransport,
                ownerRouting,
                distributions,
                payload,
                retries,
                randomRequestIdFraction,
                sites,
                siteLinks,
                phases,
                flows,
                activities,
                groups,
                faults,
                repeatFaults,
                serverCores,
                limits,
                nodeSettings);
    }

    /** Returns the sites, with the links' rates multiplied by {@code scale}. */
    public SiteNetwork.Layout createSiteLayout(double scale) {
        return new SiteNetwork.Layout(
                listSiteNames(),
                siteLinks.stream()
                        .map(link -> new SiteDistance(link.sites(), link.roundTripMs(), link.mbitPerSecond() * scale))
                        .toList());
    }

    public boolean hasTenants() {
        return companyTenants || !tenants.isEmpty();
    }

    /** Returns the tenant of the calls of a queue, unless their flow has its own. */
    public String getTenantOfQueue(int queueIndex) {
        return companyTenants ? "company-" + (queueIndex / (queues / companies) + 1) : Tenants.DEFAULT_ID;
    }

    public List<String> listSiteNames() {
        return sites.stream().map(Site::name).toList();
    }

    /** Returns whether the workload itself never delays the group, so that its latency counts toward the headline. */
    public boolean isLiveGroup(String groupName) {
        return !Objects.requireNonNull(consumers.get(groupName)).isDelayed()
                && faults.stream()
                        .noneMatch(fault -> fault.type() == Fault.Type.PAUSE_CONSUMERS
                                && fault.target().equals(groupName));
    }

    /** Returns whether each consumer of the group gets every event at once, throughout the run. */
    public boolean canSupplyHistory(String groupName) {
        return Objects.requireNonNull(consumers.get(groupName)).receivesAllEvents() && !isTargeted(groupName, faults);
    }

    private static boolean isTargeted(String groupName, List<Fault> faults) {
        return faults.stream()
                .anyMatch(fault ->
                        fault.type().targetsConsumers() && fault.target().equals(groupName));
    }

    private static Map<String, Activity> selectUsedActivities(Map<String, Activity> activities, List<Phase> phases) {
        Set<String> namedActivities = phases.stream()
                .flatMap(phase -> phase.activitiesPerSecond().keySet().stream())
                .collect(Collectors.toSet());
        namedActivities.forEach(name -> checkKey(
                activities.containsKey(name),
                "phases",
                "names the activity " + name + ", but the activities are " + activities.keySet()));
        Map<String, Activity> used = new LinkedHashMap<>(activities);
        used.entrySet().removeIf(entry -> entry.getValue().weight() == 0 && !namedActivities.contains(entry.getKey()));
        return used;
    }

    /** A call's queue tells its company, and the generator that checks it. */
    private static void checkCompanies(
            int companyCount,
            Map<String, Flow> flows,
            Map<String, Activity> activities,
            Map<String, ConsumerGroup> groups) {
        checkKey(
                companyCount > 0
                        || groups.values().stream()
                                .noneMatch(group -> group.filter() == ConsumerGroup.FilterKind.COMPANY),
                "consumers",
                "the filter company needs the key companies");
        Stream.concat(
                        flows.values().stream().flatMap(flow -> flow.getAllSteps().stream()),
                        activities.values().stream().flatMap(activity -> activity.steps().stream()))
                .filter(step ->
                        companyCount > 0 && (step.createsCall() || step.with().containsKey("queue")))
                .forEach(step -> checkKey(
                        "$queue".equals(step.with().get("queue")),
                        "companies",
                        "needs every call to stay in the queue $queue, but a step " + step.getType() + " has "
                                + step.with()));
    }

    private static void checkShape(double value, String key) {
        checkKey(0 <= value && value <= 3, key, "must be from 0 to 3, but is " + value);
    }
}
