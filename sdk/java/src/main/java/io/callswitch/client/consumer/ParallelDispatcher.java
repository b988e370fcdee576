package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Handles unrelated calls in parallel. An event waits for the previous event of its interaction, and a join or split
 * for those of all its sources and targets. Interactions, unlike call ids, still order a call before its successors
 * when a filter omits the split or join between them.
 */
final class ParallelDispatcher implements Dispatcher {
    private final Executor loop;
    private final Executor executor;
    private final int parallelism;
    private final EventHandler handler;
    private final Listener listener;
    private final ArrayDeque<Task> window = new ArrayDeque<>();
    private final PriorityQueue<Task> readyTasks =
            new PriorityQueue<>(Comparator.comparingLong(task -> task.event.getOffset()));
    private final Map<String, Task> lastTaskByInteraction = new HashMap<>();
    private long pendingBytes;
    private long lastHandledOffset;
    private int runningCount;
    private volatile boolean stopped;

    ParallelDispatcher(Executor loop, Executor executor, int parallelism, EventHandler handler, Listener listener) {
        this.loop = loop;
        this.executor = executor;
        this.parallelism = parallelism;
        this.handler = handler;
        this.listener = listener;
    }

    @Override
    public void addEvent(Event event) {
        var task = new Task(event);
        for (String interactionId : task.interactionIds) {
            Task predecessor = lastTaskByInteraction.put(interactionId, task);
            if (predecessor != null) {
                predecessor.dependents.add(task);
                task.predecessorCount++;
            }
        }
        window.add(task);
        pendingBytes += event.getByteCount();
        if (task.predecessorCount == 0) {
            readyTasks.add(task);
        }
    }

    @Override
    public void dispatchEvents() {
        while (!stopped && runningCount < parallelism && !readyTasks.isEmpty() && listener.canStartHandler()) {
            Task task = readyTasks.remove();
            runningCount++;
            try {
                executor.execute(() -> runHandler(task));
            } catch (RejectedExecutionException rejection) {
                finishTask(task, rejection);
            }
        }
    }

    @Override
    public void stop() {
        stopped = true;
    }

    @Override
    public OptionalLong findFirstPendingOffset() {
        return window.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(window.getFirst().event.getOffset());
    }

    @Override
    public long getLastHandledOffset() {
        return lastHandledOffset;
    }

    @Override
    public Map<String, Long> getHandledSequences() {
        return window.stream()
                .filter(task -> task.handled)
                .map(task -> task.event)
                .collect(Collectors.toMap(Event::getCallId, Event::getSequence, Math::max));
    }

    @Override
    public long getPendingBytes() {
        return pendingBytes;
    }

    @Override
    public boolean isHandlerRunning() {
        return runningCount > 0;
    }

    private void runHandler(Task task) {
        if (!listener.canStartHandler()) {
            loop.execute(() -> {
                runningCount--;
                readyTasks.add(task);
                listener.onProgress();
            });
            return;
        }
        try {
            handler.handleEvent(task.event);
        } catch (Throwable failure) {
            loop.execute(() -> finishTask(task, failure));
            return;
        }
        loop.execute(() -> finishTask(task, null));
    }

    private void finishTask(Task task, @Nullable Throwable failure) {
        runningCount--;
        if (failure != null) {
            listener.onHandlerFailure(failure);
            return;
        }
        task.handled = true;
        lastHandledOffset = Math.max(lastHandledOffset, task.event.getOffset());
        task.interactionIds.forEach(interactionId -> lastTaskByInteraction.remove(interactionId, task));
        for (Task dependent : task.dependents) {
            if (--dependent.predecessorCount == 0) {
                readyTasks.add(dependent);
            }
        }
        while (!window.isEmpty() && window.getFirst().handled) {
            pendingBytes -= window.removeFirst().event.getByteCount();
        }
        listener.onProgress();
    }

    private static final class Task {
        private final Event event;
        private final Set<String> interactionIds = new LinkedHashSet<>(2);
        private final List<Task> dependents = new ArrayList<>(1);
        private int predecessorCount;
        private boolean handled;

        Task(Event event) {
            this.event = event;
            interactionIds.add(event.getInteractionId());
            event.getSources().forEach(source -> interactionIds.add(source.interactionId()));
            event.getTargets().forEach(target -> interactionIds.add(target.interactionId()));
        }
    }
}
