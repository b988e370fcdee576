package io.callswitch.assembly;

import io.callswitch.controller.ControllerSettings;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.FeedSettings;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.StorageSettings;

/** The timeouts and limits of every module of a node's core. */
public record NodeSettings(
        StorageSettings storage,
        ReplicationSettings replication,
        ControllerSettings controller,
        ShardSettings shard,
        FeedSettings feed,
        DeliverySettings delivery) {
    public static NodeSettings createDefault() {
        return new NodeSettings(
                StorageSettings.createDefault(),
                ReplicationSettings.createDefault(),
                ControllerSettings.createDefault(),
                ShardSettings.createDefault(),
                FeedSettings.createDefault(),
                DeliverySettings.createDefault());
    }
}
