package io.callswitch.shard.routing;

import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import org.jspecify.annotations.Nullable;

/** The unanswered requests of one shard, oldest first. */
final class Route {
    final int shard;
    final Long2ObjectMap<PendingRequest> requests = new Long2ObjectLinkedOpenHashMap<>();

    /** The leader that the last redirect named, or an empty string. */
    String hintedOwnerId = "";

    /** The node that confirmed that it serves the shard, or null while requests are held. */
    @Nullable
    String ownerId;

    Scheduler.@Nullable Timer probeTimer;

    Route(int shard) {
        this.shard = shard;
    }
}
