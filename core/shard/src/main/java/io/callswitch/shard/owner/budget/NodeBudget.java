package io.callswitch.shard.owner.budget;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.owner.join.JoinChannel;
import io.callswitch.shard.owner.join.JoinMessage.Budget;
import io.callswitch.shard.proto.BudgetStatus;
import io.callswitch.shard.proto.BudgetStatus.Level;
import io.callswitch.shard.state.CallTable;
import io.callswitch.shard.state.MemoryUsage;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;
import java.util.function.Function;

/**
 * Compares the memory and the backlog of all of a node's replicas with its budgets. An application is limited to a
 * multiple of the memory that is still free, so the largest one is refused first and always leaves some to the others.
 */
public final class NodeBudget {
    /** Alone on a node, an application gets no new call past 2/3 of the budget, and no command past 4/5. */
    private static final int CREATION_USAGE_TO_FREE_RATIO = 2;

    private static final int COMMAND_USAGE_TO_FREE_RATIO = 4;
    private static final int MAX_BACKLOG_DISK_PERCENT = 40;

    private final String nodeId;
    private final ClusterView cluster;
    private final ShardSettings.Limits limits;
    private final DiskBudget disk;
    private BudgetStatus status = BudgetStatus.getDefaultInstance();
    private long memoryBytes;
    private long liveCallBytes;
    private long liveCallBudgetBytes;
    private long backlogBytes;

    public NodeBudget(Environment environment, ClusterView cluster, ShardSettings.Limits limits, DiskBudget disk) {
        this.nodeId = environment.nodeId();
        this.cluster = cluster;
        this.limits = limits;
        this.disk = disk;
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "shard_memory_bytes", "Estimated heap of this node's replicas and their snapshots.", () -> memoryBytes);
        metrics.registerGauge("shard_memory_budget_bytes", "The limit of shard_memory_bytes.", limits::memoryBytes);
        metrics.registerGauge(
                "shard_live_call_bytes", "The states of the live calls in this node's replicas.", () -> liveCallBytes);
        metrics.registerGauge(
                "shard_live_call_budget_bytes",
                "This node's share of max_live_call_memory.",
                () -> liveCallBudgetBytes);
        metrics.registerGauge(
                "shard_backlog_log_bytes", "Log entries that this node keeps for the feed.", () -> backlogBytes);
        metrics.registerGauge(
                "shard_backlog_budget_bytes", "The limit of shard_backlog_log_bytes.", this::getBacklogBudgetBytes);
    }

    BudgetStatus getStatus() {
        return status;
    }

    /** Returns what an owner on this node refuses for lack of disk space, until another node has taken its shard. */
    Level getDiskLevel() {
        if (disk.isExhausted()) {
            return Level.REFUSES_COMMANDS;
        }
        return disk.isLow() ? Level.REFUSES_CREATIONS : Level.ACCEPTS_ALL;
    }

    public boolean isDiskExhausted() {
        return disk.isExhausted();
    }

    /** Recomputes the status. While that refuses anything, the owner of each replica's shard is told. A replica that takes no entries tells none: its usage can neither grow nor fall, so its refusal would never end. */
    public void updateStatus(Collection<ShardReplica> replicas, JoinChannel channel) {
        BudgetStatus.Builder computed = BudgetStatus.newBuilder();
        backlogBytes = replicas.stream()
                .mapToLong(replica -> replica.getState().getBacklog().getLogBytes())
                .sum();
        long backlogBudgetBytes = getBacklogBudgetBytes();
        computed.setBacklog(selectLevel(backlogBytes, backlogBudgetBytes / 2, backlogBudgetBytes));
        memoryBytes = applyBudget(replicas, CallTable::getMemoryUsage, limits.memoryBytes(), computed);
        // If each node keeps within the share of its replicas, the cluster keeps within the whole.
        liveCallBudgetBytes = cluster.getSettings().getValue(ClusterSetting.MAX_LIVE_CALL_MEMORY)
                * replicas.size()
                / Math.max(1, cluster.getShardCount());
        liveCallBytes = applyBudget(replicas, CallTable::getLiveCallUsage, liveCallBudgetBytes, computed);
        status = computed.build();
        if (status.getSerializedSize() > 0) {
            status = status.toBuilder().setNodeId(nodeId).build();
            replicas.stream()
                    .filter(ShardReplica::isFollowingLog)
                    .forEach(replica ->
                            channel.sendToOwner(new Budget(replica.getState().getShard(), status)));
        }
    }

    /** Adds what {@code budgetBytes} refuses to {@code computed}, and returns the total usage of {@code replicas}. */
    private static long applyBudget(
            Collection<ShardReplica> replicas,
            Function<CallTable, MemoryUsage> getUsage,
            long budgetBytes,
            BudgetStatus.Builder computed) {
        long usedBytes = 0;
        for (ShardReplica replica : replicas) {
            usedBytes += getUsage.apply(replica.getState().getCalls()).getTotalBytes();
        }
        long freeBytes = budgetBytes - usedBytes;
        if (usedBytes < CREATION_USAGE_TO_FREE_RATIO * freeBytes) {
            return usedBytes;
        }
        var bytesByApplication = new Int2LongOpenHashMap();
        for (ShardReplica replica : replicas) {
            getUsage.apply(replica.getState().getCalls())
                    .getBytesByApplication()
                    .int2LongEntrySet()
                    .forEach(usage -> bytesByApplication.addTo(usage.getIntKey(), usage.getLongValue()));
        }
        if (freeBytes <= 0) {
            computed.setMemory(Level.REFUSES_COMMANDS);
        }
        for (Int2LongMap.Entry usage : bytesByApplication.int2LongEntrySet()) {
            Level level = selectLevel(
                    usage.getLongValue(),
                    CREATION_USAGE_TO_FREE_RATIO * freeBytes,
                    COMMAND_USAGE_TO_FREE_RATIO * freeBytes);
            if (level.getNumber()
                    > computed.getMemoryByApplicationValueOrDefault(usage.getIntKey(), Level.ACCEPTS_ALL_VALUE)) {
                computed.putMemoryByApplication(usage.getIntKey(), level);
            }
        }
        return usedBytes;
    }

    /** Other files can lower the budget, but not below one shard's limit, which a healthy feed's backlog never nears. */
    private long getBacklogBudgetBytes() {
        long availableBytes = backlogBytes + (disk.getFreeBytes() - disk.getReserveBytes()) / 2;
        return Math.min(
                disk.getTotalBytes() / 100 * MAX_BACKLOG_DISK_PERCENT,
                Math.max(availableBytes, limits.hardBacklogBytes()));
    }

    static Level selectLevel(long bytes, long creationLimitBytes, long commandLimitBytes) {
        if (bytes >= commandLimitBytes) {
            return Level.REFUSES_COMMANDS;
        }
        return bytes >= creationLimitBytes ? Level.REFUSES_CREATIONS : Level.ACCEPTS_ALL;
    }
}
