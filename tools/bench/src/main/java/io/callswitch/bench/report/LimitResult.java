package io.callswitch.bench.report;

import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Limit;
import java.util.Locale;
import java.util.OptionalDouble;
import java.util.function.Predicate;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdict on one limit. {@code value} is null if the run had nothing to measure, as without its faults. */
public record LimitResult(Limit limit, @Nullable Double value, boolean missed) {
    static LimitResult judgeLimit(Limit limit, BenchResult result) {
        OptionalDouble value = findWorstValue(limit, limit.group(), result);
        OptionalDouble divisor =
                limit.relativeTo() == null ? OptionalDouble.of(1) : findWorstValue(limit, limit.relativeTo(), result);
        if (value.isEmpty() || divisor.orElse(0) == 0) {
            return new LimitResult(limit, null, false);
        }
        double quotient = value.getAsDouble() / divisor.getAsDouble();
        return new LimitResult(limit, quotient, !limit.allowsValue(quotient));
    }

    private static OptionalDouble findWorstValue(Limit limit, @Nullable String groupName, BenchResult result) {
        DoubleStream values = streamValues(limit, groupName, result);
        return limit.max() == null ? values.min() : values.max();
    }

    private static DoubleStream streamValues(Limit limit, @Nullable String groupName, BenchResult result) {
        Stream<FaultResult> faults = result.faults().stream()
                .filter(fault ->
                        limit.fault() == null || limit.fault().getName().equals(fault.type()));
        Stream<BenchResult.GroupResult> groups =
                result.consumerGroups().stream().filter(group -> group.name().equals(groupName));
        return switch (limit.figure()) {
            case P50_MS ->
                result.consumerGroups().stream()
                        .filter(BenchResult.GroupResult::live)
                        .mapToDouble(group -> group.latencyMs().p50());
            case P99_MS ->
                groupName == null
                        ? DoubleStream.of(result.latencyMs().p99())
                        : groups.mapToDouble(group -> group.latencyMs().p99());
            case DELIVERY_FRACTION ->
                groups.mapToDouble(group -> group.deliveriesPerSecond()
                        / group.subscriptionCount()
                        / Math.max(1, result.eventsPerSecond()));
            case CATCH_UP_MS ->
                groupName == null
                        ? faults.mapToDouble(FaultResult::catchUpMs)
                        : streamCatchUps(faults, groupName).mapToDouble(FaultResult.CatchUp::durationMs);
            case CATCH_UP_RATE -> streamCatchUps(faults, groupName).mapToDouble(FaultResult.CatchUp::actionsPerSecond);
            case LIVE_P99_MS -> streamPresent(faults.map(FaultResult::liveP99Ms));
            case TRANSFER_P99_MS -> DoubleStream.of(result.transferLatencyMs().p99());
            case STALL_MS ->
                limit.fault() == null ? DoubleStream.of(result.getStallMs()) : faults.mapToDouble(FaultResult::stallMs);
            case ELECTION_COUNT -> DoubleStream.of((double) result.electionCount());
            case OTHER_TENANT_REFUSAL_COUNT -> DoubleStream.of((double) result.otherTenantRefusalCount());
            case HANDOFF_COUNT -> DoubleStream.of((double) result.handoffCount());
            case DRAIN_MS ->
                faults.filter(fault -> fault.type().equals(Fault.Type.DRAIN.getName()))
                        .mapToDouble(FaultResult::durationMs);
            case OFFLINE_MS -> streamPresent(faults.map(FaultResult::offlineMs));
            case RECONNECT_MS -> faults.mapToDouble(FaultResult::reconnectMs);
            case SUSTAINED_P99_MS -> streamPresent(faults.map(FaultResult::sustainedP99Ms));
            case RECOVERED_P99_MS -> streamPresent(faults.map(FaultResult::recoveredP99Ms));
            case COMMAND_P99_MS -> faults.mapToDouble(FaultResult::commandP99Ms);
            case RECOVERY_MS -> faults.mapToDouble(FaultResult::recoveryMs);
            case COMMAND_RECOVERY_MS -> faults.mapToDouble(FaultResult::commandRecoveryMs);
            case CONSUMER_RECOVERY_MS -> faults.mapToDouble(FaultResult::consumerRecoveryMs);
            case GATEWAY_GROWTH_MIB -> faults.mapToDouble(FaultResult::gatewayGrowthMib);
            case SITE_LOSS_STALL_MS ->
                streamSiteEffects(faults, type -> type.isSiteFault() && type != Fault.Type.DRAIN_SITE)
                        .mapToDouble(FaultResult.SiteEffect::onsetStallMs);
            case SITE_DRAIN_STALL_MS ->
                streamSiteEffects(faults, type -> type == Fault.Type.DRAIN_SITE)
                        .mapToDouble(FaultResult.SiteEffect::onsetStallMs);
            case SITE_RETURN_STALL_MS ->
                streamSiteEffects(faults, Fault.Type::isSiteFault).mapToDouble(FaultResult.SiteEffect::returnStallMs);
            case CROSS_SITE_BYTES_PER_EVENT ->
                result.siteLinks().stream()
                        .mapToDouble(BenchResult.SiteLinkResult::serverBytesPerEvent)
                        .reduce(Double::sum)
                        .stream();
            case CAPACITY_FRACTION ->
                faults.flatMap(fault -> Stream.ofNullable(fault.surge()))
                        .mapToDouble(surge -> surge.lowestEventsPerSecond() / surge.capacityEventsPerSecond());
        };
    }

    private static Stream<FaultResult.CatchUp> streamCatchUps(Stream<FaultResult> faults, @Nullable String groupName) {
        return faults.flatMap(fault -> fault.groups().stream())
                .filter(catchUp -> catchUp.name().equals(groupName));
    }

    private static Stream<FaultResult.SiteEffect> streamSiteEffects(
            Stream<FaultResult> faults, Predicate<Fault.Type> condition) {
        return faults.filter(
                        fault -> condition.test(Fault.Type.valueOf(fault.type().toUpperCase(Locale.ROOT))))
                .flatMap(fault -> fault.sites().stream());
    }

    private static DoubleStream streamPresent(Stream<@Nullable Double> values) {
        return values.flatMap(Stream::ofNullable).mapToDouble(Double::doubleValue);
    }
}
