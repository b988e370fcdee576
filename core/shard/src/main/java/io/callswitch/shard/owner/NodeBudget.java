package io.callswitch.shard.owner;

import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.BudgetStatus;
import io.callswitch.shard.proto.BudgetStatus.Level;
import io.callswitch.shard.proto.JoinMessage;
import io.callswitch.shard.state.ShardState;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;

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
    private final ShardSettings.Limits limits;
    private final DiskBudget disk;
    private BudgetStatus status = BudgetStatus.getDefaultInstance();
    private long memoryBytes;
    private long backlogBytes;

    public NodeBudget(Environment environment, ShardSettings.Limits limits, DiskBudget disk) {
        this.nodeId = environment.nodeId();
        this.limits = limits;
        this.disk = disk;
        Metrics metrics = environment.metrics();
        metrics.registerGauge(
                "shard_memory_bytes", "Estimated heap of this node's replicas and their snapshots.", () -> memoryBytes);
        metrics.registerGauge("shard_memory_budget_bytes", "The limit of shard_memory_bytes.", limits::memoryBytes);
        metrics.registerGauge(
                "shard_backlog_log_bytes", "Log entries that this node keeps for the feed.", () -> backlogBytes);
        metrics.registerGauge(
                "shard_backlog_budget_bytes", "The limit of shard_backlog_log_bytes.", this::getBacklogBudgetBytes);
    }

    BudgetStatus getStatus() {
        return status;
    }

    boolean isDiskExhausted() {
        return disk.isExhausted();
    }

    /** Recomputes the status. While that refuses anything, the owner of each replica's shard is told. */
    public void updateStatus(Collection<ShardReplica> replicas, JoinChannel channel) {
        var bytesByApplication = new Int2LongOpenHashMap();
        memoryBytes = 0;
        backlogBytes = 0;
        for (ShardReplica replica : replicas) {
            ShardState state = replica.peekState();
            backlogBytes += state.getBacklog().getLogBytes();
            for (Int2LongMap.Entry usage :
                    state.getCalls().getMemoryUsage().getBytesByApplication().int2LongEntrySet()) {
                bytesByApplication.addTo(usage.getIntKey(), usage.getLongValue());
                memoryBytes += usage.getLongValue();
            }
        }
        status = computeStatus(bytesByApplication);
        if (status.getSerializedSize() > 0) {
            status = status.toBuilder().setNodeId(nodeId).build();
            replicas.forEach(replica -> channel.sendToOwner(JoinMessage.newBuilder()
                    .setShard(replica.peekState().getShard())
                    .setBudgetStatus(status)));
        }
    }

    private BudgetStatus computeStatus(Int2LongMap bytesByApplication) {
        long freeBytes = limits.memoryBytes() - memoryBytes;
        long backlogBudgetBytes = getBacklogBudgetBytes();
        BudgetStatus.Builder computed = BudgetStatus.newBuilder()
                .setMemory(freeBytes > 0 ? Level.ACCEPTS_ALL : Level.REFUSES_COMMANDS)
                .setBacklog(selectLevel(backlogBytes, backlogBudgetBytes / 2, backlogBudgetBytes));
        for (Int2LongMap.Entry usage : bytesByApplication.int2LongEntrySet()) {
            Level level = selectLevel(
                    usage.getLongValue(),
                    CREATION_USAGE_TO_FREE_RATIO * freeBytes,
                    COMMAND_USAGE_TO_FREE_RATIO * freeBytes);
            if (level != Level.ACCEPTS_ALL) {
                computed.putMemoryByApplication(usage.getIntKey(), level);
            }
        }
        return computed.build();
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
