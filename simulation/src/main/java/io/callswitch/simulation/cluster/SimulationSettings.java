package io.callswitch.simulation.cluster;

import io.callswitch.controller.ControllerSettings;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.FeedSettings;
import io.callswitch.node.NodeSettings;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.StorageSettings;
import java.util.random.RandomGenerator;

/** Node settings whose sizes are so small that a few hundred events reach snapshots, new segments and cache misses. */
public final class SimulationSettings {
    public static final long SECOND_MICROS = 1_000_000;

    private static final int KIB = 1024;

    private SimulationSettings() {}

    /** Returns small sizes with the production timeouts, quotas and retention. */
    public static NodeSettings createSmall() {
        FeedSettings feed = FeedSettings.createDefault();
        return combineSettings(
                ControllerSettings.createDefault(), ShardSettings.createDefault(), feed, feed.maxHoldbackBytes());
    }

    /** Also shrinks a random subset of the timeouts, quotas and retention periods. */
    public static NodeSettings drawSettings(RandomGenerator random) {
        ControllerSettings controller = ControllerSettings.createDefault();
        if (random.nextInt(3) == 0) {
            controller = controller.withLostNodeTimeoutMicros(SECOND_MICROS);
        }
        ShardSettings shard = ShardSettings.createDefault();
        if (random.nextInt(5) == 0) {
            shard = shard.withRetention(new ShardSettings.Retention(
                    3 * SECOND_MICROS, shard.retention().creationMicros()));
        }
        if (random.nextInt(5) == 0) {
            ShardSettings.Limits limits = shard.limits();
            shard = shard.withLimits(new ShardSettings.Limits(
                            32 * KIB,
                            8,
                            limits.outcomeBytes(),
                            limits.creationCount(),
                            limits.inheritedBytes(),
                            17 * KIB,
                            18 * KIB))
                    .withOverload(new ShardSettings.Overload(2000, 10_000, 1, 0));
        }
        if (random.nextInt(5) == 0) {
            shard = shard.withTrunkTimeoutMicros(2 * SECOND_MICROS);
        }
        FeedSettings feed = FeedSettings.createDefault();
        feed = feed.withRetention(
                random.nextInt(3) == 0 ? 2 * SECOND_MICROS : feed.retentionMicros(),
                random.nextInt(4) == 0 ? 24 * KIB : feed.maxStoredBytes());
        return combineSettings(controller, shard, feed, random.nextBoolean() ? KIB : feed.maxHoldbackBytes());
    }

    /** Returns whether closed calls and their outcomes can expire during a run. */
    public static boolean hasShortOutcomeRetention(NodeSettings settings) {
        return !settings.shard()
                .retention()
                .equals(ShardSettings.createDefault().retention());
    }

    /** Returns whether the size cap can expire a subscription's cursor during a run. */
    public static boolean hasSmallFeedCap(NodeSettings settings) {
        return settings.feed().maxStoredBytes() < FeedSettings.createDefault().maxStoredBytes();
    }

    /** Returns whether acknowledged events can expire by age during a run. */
    public static boolean hasShortFeedRetention(NodeSettings settings) {
        return settings.feed().retentionMicros() < FeedSettings.createDefault().retentionMicros();
    }

    private static NodeSettings combineSettings(
            ControllerSettings controller, ShardSettings shard, FeedSettings feed, long maxHoldbackBytes) {
        return new NodeSettings(
                StorageSettings.createSmall(),
                ReplicationSettings.createSmall(),
                controller,
                shard,
                feed.withSizes(8 * KIB, KIB, 8 * KIB, maxHoldbackBytes),
                DeliverySettings.createSmall());
    }
}
