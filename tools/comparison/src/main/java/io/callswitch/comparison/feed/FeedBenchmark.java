package io.callswitch.comparison.feed;

import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The command behind {@code scripts/time-feed}. */
@Command(
        name = "time-feed",
        description =
                "Loads three sequencers and a gateway from 96 mock switch nodes, and checks an unfiltered stream.",
        showDefaultValues = true,
        mixinStandardHelpOptions = true)
public final class FeedBenchmark implements Callable<Integer> {
    private static final int THREAD_COUNT = 3;
    private static final long POLL_INTERVAL_MILLIS = 250;
    private static final long DRAIN_TIMEOUT_MICROS = 60_000_000;
    private static final List<String> REPLICA_IDS = List.of("sequencer-1", "sequencer-2", "sequencer-3", "gateway-1");

    private final List<PublisherThread> threads = new ArrayList<>();
    private final OrderChecker checker = new OrderChecker();
    private String leaderId = "";

    @Option(names = "--data-dir", required = true, hidden = true)
    private Path dataDirectory = Path.of("");

    @Option(names = "--rate", description = "Offered events per second.")
    private int eventsPerSecond = 250_000;

    @Option(names = "--calls", description = "Live calls.")
    private int liveCallCount = 400_000;

    @Option(names = "--round-micros", description = "The interval between one publisher's messages.")
    private int roundMicros = 2000;

    @Option(names = "--warm-up-seconds", description = "The rate rises during the first half of this time.")
    private int warmUpSeconds = 20;

    @Option(names = "--seconds", description = "The measured time.")
    private int measuredSeconds = 20;

    @Option(
            names = "--pause-seconds",
            description = "Afterwards, pauses a follower for this long and times its catch-up.")
    private int pauseSeconds;

    @Option(names = "--snapshots", description = "Afterwards, times this many snapshot requests.")
    private int snapshotCount;

    @Option(names = "--base-port", description = "The nodes use the ten ports after this one.")
    private int basePort = 7800;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new FeedBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (Collections.min(List.of(eventsPerSecond, liveCallCount, roundMicros, measuredSeconds)) < 1) {
            System.err.println("--rate, --calls, --round-micros and --seconds must be positive.");
            return CommandLine.ExitCode.USAGE;
        }
        List<String> hosts = List.of("127.0.0.1");
        ClusterPlan plan = ClusterPlan.createForHosts(hosts, hosts, Collections.nCopies(3, hosts.getFirst()), basePort)
                .withShardCount(1);
        var options = new LocalCluster.Options(/* runPhones= */ false, Collections.emptySet(), List.of("-Xms1g"));
        try (LocalCluster processes = LocalCluster.start(plan, dataDirectory, options);
                var cluster = new TargetCluster(processes.getClusterFile(), processes);
                CallswitchClient client = CallswitchClient.builder()
                        .token(processes.getClusterFile().token())
                        .nodeUrls(cluster.getGatewayUrls(null))
                        .build();
                EventConsumer consumer = client.consumeEvents(Filter.ALL)
                        .afterOffset(0)
                        .handleOnIoThread()
                        .start(checker::checkEvent)) {
            // The first scrape loads classes, which must not delay a measured event.
            REPLICA_IDS.forEach(nodeId -> cluster.fetchMetrics(nodeId).join());
            startPublishers(processes);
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
        } finally {
            threads.forEach(PublisherThread::close);
        }
        return CommandLine.ExitCode.OK;
    }

    private void startPublishers(LocalCluster processes) {
        NodeConfig config = NodeConfig.read(List.of(new ClusterDirectory(dataDirectory).getConfigFile("switch-1")));
        var plan = new TrafficPlan(
                Workloads.loadWorkload("shift-change"),
                10,
                THREAD_COUNT * PublisherThread.PUBLISHER_COUNT,
                measuredSeconds);
        for (int index = 0; index < THREAD_COUNT; index++) {
            threads.add(new PublisherThread(
                    index,
                    config.cluster(),
                    processes.getClusterFile().getNodesWithRole(NodeRole.SEQUENCER),
                    Math.ceilDiv(liveCallCount, THREAD_COUNT),
                    roundMicros,
                    plan));
        }
    }

    private void measureDelivery(TargetCluster cluster) throws IOException, InterruptedException {
        List<ThreadTimes> startTimes = readThreadTimes(cluster);
        long startOffset = readStoredOffset(cluster, leaderId);
        var _ = checker.takeLatencies();
        long startMicros = OrderChecker.getClockMicros();
        offerLoad(cluster, eventsPerSecond, measuredSeconds);
        Histogram latencies = checker.takeLatencies();
        double seconds = (OrderChecker.getClockMicros() - startMicros) / 1e6;
        long orderedCount = readStoredOffset(cluster, leaderId) - startOffset;
        List<ThreadTimes> endTimes = readThreadTimes(cluster);
        System.out.printf(
                Locale.ROOT,
                "Ordered %.0f events/s, delivered %.0f; p50 %.1f ms, p99 %.1f ms, maximum %.1f ms%n",
                orderedCount / seconds,
                latencies.getTotalCount() / seconds,
                latencies.getValueAtPercentile(50) / 1e3,
                latencies.getValueAtPercentile(99) / 1e3,
                latencies.getMaxValue() / 1e3);
        System.out.println("CPU microseconds per ordered event:");
        for (int index = 0; index < REPLICA_IDS.size(); index++) {
            String nodeId = REPLICA_IDS.get(index);
            System.out.println("  " + nodeId + (nodeId.equals(leaderId) ? " (leader): " : ": ")
                    + endTimes.get(index).formatMicrosPerEvent(startTimes.get(index), orderedCount));
        }
    }

    private static List<ThreadTimes> readThreadTimes(TargetCluster cluster) throws IOException {
        List<ThreadTimes> times = new ArrayList<>();
        for (String nodeId : REPLICA_IDS) {
            times.add(ThreadTimes.readTimes(cluster.getLocalCluster().getProcess(nodeId)));
        }
        return times;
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
        System.out.printf(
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

    private static void timeSnapshot(TargetCluster cluster) {
        long startMicros = OrderChecker.getClockMicros();
        cluster.getClient()
                .sendGatewayRequest("GET", "/v1/snapshot?limit=1", null)
                .join();
        System.out.printf(Locale.ROOT, "A snapshot took %.2f s%n", (OrderChecker.getClockMicros() - startMicros) / 1e6);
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
        System.out.println("All " + eventCount + " events arrived once and in causal order.");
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
}
