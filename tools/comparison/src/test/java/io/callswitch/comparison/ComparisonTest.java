package io.callswitch.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
    private record FakeSystem(String name, BiFunction<RunPlan, TrafficShape, Measurement> measure)
            implements SystemUnderTest {
        @Override
        public String getName() {
            return name;
        }

        @Override
        public Measurement measureRun(RunPlan plan, TrafficShape shape, Path directory) {
            return measure.apply(plan, shape);
        }
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.07, 0.99, 1, 5.3, 64})
    void findsHighestRateWithinNinePercent(double maxScale) {
        var system =
                new FakeSystem("peer", (plan, _) -> createMeasurement(plan, plan.scale() <= maxScale ? 199 : 200, 0));

        Report.Row row = runComparison(Mode.RATE, system).listRows().getFirst();

        assertThat(row.eventsPerSecond().median()).isBetween(maxScale * 1000 / 1.091, maxScale * 1000);
    }

    @Test
    void findsNoRateIfEveryProbeHasViolation() {
        var system = new FakeSystem("peer", (plan, _) -> createMeasurement(plan, 1, 1));

        assertThat(runComparison(Mode.RATE, system).formatTable()).contains("no result");
    }

    @Test
    void reportsMedianAndRangeForEachFault() {
        var system = new FakeSystem(
                "peer",
                (plan, _) ->
                        createMeasurement(plan, plan.repetition() * (plan.fault() == LeaderFault.KILL ? 1 : 10), 0));

        assertThat(runComparison(Mode.FAILOVER, system).formatTable())
                .containsPattern("peer +kill +3 .* 2\\.0 \\(1\\.0-3\\.0\\)")
                .containsPattern("peer +pause +3 .* 20\\.0 \\(10\\.0-30\\.0\\)");
    }

    @Test
    void copiesShapeOnlyFromCallswitchRunThatSustainedItsRate() {
        List<TrafficShape> shapes = new ArrayList<>();
        runComparison(
                Mode.LATENCY,
                new FakeSystem(
                        CallswitchSystem.NAME,
                        (plan, _) -> createMeasurement(plan, plan.repetition() == 1 ? 900 : 5, 0)),
                new FakeSystem("peer", (plan, shape) -> {
                    shapes.add(shape);
                    return createMeasurement(plan, 5, 0);
                }));

        var expectedShape = new TrafficShape(700, 12);
        assertThat(shapes).containsExactly(TrafficShape.DEFAULT, expectedShape, expectedShape);
    }

    @Test
    void failsOnViolationByCallswitchOnly() {
        BiFunction<RunPlan, TrafficShape, Measurement> violate = (plan, _) -> createMeasurement(plan, 5, 1);

        assertThat(runComparison(Mode.LATENCY, new FakeSystem(CallswitchSystem.NAME, violate))
                        .hasFailure())
                .isTrue();
        assertThat(runComparison(Mode.LATENCY, new FakeSystem("peer", violate)).hasFailure())
                .isFalse();
    }

    @Test
    void failsBothLeadersOfCallswitch(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(
                directory.resolve("workload.yaml"),
                CallswitchSystem.formatWorkload(new RunPlan(1, 1, 5, 5, LeaderFault.PAUSE)));

        assertThat(Workloads.loadWorkload(file.toString()).faults())
                .allMatch(fault -> fault.type() == Fault.Type.PAUSE)
                .extracting(Fault::target)
                .containsExactly("switch-1", Fault.FEED_LEADER);
    }

    private static Report runComparison(Mode mode, SystemUnderTest... systems) {
        var report = new Report(mode);
        var comparison = new Comparison(mode, List.of(systems), report::addRun);
        for (int repetition = 1; repetition <= 3; repetition++) {
            comparison.runRepetition(new RunPlan(repetition, 1, 1, 1, LeaderFault.NONE));
        }
        return report;
    }

    private static Measurement createMeasurement(RunPlan plan, int latencyMs, long violationCount) {
        var latency = new Latency(latencyMs, latencyMs, latencyMs, latencyMs);
        return new Measurement(
                plan.scale() * 1000,
                plan.scale() * 12_000,
                700,
                latency,
                latency,
                1,
                1,
                1,
                0,
                violationCount,
                /* serverProfile= */ null);
    }
}
