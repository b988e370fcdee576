package io.callswitch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.callswitch.client.model.Json;
import org.junit.jupiter.api.Test;

class LimitResultTest {
    @Test
    void judgesWorstFaultAndEveryLiveGroup() {
        BenchResult result = Json.MAPPER.readValue("""
                {"limits": [{"figure": "stall_ms", "max": 3000}, {"figure": "sustained_p99_ms", "max": 200},
                    {"figure": "capacity_fraction", "min": 0.8}, {"figure": "offline_ms", "max": 2000}],
                 "consumer_groups": [{"live": true, "latency_ms": {"p99": 90, "max": 100}},
                    {"live": true, "latency_ms": {"p99": 10, "max": 11700}}, {"live": false, "latency_ms": {"max": 90000}}],
                 "faults": [{"sustained_p99_ms": 150}, {},
                    {"sustained_p99_ms": 20, "surge": {"capacity_events_per_second": 100, "lowest_events_per_second": 75}}]}
                """, BenchResult.class);

        assertThat(Json.MAPPER.readValue(result.toJson(), BenchResult.class).getLimitResults())
                .extracting(LimitResult::value, LimitResult::missed)
                .containsExactly(tuple(11700.0, true), tuple(150.0, false), tuple(0.75, true), tuple(null, false));
    }
}
