package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Recovers the groups whose majority of disks is lost or restored. */
@Command(
        name = "recover",
        description = {
            "Recover the shards, feed or controller whose majority of disks is lost, or restored from copies.",
            "First start every node, with an empty data directory if its disk is lost, or name its site as lost.",
            "Without --yes it prints what may be lost, changes nothing, and exits with 1 if there is anything to do."
        })
public final class RecoverCommand implements Callable<Integer> {
    private static final String PATH = "/v1/recovery";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    @Option(
            names = {"-y", "--yes"},
            description = "Accept the possible loss, and recover.")
    private boolean confirmed;

    @Option(names = "--plan", paramLabel = "PLAN_ID", description = "Recover only if the plan still has this id.")
    private @Nullable String planId;

    @Option(
            names = "--force",
            description = "Recover every group, also one that serves. Use it after a rollback of disk snapshots.")
    private boolean forced;

    @Option(
            names = "--moved",
            description =
                    "Confirm that each copied data directory was copied after its node's last run. Nothing is lost then.")
    private boolean moved;

    @Option(
            names = "--lost-site",
            paramLabel = "NAME",
            showDefaultValue = Visibility.NEVER,
            description = "A site that is lost for good. Its nodes need not run, and are removed. Repeat it for each.")
    private List<String> lostSites = new ArrayList<>();

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws InterruptedException {
        if (moved && (forced || planId != null || !lostSites.isEmpty())) {
            throw new CommandException("--moved cannot be combined with --force, --plan or --lost-site.");
        }
        try (CallswitchClient client = connection.createClient()) {
            if (moved) {
                confirmMove(client);
                return 0;
            }
            var query = new QueryStringEncoder(PATH);
            query.addParam("force", Boolean.toString(forced));
            lostSites.forEach(site -> query.addParam("lost_site", site));
            JsonNode plan = client.sendRequest("GET", query.toString(), null).join();
            printPlan(plan);
            String currentPlanId = plan.path("plan_id").asString();
            if (plan.path("groups").isEmpty() && plan.path("removed_node_ids").isEmpty()) {
                if (planId != null && !planId.equals(currentPlanId)) {
                    throw new CommandException("--plan " + planId + " is not the current plan. Nothing was recovered.");
                }
                return plan.path("warnings").isEmpty()
                                && plan.path("copied_node_ids").isEmpty()
                        ? 0
                        : 1;
            }
            if (!confirmed) {
                output.printProgress("Nothing was changed. To accept this loss: callswitch recover --yes --plan "
                        + currentPlanId + (forced ? " --force" : "")
                        + lostSites.stream()
                                .map(site -> " --lost-site '" + site + "'")
                                .collect(Collectors.joining()));
                return 1;
            }
            Map<String, Object> confirmation = new HashMap<>(
                    Map.of("force", forced, "plan_id", Objects.requireNonNullElse(planId, currentPlanId)));
            if (!lostSites.isEmpty()) {
                confirmation.put("lost_sites", lostSites);
            }
            JsonNode removedNodeIds =
                    client.sendRequest("POST", PATH, confirmation).join().path("removed_node_ids");
            if (!removedNodeIds.isEmpty()) {
                removedNodeIds.forEach(nodeId -> connection.excludeNode(nodeId.asString()));
                RemoveNodeCommand.updateClusterFile(connection, output);
            }
            waitUntilServing(client);
            output.printProgress(
                    "Recovered. Every replica is rebuilt once 'callswitch status' shows every node as online.");
            return 0;
        }
    }

    private void confirmMove(CallswitchClient client) {
        JsonNode result = client.sendRequest("POST", PATH + "/moved", null).join();
        if (output.isJson()) {
            output.printLine(result.toString());
        } else if (result.path("node_ids").isEmpty()) {
            output.printLine("No running node waits with a copied data directory.");
        } else {
            output.printLine("Confirmed the move of " + Output.formatValue(result.path("node_ids")) + ".");
        }
    }

    private void printPlan(JsonNode plan) {
        if (output.isJson()) {
            output.printLine(plan.toString());
            return;
        }
        if (plan.path("groups").isEmpty()) {
            output.printLine("No group is known to have lost a majority of its disks.");
        } else {
            output.printTable(
                    List.of("GROUP", "LOST OR COPIED", "SEED", "KEPT THROUGH INDEX"),
                    List.of("name", "lost_node_ids", "seed_node_id", "commit_index"),
                    plan.path("groups"));
            output.printLine("");
            output.printLine(
                    "Each group continues from its seed, the most advanced surviving replica. Later entries are lost:");
        }
        plan.path("consequences").forEach(consequence -> output.printLine("- " + consequence.asString()));
        if (!plan.path("outdated_node_ids").isEmpty()) {
            output.printLine("The data directories of " + Output.formatValue(plan.path("outdated_node_ids"))
                    + " are copies, of which another node has seen a later state.");
        } else if (!plan.path("copied_node_ids").isEmpty()) {
            output.printLine("The data directories of " + Output.formatValue(plan.path("copied_node_ids"))
                    + " are copies. If no original has run since it was copied, run 'callswitch recover --moved',"
                    + " which loses nothing.");
        }
        plan.path("warnings").forEach(warning -> output.printLine("Warning: " + warning.asString()));
    }

    private void waitUntilServing(CallswitchClient client) throws InterruptedException {
        for (long pollCount = TIMEOUT.dividedBy(POLL_INTERVAL); pollCount > 0; pollCount--) {
            Thread.sleep(POLL_INTERVAL);
            JsonNode status = client.getAdministration().getCluster().join();
            int offlineShardCount = status.path("offline_shard_count").asInt();
            if (offlineShardCount == 0 && status.hasNonNull("feed_leader") && status.hasNonNull("controller_leader")) {
                return;
            }
            output.printProgress("Offline shards: %d. Feed leader: %s. Controller leader: %s."
                    .formatted(
                            offlineShardCount,
                            Output.formatValue(status.path("feed_leader")),
                            Output.formatValue(status.path("controller_leader"))));
        }
        throw new CommandException("The recovery has not finished after " + TIMEOUT.toMinutes()
                + " minutes. It continues once the feed and every shard have a leader; see 'callswitch status'.");
    }
}
