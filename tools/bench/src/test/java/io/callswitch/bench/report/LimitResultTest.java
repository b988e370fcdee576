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

    @Test
    void limitsStallOfNamedFaultAlone() {
        BenchResult result = Json.MAPPER.readValue("""
                {"limits": [{"figure": "stall_ms", "fault": "restart_trunk", "max": 500}],
                 "consumer_groups": [{"live": true, "latency_ms": {"max": 6000}}],
                 "faults": [{"type": "restart_trunk", "stall_ms": 300}, {"type": "cut_trunk", "stall_ms": 6000}]}
                """, BenchResult.class);

        assertThat(result.getLimitResults())
                .extracting(LimitResult::value, LimitResult::missed)
                .containsExactly(tuple(300.0, false));
    }

    @Test
    void selectsFaultsByTypeAndFiguresByGroup() {
        BenchResult result = Json.MAPPER.readValue("""
                {"limits": [{"figure": "catch_up_ms", "fault": "cut", "max": 5000},
                    {"figure": "catch_up_ms", "group": "a", "max": 1000},
                    {"figure": "catch_up_rate", "group": "a", "relative_to": "b", "min": 0.7},
                    {"figure": "delivery_fraction", "group": "a", "min": 0.99}],
                 "events_per_second": 100,
                 "consumer_groups": [{"name": "a", "subscription_count": 2, "deliveries_per_second": 150}],
                 "faults": [{"type": "cut", "catch_up_ms": 4000}, {"type": "connect_consumers", "catch_up_ms": 9000, "groups": [
                    {"name": "a", "duration_ms": 900, "actions_per_second": 20},
                    {"name": "b", "duration_ms": 9000, "actions_per_second": 80}]}]}
                """, BenchResult.class);

        assertThat(result.getLimitResults())
                .extracting(LimitResult::value, LimitResult::missed)
                .containsExactly(tuple(4000.0, false), tuple(900.0, false), tuple(0.25, true), tuple(0.75, true));
    }
}
