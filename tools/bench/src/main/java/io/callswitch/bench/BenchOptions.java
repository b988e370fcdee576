package io.callswitch.bench;

import io.callswitch.bench.traffic.Partition;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.LaunchException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload.
 *
 * @param workload a built-in name or a file
 * @param durationSeconds the length of the measurement, or null for the workload's; faults may extend it
 * @param threadCount the number of consumer threads, and the limit on generator threads
 * @param injectFaults false to leave the workload's faults out
 * @param historyFile where to record everything that the checker sees
 * @param startTime when the traffic starts, or null to start it once the consumers are connected
 * @param subscriptionPartitionCount the partitions of each unfiltered consumer that the workload does not partition
 */
public record BenchOptions(
        String workload,
        Target target,
        double scale,
        @Nullable Double durationSeconds,
        long seed,
        int threadCount,
        boolean injectFaults,
        @Nullable Path historyFile,
        Partition partition,
        @Nullable Instant startTime,
        int subscriptionPartitionCount) {
    private static final double EVENTS_PER_SECOND_PER_THREAD = 25_000;
    private static final Duration MAX_START_DISTANCE = Duration.ofMinutes(60);

    public BenchOptions {
        if (!(scale > 0 && scale <= 100)) {
            throw new LaunchException("The scale must be above 0 and at most 100, but is " + scale + ".");
        }
        if (durationSeconds != null && !(durationSeconds >= 1 && Double.isFinite(durationSeconds))) {
            throw new LaunchException("The duration must be at least 1 second, but is " + durationSeconds + ".");
        }
        if (startTime != null
                && Duration.between(Instant.now(), startTime).abs().compareTo(MAX_START_DISTANCE) > 0) {
            throw new LaunchException("The start time must be within " + MAX_START_DISTANCE.toMinutes()
                    + " minutes of now, " + Instant.now() + ", but is " + startTime + ".");
        }
        if (subscriptionPartitionCount < 1 || subscriptionPartitionCount > ConsumerGroup.MAX_PARTITION_COUNT) {
            throw new LaunchException("A subscription has 1 to " + ConsumerGroup.MAX_PARTITION_COUNT
                    + " partitions, not " + subscriptionPartitionCount + ".");
        }
        if (threadCount < 1 || threadCount > 256) {
            throw new LaunchException("The thread count must be from 1 to 256, but is " + threadCount + ".");
        }
    }

    /** Describes a run in a single process. */
    public BenchOptions(
            String workload,
            Target target,
            double scale,
            @Nullable Double durationSeconds,
            long seed,
            int threadCount,
            boolean injectFaults,
            @Nullable Path historyFile) {
        this(
                workload,
                target,
                scale,
                durationSeconds,
                seed,
                threadCount,
                injectFaults,
                historyFile,
                Partition.WHOLE,
                null,
                1);
    }

    /** The cluster to load. */
    public sealed interface Target {}

    /** A new local cluster. Without a {@code directory}, it uses a temporary one that is deleted if the run passes. */
    public record NewCluster(ClusterPlan plan, @Nullable Path directory, List<String> jvmOptions) implements Target {}

    /** A cluster that is already running. */
    public record RunningCluster(Path clusterFile) implements Target {}

    /** Returns the default thread count, or more if one process's event rate needs them, up to half of the cores. */
    public static int selectThreadCount(String workload, double scale, Partition partition) {
        double eventRate = new TrafficPlan(Workloads.loadWorkload(workload), scale, 1, 1, partition).getPeakEventRate();
        long neededCount = (long) Math.ceil(eventRate / EVENTS_PER_SECOND_PER_THREAD);
        return (int) Math.max(
                getDefaultThreadCount(),
                Math.min(neededCount, Runtime.getRuntime().availableProcessors() / 2));
    }

    /** Returns a thread count with which the generator uses at most half of this machine's cores. */
    public static int getDefaultThreadCount() {
        int coreCount = Runtime.getRuntime().availableProcessors();
        return Math.max(coreCount / 4, Math.clamp(coreCount / 2, 1, 3));
    }
}
