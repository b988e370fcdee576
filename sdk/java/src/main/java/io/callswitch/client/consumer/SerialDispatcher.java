package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Handles one event or one batch at a time, in offset order. One executor task handles all events that are pending when it starts. */
final class SerialDispatcher implements Dispatcher {
    private final EventLoop loop;
    private final Executor executor;
    private final RangeHandler handler;
    private final int maxBatchSize;
    private final long maxDelayNanos;
    private final Listener listener;
    private final ArrayDeque<Event> pending = new ArrayDeque<>();
    private long pendingBytes;
    private long flushOffset;
    private @Nullable Future<?> flushTimer;
    private boolean running;
    private volatile long handledOffset;
    private volatile boolean stopped;

    /** Handles the elements of {@code events} from {@code startIndex} to before {@code endIndex}. */
    interface RangeHandler {
        void handleRange(Event[] events, int startIndex, int endIndex) throws Exception;
    }

    SerialDispatcher(
            EventLoop loop,
            Executor executor,
            int maxBatchSize,
            Duration maxDelay,
            RangeHandler handler,
            Listener listener) {
        this.maxBatchSize = maxBatchSize;
        this.maxDelayNanos = maxDelay.toNanos();
        this.loop = loop;
        this.executor = executor;
        this.handler = handler;
        this.listener = listener;
    }

    @Override
    public void addEvent(Event event) {
        pending.add(event);
        if (maxDelayNanos > 0 && flushTimer == null) {
            flushTimer = loop.schedule(
                    () -> {
                        flushThrough(event.getOffset());
                        listener.onProgress();
                    },
                    maxDelayNanos,
                    TimeUnit.NANOSECONDS);
        }
        pendingBytes += event.getByteCount();
    }

    @Override
    public void dispatchEvents() {
        if (running || stopped || pending.isEmpty() || !listener.canStartHandler()) {
            return;
        }
        if (maxDelayNanos > 0
                && pending.size() < maxBatchSize
                && pendingBytes < MAX_PENDING_BYTES
                && pending.getFirst().getOffset() > flushOffset) {
            return;
        }
        if (flushTimer != null) {
            flushTimer.cancel(false);
            flushTimer = null;
        }
        running = true;
        Event[] batch = pending.toArray(new Event[0]);
        // If the lease ends within these events, the rest have no flushTimer.
        flushThrough(batch[batch.length - 1].getOffset());
        try {
            executor.execute(() -> handleBatch(batch));
        } catch (RejectedExecutionException rejection) {
            finishBatch(rejection);
        }
    }

    @Override
    public void flushThrough(long offset) {
        flushOffset = Math.max(flushOffset, offset);
    }

    @Override
    public long getLastHandledOffset() {
        return handledOffset;
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public OptionalLong findFirstPendingOffset() {
        removeHandledEvents();
        return pending.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(pending.getFirst().getOffset());
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public boolean isHandlerRunning() {
        return running;
    }

    private void handleBatch(Event[] batch) {
        Throwable failure = runHandler(batch);
        if (loop.inEventLoop()) {
            finishBatch(failure);
        } else {
            loop.execute(() -> finishBatch(failure));
        }
    }

    private @Nullable Throwable runHandler(Event[] batch) {
        try {
            for (int index = 0; index < batch.length && !stopped && listener.canStartHandler(); index += maxBatchSize) {
                int endIndex = index + Math.min(maxBatchSize, batch.length - index);
                handler.handleRange(batch, index, endIndex);
                handledOffset = batch[endIndex - 1].getOffset();
            }
            return null;
        } catch (Throwable failure) {
            return failure;
        }
    }

    private void finishBatch(@Nullable Throwable failure) {
        running = false;
        removeHandledEvents();
        if (failure == null) {
            listener.onProgress();
        } else {
            listener.onHandlerFailure(failure);
        }
    }

    private void removeHandledEvents() {
        long offset = handledOffset;
        while (!pending.isEmpty() && pending.getFirst().getOffset() <= offset) {
            pendingBytes -= pending.removeFirst().getByteCount();
        }
    }
}
