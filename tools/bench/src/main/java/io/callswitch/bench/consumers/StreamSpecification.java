package io.callswitch.bench.consumers;

import io.callswitch.bench.traffic.Companies;
import io.callswitch.bench.traffic.Partition;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.bench.workload.Fault;
import io.callswitch.checker.Checker;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.checker.EventFilter;
import io.callswitch.checker.SubscriptionPartition;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.launcher.LaunchException;
import io.callswitch.protocol.Tenants;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One stream of this process.
 *
 * @param name the name of its subscription, if it has one
 * @param tenant the public id of its reader's tenant, or {@code *}
 * @param shared whether another process has partitions of that subscription
 */
record StreamSpecification(
        String name,
        int partitionIndex,
        boolean shared,
        String site,
        String groupName,
        ConsumerGroup group,
        String tenant,
        Filter filter,
        boolean live,
        boolean canSupplyHistory) {
    /** No result lists this group. */
    private static final String REFERENCE_GROUP_NAME = "(reference)";

    /** Sites and processes take a group's consumers in turn. They take partitions in consecutive ranges, so that few subscriptions are shared. */
    static List<StreamSpecification> listStreams(TrafficPlan plan, String runId, @Nullable Instant startTime) {
        List<StreamSpecification> streams = new ArrayList<>();
        List<String> sites = plan.listOwnSites();
        Companies companies = plan.dividesQueues() ? new Companies(plan) : null;
        Companies tenantCompanies = plan.workload().companyTenants() ? new Companies(plan) : null;
        int consumerCount = 0;
        for (var entry : plan.workload().consumers().entrySet()) {
            ConsumerGroup group = entry.getValue();
            List<Filter> filters = GroupFilters.createFilters(group, plan);
            for (int index = 0; index < filters.size(); index++) {
                int[] partitionIndexes = companies != null && GroupFilters.followsQueues(group)
                        ? selectAllOrNone(
                                group,
                                companies.getPartitionNumber(
                                                GroupFilters.findQueue(group, index, filters.size(), companies))
                                        == plan.partition().number())
                        : selectPartitions(plan.partition(), index, filters.size(), group.partitions());
                boolean shared = partitionIndexes.length > 0 && partitionIndexes.length < group.partitions();
                String name = (shared ? formatSharedRunId(startTime) : runId) + "-" + consumerCount++;
                String tenant = tenantCompanies != null && GroupFilters.followsQueues(group)
                        ? plan.workload()
                                .getTenantOfQueue(GroupFilters.findQueue(group, index, filters.size(), tenantCompanies))
                        : Tenants.ALL;
                for (int partitionIndex : partitionIndexes) {
                    streams.add(new StreamSpecification(
                            name,
                            partitionIndex,
                            shared,
                            selectSite(plan.partition(), index, sites),
                            entry.getKey(),
                            group,
                            tenant,
                            filters.get(index),
                            plan.workload().isLiveGroup(entry.getKey()),
                            plan.workload().canSupplyHistory(entry.getKey())));
                }
            }
        }
        if (companies != null && streams.stream().allMatch(stream -> GroupFilters.followsQueues(stream.group))) {
            streams.add(createReference(plan, runId, companies));
        }
        return streams;
    }

    /** Returns whether the checker reads its events from this stream, although it has only this process's queues. */
    boolean isReference() {
        return groupName.equals(REFERENCE_GROUP_NAME);
    }

    private static StreamSpecification createReference(TrafficPlan plan, String runId, Companies companies) {
        return new StreamSpecification(
                runId + "-reference",
                0,
                /* shared= */ false,
                plan.listOwnSites().getFirst(),
                REFERENCE_GROUP_NAME,
                ConsumerGroup.createReference(
                        plan.workload().consumers().values().stream().anyMatch(ConsumerGroup::compression)),
                Tenants.ALL,
                Filter.ALL.withQueues(companies
                        .streamQueues(plan.partition())
                        .mapToObj(TrafficPlan::formatQueue)
                        .toArray(String[]::new)),
                /* live= */ true,
                /* canSupplyHistory= */ true);
    }

    /** Each process's consumers take the sites in turn, even if the number of processes is a multiple of that of the sites. */
    private static String selectSite(Partition process, int consumerIndex, List<String> sites) {
        return sites.get((consumerIndex / process.count() + consumerIndex % process.count()) % sites.size());
    }

    private static int[] selectAllOrNone(ConsumerGroup group, boolean all) {
        return IntStream.range(0, all ? group.partitions() : 0).toArray();
    }

    boolean isTargetOf(Fault fault) {
        return fault.targetsGroup(groupName, group);
    }

    ConsumerRecorder createRecorder(Checker checker, long afterOffset) {
        var eventFilter = new EventFilter(
                filter.types(), filter.agentIds(), filter.queues(), filter.callIds(), filter.interactionIds(), tenant);
        if (isReference()) {
            return checker.addReference(name, eventFilter, afterOffset);
        }
        return group.partitions() == 1 && group.handler() == null
                ? checker.addConsumer(name, eventFilter, afterOffset)
                : checker.addPartition(
                        new SubscriptionPartition(
                                name, partitionIndex, group.partitions(), group.order() == Subscription.Order.CAUSAL),
                        eventFilter,
                        afterOffset);
    }

    private static int[] selectPartitions(Partition process, int consumerIndex, int consumerCount, int partitionCount) {
        return IntStream.range(0, partitionCount)
                .filter(index -> process.containsIndex(
                        partitionCount == 1
                                ? consumerIndex
                                : (int) (((long) consumerIndex * partitionCount + index)
                                        * process.count()
                                        / consumerCount
                                        / partitionCount)))
                .toArray();
    }

    private static String formatSharedRunId(@Nullable Instant startTime) {
        if (startTime == null) {
            throw new LaunchException(
                    "Processes that share a subscription need --start-at, from which they derive its name.");
        }
        return "bench-" + Long.toHexString(startTime.toEpochMilli());
    }
}
