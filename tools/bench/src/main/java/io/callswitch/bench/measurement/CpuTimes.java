package io.callswitch.bench.measurement;

import io.callswitch.transport.disk.FileOperations;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The CPU time of this process and of its threads, and the ticks of its whole machine. Only Linux reports the ticks, which are otherwise 0. */
public record CpuTimes(double processSeconds, long totalTicks, long stolenTicks, Map<String, Long> nanosByThreadName) {
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    /** The columns up to this one add up to all time. */
    private static final int STEAL_INDEX = 7;

    public static CpuTimes readTimes() {
        double processSeconds =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
        var threads = ManagementFactory.getThreadMXBean();
        Map<String, Long> nanosByThreadName = Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(Objects::nonNull)
                .collect(Collectors.toMap(
                        ThreadInfo::getThreadName,
                        thread -> threads.getThreadCpuTime(thread.getThreadId()),
                        Math::max));
        if (!Files.isReadable(STATISTICS_FILE)) {
            return new CpuTimes(processSeconds, 0, 0, nanosByThreadName);
        }
        String totalsLine = FileOperations.callUnchecked(
                        "read", STATISTICS_FILE, () -> Files.readAllLines(STATISTICS_FILE))
                .getFirst();
        long[] ticks = Pattern.compile(" +")
                .splitAsStream(totalsLine)
                .skip(1)
                .limit(STEAL_INDEX + 1)
                .mapToLong(Long::parseLong)
                .toArray();
        return new CpuTimes(processSeconds, Arrays.stream(ticks).sum(), ticks[STEAL_INDEX], nanosByThreadName);
    }

    /** Returns the part of the machine's time since {@code earlier} that its host gave to others. */
    public double getStealFractionSince(CpuTimes earlier) {
        return (double) (stolenTicks - earlier.stolenTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    }

    /** Returns the name and the CPU seconds of the thread that has run the longest since {@code earlier}. */
    public Map.Entry<String, Double> findBusiestThreadSince(CpuTimes earlier) {
        return nanosByThreadName.entrySet().stream()
                .map(thread -> Map.entry(
                        thread.getKey(),
                        (thread.getValue() - earlier.nanosByThreadName.getOrDefault(thread.getKey(), 0L)) / 1e9))
                .max(Map.Entry.comparingByValue())
                .orElseThrow();
    }
}
