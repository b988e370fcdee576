package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Restarts the groups that have lost a majority of their disks. */
@Command(
        name = "recover",
        description = {
            "Restart the shards, feed or controller that have lost a majority of their disks.",
            "First start every node, with an empty data directory if its disk is lost.",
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

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws InterruptedException {
        try (CallswitchClient client = connection.createClient()) {
            JsonNode plan = client.sendRequest("GET", PATH, null).join();
            printPlan(plan);
            if (plan.path("groups").isEmpty()) {
                return plan.path("warnings").isEmpty() ? 0 : 1;
            }
            String currentPlanId = plan.path("plan_id").asString();
            if (!confirmed) {
                output.printProgress(
                        "Nothing was changed. To accept this loss: callswitch recover --yes --plan " + currentPlanId);
                return 1;
            }
            client.sendRequest("POST", PATH, Map.of("plan_id", Objects.requireNonNullElse(planId, currentPlanId)))
                    .join();
            waitUntilServing(client);
            output.printProgress(
                    "Recovered. Every replica is rebuilt once 'callswitch status' shows every node as online.");
            return 0;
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
                    List.of("GROUP", "LOST DISKS", "SEED", "KEPT THROUGH INDEX"),
                    List.of("name", "lost_node_ids", "seed_node_id", "commit_index"),
                    plan.path("groups"));
            output.printLine("");
            output.printLine(
                    "Each group restarts from its seed, the most advanced surviving replica. Later entries are lost:");
            plan.path("consequences").forEach(consequence -> output.printLine("- " + consequence.asString()));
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
