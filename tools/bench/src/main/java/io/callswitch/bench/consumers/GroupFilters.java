package io.callswitch.bench.consumers;

import io.callswitch.bench.traffic.Companies;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.client.model.EventType;
import io.callswitch.client.model.Filter;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides queues, agents or event types among a group's consumers. */
final class GroupFilters {
    /** Release 0.3.0 refuses a filter with a later type, and a workload must be the same for every release. */
    private static final Set<EventType> EXCLUDED_TYPES = Set.of(
            EventType.UNKNOWN,
            EventType.BILL_CORRECTED,
            EventType.LEG_MEDIA_CHANGED,
            EventType.LEG_UPDATED,
            EventType.FALLBACK_SET,
            EventType.FALLBACK_STARTED,
            EventType.FALLBACK_SKIPPED);

    private GroupFilters() {}

    /** Returns one filter for each consumer of {@code group}. */
    static List<Filter> createFilters(ConsumerGroup group, TrafficPlan plan) {
        Stream<String> agentIds = IntStream.range(0, plan.getAgentCount()).mapToObj(TrafficPlan::formatAgentId);
        return switch (group.filter()) {
            case NONE -> Collections.nCopies(group.count(), Filter.ALL);
            case QUEUE ->
                divideValues(
                        group,
                        IntStream.range(0, plan.workload().queues())
                                .mapToObj(TrafficPlan::formatQueue)
                                .toList(),
                        Filter.ALL::withQueues);
            case AGENT -> divideValues(group, agentIds.toList(), Filter.ALL::withAgentIds);
            case TYPE ->
                divideValues(
                        group,
                        Arrays.stream(EventType.values())
                                .filter(type -> !EXCLUDED_TYPES.contains(type))
                                .map(EventType::getName)
                                .toList(),
                        Filter.ALL::withTypes);
            case COMPANY -> {
                var companies = new Companies(plan);
                yield IntStream.range(0, plan.getApplicationCount(group))
                        .mapToObj(index -> Filter.ALL.withQueues(TrafficPlan.formatQueue(
                                companies.findQueueOfApplication(index, plan.getApplicationCount(group)))))
                        .toList();
            }
            case EACH_AGENT ->
                agentIds.flatMap(agentId ->
                                Collections.nCopies(group.consumersPerValue(), Filter.ALL.withAgentIds(agentId))
                                        .stream())
                        .toList();
        };
    }

    /** Returns whether each consumer of {@code group} matches the calls of only one queue, if the workload has companies. */
    static boolean followsQueues(ConsumerGroup group) {
        return group.filter() == ConsumerGroup.FilterKind.COMPANY
                || group.filter() == ConsumerGroup.FilterKind.EACH_AGENT;
    }

    /** Returns that queue. */
    static int findQueue(ConsumerGroup group, int consumerIndex, int consumerCount, Companies companies) {
        return group.filter() == ConsumerGroup.FilterKind.COMPANY
                ? companies.findQueueOfApplication(consumerIndex, consumerCount)
                : companies.findQueueOfAgent(consumerIndex / group.consumersPerValue());
    }

    /** Assigns round-robin, and repeats values until no consumer has an empty filter, which would match everything. */
    private static List<Filter> divideValues(
            ConsumerGroup group, List<String> values, Function<String[], Filter> createFilter) {
        if (group.count() == 0) {
            return List.of();
        }
        List<Set<String>> valuesByConsumer = Stream.<Set<String>>generate(LinkedHashSet::new)
                .limit(group.count())
                .toList();
        for (int index = 0; index < Math.max(group.count(), values.size() * group.consumersPerValue()); index++) {
            valuesByConsumer
                    .get(index % group.count())
                    .add(values.get(index / group.consumersPerValue() % values.size()));
        }
        return valuesByConsumer.stream()
                .map(assigned -> createFilter.apply(assigned.toArray(String[]::new)))
                .toList();
    }
}
