package io.callswitch.protocol;

import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What one node knows of the controller's state. It stays available while the controller is down. */
public interface ClusterView {
    /** Returns the shard count, which is fixed when the cluster is created, or 0 while the disk has no state. */
    int getShardCount();

    /**
     * Returns the settings. Nodes learn of a change at different times, so a state machine must not read them while it
     * applies an entry: the leader puts the value, or its effect, in the entry.
     */
    default ClusterSettings getSettings() {
        return ClusterSettings.DEFAULTS;
    }

    /** Returns whether {@link #getSettings} is seeded and follows the controller's leader. Until then, no data may expire by those settings. */
    default boolean hasCurrentSettings() {
        return false;
    }

    /** Returns the trunks that were added or have connected. Any thread may call this. */
    default Set<String> getTrunkNames() {
        return Set.of();
    }

    /** Returns the tenant of each of {@link #getTrunkNames}, and of each removed trunk of a tenant. Any thread may call this. */
    default Map<String, String> getTenantsByTrunk() {
        return Map.of();
    }

    /**
     * Returns the tenants by id. It is empty if none was ever configured, and otherwise has {@link Tenants#DEFAULT} too. The result
     * is the same object until one of them changes. Any thread may call this.
     */
    default Map<String, TenantRecord> getTenants() {
        return Map.of();
    }

    /** Returns whether a tenant other than the default one exists or was deleted. Any thread may call this. */
    default boolean hasTenants() {
        return getTenants().size() > 1;
    }

    /** Returns the members, lowest node id first. Empty until a node with an empty disk has caught up. */
    List<ClusterNode> getNodes();

    /** Returns the members' sites and round trips, as of the last second. Any thread may call this. */
    default Sites getSites() {
        return Sites.EMPTY;
    }

    /** Returns whether this node reaches a majority of the cluster's switch nodes. Takes constant time. */
    boolean isOnline();

    /** Returns whether this node is drained or stopping, so that it hands off its shards and then serves none. */
    boolean isDraining();

    /** Returns whether a drain has just started, during which each shard is still served until its own handoff. */
    default boolean isHandingOff() {
        return false;
    }

    /** Returns the health of this node, of a voter of one of its groups or of another gateway. Any other node counts as healthy. */
    default Health getHealth(String nodeId) {
        return Health.HEALTHY;
    }

    /** Returns whether this node is not healthy because of the delay of its delivery threads, which fewer streams would end. */
    default boolean isSlowInDelivery() {
        return false;
    }

    /** Adds a listener that runs after any of these values has changed. */
    void addChangeListener(Runnable listener);
}
