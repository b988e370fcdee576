package io.callswitch.bench.measurement;

import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The CPU time of this process, and the ticks of its whole machine. Only Linux reports the ticks, which are otherwise 0. */
public record CpuTimes(double processSeconds, long totalTicks, long stolenTicks) {
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    /** The columns up to this one add up to all time. */
    private static final int STEAL_INDEX = 7;

    public static CpuTimes readTimes() {
        double processSeconds =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
        if (!Files.isReadable(STATISTICS_FILE)) {
            return new CpuTimes(processSeconds, 0, 0);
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
        return new CpuTimes(processSeconds, Arrays.stream(ticks).sum(), ticks[STEAL_INDEX]);
    }

    /** Returns the part of the machine's time since {@code earlier} that its host gave to others. */
    public double getStealFractionSince(CpuTimes earlier) {
        return (double) (stolenTicks - earlier.stolenTicks) / Math.max(1, totalTicks - earlier.totalTicks);
    }
}
