package io.callswitch.bench;

import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.FaultResult;
import io.callswitch.bench.traffic.Traffic;
import io.callswitch.bench.workload.Fault;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers a multiple of the cluster's capacity in new calls. The capacity depends on the machine, so it is measured as
 * the surge runs: it is the highest event rate that the cluster has delivered for {@link #WINDOW_SECONDS}.
 */
record Surge(Traffic traffic, ConsumerFleet consumers, RunClock clock) {
    private static final int WINDOW_SECONDS = 3;
    /** By then the offered rate, which grows by the factor each second, has passed the capacity. */
    private static final int RAMP_SECONDS = 3;

    /** Returns null if {@code fault} is too short for one window after the ramp. */
    FaultResult.@Nullable Surge runSurge(Fault fault) {
        double plannedRate = traffic.getPlannedEventRate();
        var offeredRates = new DoubleSummaryStatistics();
        var deliveredRates = new DoubleSummaryStatistics();
        List<Long> eventCounts = new ArrayList<>(List.of(countEvents()));
        double capacity = 1;
        double highestRate = plannedRate;
        long startMicros = clock.getMicros();
        for (int second = 1; second <= Math.ceil(fault.seconds()); second++) {
            traffic.setSurgeRate(fault.target(), highestRate * fault.factor() - plannedRate);
            clock.sleepUntil(startMicros + RunClock.toMicros(second));
            eventCounts.add(countEvents());
            double rate = (double) (eventCounts.getLast() - eventCounts.get(Math.max(0, second - WINDOW_SECONDS)))
                    / WINDOW_SECONDS;
            if (second >= RAMP_SECONDS + WINDOW_SECONDS) {
                offeredRates.accept(highestRate * fault.factor());
                deliveredRates.accept(rate);
            }
            capacity = Math.max(capacity, rate);
            highestRate = Math.max(
                    highestRate,
                    second > RAMP_SECONDS ? rate : (double) (eventCounts.getLast() - eventCounts.get(second - 1)));
        }
        traffic.setSurgeRate(fault.target(), 0);
        return deliveredRates.getCount() == 0
                ? null
                : new FaultResult.Surge(
                        Math.rint(offeredRates.getAverage()), Math.rint(capacity), Math.rint(deliveredRates.getMin()));
    }

    private long countEvents() {
        return consumers.getFeedCounts().eventCount();
    }
}
