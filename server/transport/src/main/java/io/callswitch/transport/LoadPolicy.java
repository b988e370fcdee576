package io.callswitch.transport;

/**
 * Selects the interval of a switch node's rounds, and the threads for its {@link ChildLoops}, from the time that those take. Each
 * {@link Step} costs latency or CPU, so the policy takes the next one as soon as a thread is nearly full, and returns when a whole
 * second has shown that the previous one suffices. See journal/decisions/load-following-rounds.md.
 */
final class LoadPolicy {
    /** A round waits for its loops for half of the interval at most. */
    private static final double MAX_LOOP_THREAD_UTILIZATION = 0.4;

    private static final long DECREASE_PERIOD_MICROS = 1_000_000;

    /** A round whose sync takes this share of its interval gains no latency over one that is twice as long. */
    private static final double SLOW_SYNC_SHARE = 0.3;

    private static final double FAST_SYNC_SHARE = 0.22;
    private static final double SYNC_SAMPLE_WEIGHT = 0.1;

    private final int loopCount;
    /** A process starts on all threads, since it restores its shards and its code is not compiled yet. */
    private Step step = Step.THREADS;

    private int threadCount;
    private Load recentLoad = Load.IDLE;
    private Load periodLoad = Load.IDLE;
    private long periodMicros;
    private double meanSyncShare;
    private boolean hasSlowSyncs;

    /**
     * The share of a core that the threads have used.
     *
     * @param parent the parent's own work, without the loops
     * @param loops all loops together
     */
    record Load(double parent, double loops) {
        static final Load IDLE = new Load(0, 0);

        /** Returns the mean in which {@code other} has the share {@code weight}. */
        Load mix(Load other, double weight) {
            return new Load(parent + weight * (other.parent - parent), loops + weight * (other.loops - loops));
        }
    }

    /** The factors are powers of two, so the rounds of nodes at different steps still coincide. */
    private enum Step {
        INLINE(1, 0.85),
        INLINE_LONG_ROUNDS(2, 0.85),
        THREADS(2, 0.55),
        THREADS_LONG_ROUNDS(4, 0.62),
        THREADS_LONGEST_ROUNDS(8, Double.POSITIVE_INFINITY);

        final int intervalFactor;
        final double maxUtilization;

        Step(int intervalFactor, double maxUtilization) {
            this.intervalFactor = intervalFactor;
            this.maxUtilization = maxUtilization;
        }
    }

    LoadPolicy(int loopCount) {
        this.loopCount = loopCount;
        this.threadCount = loopCount;
    }

    /** Returns the number of threads for the loops, or 0 if the parent's thread should run them. */
    int getThreadCount() {
        return step.compareTo(Step.THREADS) < 0 ? 0 : threadCount;
    }

    /** Returns the interval of the rounds as a multiple of the shortest. */
    int getIntervalFactor() {
        return Math.max(step.intervalFactor, hasSlowSyncs ? 2 : 1);
    }

    /** Gives each loop a thread until a whole second has shown that fewer suffice. */
    void useAllThreads() {
        threadCount = loopCount;
        startPeriod(step.compareTo(Step.THREADS) < 0 ? Step.THREADS : step);
    }

    /** Returns to the parent's thread. Its busy time then includes the wait for a CPU, which neither threads nor longer rounds shorten. */
    void useNoThread() {
        if (step.compareTo(Step.THREADS) >= 0) {
            startPeriod(Step.INLINE_LONG_ROUNDS);
        }
    }

    /** Takes the recent duration of a sync, as a share of the shortest interval. */
    void addSyncSample(double syncShare) {
        meanSyncShare += SYNC_SAMPLE_WEIGHT * (Math.min(syncShare, 2 * SLOW_SYNC_SHARE) - meanSyncShare);
        hasSlowSyncs = meanSyncShare > (hasSlowSyncs ? FAST_SYNC_SHARE : SLOW_SYNC_SHARE);
    }

    /** Takes the load of the last {@code elapsedMicros}. One sample alone, such as a collector's phase, takes no step. */
    void addSample(Load load, long elapsedMicros) {
        recentLoad = recentLoad.mix(load, 0.5);
        periodMicros += elapsedMicros;
        periodLoad = periodLoad.mix(load, (double) elapsedMicros / periodMicros);
        threadCount = Math.max(threadCount, countThreads(recentLoad));
        if (findBusiest(recentLoad) > step.maxUtilization) {
            startPeriod(
                    switch (step) {
                        case INLINE -> Step.INLINE_LONG_ROUNDS;
                        case INLINE_LONG_ROUNDS -> Step.THREADS;
                        case THREADS -> Step.THREADS_LONG_ROUNDS;
                        case THREADS_LONG_ROUNDS, THREADS_LONGEST_ROUNDS -> Step.THREADS_LONGEST_ROUNDS;
                    });
            // The next step needs evidence from this one.
            recentLoad = recentLoad.mix(Load.IDLE, 0.5);
        } else if (periodMicros >= DECREASE_PERIOD_MICROS) {
            threadCount = countThreads(periodLoad);
            startPeriod(selectLowerStep(periodLoad));
        }
    }

    /** Halving the interval adds up to a third to the load, and the hand-offs between threads add about as much. */
    private Step selectLowerStep(Load load) {
        double total = load.parent() + load.loops();
        if (total < 0.66) {
            return Step.INLINE;
        }
        return switch (step) {
            case INLINE, INLINE_LONG_ROUNDS -> step;
            case THREADS -> total < 0.95 ? Step.INLINE_LONG_ROUNDS : step;
            case THREADS_LONG_ROUNDS -> findBusiest(load) < 0.42 ? Step.THREADS : step;
            case THREADS_LONGEST_ROUNDS -> findBusiest(load) < 0.5 ? Step.THREADS_LONG_ROUNDS : step;
        };
    }

    private void startPeriod(Step newStep) {
        step = newStep;
        periodMicros = 0;
    }

    private double findBusiest(Load load) {
        return getThreadCount() == 0
                ? load.parent() + load.loops()
                : Math.max(load.parent(), load.loops() * Math.ceilDiv(loopCount, threadCount) / loopCount);
    }

    private int countThreads(Load load) {
        int loopsPerThread = (int) Math.clamp(MAX_LOOP_THREAD_UTILIZATION * loopCount / load.loops(), 1, loopCount);
        return Math.ceilDiv(loopCount, loopsPerThread);
    }
}
