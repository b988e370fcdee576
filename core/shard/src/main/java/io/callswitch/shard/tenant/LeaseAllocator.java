package io.callswitch.shard.tenant;

import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.runtime.TokenBucket;
import io.callswitch.shard.proto.LeaseGrant;
import io.callswitch.shard.proto.LeaseReport;
import io.callswitch.shard.proto.LeaseUsage;
import io.callswitch.shard.proto.TenantGrant;
import io.callswitch.shard.proto.TenantUsage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides each tenant's limits between the switch nodes. Every node reports to one allocator, and gets a <i>lease</i> of each limit: a ceiling for
 * its own total use. A lease covers the node's waiting requests, and a part of the headroom in advance, so a tenant that is far
 * from its limit never waits for a grant.
 *
 * <p>Safety. A grant takes only what {@code headroom} leaves after the other nodes' {@code heldCount}, which is the higher of a node's reported and
 * granted ceilings. So a lowered lease is given to another node only once its holder has reported it. Totals and ceilings are
 * absolute, so a lost or repeated message changes nothing. Live calls are counted by shard, so they count once while their shard
 * moves or has no owner. The leases of splits hold at most the tolerance, less the calls that are live or leased above the limit.
 *
 * <p>The state is soft. A new allocator starts with full buckets, and raises no lease of live calls until it knows every shard.
 */
final class LeaseAllocator {
    /** A tenant that was idle may use this much of its rates at once. */
    private static final double BURST_SECONDS = 0.5;
    /** No lease stops the signals of a shared trunk, so the debt of event bytes needs a bound. */
    private static final double MAX_DEBT_SECONDS = 2;

    /** A few of the largest events are charged in full, however low the limit is. */
    private static final double MIN_DEBT_BYTES = 256 << 10;
    /** A tenant at max_calls can still transfer its callers, which adds a call each time. */
    private static final double SPLIT_TOLERANCE = 0.1;

    /** A node has sent more reports than this to another allocator when it returns to one that was paused. */
    private static final int MAX_NUMBER_GAP = 4;

    private static final long REPORT_LIFETIME_MICROS = 1_000_000;
    /** A shard that has no owner for this long stops no new call. */
    private static final long MAX_SHARD_WAIT_MICROS = 3_000_000;

    private final Map<String, Tenant> tenants = new HashMap<>();

    LeaseGrant handleReport(String nodeId, LeaseReport report, int shardCount, long nowMicros) {
        LeaseGrant.Builder grant = LeaseGrant.newBuilder().setNumber(report.getNumber());
        for (TenantUsage usage : report.getTenantsList()) {
            Tenant tenant = tenants.computeIfAbsent(usage.getLimits().getId(), _ -> new Tenant(nowMicros));
            Report previous = tenant.reportsByNodeId.get(nodeId);
            if (previous != null && report.getNumber() - previous.number() > MAX_NUMBER_GAP) {
                // Another allocator has had the missing reports, and has charged their use.
                tenant = new Tenant(nowMicros);
                tenants.put(usage.getLimits().getId(), tenant);
            }
            if (previous == null || previous.number() < report.getNumber()) {
                tenant.reportsByNodeId.put(
                        nodeId, new Report(report.getNumber(), usage.getStartingCallCount(), nowMicros));
                tenant.updateCallCounts(report.getShardsList(), usage.getCallCountsList());
                grant.addTenants(tenant.grantLeases(nodeId, usage, shardCount, nowMicros));
            }
        }
        return grant.build();
    }

    /** Frees the leases of the nodes that no longer report. */
    void removeExpiredReports(long nowMicros) {
        for (Tenant tenant : tenants.values()) {
            tenant.reportsByNodeId
                    .values()
                    .removeIf(report -> nowMicros - report.timeMicros() > REPORT_LIFETIME_MICROS);
            List.of(tenant.calls, tenant.splits, tenant.newCalls, tenant.eventBytes)
                    .forEach(leases -> leases.byNodeId.keySet().retainAll(tenant.reportsByNodeId.keySet()));
        }
        tenants.values().removeIf(tenant -> tenant.reportsByNodeId.isEmpty());
    }

    private record Report(long number, long startingCallCount, long timeMicros) {}

    private record Lease(LeaseUsage usage, long heldCount) {}

    private static final class Tenant {
        final long startMicros;
        final Map<String, Report> reportsByNodeId = new HashMap<>();
        final Int2IntOpenHashMap callCountsByShard = new Int2IntOpenHashMap();
        final Leases calls = new Leases();
        final Leases splits = new Leases();
        final Leases newCalls = new Leases();
        final Leases eventBytes = new Leases();
        long shardCallCount;

        Tenant(long startMicros) {
            this.startMicros = startMicros;
        }

        void updateCallCounts(List<Integer> shards, List<Integer> callCounts) {
            for (int index = 0; index < callCounts.size(); index++) {
                int count = callCounts.get(index);
                shardCallCount += count - callCountsByShard.put((int) shards.get(index), count);
            }
        }

        TenantGrant grantLeases(String nodeId, TenantUsage usage, int shardCount, long nowMicros) {
            TenantRecord limits = usage.getLimits();
            TenantGrant.Builder grant = TenantGrant.newBuilder().setTenant(limits.getId());
            if (limits.hasMaxCalls()) {
                long startingCount = reportsByNodeId.values().stream()
                        .mapToLong(Report::startingCallCount)
                        .sum();
                double headroom = (double) (limits.getMaxCalls() - shardCallCount - startingCount);
                long ceiling = calls.grantLease(nodeId, usage.getCalls(), headroom);
                double tolerance = Math.ceil(limits.getMaxCalls() * SPLIT_TOLERANCE);
                double splitHeadroom = tolerance + Math.min(0, headroom - (double) calls.countHeld());
                boolean knowsCalls =
                        callCountsByShard.size() >= shardCount || nowMicros - startMicros >= MAX_SHARD_WAIT_MICROS;
                grant.setCallCeiling(knowsCalls ? ceiling : usage.getCalls().getCeiling())
                        .setSplitCeiling(splits.grantLease(nodeId, usage.getSplits(), splitHeadroom))
                        .setRefusesSplits(headroom + tolerance <= 0);
            }
            if (limits.hasMaxCallsPerSecond()) {
                double headroom =
                        newCalls.chargeUsage(nodeId, usage.getNewCalls(), limits.getMaxCallsPerSecond(), nowMicros);
                grant.setNewCallCeiling(newCalls.grantLease(nodeId, usage.getNewCalls(), headroom));
            }
            if (limits.hasMaxEventBytesPerSecond()) {
                long rate = limits.getMaxEventBytesPerSecond();
                double headroom = eventBytes.chargeUsage(nodeId, usage.getEventBytes(), rate, nowMicros);
                grant.setEventByteCeiling(eventBytes.grantLease(nodeId, usage.getEventBytes(), headroom))
                        .setReservesEventBytes(headroom < rate * BURST_SECONDS / 2);
            }
            return grant.build();
        }
    }

    /** The leases of one limit of one tenant. */
    private static final class Leases {
        final Map<String, Lease> byNodeId = new HashMap<>();
        /** Its first rate leaves it full. */
        private final TokenBucket tokens = new TokenBucket(Double.MAX_VALUE, /* refillInterval= */ 1);

        /** Charges what the node has used since its last report to a bucket of {@code ratePerSecond}, and returns the tokens that remain. */
        double chargeUsage(String nodeId, LeaseUsage usage, long ratePerSecond, long nowMicros) {
            tokens.setRate(ratePerSecond / 1e6, Math.min(1, ratePerSecond) + ratePerSecond * BURST_SECONDS, nowMicros);
            Lease previous = byNodeId.get(nodeId);
            // The total of a restarted node starts at 0.
            long usedCount = previous == null
                    ? 0
                    : Math.max(0, usage.getTotal() - previous.usage().getTotal());
            double maxCount = Math.max(
                    0, tokens.countTokens(nowMicros) + Math.max(MIN_DEBT_BYTES, ratePerSecond * MAX_DEBT_SECONDS));
            tokens.takeTokens(Math.min((double) usedCount, maxCount), nowMicros);
            return tokens.countTokens(nowMicros);
        }

        long countHeld() {
            return byNodeId.values().stream().mapToLong(Lease::heldCount).sum();
        }

        /** Returns the node's new ceiling. {@code headroom} is what all nodes together may still use. */
        long grantLease(String nodeId, LeaseUsage usage, double headroom) {
            byNodeId.remove(nodeId);
            double freeCount = headroom;
            double totalWaitingCount = (double) usage.getWaiting();
            for (Lease other : byNodeId.values()) {
                freeCount -= (double) other.heldCount();
                totalWaitingCount += (double) other.usage().getWaiting();
            }
            // At the limit, the nodes share in proportion to their waiting requests, and none holds anything in
            // advance.
            double waitingShare =
                    Math.ceil(usage.getWaiting() * Math.min(1, headroom / Math.max(1, totalWaitingCount)));
            double spareCount = Math.max(0, headroom - totalWaitingCount) / 2;
            double advanceCount = Math.min(spareCount, usage.getRecent() + spareCount / (byNodeId.size() + 1));
            long grantedCount = (long) Math.max(0, Math.min(freeCount, waitingShare + advanceCount));
            byNodeId.put(nodeId, new Lease(usage, Math.max(grantedCount, usage.getCeiling() - usage.getTotal())));
            return usage.getTotal() + grantedCount;
        }
    }
}
