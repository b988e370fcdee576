package io.callswitch.comparison.feed;

import io.callswitch.bench.LocalRun;
import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.JsonReport;
import io.callswitch.bench.report.ServerProfile;
import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.testing.BenchCommand;
import io.callswitch.cli.testing.JsonOutput;
import io.callswitch.cli.testing.NewClusterOptions;
import io.callswitch.cli.testing.ProgressPrinter;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.FaultTargets;
import io.callswitch.server.config.NodeConfig;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code callswitch bench feed}. */
@Command(
        name = "feed",
        description = "Load the feed from mock switch nodes, and check a stream of each gateway.",
        sortOptions = false)
public final class FeedBenchmark implements Callable<Integer> {

    private static final int FAILOVER_SECONDS = 10;

    @Spec
    private CommandSpec spec;

    @Mixin
    private LoadOptions options = new LoadOptions();

    @Option(
            names = "--cluster",
            paramLabel = "DIR",
            description = "Use the running, unused cluster that 'init --shards 1' wrote here, without TLS.")
    private @Nullable Path clusterDirectory;

    @Option(
            names = "--warm-up",
            paramLabel = "SECONDS",
            description = "The rate rises during the first half of this time.")
    private int warmUpSeconds = 20;

    @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured time.")
    private int measuredSeconds = 20;

    @Option(
            names = "--pause-seconds",
            description = "Afterwards, pauses a follower for this long and times its catch-up.")
    private int pauseSeconds;

    @Option(names = "--kill-leader", description = "Afterwards, kills the leader and reports the longest latency.")
    private boolean killLeader;

    @Option(names = "--snapshots", description = "Afterwards, times this many snapshot requests.")
    private int snapshotCount;

    @Mixin
    private JsonOutput output = new JsonOutput();

    @Mixin
    private NewClusterOptions newCluster = new NewClusterOptions();

    /** The measured interval. The profile has each replica in place of a role. */
    record Result(
            double eventsPerSecond,
            double deliveriesPerSecond,
            Latency latencyMs,
            String leaderId,
            ServerProfile serverProfile) {}

    @Override
    public Integer call() throws InterruptedException {
        BenchCommand.refuseParentOptions(spec);
        options.checkValues();
        if (measuredSeconds < 1) {
            throw new CommandException("--duration must be positive.");
        }
        if (clusterDirectory != null && (killLeader || pauseSeconds > 0)) {
            throw new CommandException("--kill-leader and --pause-seconds cannot be used with --cluster.");
        }
        output.checkFile();
        if (clusterDirectory != null) {
            try (var cluster = new TargetCluster(
                    ClusterFile.read(new ClusterDirectory(clusterDirectory).getClusterFile()), null)) {
                runPhases(cluster, clusterDirectory);
            }
            return CommandLine.ExitCode.OK;
        }
        List<String> hosts = List.of("127.0.0.1");
        ClusterPlan plan = ClusterPlan.createForHosts(
                        hosts, hosts, Collections.nCopies(3, hosts.getFirst()), newCluster.getBasePort())
                .withShardCount(1);
        var target = newCluster.createTarget(plan, List.of("-Xms1g"));
        try (var run = new LocalRun(
                        target,
                        FaultTargets.NONE,
                        new ProgressPrinter(spec.commandLine().getErr()));
                var cluster = new TargetCluster(run.getCluster().getClusterFile(), run.getCluster())) {
            runPhases(cluster, run.getDirectory());
            run.setPassed(true);
        }
        return CommandLine.ExitCode.OK;
    }

    private void runPhases(TargetCluster cluster, Path directory) throws InterruptedException {
        // The first scrape loads classes, which must not delay a measured event.
        new ServerMetrics(cluster).scrapeNodes();
        NodeConfig config = NodeConfig.read(List.of(new ClusterDirectory(directory).getConfigFile("switch-1")));
        try (var load = new FeedLoad(
                cluster, config.cluster(), options, spec.commandLine().getErr())) {
            for (int step = 1; step <= warmUpSeconds; step++) {
                load.offerLoad(options.getEventsPerSecond() * Math.min(1, 2.0 * step / warmUpSeconds), 1);
            }
            measureDelivery(cluster, load);
            for (int number = 1; number <= snapshotCount; number++) {
                timeSnapshot(cluster, load);
            }
            if (pauseSeconds > 0) {
                measureCatchUp(cluster, load);
            }
            if (killLeader) {
                measureFailover(cluster, load);
            }
            getOut().println("Each gateway delivered all " + load.waitUntilDelivered()
                    + " checked events once and in causal order.");
        }
    }

    private void measureDelivery(TargetCluster cluster, FeedLoad load) throws InterruptedException {
        String leaderId = load.getLeaderId();
        var metrics = new ServerMetrics(cluster);
        metrics.scrapeNodes();
        long startOffset = readStoredOffset(cluster, leaderId);
        var _ = load.takeLatencies();
        long startMicros = OrderChecker.getClockMicros();
        load.offerLoad(options.getEventsPerSecond(), measuredSeconds);
        Histogram latencies = load.takeLatencies();
        double seconds = (OrderChecker.getClockMicros() - startMicros) / 1e6;
        long orderedCount = readStoredOffset(cluster, load.getLeaderId()) - startOffset;
        metrics.scrapeNodes();
        Map<String, NodeUsage> usageByReplica = metrics.getTotalsByNodeId();
        usageByReplica.keySet().removeAll(cluster.getSwitchNodeIds());
        Latency latency = Latency.fromHistogram(latencies);
        var result = new Result(
                orderedCount / seconds,
                latencies.getTotalCount() / seconds,
                latency,
                leaderId,
                ServerProfile.fromUsage(usageByReplica, seconds, orderedCount));
        getOut().printf(
                        Locale.ROOT,
                        "%s ordered %.0f events/s, and %.0f were delivered; p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                        leaderId,
                        result.eventsPerSecond(),
                        result.deliveriesPerSecond(),
                        latency.p50(),
                        latency.p99(),
                        latency.max());
        getOut().println(result.serverProfile().formatTables());
        output.writeJson(JsonReport.formatResult(result));
    }

    private void measureCatchUp(TargetCluster cluster, FeedLoad load) throws InterruptedException {
        String followerId = load.getLeaderId().equals("sequencer-1") ? "sequencer-2" : "sequencer-1";
        long pausedOffset = readStoredOffset(cluster, followerId);
        cluster.getLocalCluster().pauseNode(followerId);
        load.offerLoad(options.getEventsPerSecond(), pauseSeconds);
        cluster.getLocalCluster().resumeNode(followerId);
        long startMicros = OrderChecker.getClockMicros();
        long leaderOffset;
        long followerOffset;
        do {
            load.offerLoad(options.getEventsPerSecond(), 0);
            leaderOffset = readStoredOffset(cluster, load.getLeaderId());
            followerOffset = readStoredOffset(cluster, followerId);
        } while (followerOffset < leaderOffset
                && OrderChecker.getClockMicros() - startMicros < FeedLoad.DRAIN_TIMEOUT_MICROS);
        double seconds = (OrderChecker.getClockMicros() - startMicros) / 1e6;
        getOut().printf(
                        Locale.ROOT,
                        "%s %s after %.1f s, at %.0f events/s%n",
                        followerId,
                        followerOffset < leaderOffset ? "has not caught up" : "caught up",
                        seconds,
                        (followerOffset - pausedOffset) / seconds);
    }

    /** Returns the offset through which {@code nodeId} has every event. */
    private static long readStoredOffset(TargetCluster cluster, String nodeId) {
        String metrics = cluster.fetchMetrics(nodeId).join();
        return Math.round(ServerMetrics.parseValue(metrics, "callswitch_feed_end_offset")
                - ServerMetrics.parseValue(metrics, "callswitch_feed_missing_events"));
    }

    private void timeSnapshot(TargetCluster cluster, FeedLoad load) throws InterruptedException {
        long startMicros = OrderChecker.getClockMicros();
        var response = cluster.getClient().sendGatewayRequest("GET", "/v1/snapshot?limit=1", null);
        while (!response.isDone()) {
            load.offerLoad(options.getEventsPerSecond(), 0);
        }
        response.join();
        getOut().printf(Locale.ROOT, "A snapshot took %.2f s%n", (OrderChecker.getClockMicros() - startMicros) / 1e6);
    }

    private void measureFailover(TargetCluster cluster, FeedLoad load) throws InterruptedException {
        var _ = load.takeLatencies();
        cluster.getLocalCluster().killNode(load.getLeaderId());
        load.offerLoad(options.getEventsPerSecond(), FAILOVER_SECONDS);
        var _ = load.waitUntilDelivered();
        getOut().printf(
                        Locale.ROOT,
                        "The leader's kill stalled delivery for %.0f ms%n",
                        Latency.fromHistogram(load.takeLatencies()).max());
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}
