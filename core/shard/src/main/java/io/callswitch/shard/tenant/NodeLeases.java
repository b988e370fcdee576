package io.callswitch.shard.tenant;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.proto.LeaseGrant;
import io.callswitch.shard.proto.LeaseReport;
import io.callswitch.shard.proto.LoadReport;
import io.callswitch.shard.proto.TenantGrant;
import io.callswitch.shard.proto.TenantUsage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A switch node's leases of the tenants' limits. It reports to the {@link LeaseAllocator} of the reachable switch node with the lowest
 * id, which needs no election and no controller: once a tick, and when a request lacks a lease. With no limit, it sends nothing. It runs on the core thread.
 */
public final class NodeLeases {
    private static final long MIN_REPORT_INTERVAL_MICROS = 10_000;

    private final Scheduler scheduler;
    private final Replication replication;
    private final ClusterView cluster;
    private final BiConsumer<String, LoadReport> sender;
    private final LeaseAllocator allocator = new LeaseAllocator();
    private final AtomicBoolean reportRequested = new AtomicBoolean();
    /** Guarded by this object, which makes a loop's counts and the tenants' starting calls change together. */
    private final List<Map<Integer, Map<String, Integer>>> callCountsByLoop = new ArrayList<>();

    private volatile Map<String, TenantLeases> leasesByTenant = Map.of();
    /** The numbers start at the wall clock, so they exceed those of an earlier process of this node. */
    private long grantedNumber;

    private long reportNumber;
    private long reportMicros = Long.MIN_VALUE / 2;

    /** {@code sender} sends a message to a node. */
    public NodeLeases(
            Environment environment,
            Replication replication,
            ClusterView cluster,
            BiConsumer<String, LoadReport> sender) {
        this.scheduler = environment.scheduler();
        this.replication = replication;
        this.cluster = cluster;
        this.sender = sender;
        reportNumber = scheduler.getWallMicros();
        grantedNumber = reportNumber;
        Metrics metrics = environment.metrics();
        registerMetric(
                metrics,
                Metrics.Type.GAUGE,
                "tenant_calls",
                "A tenant's active calls in the shards that this node leads.",
                (tenant, _) -> countCalls(tenant));
        registerMetric(
                metrics,
                Metrics.Type.COUNTER,
                "tenant_new_calls",
                "A tenant's new calls that this node admitted as their owner.",
                (_, leases) -> leases.getNewCallCount());
        registerMetric(
                metrics,
                Metrics.Type.COUNTER,
                "tenant_event_bytes",
                "The encoded size of a tenant's events that this node committed as their owner.",
                (_, leases) -> leases.getEventBytes());
    }

    /** A switch node calls this once a tick. */
    public void updateLeases() {
        if (cluster.getTenants().isEmpty()) {
            return;
        }
        long nowMicros = scheduler.getMonotonicMicros();
        int nodeCount = (int) Math.max(1, streamSwitchNodeIds().count());
        Map<String, TenantLeases> updated = new LinkedHashMap<>();
        cluster.getTenants().forEach((tenant, limits) -> {
            TenantLeases leases = Objects.requireNonNullElseGet(findLeases(tenant), TenantLeases::new);
            leases.setLimits(limits, nodeCount, nowMicros);
            leases.endTick();
            updated.put(tenant, leases);
        });
        leasesByTenant = updated;
        allocator.removeExpiredReports(nowMicros);
        sendReport();
    }

    public void handleMessage(String senderId, LoadReport message) {
        long nowMicros = scheduler.getMonotonicMicros();
        if (message.hasLeaseReport()) {
            LeaseGrant grant =
                    allocator.handleReport(senderId, message.getLeaseReport(), cluster.getShardCount(), nowMicros);
            sender.accept(senderId, LoadReport.newBuilder().setLeaseGrant(grant).build());
        }
        long number = message.getLeaseGrant().getNumber();
        if (number > grantedNumber && number <= reportNumber) {
            grantedNumber = number;
            for (TenantGrant grant : message.getLeaseGrant().getTenantsList()) {
                TenantLeases leases = findLeases(grant.getTenant());
                if (leases != null) {
                    leases.applyGrant(grant, nowMicros);
                }
            }
        }
    }

    /** Any thread may call this. */
    @Nullable
    TenantLeases findLeases(String tenant) {
        return leasesByTenant.get(tenant);
    }

    /** Any thread may call this. */
    void requestReport() {
        if (reportRequested.compareAndSet(false, true)) {
            scheduler.execute(() -> scheduler.schedule(
                    Math.max(0, reportMicros + MIN_REPORT_INTERVAL_MICROS - scheduler.getMonotonicMicros()), () -> {
                        reportRequested.set(false);
                        if (grantedNumber == reportNumber) {
                            sendReport();
                        }
                    }));
        }
    }

    /** Returns the index of a new loop. */
    synchronized int addLoop() {
        callCountsByLoop.add(Map.of());
        return callCountsByLoop.size() - 1;
    }

    /** Takes a loop's live calls by shard and tenant, which now include the {@code startedCounts} of calls. Any thread may call this. */
    synchronized void setCallCounts(
            int loopIndex, Map<Integer, Map<String, Integer>> callCounts, Map<TenantLeases, Integer> startedCounts) {
        callCountsByLoop.set(loopIndex, callCounts);
        startedCounts.forEach((leases, count) -> leases.removeRunning(count, /* bytes= */ 0));
    }

    private synchronized long countCalls(String tenant) {
        return streamCallCounts(tenant).mapToLong(Integer::longValue).sum();
    }

    private Stream<Integer> streamCallCounts(String tenant) {
        return callCountsByLoop.stream()
                .flatMap(countsByShard -> countsByShard.values().stream())
                .map(counts -> counts.getOrDefault(tenant, 0));
    }

    private synchronized void sendReport() {
        LeaseReport.Builder report = LeaseReport.newBuilder();
        leasesByTenant.forEach((tenant, leases) -> {
            if (leases.hasLimit()) {
                TenantUsage.Builder usage = leases.createUsage();
                if (usage.getLimits().hasMaxCalls()) {
                    usage.addAllCallCounts(streamCallCounts(tenant).toList());
                }
                report.addTenants(usage);
            }
        });
        if (report.getTenantsCount() == 0) {
            return;
        }
        callCountsByLoop.forEach(countsByShard -> report.addAllShards(countsByShard.keySet()));
        reportMicros = scheduler.getMonotonicMicros();
        LoadReport message = LoadReport.newBuilder()
                .setLeaseReport(report.setNumber(++reportNumber))
                .build();
        streamSwitchNodeIds()
                .filter(replication::isReachable)
                .min(Comparator.naturalOrder())
                .ifPresent(allocatorId -> sender.accept(allocatorId, message));
    }

    private Stream<String> streamSwitchNodeIds() {
        return cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(Role.SWITCH))
                .map(ClusterNode::getId);
    }

    private void registerMetric(
            Metrics metrics,
            Metrics.Type type,
            String name,
            String help,
            ToLongBiFunction<String, TenantLeases> getValue) {
        metrics.register(
                type,
                name,
                help,
                List.of("tenant"),
                samples -> leasesByTenant.forEach((tenant, leases) ->
                        samples.add((double) getValue.applyAsLong(tenant, leases), Tenants.formatId(tenant))));
    }
}
