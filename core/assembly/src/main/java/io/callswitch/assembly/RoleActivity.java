package io.callswitch.assembly;

import io.callswitch.controller.NodeActivity;
import io.callswitch.delivery.Gateway;
import io.callswitch.feed.FeedReplica;
import io.callswitch.protocol.proto.TrunkReport;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.shard.ShardHost;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The figures of whichever roles a node has. */
record RoleActivity(
        String nodeId,
        DiskBudget disk,
        @Nullable ShardHost shards,
        @Nullable FeedReplica feed,
        @Nullable Gateway gateway)
        implements NodeActivity {
    @Override
    public long getCallCount() {
        return shards == null ? 0 : shards.getOwnedCallCount();
    }

    @Override
    public int getRecoveringShardCount() {
        return shards == null ? 0 : shards.getRecoveringShardCount();
    }

    @Override
    public int getConsumerCount() {
        return gateway == null ? 0 : gateway.getStreamCount();
    }

    @Override
    public long getFeedOffset() {
        return feed == null ? 0 : feed.getEndOffset();
    }

    @Override
    public boolean isFeedAvailable() {
        return feed == null || feed.hasAllEvents();
    }

    @Override
    public boolean lacksDiskSpaceForShards() {
        return shards != null && disk.isLow();
    }

    @Override
    public boolean lacksDiskSpaceForEvents() {
        return feed != null && disk.isLow();
    }

    @Override
    public long getDeliveredOffset() {
        return gateway == null ? getFeedOffset() : gateway.getDeliveredOffset();
    }

    @Override
    public long getDeliveryBusyMicros() {
        return gateway == null
                ? 0
                : gateway.getLoops().stream()
                        .mapToLong(loop -> loop.getScheduler().getBusyMicros())
                        .sum();
    }

    @Override
    public boolean areOtherGatewaysSaturated() {
        return gateway != null && gateway.arePeersSaturated();
    }

    @Override
    public long getTrunkDelayMicros() {
        return shards == null ? 0 : shards.getDelayMicros();
    }

    @Override
    public List<TrunkReport> listTrunks() {
        return shards == null ? List.of() : shards.listTrunks();
    }

    @Override
    public List<String> getWarnings() {
        List<String> warnings = new ArrayList<>(feed == null ? List.of() : feed.getWarnings());
        if (disk.isLow()) {
            warnings.add("Node %s has %d MiB of free disk space, below its reserve of %d MiB; add space"
                    .formatted(nodeId, disk.getFreeBytes() >> 20, disk.getReserveBytes() >> 20));
        }
        return warnings;
    }
}
