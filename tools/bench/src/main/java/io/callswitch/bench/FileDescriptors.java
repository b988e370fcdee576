package io.callswitch.bench;

import com.sun.management.UnixOperatingSystemMXBean;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.launcher.LaunchException;
import java.lang.management.ManagementFactory;
import java.util.List;

/** Names this process's file descriptor limit as the cause, where the SDK would only keep retrying its connections. */
final class FileDescriptors {
    private static final String ADVICE = "Raise it with ulimit -n, lower --scale, or divide the run with --partitions.";
    /** The consumer's socket, and both sockets of the relay. */
    private static final int DESCRIPTORS_PER_RELAYED_STREAM = 3;
    /** Besides its stream, a client has connections for requests, acknowledgments and health checks. */
    private static final int DESCRIPTORS_PER_APPLICATION = 3;
    /** For the HTTP connections of subscription requests and acknowledgments. */
    private static final int RESERVED_COUNT = 256;

    private static final int MIN_FREE_COUNT = 8;

    private volatile boolean exhausted;

    static void checkCapacity(int streamCount, int applicationCount, TargetCluster cluster) {
        checkCapacity(
                Math.round(streamCount
                                * (1 + (DESCRIPTORS_PER_RELAYED_STREAM - 1) * cluster.getRelayedGatewayFraction()))
                        + (long) applicationCount * DESCRIPTORS_PER_APPLICATION
                        + getOpenCount(),
                streamCount,
                getLimit());
    }

    static void checkCapacity(long usedCount, int streamCount, long limit) {
        if (usedCount + RESERVED_COUNT > limit) {
            throw new LaunchException("The run's %d streams need %d file descriptors in all, but the limit is %d. %s"
                    .formatted(streamCount, usedCount + RESERVED_COUNT, limit, ADVICE));
        }
    }

    void sampleUsage() {
        try {
            if (getOpenCount() + MIN_FREE_COUNT > getLimit()) {
                exhausted = true;
            }
        } catch (InternalError _) {
            // The JDK needs a free descriptor to count the others.
            exhausted = true;
        }
    }

    List<String> listErrors() {
        return exhausted
                ? List.of("The generator reached its limit of " + getLimit() + " file descriptors. " + ADVICE)
                : List.of();
    }

    private static long getOpenCount() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getOpenFileDescriptorCount();
    }

    private static long getLimit() {
        return ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount();
    }
}
