package io.callswitch.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.ThreadMXBean;
import io.callswitch.runtime.Scheduler;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * Keeps the heap near the size of its live data. ZGC collects only as it nears {@code SoftMaxHeapSize}, which defaults to
 * a quarter of the machine's memory, and no fixed value suits both an idle node and a busy one.
 */
final class HeapSizer {
    private static final long INTERVAL_MICROS = 500_000;
    private static final long MIN_HEADROOM_BYTES = 48L << 20;

    /** The headroom holds this many intervals' allocation, so that most objects have died by the next collection. */
    private static final int HEADROOM_INTERVAL_COUNT = 8;

    private final HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    private final ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> collector.getName().endsWith("Cycles"))
            .toList();
    private long allocatedBytes = threads.getTotalThreadAllocatedBytes();
    private long cycleCount = -1;
    private long retainedBytes;

    private HeapSizer() {}

    /** Does nothing under another collector, or if the operator has set {@code -XX:SoftMaxHeapSize}. */
    static void start(Scheduler scheduler) {
        var sizer = new HeapSizer();
        if (sizer.options.getVMOption("UseZGC").getValue().equals("true")
                && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                        .noneMatch(argument -> argument.startsWith("-XX:SoftMaxHeapSize"))) {
            scheduler.execute(() -> scheduler.scheduleRepeating(INTERVAL_MICROS, sizer::resizeHeap));
        }
    }

    private void resizeHeap() {
        Runtime runtime = Runtime.getRuntime();
        long previousCycleCount = cycleCount;
        cycleCount = collectors.stream()
                .mapToLong(GarbageCollectorMXBean::getCollectionCount)
                .sum();
        if (cycleCount != previousCycleCount) {
            retainedBytes = runtime.totalMemory() - runtime.freeMemory();
        }
        long previousAllocatedBytes = allocatedBytes;
        allocatedBytes = threads.getTotalThreadAllocatedBytes();
        long headroomBytes = Math.max(
                MIN_HEADROOM_BYTES + retainedBytes / 4,
                HEADROOM_INTERVAL_COUNT * (allocatedBytes - previousAllocatedBytes));
        options.setVMOption(
                "SoftMaxHeapSize", Long.toString(Math.min(retainedBytes + headroomBytes, runtime.maxMemory())));
    }
}
