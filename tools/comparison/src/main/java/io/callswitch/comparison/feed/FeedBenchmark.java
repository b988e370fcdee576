package io.callswitch.comparison.feed;

import io.callswitch.bench.LocalRun;
import io.callswitch.bench.cluster.NodeUsage;
import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.JsonReport;
import io.callswitch.bench.report.ServerProfile;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.testing.BenchCommand;
import io.callswitch.cli.testing.JsonOutput;
import io.callswitch.cli.testing.NewClusterOptions;
import io.callswitch.cli.testing.ProgressPrinter;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.FaultTargets;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command {@code callswitch bench feed}. */
@Command(
        name = "feed",
        description = "Load three sequencers and a gateway from 96 mock switch nodes, and check an unfiltered stream.",
        sortOptions = false)
public final class FeedBenchmark implements Callable<Integer> {
    private static final int THREAD_COUNT = 3;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long DRAIN_TIMEOUT_MICROS = 60_000_000;
    private static final List<String> REPLICA_IDS = List.of("sequencer-1", "sequencer-2", "sequencer-3", "gateway-1");

    private final List<PublisherThread> threads = new ArrayList<>();
    private final OrderChecker checker = new OrderChecker();
    private String leaderId = "";

    @Spec
    private CommandSpec spec;

    @Option(names = "--rate", description = "Offered events per second.")
    private int eventsPerSecond = 250_000;

    @Option(names = "--calls", description = "Live calls.")
    private int liveCallCount = 400_000;

    @Option(names = "--round-micros", description = "The interval between one publisher's messages.")
    private int roundMicros = 2000;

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
        if (Collections.min(List.of(eventsPerSecond, liveCallCount, roundMicros, measuredSeconds)) < 1) {
            throw new CommandException("--rate, --calls, --round-micros and --duration must be positive.");
        }
        output.checkFile();
        List<String> hosts = List.of("127.0.0.1");
        ClusterPlan plan = ClusterPlan.createForHosts(
                        hosts, hosts, Collections.nCopies(3, hosts.getFirst()), newCluster.getBasePort())
                .withShardCount(1);
        var target = newCluster.createTarget(plan, List.of("-Xms1g"));
        try (var run = new LocalRun(
                        target,
                        FaultTargets.NONE,
                        new ProgressPrinter(spec.commandLine().getErr()));
                var cluster = new TargetCluster(run.getCluster().getClusterFile(), run.getCluster());
                CallswitchClient client = CallswitchClient.builder()
                        .token(cluster.getClusterFile().token())
                        .nodeUrls(cluster.getGatewayUrls(null))
                        .build();
                EventConsumer consumer = client.consumeEvents(Filter.ALL)
                        .afterOffset(0)
                        .handleOnIoThread()
                        .start(checker::checkEvent)) {
            // The first scrape loads classes, which must not delay a measured event.
            REPLICA_IDS.forEach(nodeId -> cluster.fetchMetrics(nodeId).join());
            startPublishers(run);
            for (int step = 1; step <= warmUpSeconds; step++) {
                offerLoad(cluster, eventsPerSecond * Math.min(1, 2.0 * step / warmUpSeconds), 1);
            }
            measureDelivery(cluster);
            for (int number = 1; number <= snapshotCount; number++) {
                timeSnapshot(cluster);
            }
            if (pauseSeconds > 0) {
                measureCatchUp(cluster);
            }
            waitUntilDelivered(cluster, consumer);
            run.setPassed(true);
        } finally {
            threads.forEach(PublisherThread::close);
        }
        return CommandLine.ExitCode.OK;
    }

    private void startPublishers(LocalRun run) {
        NodeConfig config =
                NodeConfig.read(List.of(new ClusterDirectory(run.getDirectory()).getConfigFile("switch-1")));
        var plan = new TrafficPlan(
                Workloads.loadWorkload("shift-change"),
                10,
                THREAD_COUNT * PublisherThread.PUBLISHER_COUNT,
                measuredSeconds);
        for (int index = 0; index < THREAD_COUNT; index++) {
            threads.add(new PublisherThread(
                    index,
                    config.cluster(),
                    run.getCluster().getClusterFile().getNodesWithRole(NodeRole.SEQUENCER),
                    Math.ceilDiv(liveCallCount, THREAD_COUNT),
                    roundMicros,
                    plan));
        }
    }

    private void measureDelivery(TargetCluster cluster) throws InterruptedException {
        var metrics = new ServerMetrics(cluster);
        metrics.scrapeNodes();
        long startOffset = readStoredOffset(cluster, leaderId);
        var _ = checker.takeLatencies();
        long startMicros = OrderChecker.getClockMicros();
        offerLoad(cluster, eventsPerSecond, measuredSeconds);
        Histogram latencies = checker.takeLatencies();
        double seconds = (OrderChecker.getClockMicros() - startMicros) / 1e6;
        long orderedCount = readStoredOffset(cluster, leaderId) - startOffset;
        metrics.scrapeNodes();
        Map<String, NodeUsage> usageByReplica = metrics.getTotalsByNodeId();
        usageByReplica.keySet().retainAll(REPLICA_IDS);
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

    private void measureCatchUp(TargetCluster cluster) throws InterruptedException {
        String followerId = REPLICA_IDS.get(leaderId.equals(REPLICA_IDS.getFirst()) ? 1 : 0);
        long pausedOffset = readStoredOffset(cluster, followerId);
        cluster.getLocalCluster().pauseNode(followerId);
        offerLoad(cluster, eventsPerSecond, pauseSeconds);
        cluster.getLocalCluster().resumeNode(followerId);
        long startMicros = OrderChecker.getClockMicros();
        long leaderOffset;
        long followerOffset;
        do {
            offerLoad(cluster, eventsPerSecond, 0);
            leaderOffset = readStoredOffset(cluster, leaderId);
            followerOffset = readStoredOffset(cluster, followerId);
        } while (followerOffset < leaderOffset && OrderChecker.getClockMicros() - startMicros < DRAIN_TIMEOUT_MICROS);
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

    private void timeSnapshot(TargetCluster cluster) {
        long startMicros = OrderChecker.getClockMicros();
        cluster.getClient()
                .sendGatewayRequest("GET", "/v1/snapshot?limit=1", null)
                .join();
        getOut().printf(Locale.ROOT, "A snapshot took %.2f s%n", (OrderChecker.getClockMicros() - startMicros) / 1e6);
    }

    private void waitUntilDelivered(TargetCluster cluster, EventConsumer consumer) throws InterruptedException {
        long eventCount = offerLoad(cluster, 0, 0);
        long deadlineMicros = OrderChecker.getClockMicros() + DRAIN_TIMEOUT_MICROS;
        while (checker.getEventCount() != eventCount) {
            // This throws the checker's exception, if there is one.
            var _ = consumer.getCompletion().getNow(0L);
            if (OrderChecker.getClockMicros() > deadlineMicros) {
                throw new IllegalStateException(
                        "The consumer has " + checker.getEventCount() + " events, expected " + eventCount);
            }
            offerLoad(cluster, 0, 0);
        }
        getOut().println("All " + eventCount + " events arrived once and in causal order.");
    }

    /** Sends {@code rate} events/s to the current leader for at least one poll interval. Returns the events before the last poll. */
    private long offerLoad(TargetCluster cluster, double rate, int seconds) throws InterruptedException {
        long endMicros = OrderChecker.getClockMicros() + seconds * 1_000_000L;
        long eventCount;
        do {
            leaderId = cluster.getClient()
                    .getAdministration()
                    .getCluster()
                    .join()
                    .path("feed_leader")
                    .asString("");
            eventCount = threads.stream()
                    .mapToLong(thread -> thread.setLoad(rate / THREAD_COUNT, leaderId))
                    .sum();
            Thread.sleep(POLL_INTERVAL_MILLIS);
        } while (OrderChecker.getClockMicros() < endMicros);
        return eventCount;
    }

    private PrintWriter getOut() {
        return spec.commandLine().getOut();
    }
}
