package io.callswitch.server;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.GcInfo;
import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Keeps the heap near the size of its live data and of a few seconds of its allocation. ZGC collects only as it nears {@code SoftMaxHeapSize}, which defaults to
 * a quarter of the machine's memory, and no fixed value suits both an idle node and a busy one.
 */
final class HeapSizer {
    /** A collection slows every thread for a while, and less headroom makes most collections major ones. */
    private static final long MIN_HEADROOM_BYTES = 128L << 20;

    /** The headroom lasts this long at the recent allocation rate. A busy node would otherwise collect without a pause. */
    private static final long CYCLE_INTERVAL_SECONDS = 6;

    /** A virtual machine takes about 5 s to touch each new GiB, so the headroom exceeds this only to keep the cycles apart. */
    private static final long LARGE_HEADROOM_BYTES = 2L << 30;
    /** A large headroom lasts for this many times the duration of a minor cycle, which grows with a backlog. */
    private static final long CYCLE_INTERVALS_PER_DURATION = 8;
    /** The heap grows by this much a cycle at most, into memory that {@link HeapPages} has prepared. */
    private static final long MAX_GROWTH_BYTES = 512L << 20;
    /** A smaller heap grows by page faults, so that a start or an idle node prepares nothing. */
    private static final long MIN_PREPARED_HEAP_BYTES = 2 * MIN_HEADROOM_BYTES;
    /** ZGC starts this many major cycles at fixed fractions of its limit. A low limit gets them done before the traffic. */
    private static final int WARM_UP_CYCLE_COUNT = 3;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private long sampleNanos = System.nanoTime();
    private long sampledBytes = threads.getTotalThreadAllocatedBytes();
    private long allocatedBytesPerSecond;
    private long oldRetainedBytes;
    private long survivorBytes;
    private long minorCycleMillis;
    private long softMaxBytes;
    private int warmUpCycleCount;
    /** The notifications of earlier cycles wait in a queue during a major one, and then show garbage that it has collected. */
    private long lastMajorEndMillis;

    private HeapSizer() {}

    /** Does nothing under another collector, or if the operator has set {@code -XX:SoftMaxHeapSize}. */
    static void start(boolean expectsBacklog) {
        var sizer = new HeapSizer();
        // A restart's replay is traffic already, and would run in consecutive cycles under the low limit.
        sizer.warmUpCycleCount = expectsBacklog ? WARM_UP_CYCLE_COUNT : 0;
        if (sizer.options.getVMOption("UseZGC").getValue().equals("true")
                && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                        .noneMatch(argument -> argument.startsWith("-XX:SoftMaxHeapSize"))) {
            sizer.resizeHeap();
            for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
                if (collector.getName().endsWith("Cycles")) {
                    boolean major = collector.getName().contains("Major");
                    ((NotificationEmitter) collector)
                            .addNotificationListener(
                                    (notification, _) -> sizer.handleCycle(notification, major), null, null);
                }
            }
        }
    }

    /** The headroom for {@code allocatedBytesPerSecond} takes at most a quarter of {@code maxHeapBytes}. */
    static long computeHeapBytes(
            long retainedBytes, long allocatedBytesPerSecond, long minorCycleMillis, long maxHeapBytes) {
        long limitBytes = Math.max(
                LARGE_HEADROOM_BYTES, CYCLE_INTERVALS_PER_DURATION * allocatedBytesPerSecond * minorCycleMillis / 1000);
        long allocationBytes =
                Math.min(CYCLE_INTERVAL_SECONDS * allocatedBytesPerSecond, Math.min(limitBytes, maxHeapBytes / 4));
        return retainedBytes * 3 / 2 + Math.max(MIN_HEADROOM_BYTES, allocationBytes);
    }

    /** Takes the allocation rate since the previous sample, unless that is too recent to give one. */
    private void sampleAllocationRate() {
        long nowNanos = System.nanoTime();
        double seconds = (nowNanos - sampleNanos) / 1e9;
        if (seconds >= 1) {
            long totalBytes = threads.getTotalThreadAllocatedBytes();
            allocatedBytesPerSecond = (long) ((totalBytes - sampledBytes) / seconds);
            sampledBytes = totalBytes;
            sampleNanos = nowNanos;
        }
    }

    private synchronized void handleCycle(Notification notification, boolean major) {
        var cycle = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
        if (cycle.getGcCause().equals("Warmup")) {
            warmUpCycleCount++;
        }

        sampleAllocationRate();
        GcInfo info = cycle.getGcInfo();
        long oldBytes = getUsedBytes(info, "ZGC Old Generation");
        // A minor cycle leaves the old generation's garbage, which must not count as retained.
        oldRetainedBytes = major ? oldBytes : Math.min(oldRetainedBytes, oldBytes);
        if (!major) {
            minorCycleMillis = info.getDuration();
            long newBytes = allocatedBytesPerSecond * minorCycleMillis / 1000;
            survivorBytes = Math.max(0, getUsedBytes(info, "ZGC Young Generation") - newBytes);
        }
        resizeHeap();

        if (oldBytes > (oldRetainedBytes + softMaxBytes) / 2 && info.getStartTime() >= lastMajorEndMillis) {
            // Under ZGC this is a concurrent major cycle, and blocks only the notification thread.
            System.gc();
            lastMajorEndMillis = ManagementFactory.getRuntimeMXBean().getUptime();
        }
    }

    private static long getUsedBytes(GcInfo info, String poolName) {
        return Objects.requireNonNull(info.getMemoryUsageAfterGc().get(poolName))
                .getUsed();
    }

    private synchronized void resizeHeap() {
        var heap = ManagementFactory.getMemoryMXBean().getHeapMemoryUsage();
        long minBytes = warmUpCycleCount < WARM_UP_CYCLE_COUNT ? 0 : heap.getInit();
        long heapBytes = Math.clamp(
                computeHeapBytes(
                        oldRetainedBytes + survivorBytes, allocatedBytesPerSecond, minorCycleMillis, heap.getMax()),
                minBytes,
                heap.getMax());
        long currentBytes = Math.max(softMaxBytes, heap.getCommitted());
        heapBytes = Math.min(heapBytes, currentBytes + MAX_GROWTH_BYTES);
        if (heapBytes > currentBytes && heapBytes > MIN_PREPARED_HEAP_BYTES) {
            HeapPages.prepareGrowth(heap.getCommitted(), heapBytes);
        }
        // Ignoring small decreases halves the number of collections; see journal/decisions/node-jvm.md.
        if (heapBytes > softMaxBytes || heapBytes < softMaxBytes * 2 / 3) {
            softMaxBytes = heapBytes;
            options.setVMOption("SoftMaxHeapSize", Long.toString(heapBytes));
        }
    }
}
