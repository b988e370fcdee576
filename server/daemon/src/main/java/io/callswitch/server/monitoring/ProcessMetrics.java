package io.callswitch.server.monitoring;

import com.sun.management.ThreadMXBean;
import com.sun.management.UnixOperatingSystemMXBean;
import io.callswitch.runtime.Metrics;
import io.callswitch.transport.IoCounters;
import io.callswitch.transport.disk.FileOperations;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The conventional {@code process_} and {@code jvm_} metrics. Their collectors may run on any thread. */
public final class ProcessMetrics {
    private static final Path STATUS_FILE = Path.of("/proc/self/status");

    private ProcessMetrics() {}

    static void registerMetrics(Metrics metrics) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
            metrics.registerCounter(
                    "process_cpu_seconds", "User and system CPU time.", () -> system.getProcessCpuTime() / 1e9);
            metrics.registerGauge("process_open_fds", "Open file descriptors.", system::getOpenFileDescriptorCount);
            metrics.registerGauge(
                    "process_max_fds", "The limit on open file descriptors.", system::getMaxFileDescriptorCount);
        }
        if (Files.exists(STATUS_FILE)) {
            metrics.registerGauge(
                    "process_resident_memory_bytes", "Resident set size.", () -> readResidentBytes(STATUS_FILE));
        }
        metrics.registerGauge(
                "process_start_time_seconds",
                "Start time since the Unix epoch.",
                () -> ManagementFactory.getRuntimeMXBean().getStartTime() / 1e3);
        Runtime runtime = Runtime.getRuntime();
        metrics.registerGauge(
                "jvm_heap_used_bytes",
                "Heap in use, including garbage.",
                () -> runtime.totalMemory() - runtime.freeMemory());
        metrics.registerGauge("jvm_heap_max_bytes", "The heap limit.", runtime::maxMemory);
        metrics.registerCounter(
                "jvm_allocated_bytes",
                "Heap memory allocated by all threads.",
                ManagementFactory.getPlatformMXBean(ThreadMXBean.class)::getTotalThreadAllocatedBytes);
        metrics.registerCounter("process_file_syncs", "Syncs of files and directories.", IoCounters.FILE_SYNCS::sum);
        metrics.registerCounter(
                "process_socket_writes", "Flushes of sockets that had data to send.", IoCounters.SOCKET_WRITES::sum);
        if (ByteBufAllocator.DEFAULT instanceof ByteBufAllocatorMetricProvider allocator) {
            metrics.registerGauge(
                    "netty_direct_memory_bytes",
                    "Direct memory held by socket buffers.",
                    allocator.metric()::usedDirectMemory);
        }
        metrics.register(
                Metrics.Type.COUNTER,
                "jvm_gc_seconds",
                "Time spent in garbage collection.",
                List.of("collector"),
                samples -> ManagementFactory.getGarbageCollectorMXBeans()
                        .forEach(collector -> samples.add(collector.getCollectionTime() / 1e3, collector.getName())));
    }

    /** Reads the RSS from a {@code /proc/PID/status} file. */
    public static double readResidentBytes(Path statusFile) {
        return FileOperations.callUnchecked("read", statusFile, () -> Files.readAllLines(statusFile)).stream()
                .filter(line -> line.startsWith("VmRSS:"))
                .mapToDouble(line -> 1024.0 * Long.parseLong(line.replaceAll("\\D", "")))
                .sum();
    }
}
