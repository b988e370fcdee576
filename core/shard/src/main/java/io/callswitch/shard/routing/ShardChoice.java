package io.callswitch.shard.routing;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One node's advice on where a client should create calls. Both lists are empty if that node is offline.
 *
 * @param creationShards the online shards that the client's site owns, or all online shards
 * @param offlineShards the shards with no undrained owner
 */
public record ShardChoice(List<Integer> creationShards, List<Integer> offlineShards) {
    /**
     * A site that owns less than half of its share of the shards has lost most of its nodes, or is taking its leaderships back. Its
     * few shards must not get all of its new calls, so its clients then use those of every site.
     */
    public static ShardChoice create(
            ClusterView cluster, IntFunction<@Nullable String> findOwnerId, @Nullable String site) {
        Set<String> servingIds = new HashSet<>();
        Set<String> siteIds = new HashSet<>();
        int leadingNodeCount = 0;
        for (ClusterNode node : cluster.getNodes()) {
            if (node.getRolesList().contains(Role.SWITCH)) {
                leadingNodeCount += node.getVotingOnly() ? 0 : 1;
                if (!node.getDrained()) {
                    servingIds.add(node.getId());
                }
                if (!node.getVotingOnly() && Sites.getSite(node).equals(site)) {
                    siteIds.add(node.getId());
                }
            }
        }
        List<Integer> online = new ArrayList<>();
        List<Integer> local = new ArrayList<>();
        List<Integer> offline = new ArrayList<>();
        for (int shard = 0; cluster.isOnline() && shard < cluster.getShardCount(); shard++) {
            String ownerId = findOwnerId.apply(shard);
            if (ownerId == null || !servingIds.contains(ownerId)) {
                offline.add(shard);
            } else {
                online.add(shard);
                if (siteIds.contains(ownerId)) {
                    local.add(shard);
                }
            }
        }
        boolean ownsEnough = !local.isEmpty() && 2 * local.size() * leadingNodeCount >= online.size() * siteIds.size();
        return new ShardChoice(ownsEnough ? local : online, offline);
    }
}
