package io.callswitch.bench.report;

import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Limit;
import java.util.DoubleSummaryStatistics;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdict on one limit. {@code value} is null if the run had nothing to measure, as without its faults. */
public record LimitResult(Limit limit, @Nullable Double value, boolean missed) {
    static LimitResult judgeLimit(Limit limit, BenchResult result) {
        DoubleSummaryStatistics values = streamValues(limit.figure(), result).summaryStatistics();
        double worstValue = limit.max() == null ? values.getMin() : values.getMax();
        return values.getCount() == 0
                ? new LimitResult(limit, null, false)
                : new LimitResult(limit, worstValue, !limit.allowsValue(worstValue));
    }

    private static DoubleStream streamValues(Limit.Figure figure, BenchResult result) {
        Stream<FaultResult> faults = result.faults().stream();
        return switch (figure) {
            case P99_MS -> DoubleStream.of(result.latencyMs().p99());
            case TRANSFER_P99_MS -> DoubleStream.of(result.transferLatencyMs().p99());
            case STALL_MS -> DoubleStream.of(result.getStallMs());
            case ELECTION_COUNT -> DoubleStream.of((double) result.electionCount());
            case HANDOFF_COUNT -> DoubleStream.of((double) result.handoffCount());
            case DRAIN_MS ->
                faults.filter(fault -> fault.type().equals(Fault.Type.DRAIN.getName()))
                        .mapToDouble(FaultResult::durationMs);
            case OFFLINE_MS -> streamPresent(faults.map(FaultResult::offlineMs));
            case RECONNECT_MS -> faults.mapToDouble(FaultResult::reconnectMs);
            case SUSTAINED_P99_MS -> streamPresent(faults.map(FaultResult::sustainedP99Ms));
            case RECOVERED_P99_MS -> streamPresent(faults.map(FaultResult::recoveredP99Ms));
            case COMMAND_P99_MS -> faults.mapToDouble(FaultResult::commandP99Ms);
            case COMMAND_RECOVERY_MS -> faults.mapToDouble(FaultResult::commandRecoveryMs);
            case CONSUMER_RECOVERY_MS -> faults.mapToDouble(FaultResult::consumerRecoveryMs);
            case GATEWAY_GROWTH_MIB -> faults.mapToDouble(FaultResult::gatewayGrowthMib);
            case CAPACITY_FRACTION ->
                faults.flatMap(fault -> Stream.ofNullable(fault.surge()))
                        .mapToDouble(surge -> surge.lowestEventsPerSecond() / surge.capacityEventsPerSecond());
        };
    }

    private static DoubleStream streamPresent(Stream<@Nullable Double> values) {
        return values.flatMap(Stream::ofNullable).mapToDouble(Double::doubleValue);
    }
}
