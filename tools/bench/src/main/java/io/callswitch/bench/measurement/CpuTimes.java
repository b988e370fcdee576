package io.callswitch.bench.measurement;

import io.callswitch.transport.CpuTicks;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** The CPU time of this process and of its threads, and the ticks of its whole machine. */
public record CpuTimes(double processSeconds, CpuTicks machineTicks, Map<String, Long> nanosByThreadName) {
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
        return new CpuTimes(processSeconds, CpuTicks.readTicks(), nanosByThreadName);
    }

    /** Returns the part of the machine's time since {@code earlier} that its host gave to others. */
    public double getStealFractionSince(CpuTimes earlier) {
        return machineTicks.getStolenPartOfTotal(earlier.machineTicks);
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
