package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Handles one event or one batch at a time, in offset order. One executor task handles all events that are pending when it starts. */
final class SerialDispatcher implements Dispatcher {
    private final EventLoop loop;
    private final HandlerRunner runner;
    private final int maxBatchSize;
    private final long maxDelayNanos;
    private final Listener listener;
    private final ArrayDeque<Event> pending = new ArrayDeque<>();
    private long pendingBytes;
    private long flushOffset;
    private @Nullable Future<?> flushTimer;
    private HandlerRunner.@Nullable Run run;

    /** The last handled offset of the runs that have ended. */
    private long handledOffset;

    SerialDispatcher(EventLoop loop, HandlerRunner runner, int maxBatchSize, Duration maxDelay, Listener listener) {
        this.maxBatchSize = maxBatchSize;
        this.maxDelayNanos = maxDelay.toNanos();
        this.loop = loop;
        this.runner = runner;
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
        if (run != null
                || pending.isEmpty()
                || !runner.canStart(pending.getFirst().getOffset())) {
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
        Event[] batch = pending.toArray(new Event[0]);
        // If the lease ends within these events, the rest have no flushTimer.
        flushThrough(batch[batch.length - 1].getOffset());
        run = runner.createRun(batch, this::finishRun);
        run.startAttempt();
    }

    @Override
    public void onAckRequested(long throughOffset, List<String> callIds) {
        flushThrough(throughOffset);
    }

    /** Stops waiting for a fuller batch, for the events up to {@code offset}. */
    private void flushThrough(long offset) {
        flushOffset = Math.max(flushOffset, offset);
    }

    @Override
    public long getLastHandledOffset() {
        return run == null ? handledOffset : Math.max(handledOffset, run.getHandledOffset());
    }

    @Override
    public OptionalLong findFirstPendingOffset() {
        removeHandledEvents();
        return pending.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(pending.getFirst().getOffset());
    }

    @Override
    public boolean isFull() {
        return pendingBytes >= MAX_PENDING_BYTES;
    }

    @Override
    public boolean isHandlerRunning() {
        return run != null;
    }

    private void finishRun(@Nullable Throwable failure) {
        handledOffset = getLastHandledOffset();
        run = null;
        removeHandledEvents();
        if (failure == null) {
            listener.onProgress();
        } else {
            listener.onHandlerFailure(failure);
        }
    }

    private void removeHandledEvents() {
        long offset = getLastHandledOffset();
        while (!pending.isEmpty() && pending.getFirst().getOffset() <= offset) {
            pendingBytes -= pending.removeFirst().getByteCount();
        }
    }
}
