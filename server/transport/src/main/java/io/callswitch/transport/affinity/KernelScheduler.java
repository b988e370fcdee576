package io.callswitch.transport.affinity;

import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;

/** What {@link CpuPlacement} needs of the kernel, for the threads of one process. */
interface KernelScheduler {
    /** {@code queuedNanos} is the time in which the thread was runnable but had no CPU. */
    record ThreadTimes(long runNanos, long queuedNanos) {}

    int getMainThreadId();

    Set<Integer> listThreadIds() throws IOException;

    BitSet readAffinity(int threadId);

    void setAffinity(int threadId, BitSet cpus);

    /** Throws {@link java.nio.file.NoSuchFileException} if the thread has ended. */
    ThreadTimes readThreadTimes(int threadId) throws IOException;

    /** Returns the CPU time of all threads, including those that have ended. */
    long readProcessNanos();

    Map<Integer, Long> readIdleNanosByCpu() throws IOException;
}
