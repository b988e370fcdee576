package io.callswitch.transport;

import io.callswitch.runtime.Scheduler;
import io.callswitch.transport.affinity.ThreadPinning;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The {@link ChildLoop}s of one scheduler, and the threads that run them. Each hand-off between threads costs a wake-up and cold caches,
 * so the loops use as few threads as their load needs, and the parent's own while that has time. See journal/decisions/shard-loops.md.
 */
final class ChildLoops implements AutoCloseable {
    private static final long SAMPLE_INTERVAL_MICROS = 100_000;
    /** Reading pauses while a loop has not finished the input of a round that is this old. */
    private static final long MAX_INPUT_AGE_MICROS = 50_000;
    /** The sockets also carry the trunks' heartbeats, which the other loops need. */
    private static final long MAX_READ_PAUSE_MICROS = 100_000;

    private static final int MAX_INPUT_COUNT = 64;

    private final EventLoopScheduler parent;
    /** Excludes the helper loop, which is the last of {@link #loops}. */
    private final int loopCount;

    private final List<ChildLoop> loops = new ArrayList<>();
    private final List<ExecutorService> threads = new ArrayList<>();
    private final AtomicLongArray busyNanosByLoop;
    private final LoadPolicy policy;
    private final long[] reportedNanosByLoop;
    private volatile int threadCount;

    // These belong to the parent's thread.
    private final Deque<Input> unfinishedInputs = new ArrayDeque<>();

    private long lastReadMicros;
    private long inlineNanos;
    private long sampleMicros;
    private long sampledParentMicros;
    private long sampledLoopMicros;
    private long reportedParentMicros;
    private long busiestMicros;

    /** The number of tasks that each loop had been given at {@code timeMicros}. */
    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor shared.
    private record Input(long timeMicros, long[] submittedCounts) {}

    ChildLoops(EventLoopScheduler parent, String name, int loopCount) {
        this.parent = parent;
        this.loopCount = loopCount;
        this.busyNanosByLoop = new AtomicLongArray(loopCount + 1);
        this.reportedNanosByLoop = new long[loopCount];
        this.policy = new LoadPolicy(loopCount);
        this.threadCount = loopCount;
        this.sampleMicros = parent.getMonotonicMicros();
        for (int index = 0; index <= loopCount; index++) {
            loops.add(new ChildLoop(parent, this, index));
            threads.add(ThreadWorker.createExecutor(index < loopCount ? name + "-" + (index + 1) : "parser"));
        }
    }

    List<Scheduler> getLoops() {
        return List.copyOf(loops.subList(0, loopCount));
    }

    /** Returns the loop for short tasks that must not wait behind the others' work. It always has a thread of its own. */
    Scheduler getHelperLoop() {
        return loops.getLast();
    }

    /** Returns the number of threads that run the loops, or 0 if the parent's does. */
    int getThreadCount() {
        return threadCount;
    }

    /** Call it on the parent's thread. */
    void useAllThreads() {
        policy.useAllThreads();
        threadCount = policy.getThreadCount();
    }

    /** Any thread may call this. */
    void runOnSelectedThread(int loopIndex, Runnable cycle) {
        boolean onParent = parent.getEventLoop().inEventLoop();
        if (onParent) {
            sampleLoad();
        }
        int count = threadCount;
        if (count > 0 || loopIndex == loopCount) {
            try {
                threads.get(loopIndex == loopCount ? loopIndex : loopIndex % count)
                        .execute(cycle);
            } catch (RejectedExecutionException exception) {
                if (!parent.getEventLoop().isShuttingDown()) {
                    throw exception;
                }
            }
        } else if (onParent) {
            parent.runAtCycleEnd(cycle);
        } else {
            parent.execute(cycle);
        }
    }

    /** Call it on the thread that has run the loop since {@code startNanos}. */
    void addBusyTime(int loopIndex, long startNanos) {
        long nanos = System.nanoTime() - startNanos;
        busyNanosByLoop.addAndGet(loopIndex, nanos);
        if (parent.getEventLoop().inEventLoop()) {
            inlineNanos += nanos;
        }
    }

    /** Returns a total that has grown, since the previous call, by the busy time of the busiest thread. */
    long getBusiestMicros(long parentMicros) {
        long[] nanosByThread = new long[Math.max(1, threadCount)];
        for (int index = 0; index < loopCount; index++) {
            long nanos = busyNanosByLoop.get(index);
            nanosByThread[index % nanosByThread.length] += nanos - reportedNanosByLoop[index];
            reportedNanosByLoop[index] = nanos;
        }
        busiestMicros += Math.max(
                parentMicros - reportedParentMicros,
                LongStream.of(nanosByThread).max().orElseThrow() / 1000);
        reportedParentMicros = parentMicros;
        return busiestMicros;
    }

    /** Makes {@link #hasFinishedInput} wait for the tasks that the loops have been given so far. */
    void markInput() {
        long[] submittedCounts = new long[loops.size()];
        Arrays.setAll(submittedCounts, index -> loops.get(index).getSubmittedCount());
        if (unfinishedInputs.size() == MAX_INPUT_COUNT) {
            unfinishedInputs.removeLast();
        }
        unfinishedInputs.add(new Input(parent.getMonotonicMicros(), submittedCounts));
    }

    boolean hasFinishedInput() {
        while (!unfinishedInputs.isEmpty() && isFinished(unfinishedInputs.getFirst())) {
            unfinishedInputs.removeFirst();
        }
        return unfinishedInputs.isEmpty();
    }

    /** Returns whether the parent may read its clients now. Input that a loop cannot take yet then waits in the sockets. */
    boolean tryStartRead() {
        long nowMicros = parent.getMonotonicMicros();
        boolean behind =
                !hasFinishedInput() && nowMicros - unfinishedInputs.getFirst().timeMicros() > MAX_INPUT_AGE_MICROS;
        if (behind && nowMicros - lastReadMicros < MAX_READ_PAUSE_MICROS) {
            return false;
        }
        lastReadMicros = nowMicros;
        return true;
    }

    @Override
    public void close() {
        threads.forEach(ExecutorService::close);
    }

    private boolean isFinished(Input input) {
        for (int index = 0; index < loops.size(); index++) {
            if (loops.get(index).getFinishedCount() < input.submittedCounts()[index]) {
                return false;
            }
        }
        return true;
    }

    private void sampleLoad() {
        long nowMicros = parent.getMonotonicMicros();
        long elapsedMicros = nowMicros - sampleMicros;
        if (elapsedMicros < SAMPLE_INTERVAL_MICROS) {
            return;
        }
        long parentMicros = parent.getOwnBusyMicros() - inlineNanos / 1000;
        long loopMicros =
                IntStream.range(0, loops.size()).mapToLong(busyNanosByLoop::get).sum() / 1000;
        policy.addSample(
                new LoadPolicy.Load(
                        (double) (parentMicros - sampledParentMicros) / elapsedMicros,
                        (double) (loopMicros - sampledLoopMicros) / elapsedMicros),
                elapsedMicros);
        if (ThreadPinning.lacksCpus()) {
            policy.useNoThread();
        }
        policy.addSyncSample((double) parent.getMeanSyncMicros() / Math.max(1, parent.getMinRoundIntervalMicros()));
        threadCount = policy.getThreadCount();
        parent.getRoundClock().setLoadFactor(policy.getIntervalFactor());
        sampleMicros = nowMicros;
        sampledParentMicros = parentMicros;
        sampledLoopMicros = loopMicros;
    }
}
