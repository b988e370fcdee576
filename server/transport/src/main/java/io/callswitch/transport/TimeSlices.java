package io.callswitch.transport;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/**
 * Shortens a thread's time slice. From Linux 6.12, such a thread preempts one with a longer slice when it wakes, instead of
 * waiting up to 3 ms. That needs no privilege, and does not raise its share of the CPU. See {@code journal/round-stalls.md}.
 */
final class TimeSlices {
    /** The numbers of {@code sched_setattr}, which glibc wraps only from 2.41. Those of {@code sched_getattr} are one higher. */
    private static final Map<String, Long> SYSTEM_CALL_NUMBERS = Map.of("Linux amd64", 314L, "Linux aarch64", 274L);

    // The layout of struct sched_attr.
    private static final long ATTRIBUTES_BYTES = 48;
    private static final long FLAGS_OFFSET = 8;
    private static final long RUNTIME_OFFSET = 24;

    private static final long SCHED_FLAG_RESET_ON_FORK = 1;
    private static final long CURRENT_THREAD = 0;

    private TimeSlices() {}

    /** Affects only the calling thread, and none that it starts. Has no effect on a system that lacks or refuses the call. */
    @SuppressWarnings("restricted")
    static void requestSlice(long sliceMicros) {
        Long number = SYSTEM_CALL_NUMBERS.get(System.getProperty("os.name") + " " + System.getProperty("os.arch"));
        if (number == null) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            Linker linker = Linker.nativeLinker();
            MethodHandle systemCall = linker.downcallHandle(
                    linker.defaultLookup().findOrThrow("syscall"),
                    FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
                    Linker.Option.firstVariadicArg(1));
            MemorySegment attributes = arena.allocate(ATTRIBUTES_BYTES, Long.BYTES);
            if ((long) systemCall.invokeExact(number + 1, CURRENT_THREAD, attributes, ATTRIBUTES_BYTES, 0L) == 0) {
                attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
                attributes.set(JAVA_LONG, RUNTIME_OFFSET, TimeUnit.MICROSECONDS.toNanos(sliceMicros));
                var _ = (long) systemCall.invokeExact(number.longValue(), CURRENT_THREAD, attributes, 0L, 0L);
            }
        } catch (Throwable failure) {
            LoggerFactory.getLogger(TimeSlices.class).warn("Cannot shorten the thread's time slice", failure);
        }
    }
}
