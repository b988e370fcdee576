package io.callswitch.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.workload.Phase;
import io.callswitch.bench.workload.Step;
import io.callswitch.bench.workload.Workload;
import io.callswitch.bench.workload.Workloads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class TrafficPlanTest {
    @ParameterizedTest
    @FieldSource("io.callswitch.bench.workload.Workloads#BUILT_IN_NAMES")
    void plansTheStatedEventRateWithAtMostOneAndAHalfEventsPerAction(String name) {
        for (int switchCount : List.of(3, 24)) {
            var plan = new TrafficPlan(Workloads.loadWorkload(name), 2, switchCount, 60);
            double eventRate = sumRates(plan, Step::countEvents);

            assertThat(eventRate)
                    .isCloseTo(2 * plan.workload().phases().getFirst().eventsPerSecond(), withinPercentage(0.1));
            assertThat(eventRate / sumRates(plan, List::size)).isBetween(1.0, 1.5);
        }
    }

    @Test
    void partitionsTakeTheSitesInTurnAndShareTheirTraffic() {
        Workload workload = Workloads.loadWorkload("three-sites");
        var whole = new TrafficPlan(workload, 1, 9, 60);
        var fifthOfSix = new TrafficPlan(workload, 1, 9, 60, new Partition(5, 6));

        assertThat(whole.listOwnSites()).map(whole::getOwnShare).containsExactly(0.5, 0.3, 0.2);
        assertThat(fifthOfSix.listOwnSites()).containsExactly("central");
        assertThat(whole.listOwnSites()).map(fifthOfSix::getOwnShare).containsExactly(0.0, 0.15, 0.0);
        var outsideSites = new TrafficPlan(workload, 1, 9, 60, new Partition(3, 4, /* delaysClients= */ true));
        assertThat(outsideSites.listOwnSites()).map(outsideSites::getOwnShare).containsExactly(0.125, 0.075, 0.05);
        assertThatThrownBy(() -> new TrafficPlan(workload, 1, 9, 60, new Partition(1, 4)))
                .hasMessageContaining("traffic in 3 sites");
    }

    @Test
    void addsTheTransfersThatWillShareAnOwner() {
        var plan = new TrafficPlan(Workloads.loadWorkload("shift-change"), 1, 3, 60);

        assertThat(plan.getFlowRate(plan.workload().phases().getFirst(), "attended_transfer"))
                .isEqualTo(750);
    }

    @Test
    void drawsPayloadsWithTheStatedMeanAndALongTail() {
        var values =
                new RandomValues(new TrafficPlan(Workloads.loadWorkload("steady"), 1, 3, 60), new SplittableRandom(1));
        var sizes = DoubleStream.generate(() -> values.drawPayload().length() + ActionTagCodec.LENGTH)
                .limit(100_000)
                .summaryStatistics();

        assertThat(sizes.getAverage()).isCloseTo(150, withinPercentage(2));
        assertThat(sizes.getMax()).isBetween(3_000.0, 8_192.0);
    }

    @Test
    void arrivalsFollowStretchedPhasesAndBursts(@TempDir Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("phases.yaml"), """
                extends: steady
                warm_up_seconds: 0
                phases:
                  - {seconds: 1, flows_per_second: {busy: 10000}}
                  - {seconds: 1, flows_per_second: {busy: 20000}, burst: {interval_seconds: 2, seconds: 1, factor: 3}}
                  - {seconds: 1, flows_per_second: {}}
                """);
        var plan = new TrafficPlan(Workloads.loadWorkload(file.toString()), 1, 3, 6);
        var arrivals = new PoissonArrivals(plan, new SplittableRandom(1), phase -> plan.getFlowRate(phase, "busy"));
        double[] countsBySecond = new double[6];
        DoubleStream.generate(arrivals::drawNextSeconds)
                .takeWhile(Double::isFinite)
                .forEach(seconds -> countsBySecond[(int) seconds]++);

        assertThat(countsBySecond).containsExactly(new double[] {10_000, 10_000, 20_000, 60_000, 0, 0}, within(800.0));
    }

    private static double sumRates(TrafficPlan plan, ToIntFunction<List<Step>> count) {
        Phase phase = plan.workload().phases().getFirst();
        return plan.workload().flows().keySet().stream()
                        .mapToDouble(name -> plan.getFlowRate(phase, name)
                                * count.applyAsInt(plan.getFlow(name).getAllSteps()))
                        .sum()
                + plan.workload().activities().entrySet().stream()
                        .mapToDouble(activity -> plan.getActivityRate(phase, activity.getKey())
                                * count.applyAsInt(activity.getValue().steps()))
                        .sum();
    }
}
