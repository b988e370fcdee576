package io.callswitch.comparison.feed;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.workload.Site;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.server.config.NodeConfig;
import java.io.PrintWriter;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.HdrHistogram.Histogram;

/** The publishers of one process, and one checking consumer that starts on each gateway. */
final class FeedLoad implements AutoCloseable {
    static final long DRAIN_TIMEOUT_MICROS = 60_000_000;

    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long MICROS_PER_SECOND = 1_000_000;

    private final TargetCluster cluster;
    private final PrintWriter out;
    private final List<PublisherThread> threads = new ArrayList<>();
    private final List<GatewayStream> streams = new ArrayList<>();
    private final long startMicros;
    private long printedMicros;
    private String leaderId = "";

    private record GatewayStream(
            CallswitchClient client, EventConsumer consumer, OrderChecker checker, Histogram latencies) {}

    FeedLoad(TargetCluster cluster, NodeConfig.Cluster config, LoadOptions options, PrintWriter out) {
        this.cluster = cluster;
        this.out = out;
        for (URI url : cluster.getGatewayUrls(Site.UNNAMED, null)) {
            var checker = new OrderChecker(options.isSampled());
            CallswitchClient client = CallswitchClient.builder()
                    .token(cluster.getClusterFile().token())
                    .nodeUrls(cluster.getGatewayUrls(Site.UNNAMED, null))
                    .build();
            EventConsumer consumer = client.consumeEvents(
                            options.isSampled() ? Filter.ALL.withQueues(options.getSampleQueue()) : Filter.ALL)
                    .afterOffset(0)
                    .preferredGateway(url)
                    .handleOnIoThread()
                    .start(checker::checkEvent);
            streams.add(new GatewayStream(client, consumer, checker, new Histogram(3)));
        }
        for (int index = 0; index < options.getThreadCount(); index++) {
            threads.add(new PublisherThread(index, config, cluster.getClusterFile(), options));
        }
        startMicros = OrderChecker.getClockMicros();
        printedMicros = startMicros;
    }

    /** Returns the latest known leader. */
    String getLeaderId() {
        return leaderId;
    }

    /** Sends {@code rate} events/s to the current leader for at least one poll interval, and prints a line each second. */
    void offerLoad(double rate, int seconds) throws InterruptedException {
        long endMicros = OrderChecker.getClockMicros() + seconds * MICROS_PER_SECOND;
        do {
            String reportedId = cluster.getClient()
                    .getAdministration()
                    .getCluster()
                    .join()
                    .path("feed_leader")
                    .asString("");
            leaderId = reportedId.isEmpty() ? leaderId : reportedId;
            threads.forEach(thread -> thread.setLoad(rate / threads.size(), leaderId));
            Thread.sleep(POLL_INTERVAL_MILLIS);
            if (OrderChecker.getClockMicros() - printedMicros >= MICROS_PER_SECOND) {
                printProgress();
            }
        } while (OrderChecker.getClockMicros() < endMicros);
    }

    /** Returns the latencies since the previous call, of the consumer with the highest p99. */
    Histogram takeLatencies() {
        collectLatencies();
        Histogram worst = selectWorst(
                        streams.stream().map(GatewayStream::latencies).toList())
                .copy();
        streams.forEach(stream -> stream.latencies().reset());
        return worst;
    }

    /** Stops the load, and throws unless every consumer then gets each of its events. Returns their number. */
    long waitUntilDelivered() throws InterruptedException {
        offerLoad(0, 0);
        long eventCount = threads.stream()
                .mapToLong(PublisherThread::getSampledEventCount)
                .sum();
        long deadlineMicros = OrderChecker.getClockMicros() + DRAIN_TIMEOUT_MICROS;
        for (GatewayStream stream : streams) {
            while (stream.checker().getEventCount() != eventCount) {
                if (OrderChecker.getClockMicros() > deadlineMicros) {
                    throw new IllegalStateException(
                            "A consumer has " + stream.checker().getEventCount() + " events, expected " + eventCount);
                }
                offerLoad(0, 0);
            }
            if (stream.checker().getOrderHash() != streams.getFirst().checker().getOrderHash()) {
                throw new IllegalStateException("Two gateways delivered different events at one offset");
            }
        }
        return eventCount;
    }

    @Override
    public void close() {
        threads.forEach(PublisherThread::close);
        streams.forEach(stream -> stream.consumer().close());
        streams.forEach(stream -> stream.client().close());
    }

    private void printProgress() {
        Histogram latencies = collectLatencies();
        Latency latency = Latency.fromHistogram(latencies);
        printedMicros = OrderChecker.getClockMicros();
        out.printf(
                Locale.ROOT,
                "%5.1f s %,9d events   p50 %7.1f ms   p99 %7.1f ms   max %7.1f ms   %s%n",
                (printedMicros - startMicros) / 1e6,
                latencies.getTotalCount(),
                latency.p50(),
                latency.p99(),
                latency.max(),
                leaderId);
    }

    /** Adds each consumer's new latencies to its total, and returns the worst of them. Throws a checker's exception. */
    private Histogram collectLatencies() {
        List<Histogram> intervals = new ArrayList<>();
        for (GatewayStream stream : streams) {
            var _ = stream.consumer().getCompletion().getNow(0L);
            intervals.add(stream.checker().takeLatencies());
            stream.latencies().add(intervals.getLast());
        }
        return selectWorst(intervals);
    }

    private static Histogram selectWorst(List<Histogram> histograms) {
        return histograms.stream()
                .max(Comparator.comparingLong(histogram -> histogram.getValueAtPercentile(99)))
                .orElseThrow();
    }
}
