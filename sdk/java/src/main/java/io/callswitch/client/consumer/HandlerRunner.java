package io.callswitch.client.consumer;

import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls the handler of one stream on its executor, under the consumer's {@link FailurePolicy}. Confined to the stream's event loop. */
final class HandlerRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(HandlerRunner.class);

    private final EventLoop loop;
    private final Executor executor;
    private final RangeHandler handler;
    private final int maxBatchSize;
    private final FailurePolicy policy;
    private final PartitionContext context;
    private final Dispatcher.Listener listener;
    private final Map<Run, Future<?>> retryTimers = new HashMap<>();
    private volatile long lastStartableOffset = Long.MAX_VALUE;

    /** Handles the elements of {@code events} from {@code startIndex} to before {@code endIndex}. */
    interface RangeHandler {
        void handleRange(Event[] events, int startIndex, int endIndex, PartitionContext context) throws Exception;
    }

    HandlerRunner(EventLoop loop, ConsumerOptions options, PartitionContext context, Dispatcher.Listener listener) {
        this.loop = loop;
        this.context = context;
        this.listener = listener;
        executor = options.executor();
        handler = options.handler();
        maxBatchSize = options.maxBatchSize();
        policy = options.failurePolicy();
    }

    /** Returns whether a call that begins with the event at {@code offset} may start now. Thread-safe. */
    boolean canStart(long offset) {
        return offset <= lastStartableOffset && listener.canStartHandler();
    }

    /** Starts no further call for an event after {@code offset}. Thread-safe. */
    void stopAfter(long offset) {
        lastStartableOffset = offset;
    }

    /** Ends the runs that wait for their next attempt. */
    void cancelRetries() {
        List<Run> runs = List.copyOf(retryTimers.keySet());
        retryTimers.values().forEach(timer -> timer.cancel(false));
        retryTimers.clear();
        runs.forEach(Run::cancel);
    }

    /**
     * Prepares to handle {@code events} in order. The run ends early at a failure for which the policy has no further step, or once a call
     * may not start.
     *
     * @param onEnd receives that failure or null, on the event loop
     */
    Run createRun(Event[] events, Consumer<@Nullable Throwable> onEnd) {
        return new Run(events, onEnd);
    }

    /** The handling of consecutive events. Without a failure, that is one task of the executor. */
    final class Run {
        private final Event[] events;
        private final Consumer<@Nullable Throwable> onEnd;
        private volatile int handledCount;

        /** The index of the first event of the call that has failed {@link #failureCount} times. */
        private int failedIndex = -1;

        private int failureCount;
        private @Nullable Throwable lastFailure;

        private Run(Event[] events, Consumer<@Nullable Throwable> onEnd) {
            this.events = events;
            this.onEnd = onEnd;
        }

        /** Returns the offset of the last handled event, or 0. */
        long getHandledOffset() {
            int count = handledCount;
            return count == 0 ? 0 : events[count - 1].getOffset();
        }

        void startAttempt() {
            var attempt = new Attempt(this);
            if (policy.timeout() != null) {
                attempt.checkTimeout(policy.timeout());
            }
            try {
                executor.execute(attempt);
            } catch (RejectedExecutionException rejection) {
                attempt.cancelTimer();
                onEnd.accept(rejection);
            }
        }

        private void finishAttempt(@Nullable Throwable failure) {
            if (failure != null) {
                failureCount = failedIndex == handledCount ? failureCount + 1 : 1;
                failedIndex = handledCount;
                lastFailure = failure;
            }
            if (failure != null
                    && failureCount - policy.maxAttempts() >= (policy.deadLetterHandler() == null ? 0 : 1)) {
                onEnd.accept(failure);
            } else if (failedIndex != handledCount) {
                onEnd.accept(null);
            } else if (lastStartableOffset != Long.MAX_VALUE) {
                cancel();
            } else if (failure != null && failureCount == policy.maxAttempts()) {
                LOGGER.warn("Passing offset {} to the dead letter handler: {}", getFailedOffset(), failure.toString());
                startAttempt();
            } else {
                scheduleRetry();
            }
        }

        /** The cursor stays before the failed event, so a stop has no reason to handle further ones. */
        private void cancel() {
            stopAfter(0);
            onEnd.accept(null);
        }

        /** An attempt that could not start for want of the lease comes here too, and so keeps {@link #failureCount}. */
        private void scheduleRetry() {
            long delayMillis = policy.getRetryDelayMillis(failureCount);
            LOGGER.warn("Retrying offset {} in {} ms: {}", getFailedOffset(), delayMillis, String.valueOf(lastFailure));
            Runnable retry = () -> {
                retryTimers.remove(this);
                startAttempt();
            };
            retryTimers.put(this, loop.schedule(retry, delayMillis, TimeUnit.MILLISECONDS));
        }

        private long getFailedOffset() {
            return events[failedIndex].getOffset();
        }

        private void callHandler(int startIndex, int endIndex) throws Exception {
            if (startIndex == failedIndex && failureCount == policy.maxAttempts()) {
                Objects.requireNonNull(policy.deadLetterHandler())
                        .handleDeadLetters(
                                List.of(Arrays.copyOfRange(events, startIndex, endIndex)),
                                Objects.requireNonNull(lastFailure),
                                context);
            } else {
                handler.handleRange(events, startIndex, endIndex, context);
            }
        }
    }

    /**
     * One task of the executor. A handler may ignore its interrupt, so a timeout abandons the attempt instead of waiting for it. Exactly one
     * of the timer and the executor's thread sets {@link #ended}, and only that one reports to the run.
     */
    private final class Attempt implements Runnable {
        private final Run run;
        private @Nullable Future<?> timer;

        // Guarded by this, and used only with a timeout.
        private @Nullable Thread thread;
        private long callStartNanos;
        private boolean begun;
        private boolean ended;

        Attempt(Run run) {
            this.run = run;
        }

        @Override
        public void run() {
            Throwable failure = null;
            Event[] events = run.events;
            int index = run.handledCount;
            while (failure == null && index < events.length && canStart(events[index].getOffset())) {
                if (!trySetThread(Thread.currentThread())) {
                    return;
                }
                int endIndex = index + Math.min(maxBatchSize, events.length - index);
                try {
                    run.callHandler(index, endIndex);
                    index = endIndex;
                } catch (Throwable thrown) {
                    failure = thrown;
                }
                if (!trySetThread(null)) {
                    // Clears the interrupt of the timeout, which must not reach the executor's next task.
                    var unused = Thread.interrupted();
                    return;
                }
                run.handledCount = index;
            }
            if (policy.timeout() == null || tryEnd()) {
                reportResult(failure);
            }
        }

        private void reportResult(@Nullable Throwable failure) {
            if (loop.inEventLoop()) {
                cancelTimer();
                run.finishAttempt(failure);
            } else {
                loop.execute(() -> reportResult(failure));
            }
        }

        /** Marks the start or the end of a call. Returns false if the attempt is abandoned. */
        private boolean trySetThread(@Nullable Thread current) {
            if (policy.timeout() == null) {
                return true;
            }
            synchronized (this) {
                thread = current;
                callStartNanos = System.nanoTime();
                begun = true;
                return !ended;
            }
        }

        private synchronized boolean tryEnd() {
            boolean wasEnded = ended;
            ended = true;
            return !wasEnded;
        }

        private void cancelTimer() {
            if (timer != null) {
                timer.cancel(false);
            }
        }

        /** The wait for the executor does not count. A stop ends that wait, because calls that hang may occupy all its threads. */
        private void checkTimeout(Duration timeout) {
            Throwable failure = null;
            synchronized (this) {
                if (ended) {
                    return;
                }
                long remainingNanos = timeout.toNanos() - (thread == null ? 0 : System.nanoTime() - callStartNanos);
                long offset = run.events[Math.min(run.handledCount, run.events.length - 1)].getOffset();
                if (thread != null && remainingNanos <= 0) {
                    failure = createTimeoutFailure(offset, timeout, thread);
                    thread.interrupt();
                } else if (begun || offset <= lastStartableOffset) {
                    timer = loop.schedule(() -> checkTimeout(timeout), remainingNanos, TimeUnit.NANOSECONDS);
                    return;
                }
                ended = true;
            }
            run.finishAttempt(failure);
        }
    }

    /** The failure's cause has the stack trace of {@code thread}, which shows where the handler hangs. */
    private static Throwable createTimeoutFailure(long offset, Duration timeout, Thread thread) {
        var cause = new TimeoutException("The handler was running here, on the thread " + thread.getName());
        cause.setStackTrace(thread.getStackTrace());
        return CallswitchException.createLocal(
                EventConsumer.HANDLER_TIMEOUT,
                CallswitchException.Outcome.UNKNOWN,
                "The handler of offset " + offset + " did not return in " + timeout.toMillis() + " ms",
                cause);
    }
}
