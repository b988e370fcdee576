package io.callswitch.transport;

import io.callswitch.transport.affinity.ThreadPinning;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A Netty event loop whose cycle is supplied by its scheduler, and which another thread can run while its own is blocked. */
final class CycleLoop extends SingleThreadIoEventLoop {
    static final long NO_DEADLINE = Long.MAX_VALUE;

    /** Bounds a cycle, so that tasks which keep submitting tasks cannot starve the sockets. */
    private static final long MIN_TASK_NANOS_PER_CYCLE = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long MAX_TASK_NANOS_PER_CYCLE = TimeUnit.MILLISECONDS.toNanos(20);

    private final Runnable cycle;
    private final BusyTimer busyTimer = new BusyTimer();
    private final WaitContext waitContext = new WaitContext();

    /** {@link System#nanoTime} minus Netty's clock, rounded up. */
    private final long clockOffsetNanos = -ticker().nanoTime() + System.nanoTime();

    private volatile @Nullable Thread owner;
    private long waitDeadlineNanos;
    /** When {@link #runTasks} last left tasks in the queue, or {@link #NO_DEADLINE} if it has emptied it since. */
    private long tasksDeferredNanos = NO_DEADLINE;

    CycleLoop(String name, Runnable cycle) {
        super(null, createThreadFactory(name), SocketPoller::new);
        this.cycle = cycle;
    }

    private static ThreadFactory createThreadFactory(String name) {
        return task -> {
            var thread = new FastThreadLocalThread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }

    BusyTimer getBusyTimer() {
        return busyTimer;
    }

    SocketPoller getPoller() {
        return (SocketPoller) ioHandler();
    }

    /** Makes the calling thread the loop's thread. The previous one must have stopped using the loop. */
    void takeOwnership() {
        owner = Thread.currentThread();
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner);
    }

    /** Handles the ready sockets of the immediate set. Waits for one until a task, a timer or {@code deadlineMicros} is due. */
    void pollSockets(long deadlineMicros) {
        long timerNanos = nextScheduledTaskDeadlineNanos();
        waitDeadlineNanos = Math.min(
                timerNanos == -1 ? NO_DEADLINE : timerNanos,
                deadlineMicros == NO_DEADLINE ? NO_DEADLINE : deadlineMicros * 1000 - clockOffsetNanos);
        busyTimer.stop();
        ioHandler().run(waitContext);
        busyTimer.start();
        if (isShuttingDown()) {
            ioHandler().prepareToDestroy();
        }
    }

    /** Runs the due timers and the submitted tasks. Netty's own method checks its time limit only once per 64 tasks. */
    void runTasks() {
        long nowNanos = ticker().nanoTime();
        for (Runnable timer = pollScheduledTask(nowNanos); timer != null; timer = pollScheduledTask(nowNanos)) {
            addTask(timer);
        }
        // With a fixed limit, a queue would drain slowest when the rest of each cycle is longest.
        long deferredNanos = tasksDeferredNanos == NO_DEADLINE ? 0 : nowNanos - tasksDeferredNanos;
        long limitNanos = Math.clamp(2 * deferredNanos, MIN_TASK_NANOS_PER_CYCLE, MAX_TASK_NANOS_PER_CYCLE);
        tasksDeferredNanos = NO_DEADLINE;
        for (Runnable task = pollTask(); task != null; task = pollTask()) {
            safeExecute(task);
            if (ticker().nanoTime() - nowNanos > limitNanos) {
                tasksDeferredNanos = hasTasks() ? ticker().nanoTime() : NO_DEADLINE;
                return;
            }
        }
    }

    @Override
    protected void run() {
        ThreadPinning.registerEventLoop();
        takeOwnership();
        do {
            cycle.run();
        } while (!confirmShutdown());
        ioHandler().prepareToDestroy();
    }

    private final class WaitContext implements IoHandlerContext {
        @Override
        public boolean canBlock() {
            return !hasTasks() && delayNanos(System.nanoTime()) > 0;
        }

        @Override
        public long delayNanos(long currentTimeNanos) {
            return Math.max(0, waitDeadlineNanos - (currentTimeNanos - clockOffsetNanos));
        }

        @Override
        public boolean shouldReportActiveIoTime() {
            return true;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            busyTimer.addBusyNanos(activeNanos);
        }

        @Override
        public long deadlineNanos() {
            return waitDeadlineNanos == NO_DEADLINE ? -1 : waitDeadlineNanos;
        }
    }
}
