package io.callswitch.bench;

import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.Subscriptions;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.transport.disk.FileOperations;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Exposes leaks of a local cluster: it keeps two stalled consumers connected, and samples each node's resources. */
public final class SoakMonitor implements AutoCloseable {
    /** Node settings with which every store reaches its final size within minutes. */
    public static final Map<String, String> SHORT_RETENTION_SETTINGS = Map.of(
            "cluster_settings.event_retention", "60s",
            "cluster_settings.max_event_storage", "128MiB",
            "cluster_settings.request_id_lifetime", "150s",
            "cluster_settings.creation_id_lifetime", "180s",
            "internal.feed.segment_bytes", Integer.toString(8 << 20));

    private static final String NEVER_READS = "never-reads";
    private static final String NEVER_ACKNOWLEDGES = "never-acknowledges";
    private static final Duration ACK_INTERVAL = Duration.ofDays(36_500);
    private static final int SAMPLE_INTERVAL_SECONDS = 10;
    private static final double BYTES_PER_MIB = 1 << 20;

    private final TargetCluster cluster;
    private final Path samplesFile;
    private final BenchListener listener;
    private final RunClock clock = new RunClock();
    private final Map<String, EventConsumer> consumersByName = new HashMap<>();
    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final Future<?> samples;

    SoakMonitor(TargetCluster cluster, Path samplesFile, BenchListener listener) {
        this.cluster = cluster;
        this.samplesFile = samplesFile;
        this.listener = listener;
        FileOperations.runUnchecked(
                "write",
                samplesFile,
                () -> Files.writeString(
                        samplesFile, "seconds,node_id,rss_mib,heap_mib,direct_mib,disk_mib,open_fds\n"));
        samples = executor.scheduleWithFixedDelay(this::takeSamples, 0, SAMPLE_INTERVAL_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.close();
        consumersByName.values().forEach(EventConsumer::close);
        if (samples.state() == Future.State.FAILED) {
            listener.onStatus(samplesFile + " is incomplete: " + samples.exceptionNow());
        }
    }

    private void takeSamples() {
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            // A node that a fault has stopped or paused has no row.
            String metrics =
                    cluster.fetchMetrics(node.id()).exceptionally(_ -> "").join();
            if (!metrics.isEmpty()) {
                writeSample(node, metrics);
            }
        }
        try {
            List.of(NEVER_READS, NEVER_ACKNOWLEDGES).forEach(this::maintainConsumer);
        } catch (CompletionException failure) {
            listener.onStatus("Cannot connect a stalled consumer yet: " + failure.getMessage());
        }
    }

    /** A subscription keeps its first cursor until the size cap expires it. */
    private void maintainConsumer(String name) {
        Subscriptions subscriptions = cluster.getClient().getSubscriptions();
        EventConsumer previous = consumersByName.get(name);
        if (previous != null && !previous.getCompletion().isDone()) {
            if (!subscriptions
                    .getSubscription(name)
                    .join()
                    .json()
                    .path("expired")
                    .asBoolean(false)) {
                return;
            }
            previous.close();
        }
        listener.onStatus("Connecting the stalled consumer " + name);
        subscriptions.deleteSubscription(name).exceptionally(_ -> null).join();
        subscriptions
                .createSubscription(name, Filter.ALL, Subscription.Start.LATEST)
                .join();
        EventConsumer consumer = cluster.getClient()
                .consumeSubscription(name)
                .ackInterval(ACK_INTERVAL)
                .handleOnIoThread()
                .start(_ -> {});
        if (name.equals(NEVER_READS)) {
            consumer.pause();
        }
        consumersByName.put(name, consumer);
    }

    private void writeSample(ClusterFile.Node node, String metrics) {
        String row = String.format(
                Locale.ROOT,
                "%d,%s,%.1f,%.1f,%.1f,%.1f,%.0f%n",
                RunClock.toSecondIndex(clock.getMicros()),
                node.id(),
                ServerMetrics.parseValue(metrics, "process_resident_memory_bytes") / BYTES_PER_MIB,
                ServerMetrics.parseValue(metrics, "jvm_heap_used_bytes") / BYTES_PER_MIB,
                ServerMetrics.parseValue(metrics, "netty_direct_memory_bytes") / BYTES_PER_MIB,
                (double) sumFileBytes(new File(node.dataDir())) / BYTES_PER_MIB,
                ServerMetrics.parseValue(metrics, "process_open_fds"));
        FileOperations.runUnchecked(
                "write", samplesFile, () -> Files.writeString(samplesFile, row, StandardOpenOption.APPEND));
    }

    /** A file that the node deletes meanwhile counts as empty. */
    private static long sumFileBytes(File file) {
        File[] children = file.listFiles();
        return children == null
                ? file.length()
                : Arrays.stream(children).mapToLong(SoakMonitor::sumFileBytes).sum();
    }
}
