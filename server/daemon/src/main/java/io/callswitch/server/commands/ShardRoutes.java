package io.callswitch.server.commands;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.IntStream;

/** {@code /v1/shards}, from which a client learns which commands this node need not forward. */
public record ShardRoutes(Scheduler core, String nodeId, ClusterView cluster, Replication replication) {
    public void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/shards", exchange -> {
            exchange.getPrincipal().requireAnyScope(List.of(Scope.COMMANDS, Scope.TRUNK));
            core.execute(() -> exchange.respondJson(
                    200, renderOwnedShards(exchange.getPrincipal().application())));
        });
    }

    private byte[] renderOwnedShards(String application) {
        Health health = cluster.getHealth(nodeId);
        // A degraded node may be the last to learn that its shards have moved.
        int[] shards = IntStream.range(0, cluster.isOnline() && health != Health.DEGRADED ? cluster.getShardCount() : 0)
                .filter(shard -> nodeId.equals(replication.getLeaderId(shard)))
                .toArray();
        return Json.writeObject(generator -> {
            generator.writeStringProperty("node_id", nodeId);
            generator.writeStringProperty("application", application);
            generator.writeNumberProperty("shard_count", cluster.getShardCount());
            generator.writeName("owned_shards").writeArray(shards, 0, shards.length);
            generator.writeBooleanProperty("degraded", health != Health.HEALTHY && shards.length == 0);
        });
    }
}
