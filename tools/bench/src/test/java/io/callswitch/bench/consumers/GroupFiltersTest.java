package io.callswitch.bench.consumers;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.client.model.Filter;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupFiltersTest {
    @Test
    void fiveOfTheStandardFiltersMatchAnEvent() {
        List<Filter> filters = createFilters("shift-change", 1);

        assertThat(filters).hasSize(300).filteredOn(Filter.ALL::equals).hasSize(10);
        assertThat(filters)
                .filteredOn(filter -> filter.queues().contains("queue-3")
                        || filter.agentIds().contains("a4711")
                        || filter.types().contains("leg.held"))
                .hasSize(5);
    }

    @Test
    void keepsEveryConsumerFilteredWithFewerAgentsThanConsumers() {
        assertThat(createFilters("desktops", 0.001))
                .hasSize(307)
                .filteredOn(Filter.ALL::equals)
                .hasSize(10);
    }

    private static List<Filter> createFilters(String workloadName, double scale) {
        var plan = new TrafficPlan(Workloads.loadWorkload(workloadName), scale, 3, 60);
        return plan.workload().consumers().values().stream()
                .flatMap(group -> GroupFilters.createFilters(group, plan).stream())
                .toList();
    }
}
