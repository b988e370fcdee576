package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** Prints the cluster's nodes. */
@Command(name = "status", description = "Show every node and site, its calls and streams, and any warnings.")
public final class StatusCommand implements Runnable {
    private static final List<String> HEADER =
            List.of("NODE", "ROLES", "STATUS", "CALLS", "SHARDS", "REPLICAS", "STREAMS", "URL", "VERSION", "SITE");
    private static final List<String> FIELDS = List.of(
            "id",
            "roles",
            "status",
            "call_count",
            "owned_shard_count",
            "replica_count",
            "consumer_count",
            "url",
            "version",
            "site");
    private static final List<String> SITE_HEADER =
            List.of("SITE", "STATUS", "NODES", "ONLINE", "CALLS", "SHARDS", "STREAMS", "VOTING ONLY");
    private static final List<String> SITE_FIELDS = List.of(
            "name",
            "status",
            "node_count",
            "online_node_count",
            "call_count",
            "owned_shard_count",
            "consumer_count",
            "voting_only");

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode cluster = client.getAdministration().getCluster().join();
            if (output.isJson()) {
                output.printLine(cluster.toString());
            } else {
                printCluster(cluster);
            }
        }
    }

    /** Returns one line of progress for a long operation on a node, with the warnings about that node. */
    static String describeNode(CallswitchClient client, String nodeId) {
        JsonNode cluster = client.getAdministration().getCluster().join();
        String state = cluster.path("nodes")
                .valueStream()
                .filter(node -> node.path("id").asString().equals(nodeId))
                .map(node -> "%s is %s: %s calls, %s replicas, %s streams"
                        .formatted(
                                nodeId,
                                node.path("status").asString(),
                                node.path("call_count"),
                                node.path("replica_count"),
                                node.path("consumer_count")))
                .findFirst()
                .orElse(nodeId + " is not a member");
        return cluster.path("warnings")
                .valueStream()
                .map(JsonNode::asString)
                .filter(warning -> warning.startsWith(nodeId + " "))
                .map(warning -> ". " + warning)
                .collect(Collectors.joining("", state, ""));
    }

    /** Returns one line of progress for the drain of a site. */
    static String describeSite(CallswitchClient client, String name) {
        return client.getAdministration()
                .getCluster()
                .join()
                .path("sites")
                .valueStream()
                .filter(site -> site.path("name").asString().equals(name))
                .map(site -> "Site %s is %s: %s calls, %s streams"
                        .formatted(
                                name,
                                site.path("status").asString(),
                                site.path("call_count"),
                                site.path("consumer_count")))
                .findFirst()
                .orElse("Site " + name + " is draining");
    }

    private void printCluster(JsonNode cluster) {
        output.printTable(HEADER, FIELDS, cluster.path("nodes"));
        output.printLine("");
        if (!cluster.path("sites").isEmpty()) {
            output.printTable(SITE_HEADER, SITE_FIELDS, cluster.path("sites"));
            output.printLine("");
        }
        output.printLine(
                "Shards: %s, of which %s offline. Feed: offset %s, leader %s. Controller: leader %s. Active format: %s."
                        .formatted(
                                cluster.path("shard_count"),
                                cluster.path("offline_shard_count"),
                                cluster.path("feed_offset"),
                                Output.formatValue(cluster.path("feed_leader")),
                                Output.formatValue(cluster.path("controller_leader")),
                                cluster.path("active_format")));
        cluster.path("warnings").forEach(warning -> output.printLine("Warning: " + warning.asString()));
    }
}
