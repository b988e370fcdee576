package io.callswitch.simulation.cluster;

import io.callswitch.assembly.NodeSettings;
import io.callswitch.controller.ControllerSettings;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.FeedSettings;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.StorageSettings;
import java.util.random.RandomGenerator;

/** Settings whose sizes are so small that a few hundred events reach snapshots, new segments and cache misses. */
public record SimulationSettings(NodeSettings node, ClusterSettings cluster) {
    public static final long SECOND_MICROS = 1_000_000;

    private static final int KIB = 1024;

    /** Returns small sizes with the production timeouts, quotas and retention. */
    public static SimulationSettings createSmall() {
        FeedSettings feed = FeedSettings.createDefault();
        return combineSettings(ClusterSettings.DEFAULTS, ShardSettings.createDefault(), feed, feed.maxHoldbackBytes());
    }

    /** Also shrinks a random subset of the timeouts, quotas and retention periods. */
    public static SimulationSettings drawSettings(RandomGenerator random) {
        ClusterSettings cluster = ClusterSettings.DEFAULTS;
        if (random.nextInt(3) == 0) {
            cluster = cluster.withValue(ClusterSetting.LOST_NODE_TIMEOUT, SECOND_MICROS);
        }
        ShardSettings shard = ShardSettings.createDefault();
        if (random.nextInt(5) == 0) {
            cluster = cluster.withValue(ClusterSetting.REQUEST_ID_LIFETIME, 3 * SECOND_MICROS);
        }
        if (random.nextInt(5) == 0) {
            ShardSettings.Limits limits = shard.limits();
            shard = shard.withLimits(new ShardSettings.Limits(
                    32 * KIB,
                    8,
                    limits.outcomeBytes(),
                    limits.creationCount(),
                    limits.memoryBytes(),
                    17 * KIB,
                    18 * KIB));
        }
        if (random.nextInt(5) == 0) {
            cluster = cluster.withValue(ClusterSetting.TRUNK_TIMEOUT, 2 * SECOND_MICROS);
        }
        FeedSettings feed = FeedSettings.createDefault();
        if (random.nextInt(3) == 0) {
            cluster = cluster.withValue(ClusterSetting.EVENT_RETENTION, 2 * SECOND_MICROS);
        }
        if (random.nextInt(4) == 0) {
            cluster = cluster.withValue(ClusterSetting.MAX_EVENT_STORAGE, 24 * KIB);
        }
        return combineSettings(cluster, shard, feed, random.nextBoolean() ? KIB : feed.maxHoldbackBytes());
    }

    /** Returns whether closed calls and their outcomes can expire during a run. */
    public boolean hasShortOutcomeRetention() {
        return cluster.isExplicit(ClusterSetting.REQUEST_ID_LIFETIME);
    }

    /** Returns whether the size cap can expire a subscription's cursor during a run. */
    public boolean hasSmallFeedCap() {
        return cluster.isExplicit(ClusterSetting.MAX_EVENT_STORAGE);
    }

    /** Returns whether acknowledged events can expire by age during a run. */
    public boolean hasShortFeedRetention() {
        return cluster.isExplicit(ClusterSetting.EVENT_RETENTION);
    }

    private static SimulationSettings combineSettings(
            ClusterSettings cluster, ShardSettings shard, FeedSettings feed, long maxHoldbackBytes) {
        var node = new NodeSettings(
                StorageSettings.createSmall(),
                ReplicationSettings.createSmall(),
                ControllerSettings.createDefault(),
                shard,
                feed.withSizes(8 * KIB, KIB, 8 * KIB, maxHoldbackBytes).withSegmentsPerCheckpoint(2),
                DeliverySettings.createSmall());
        return new SimulationSettings(node, cluster);
    }
}
