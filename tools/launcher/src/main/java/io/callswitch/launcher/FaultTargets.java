package io.callswitch.launcher;

import java.util.Set;

/**
 * The nodes of a {@link LocalCluster} that must be prepared for a fault before they start.
 *
 * @param cutNodeIds their links to nodes and trunks pass through relays in this process
 * @param slowLinkNodeIds their HTTP connections do too
 * @param slowDiskNodeIds they run with the library of {@link SlowDisk}
 */
public record FaultTargets(Set<String> cutNodeIds, Set<String> slowLinkNodeIds, Set<String> slowDiskNodeIds) {
    public static final FaultTargets NONE = new FaultTargets(Set.of(), Set.of(), Set.of());

    boolean isRelayed(String nodeId) {
        return cutNodeIds.contains(nodeId) || slowLinkNodeIds.contains(nodeId);
    }
}
