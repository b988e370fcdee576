package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/** Handles events one at a time in offset order, with one executor task for each batch. */
final class SerialDispatcher implements Dispatcher {
    private final EventLoop loop;
    private final Executor executor;
    private final EventHandler handler;
    private final Listener listener;
    private final ArrayDeque<Event> pending = new ArrayDeque<>();
    private long pendingBytes;
    private boolean running;
    private volatile long handledOffset;
    private volatile boolean stopped;

    SerialDispatcher(EventLoop loop, Executor executor, EventHandler handler, Listener listener) {
        this.loop = loop;
        this.executor = executor;
        this.handler = handler;
        this.listener = listener;
    }

    @Override
    public void addEvent(Event event) {
        pending.add(event);
        pendingBytes += event.getBytes().length;
    }

    @Override
    public void dispatchEvents() {
        if (running || stopped || pending.isEmpty()) {
            return;
        }
        running = true;
        Event[] batch = pending.toArray(new Event[0]);
        try {
            executor.execute(() -> handleBatch(batch));
        } catch (RejectedExecutionException rejection) {
            finishBatch(rejection);
        }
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
            for (int index = 0; index < batch.length && !stopped; index++) {
                handler.handleEvent(batch[index]);
                handledOffset = batch[index].getOffset();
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
            pendingBytes -= pending.removeFirst().getBytes().length;
        }
    }
}
