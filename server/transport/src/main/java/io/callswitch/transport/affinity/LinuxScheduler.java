package io.callswitch.transport.affinity;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The kernel's affinity masks and scheduling statistics. A thread id is the kernel's. */
final class LinuxScheduler implements KernelScheduler {
    /** The size of the C library's {@code cpu_set_t}. */
    private static final int MASK_WORD_COUNT = 16;

    private static final int IDLE_COLUMN = 4;
    private static final int IO_WAIT_COLUMN = 5;
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

    /** Linking is slow, so it waits for the first call, which is not part of the process's start. */
    private static final class Functions {
        static final MethodHandle GET_AFFINITY = findAffinityFunction("sched_getaffinity");
        static final MethodHandle SET_AFFINITY = findAffinityFunction("sched_setaffinity");
    }

    static int readCurrentThreadId() throws IOException {
        return Integer.parseInt(Files.readSymbolicLink(Path.of("/proc/thread-self"))
                .getFileName()
                .toString());
    }

    @Override
    public int getMainThreadId() {
        return Math.toIntExact(ProcessHandle.current().pid());
    }

    @Override
    public Set<Integer> listThreadIds() throws IOException {
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            return threads.map(thread -> Integer.valueOf(thread.getFileName().toString()))
                    .collect(Collectors.toSet());
        }
    }

    @Override
    public BitSet readAffinity(int threadId) {
        return callWithMask(Functions.GET_AFFINITY, threadId, new BitSet());
    }

    @Override
    public void setAffinity(int threadId, BitSet cpus) {
        var _ = callWithMask(Functions.SET_AFFINITY, threadId, cpus);
    }

    @Override
    public ThreadTimes readThreadTimes(int threadId) throws IOException {
        String[] fields = Files.readString(Path.of("/proc/self/task/" + threadId + "/schedstat"))
                .split(" ", 3);
        return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    @Override
    public long readProcessNanos() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
    }

    @Override
    public Map<Integer, Long> readIdleNanosByCpu() throws IOException {
        Map<Integer, Long> idleNanosByCpu = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
                String[] fields = line.substring("cpu".length()).split(" ", -1);
                long tickCount = Long.parseLong(fields[IDLE_COLUMN]) + Long.parseLong(fields[IO_WAIT_COLUMN]);
                idleNanosByCpu.put(Integer.valueOf(fields[0]), tickCount * NANOS_PER_CLOCK_TICK);
            }
        }
        return idleNanosByCpu;
    }

    /** Returns the mask after the call. A call that fails, as for a thread that has ended, changes nothing. */
    private static BitSet callWithMask(MethodHandle function, int threadId, BitSet cpus) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(cpus.toLongArray(), MASK_WORD_COUNT));
            function.invokeExact(threadId, mask.byteSize(), mask);
            return BitSet.valueOf(mask.toArray(JAVA_LONG));
        } catch (Throwable failure) {
            throw new IllegalStateException("Cannot access the affinity of thread " + threadId, failure);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle findAffinityFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS));
    }
}
