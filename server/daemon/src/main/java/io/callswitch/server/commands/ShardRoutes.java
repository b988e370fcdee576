package io.callswitch.server.commands;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.callswitch.shard.routing.ShardChoice;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** {@code /v1/shards}, from which a client learns which commands this node need not forward, and where to create calls. */
public record ShardRoutes(Scheduler core, String nodeId, ClusterView cluster, Replication replication) {
    public void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/shards", exchange -> {
            exchange.getPrincipal().requireAnyScope(List.of(Scope.COMMANDS, Scope.TRUNK));
            String site = exchange.getQueryParameter("site");
            core.execute(() -> exchange.respondJson(
                    200, renderOwnedShards(exchange.getPrincipal().application(), site)));
        });
    }

    private byte[] renderOwnedShards(String application, @Nullable String site) {
        Health health = cluster.getHealth(nodeId);
        // A degraded node may be the last to learn that its shards have moved.
        List<Integer> shards = IntStream.range(
                        0, cluster.isOnline() && health != Health.DEGRADED ? cluster.getShardCount() : 0)
                .filter(shard -> nodeId.equals(replication.getLeaderId(shard)))
                .boxed()
                .toList();
        ShardChoice choice = ShardChoice.create(cluster, replication::getLeaderId, site);
        return Json.writeObject(generator -> {
            generator.writeStringProperty("node_id", nodeId);
            generator.writeStringProperty("application", application);
            generator.writeNumberProperty("shard_count", cluster.getShardCount());
            writeShards(generator, "owned_shards", shards);
            writeShards(generator, "creation_shards", choice.creationShards());
            writeShards(generator, "offline_shards", choice.offlineShards());
            generator.writeBooleanProperty("degraded", health != Health.HEALTHY && shards.isEmpty());
        });
    }

    private static void writeShards(JsonGenerator generator, String name, List<Integer> shards) {
        generator.writeArrayPropertyStart(name);
        shards.forEach(generator::writeNumber);
        generator.writeEndArray();
    }
}
