package io.callswitch.transport;

/** Selects the number of threads for the {@link ChildLoops}. It rises at once, and falls only after a second of lower load. */
final class ThreadCountPolicy {
    /** The parent also blocks in its syncs, and a new burst must find time to spare. */
    private static final double MAX_INLINE_UTILIZATION = 0.8;

    private static final double MAX_THREAD_UTILIZATION = 0.4;
    private static final long DECREASE_DELAY_MICROS = 1_000_000;

    private final int loopCount;
    /** A process starts with the most threads, since it restores its shards and its code is not compiled yet. */
    private int threadCount;

    private long periodEndMicros = Long.MIN_VALUE;
    private int maxRequiredCount;

    ThreadCountPolicy(int loopCount) {
        this.loopCount = loopCount;
        this.threadCount = loopCount;
        this.maxRequiredCount = loopCount;
    }

    /**
     * Returns the number of threads, or 0 if the parent's thread should run the loops.
     *
     * @param parentUtilization the share of a core that the parent has recently used, without the loops
     * @param loopUtilization the same for all loops together
     */
    int selectThreadCount(long nowMicros, double parentUtilization, double loopUtilization) {
        int requiredCount = 0;
        if (parentUtilization + loopUtilization > MAX_INLINE_UTILIZATION) {
            int loopsPerThread = (int) Math.clamp(MAX_THREAD_UTILIZATION * loopCount / loopUtilization, 1, loopCount);
            requiredCount = Math.ceilDiv(loopCount, loopsPerThread);
        }
        maxRequiredCount = Math.max(maxRequiredCount, requiredCount);
        threadCount = Math.max(threadCount, requiredCount);
        if (nowMicros >= periodEndMicros) {
            threadCount = maxRequiredCount;
            maxRequiredCount = 0;
            periodEndMicros = nowMicros + DECREASE_DELAY_MICROS;
        }
        return threadCount;
    }
}
