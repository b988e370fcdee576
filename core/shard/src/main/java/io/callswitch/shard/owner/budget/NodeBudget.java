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
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Compares the memory and the backlog of all of a node's replicas with its budgets. An application is limited to a
 * multiple of the memory that is still free, so the largest one is refused first and always leaves some to the others.
 * All loops share one instance.
 */
public final class NodeBudget {
    /** Alone on a node, an application gets no new call past 2/3 of the budget, and no command past 4/5. */
    private static final int CREATION_USAGE_TO_FREE_RATIO = 2;

    private static final int COMMAND_USAGE_TO_FREE_RATIO = 4;
    private static final int MAX_BACKLOG_DISK_PERCENT = 40;

    private final String nodeId;

    private final ShardSettings.Limits limits;
    private final DiskBudget disk;
    private final long[] replicaCountsByLoop;
    private final long[] backlogBytesByLoop;
    private final Usage memory;
    private final Usage liveCalls;
    private volatile BudgetStatus status = BudgetStatus.getDefaultInstance();
    private volatile long memoryBytes;
    private volatile long liveCallBytes;
    private volatile long liveCallBudgetBytes;
    private volatile long backlogBytes;

    public NodeBudget(Environment environment, int loopCount, ShardSettings.Limits limits, DiskBudget disk) {
        this.nodeId = environment.nodeId();
        this.replicaCountsByLoop = new long[loopCount];
        this.backlogBytesByLoop = new long[loopCount];
        this.memory = new Usage(loopCount, CallTable::getMemoryUsage);
        this.liveCalls = new Usage(loopCount, CallTable::getLiveCallUsage);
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

    /** Recomputes the status from one loop's {@code replicas} and the latest figures of the others. While that refuses anything, the owner of each replica's shard is told. A replica that takes no entries tells none: its usage can neither grow nor fall, so its refusal would never end. */
    public synchronized void updateStatus(
            int loopIndex, ClusterView cluster, Collection<ShardReplica> replicas, JoinChannel channel) {
        BudgetStatus.Builder computed = BudgetStatus.newBuilder();
        replicaCountsByLoop[loopIndex] = replicas.size();
        backlogBytesByLoop[loopIndex] = replicas.stream()
                .mapToLong(replica -> replica.getState().getBacklog().getLogBytes())
                .sum();
        backlogBytes = LongStream.of(backlogBytesByLoop).sum();
        long backlogBudgetBytes = getBacklogBudgetBytes();
        computed.setBacklog(selectLevel(backlogBytes, backlogBudgetBytes / 2, backlogBudgetBytes));
        memoryBytes = memory.applyBudget(loopIndex, replicas, limits.memoryBytes(), computed);
        // If each node keeps within the share of its replicas, the cluster keeps within the whole.
        liveCallBudgetBytes = cluster.getSettings().getValue(ClusterSetting.MAX_LIVE_CALL_MEMORY)
                * LongStream.of(replicaCountsByLoop).sum()
                / Math.max(1, cluster.getShardCount());
        liveCallBytes = liveCalls.applyBudget(loopIndex, replicas, liveCallBudgetBytes, computed);
        boolean refuses = computed.build().getSerializedSize() > 0;
        status = computed.setNodeId(refuses ? nodeId : "").build();
        if (refuses) {
            replicas.stream()
                    .filter(ShardReplica::isFollowingLog)
                    .forEach(replica ->
                            channel.sendToOwner(new Budget(replica.getState().getShard(), status)));
        }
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

    /** One kind of memory, as each loop last measured it. */
    private static final class Usage {
        private final Function<CallTable, MemoryUsage> getUsage;
        private final long[] totalBytesByLoop;
        /** Empty while the node is far from its budget. */
        private final List<Int2LongOpenHashMap> applicationBytesByLoop;

        Usage(int loopCount, Function<CallTable, MemoryUsage> getUsage) {
            this.getUsage = getUsage;
            this.totalBytesByLoop = new long[loopCount];
            this.applicationBytesByLoop =
                    Stream.generate(Int2LongOpenHashMap::new).limit(loopCount).toList();
        }

        /** Adds what {@code budgetBytes} refuses to {@code computed}, and returns the node's total usage. */
        long applyBudget(
                int loopIndex, Collection<ShardReplica> replicas, long budgetBytes, BudgetStatus.Builder computed) {
            totalBytesByLoop[loopIndex] = 0;
            for (ShardReplica replica : replicas) {
                totalBytesByLoop[loopIndex] +=
                        getUsage.apply(replica.getState().getCalls()).getTotalBytes();
            }
            long usedBytes = LongStream.of(totalBytesByLoop).sum();
            long freeBytes = budgetBytes - usedBytes;
            Int2LongOpenHashMap loopBytes = applicationBytesByLoop.get(loopIndex);
            loopBytes.clear();
            if (usedBytes < CREATION_USAGE_TO_FREE_RATIO * freeBytes) {
                return usedBytes;
            }

            for (ShardReplica replica : replicas) {
                addAll(getUsage.apply(replica.getState().getCalls()).getBytesByApplication(), loopBytes);
            }
            var bytesByApplication = new Int2LongOpenHashMap();
            applicationBytesByLoop.forEach(bytes -> addAll(bytes, bytesByApplication));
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

        private static void addAll(Int2LongMap source, Int2LongOpenHashMap target) {
            source.int2LongEntrySet().forEach(usage -> target.addTo(usage.getIntKey(), usage.getLongValue()));
        }
    }
}
