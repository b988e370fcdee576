package io.callswitch.bench.paths;

import io.callswitch.bench.LocalRun;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.CommandTransport;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.config.NodeRole;
import java.io.PrintWriter;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/** Times the paths that the workloads do not cover. Scale 1 is the usual size of each path. */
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

    /** The rows in order, and each node's CPU use after the last one. */
    public record Result(int scale, List<Row> rows, Map<String, Double> idleCpuCores) {}

    /** One path. {@code stallMs} is the longest latency of an unrelated call meanwhile. */
    public record Row(String name, int count, double seconds, double p50Ms, double p99Ms, double stallMs) {}

    private PathBenchmark(LocalCluster cluster, CallswitchClient client, PathTimer timer, int scale) {
        this.cluster = cluster;
        this.client = client;
        this.timer = timer;
        this.scale = scale;
    }

    /** Prints each row to {@code out} when it is measured. Each of {@code consumerCommands} is a program whose catch-up is timed. */
    public static Result timePaths(LocalRun run, int scale, List<String> consumerCommands, PrintWriter out) {
        LocalCluster cluster = run.getCluster();
        List<Row> rows;
        try (CallswitchClient client = createClient(cluster, CommandTransport.WEBSOCKET);
                CallswitchClient probeClient = createClient(cluster, CommandTransport.WEBSOCKET);
                var timer = new PathTimer(
                        probeClient, probeClient.createCall(CREATION).join().getCallId(), out)) {
            new PathBenchmark(cluster, client, timer, scale).timeEachPath(run.getDirectory(), consumerCommands);
            rows = timer.getRows();
        }
        Map<String, Double> idleCpuCores = measureIdleCpu(cluster);
        idleCpuCores.forEach(
                (nodeId, cores) -> out.printf(Locale.ROOT, "Idle %s: %.1f%% of a core%n", nodeId, 100 * cores));
        return new Result(scale, rows, idleCpuCores);
    }

    private void timeEachPath(Path directory, List<String> consumerCommands) {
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
        new CatchUpPaths(client, timer, directory).timeCatchUps(consumerCommands);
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

    private static Map<String, Double> measureIdleCpu(LocalCluster cluster) {
        List<String> nodeIds = cluster.getClusterFile().nodes().stream()
                .map(ClusterFile.Node::id)
                .toList();
        var clock = new RunClock();
        clock.sleepFor(IDLE_SECONDS);
        List<Double> startSeconds =
                nodeIds.stream().map(nodeId -> getCpuSeconds(cluster, nodeId)).toList();
        clock.sleepFor(IDLE_SECONDS);
        Map<String, Double> coresByNodeId = new LinkedHashMap<>();
        for (int index = 0; index < nodeIds.size(); index++) {
            double cpuSeconds = getCpuSeconds(cluster, nodeIds.get(index)) - startSeconds.get(index);
            coresByNodeId.put(nodeIds.get(index), cpuSeconds / IDLE_SECONDS);
        }
        return coresByNodeId;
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
