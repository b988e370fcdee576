package io.callswitch.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.Latency;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultMergerTest {
    @ParameterizedTest
    @CsvSource({"20, 35, 35", "35, 20, 35", ",,"})
    void takesHighestStallsOfAllPartitions(Double firstMillis, Double secondMillis, Double expectedMillis) {
        assertThat(ResultMerger.mergeFault(List.of(createFault(300, firstMillis), createFault(200, secondMillis))))
                .isEqualTo(createFault(300, expectedMillis));
    }

    @Test
    void takesHighestStallOfEachNodeInASecond() {
        assertThat(ResultMerger.mergeSecond(List.of(createSecond(20, 9), createSecond(7, 35))))
                .isEqualTo(createSecond(20, 35));
    }

    private static BenchResult.Second createSecond(double firstStallMs, double secondStallMs) {
        return new BenchResult.Second(
                1, true, 2, 3, new Latency(1, 2, 3, 4), Map.of("a", firstStallMs, "b", secondStallMs));
    }

    private static FaultResult createFault(double stallMs, Double otherCallsStallMs) {
        return new FaultResult(
                "drain",
                "node",
                1,
                2,
                3,
                4,
                stallMs,
                otherCallsStallMs,
                0,
                0,
                otherCallsStallMs,
                otherCallsStallMs,
                stallMs,
                stallMs,
                stallMs,
                5,
                6,
                7,
                List.of(new FaultResult.SiteEffect("east", stallMs, otherCallsStallMs, stallMs)),
                null,
                null,
                stallMs,
                otherCallsStallMs,
                List.of());
    }
}
