package io.callswitch.bench.paths;

import io.callswitch.bench.consumers.FeedStart;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.CommandTransport;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.config.NodeRole;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The entry point of {@code scripts/time-paths}. Scale 1 is the usual size of each path. */
public final class PathBenchmark {
    private static final int LIVE_CALL_COUNT = 40_000;
    private static final int CONFERENCE_LEG_COUNT = 250;
    private static final int LARGE_ATTRIBUTE_BYTES = 32_000;
    private static final int IDLE_SECONDS = 10;
    private static final Command CREATION = Command.incoming("+18005550100").withTrunk("manual");

    private final LocalCluster cluster;
    private final CallswitchClient client;
    private final PathTimer timer;
    private final int scale;
    private final SplittableRandom random = new SplittableRandom(1);

    private PathBenchmark(LocalCluster cluster, CallswitchClient client, PathTimer timer, int scale) {
        this.cluster = cluster;
        this.client = client;
        this.timer = timer;
        this.scale = scale;
    }

    /** Takes an empty data directory, the scale and the base port. */
    public static void main(String[] arguments) {
        Path directory = Path.of(arguments[0]);
        int scale = Integer.parseInt(arguments[1]);
        ClusterPlan plan = ClusterPlan.createLocal(3, 3, Integer.parseInt(arguments[2]));
        try (LocalCluster cluster = LocalCluster.start(plan, directory, LocalCluster.Options.createDefault())) {
            try (CallswitchClient client = createClient(cluster, CommandTransport.WEBSOCKET);
                    CallswitchClient probeClient = createClient(cluster, CommandTransport.WEBSOCKET);
                    var timer = new PathTimer(
                            probeClient, probeClient.createCall(CREATION).join().getCallId())) {
                new PathBenchmark(cluster, client, timer, scale).timePaths(directory);
            }
            printIdleCpu(cluster);
        }
    }

    private void timePaths(Path directory) {
        List<String> callIds = timeCreations(
                "Create a call, 256 at once",
                LIVE_CALL_COUNT * scale,
                256,
                index -> CREATION.withQueue("queue-" + index % 75));
        timeTransports(callIds);
        timer.timeTask("Snapshot of all calls", () -> downloadSnapshot(""));
        timer.timeTask("Snapshot of one queue in 75", () -> downloadSnapshot("?queues=queue-1"));
        timer.timeTask("Search of all calls", () -> downloadSnapshot("?search=5551234&limit=100"));
        timer.timeOperations("Journal of a random call", 1_000, 1, _ -> client.getJournal(drawCallId(callIds), 0));
        timeCommands("Command on one busy call, 64 at once", client, callIds.subList(0, 1), 10_000 * scale, 64);
        timer.timeOperations("Journal of the busy call", 1, 1, _ -> client.getJournal(callIds.getFirst(), 0));
        timeColdCatchUp(directory);
        List<String> largeCallIds =
                timeCreations("Create a call with 32 KiB of attributes", 100 * scale, 1, _ -> createLargeCall());
        timeCommands("Command on those calls, 16 at once", client, largeCallIds, 1_000 * scale, 16);
        timeConferences(callIds.subList(1, 1 + CONFERENCE_LEG_COUNT * scale));
        timeRecovery("switch-1");
        timeRecovery("gateway-1");
    }

    private void timeTransports(List<String> callIds) {
        for (CommandTransport transport : CommandTransport.values()) {
            try (CallswitchClient sender = createClient(cluster, transport)) {
                timeCommands(transport + " command, " + 32 * scale + " at once", sender, callIds, 30_000, 32 * scale);
                timeCommands(transport + " command, 1 at once", sender, callIds, 500, 1);
            }
        }
    }

    private void timeColdCatchUp(Path directory) {
        long endOffset =
                client.getSnapshot(Filter.ALL.withQueues("unused")).join().offset();
        var eviction = new ChildProcess(
                "The page cache eviction",
                List.of(
                        "find",
                        directory.toString(),
                        "-ignore_readdir_race",
                        "-type",
                        "f",
                        "-exec",
                        "dd",
                        "if={}",
                        "iflag=nocache",
                        "count=0",
                        ";"),
                directory.resolve("eviction.log"));
        if (eviction.waitForExit() != 0) {
            throw eviction.createFailure("failed");
        }
        long eventCount = endOffset - FeedStart.findOffset(client).orElseThrow();
        timer.timeTask("Catch-up on " + eventCount + " events from cold disk", () -> {
            var caughtUp = new CompletableFuture<Long>();
            try (EventConsumer consumer = client.consumeEvents(Filter.ALL)
                    .afterOffset(0)
                    .handleOnIoThread()
                    .start(event -> {
                        if (event.getOffset() == endOffset) {
                            caughtUp.complete(endOffset);
                        }
                    })) {
                CompletableFuture.anyOf(caughtUp, consumer.getCompletion()).join();
            }
        });
    }

    private void timeConferences(List<String> callIds) {
        List<String> conferenceIds = timer.timeOperations(
                "Start a conference",
                scale,
                scale,
                index -> client.sendCommand(callIds.get(index), Command.conference(callIds.get(scale + index)))
                        .thenApply(CommandResult::getConferenceId));
        timer.timeOperations(
                "Join a conference, up to 250 legs",
                callIds.size() - 2 * scale,
                scale,
                index -> client.sendCommand(
                        conferenceIds.get(index % scale), Command.conference(callIds.get(2 * scale + index))));
        timeCommands("Command on a 250-leg conference, 16 at once", client, conferenceIds, 1_000 * scale, 16);
        timer.timeOperations(
                "Hang up a 250-leg conference",
                scale,
                scale,
                index -> client.sendCommand(conferenceIds.get(index), Command.hangup()));
    }

    private void timeRecovery(String nodeId) {
        Runnable restart = () -> {
            cluster.restartNode(nodeId);
            cluster.waitUntilReady(nodeId);
        };
        timer.timeTask("Restart " + nodeId, restart);
        cluster.terminateNode(nodeId);
        cluster.wipeNode(nodeId);
        timer.timeTask("Rebuild " + nodeId + " from an empty disk", restart);
    }

    private List<String> timeCreations(String name, int count, int concurrency, IntFunction<Command> createCommand) {
        return timer.timeOperations(
                name,
                count,
                concurrency,
                index -> client.createCall(createCommand.apply(index)).thenApply(CommandResult::getCallId));
    }

    private void timeCommands(String name, CallswitchClient sender, List<String> callIds, int count, int concurrency) {
        timer.timeOperations(
                name,
                count,
                concurrency,
                _ -> sender.sendCommand(drawCallId(callIds), Command.setAttributes(Map.of("score", random.nextLong())))
                        .thenApply(CommandResult::getSequence));
    }

    private String drawCallId(List<String> callIds) {
        return callIds.get(random.nextInt(callIds.size()));
    }

    private Command createLargeCall() {
        var bytes = new byte[LARGE_ATTRIBUTE_BYTES / 2];
        random.nextBytes(bytes);
        return CREATION.withAttributes(Map.of("notes", HexFormat.of().formatHex(bytes)));
    }

    /** Discards the body, so that the time is the gateway's and not the JSON parser's. */
    private void downloadSnapshot(String query) {
        HttpRequest request = HttpRequest.newBuilder(cluster.getClusterFile()
                        .getUris(NodeRole.GATEWAY)
                        .getFirst()
                        .resolve("/v1/snapshot" + query))
                .header("Authorization", "Bearer " + cluster.getClusterFile().token())
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        try (HttpClient http =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            int status = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode();
            if (status != 200) {
                throw new IllegalStateException(request + " returned status " + status);
            }
        }
    }

    private static void printIdleCpu(LocalCluster cluster) {
        List<String> nodeIds = cluster.getClusterFile().nodes().stream()
                .map(ClusterFile.Node::id)
                .toList();
        var clock = new RunClock();
        clock.sleepFor(IDLE_SECONDS);
        List<Double> startSeconds =
                nodeIds.stream().map(nodeId -> getCpuSeconds(cluster, nodeId)).toList();
        clock.sleepFor(IDLE_SECONDS);
        for (int index = 0; index < nodeIds.size(); index++) {
            double cpuSeconds = getCpuSeconds(cluster, nodeIds.get(index)) - startSeconds.get(index);
            System.out.printf("Idle %s: %.1f%% of a core%n", nodeIds.get(index), 100 * cpuSeconds / IDLE_SECONDS);
        }
    }

    private static double getCpuSeconds(LocalCluster cluster, String nodeId) {
        return cluster.getProcess(nodeId)
                        .info()
                        .totalCpuDuration()
                        .orElseThrow()
                        .toMillis()
                / 1e3;
    }

    private static CallswitchClient createClient(LocalCluster cluster, CommandTransport transport) {
        return CallswitchClient.builder()
                .token(cluster.getClusterFile().token())
                .nodeUrls(cluster.getClusterFile().getUris(NodeRole.SWITCH))
                .gatewayUrls(cluster.getClusterFile().getUris(NodeRole.GATEWAY))
                .commandTransport(transport)
                .build();
    }
}
