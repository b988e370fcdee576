package io.callswitch.transport;

import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/** The time of all of a machine's CPUs since its start, in the kernel's ticks. Only Linux reports them, and they are otherwise 0. */
public record CpuTicks(long total, long idle, long stolen) {
    private static final Path STATISTICS_FILE = Path.of("/proc/stat");
    private static final Pattern SEPARATOR = Pattern.compile(" +");
    private static final int IDLE_INDEX = 3;
    private static final int IO_WAIT_INDEX = 4;

    /** The columns up to this one add up to all time. */
    private static final int STEAL_INDEX = 7;

    public static CpuTicks readTicks() {
        if (!Files.isReadable(STATISTICS_FILE)) {
            return new CpuTicks(0, 0, 0);
        }
        return parseTotals(
                FileOperations.callUnchecked("read", STATISTICS_FILE, () -> Files.readAllLines(STATISTICS_FILE))
                        .getFirst());
    }

    static CpuTicks parseTotals(String line) {
        long[] ticks = SEPARATOR
                .splitAsStream(line)
                .skip(1)
                .limit(STEAL_INDEX + 1)
                .mapToLong(Long::parseLong)
                .toArray();
        return new CpuTicks(Arrays.stream(ticks).sum(), ticks[IDLE_INDEX] + ticks[IO_WAIT_INDEX], ticks[STEAL_INDEX]);
    }

    /** Returns the part of the machine's time since {@code earlier} that its host gave to others. */
    public double getStolenPartOfTotal(CpuTicks earlier) {
        return (double) (stolen - earlier.stolen) / Math.max(1, total - earlier.total);
    }

    /** Returns the same time as a part of that in which the machine was not idle. */
    double getStolenPartOfDemand(CpuTicks earlier) {
        long demand = total - idle - (earlier.total - earlier.idle);
        return Math.clamp((double) (stolen - earlier.stolen) / Math.max(1, demand), 0, 1);
    }
}
