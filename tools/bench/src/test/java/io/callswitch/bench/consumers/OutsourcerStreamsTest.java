package io.callswitch.bench.consumers;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.traffic.Companies;
import io.callswitch.bench.traffic.Partition;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workload;
import io.callswitch.bench.workload.Workloads;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutsourcerStreamsTest {
    private static final int PARTITION_COUNT = 10;

    private final Workload workload = Workloads.loadWorkload("outsourcer");

    @Test
    void givesEachStreamToTheProcessThatHasItsQueue() {
        List<StreamSpecification> allStreams = new ArrayList<>();
        for (int number = 1; number <= PARTITION_COUNT; number++) {
            var plan = new TrafficPlan(workload, 1, 96, 60, new Partition(number, PARTITION_COUNT));
            List<StreamSpecification> streams = StreamSpecification.listStreams(plan, "run", null);
            List<String> ownQueues = new Companies(plan)
                    .streamQueues(plan.partition())
                    .mapToObj(TrafficPlan::formatQueue)
                    .toList();

            assertThat(streams.size()).isBetween(7_000, 7_600);
            assertThat(streams.stream().flatMap(stream -> stream.filter().queues().stream()))
                    .isSubsetOf(ownQueues);
            assertThat(streams)
                    .filteredOn(StreamSpecification::canSupplyHistory)
                    .map(StreamSpecification::isReference)
                    .containsExactly(number > 3);
            allStreams.addAll(streams);
        }

        assertThat(allStreams.stream()
                        .collect(Collectors.groupingBy(StreamSpecification::groupName, Collectors.counting())))
                .containsAllEntriesOf(Map.of("unfiltered", 3L, "applications", 3_000L, "desktops", 70_000L));
        assertThat(allStreams.stream()
                        .flatMap(stream -> stream.filter().agentIds().stream())
                        .distinct()
                        .count())
                .isEqualTo(70_000);
    }

    @Test
    void sizesTheCompaniesByZipf() {
        var companies = new Companies(new TrafficPlan(workload, 1, 96, 60));
        int[] applicationCounts = new int[40];
        IntStream.range(0, 3_000)
                .forEach(index -> applicationCounts[companies.findQueueOfApplication(index, 3_000) / 10]++);

        assertThat(List.of(applicationCounts[0], applicationCounts[1], applicationCounts[39]))
                .containsExactly(701, 351, 18);
    }
}
