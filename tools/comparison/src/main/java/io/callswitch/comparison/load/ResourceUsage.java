package io.callswitch.comparison.load;

import io.callswitch.server.monitoring.ProcessMetrics;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** The CPU time and peak RSS of processes since construction, from the kernel counters that a node's metrics report. */
public final class ResourceUsage {
    private static final double BYTES_PER_MIB = 1 << 20;

    private final List<ProcessHandle> processes;
    private final long[] cpuMillis;
    private final double[] peakResidentBytes;
    private final long startCpuMillis;

    public ResourceUsage(List<ProcessHandle> processes) {
        this.processes = processes;
        cpuMillis = new long[processes.size()];
        peakResidentBytes = new double[processes.size()];
        takeSample();
        startCpuMillis = Arrays.stream(cpuMillis).sum();
    }

    /** A process that has ended keeps its last sample. */
    public void takeSample() {
        for (int index = 0; index < processes.size(); index++) {
            ProcessHandle process = processes.get(index);
            if (process.isAlive()) {
                cpuMillis[index] = process.info()
                        .totalCpuDuration()
                        .map(Duration::toMillis)
                        .orElseThrow();
                peakResidentBytes[index] = Math.max(
                        peakResidentBytes[index],
                        ProcessMetrics.readResidentBytes(Path.of("/proc/" + process.pid() + "/status")));
            }
        }
    }

    public double getCpuSeconds() {
        return (double) (Arrays.stream(cpuMillis).sum() - startCpuMillis) / 1e3;
    }

    /** Returns the sum of each process's peak. */
    public double getPeakRssMib() {
        return Arrays.stream(peakResidentBytes).sum() / BYTES_PER_MIB;
    }
}
