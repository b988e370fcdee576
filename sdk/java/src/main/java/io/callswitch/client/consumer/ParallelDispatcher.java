package io.callswitch.client.consumer;

import io.callswitch.client.model.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Handles unrelated calls in parallel. An event waits for the previous event of its interaction, and a join or split
 * for those of all its sources and targets. Interactions, unlike call ids, still order a call before its successors
 * when a filter omits the split or join between them.
 *
 * <p>Only unhandled events stay in memory, so a slow handler call delays nothing but the events that wait for it. The cursor stays before it.
 *
 * <p>An event of a call that the gateway lists as at a barrier is pending like any other, so no acknowledged or processed offset passes it. The
 * message that clears the barrier follows in the stream, so the dispatcher is never full while it has nothing to run. Every pending event then
 * follows a listed one, and the gateway limits how much it sends after that.
 */
final class ParallelDispatcher implements Dispatcher {
    /** Bounds {@link #handledCalls} to about 30 MB. */
    private static final int MAX_HANDLED_CALL_COUNT = 200_000;

    /** Half of the events above its cursor that a partition can have acknowledged by call. */
    private static final int MAX_UNDRAINED_EVENT_COUNT = 32_768;

    private final HandlerRunner runner;
    private final int parallelism;
    private final Listener listener;

    /** The unhandled events, in offset order. */
    private final Set<Task> pendingTasks = new LinkedHashSet<>();

    private final PriorityQueue<Task> readyTasks = new PriorityQueue<>(Comparator.comparingLong(task -> task.index));
    private final Map<String, Task> lastTaskByInteraction = new HashMap<>();
    private final HandledCalls handledCalls = new HandledCalls();
    private final Map<String, List<Task>> tasksByBarrierCall = new HashMap<>();
    private Set<String> barrierCallIds = Set.of();
    private long addedCount;

    /** The size of the pending events, other than those in {@link #tasksByBarrierCall}. */
    private long pendingBytes;

    private long lastHandledOffset;
    private int runningCount;
    private boolean dispatching;

    ParallelDispatcher(HandlerRunner runner, int parallelism, Listener listener) {
        this.runner = runner;
        this.parallelism = parallelism;
        this.listener = listener;
    }

    @Override
    public void addEvent(Event event) {
        var task = new Task(event, addedCount++);
        for (String interactionId : task.interactionIds) {
            Task predecessor = lastTaskByInteraction.put(interactionId, task);
            if (predecessor != null) {
                predecessor.dependents.add(task);
                task.conditionCount++;
            }
        }
        pendingTasks.add(task);
        if (barrierCallIds.contains(event.getCallId())) {
            tasksByBarrierCall
                    .computeIfAbsent(event.getCallId(), callId -> new ArrayList<>())
                    .add(task);
        } else {
            passBarrier(task);
        }
    }

    @Override
    public void setBarriers(Set<String> callIds, long completeOffset) {
        barrierCallIds = callIds;
        tasksByBarrierCall.values().removeIf(tasks -> {
            Event first = tasks.get(0).event;
            boolean cleared = first.getOffset() <= completeOffset && !callIds.contains(first.getCallId());
            if (cleared) {
                tasks.forEach(this::passBarrier);
            }
            return cleared;
        });
    }

    @Override
    public void onAckRequested(long throughOffset, List<String> callIds) {
        handledCalls.addAwaitedCalls(callIds, throughOffset);
    }

    @Override
    public Map<String, Long> takeAwaitedSequences(int maxCount) {
        return handledCalls.takeAwaitedSequences(findFirstPendingOffset().orElse(Long.MAX_VALUE), maxCount);
    }

    @Override
    public void dispatchEvents() {
        // A handler that runs on the event loop finishes within this method.
        if (dispatching) {
            return;
        }
        dispatching = true;
        while (runningCount < parallelism
                && !readyTasks.isEmpty()
                && runner.canStart(readyTasks.element().event.getOffset())) {
            Task task = readyTasks.remove();
            runningCount++;
            task.run.startAttempt();
        }
        dispatching = false;
    }

    @Override
    public long findDrainOffset() {
        long offset = 0;
        for (Task task : pendingTasks) {
            if (task.index < addedCount - MAX_UNDRAINED_EVENT_COUNT && task.event.getOffset() < lastHandledOffset) {
                offset = task.event.getOffset();
            }
        }
        return offset;
    }

    @Override
    public OptionalLong findFirstPendingOffset() {
        return pendingTasks.isEmpty()
                ? OptionalLong.empty()
                : OptionalLong.of(pendingTasks.iterator().next().event.getOffset());
    }

    @Override
    public long getLastHandledOffset() {
        return lastHandledOffset;
    }

    @Override
    public Map<String, Long> getHandledSequences() {
        return handledCalls.getSequencesAfter(findFirstPendingOffset().orElse(Long.MAX_VALUE));
    }

    @Override
    public boolean isFull() {
        return (pendingBytes >= MAX_PENDING_BYTES || handledCalls.getCallCount() >= MAX_HANDLED_CALL_COUNT)
                && (runningCount > 0 || !readyTasks.isEmpty());
    }

    @Override
    public boolean isHandlerRunning() {
        return runningCount > 0;
    }

    private void finishTask(Task task, @Nullable Throwable failure) {
        runningCount--;
        if (failure != null) {
            listener.onHandlerFailure(failure);
            return;
        }
        if (task.run.getHandledOffset() == 0) {
            readyTasks.add(task);
        } else {
            removeTask(task);
        }
        listener.onProgress();
    }

    private void removeTask(Task task) {
        pendingTasks.remove(task);
        pendingBytes -= task.event.getByteCount();
        lastHandledOffset = Math.max(lastHandledOffset, task.event.getOffset());
        handledCalls.addEvent(task.event);
        handledCalls.removeBefore(findFirstPendingOffset().orElse(Long.MAX_VALUE));
        task.interactionIds.forEach(interactionId -> lastTaskByInteraction.remove(interactionId, task));
        task.dependents.forEach(this::removeCondition);
    }

    private void passBarrier(Task task) {
        pendingBytes += task.event.getByteCount();
        removeCondition(task);
    }

    private void removeCondition(Task task) {
        if (--task.conditionCount == 0) {
            readyTasks.add(task);
        }
    }

    private final class Task {
        private final Event event;

        /** The number of events that were added before this one. */
        private final long index;

        private final HandlerRunner.Run run;
        private final Set<String> interactionIds = new LinkedHashSet<>(2);
        private final List<Task> dependents = new ArrayList<>(1);

        /** The unhandled predecessors, and one more until {@link #passBarrier}. */
        private int conditionCount = 1;

        Task(Event event, long index) {
            this.event = event;
            this.index = index;
            run = runner.createRun(new Event[] {event}, failure -> finishTask(this, failure));
            interactionIds.add(event.getInteractionId());
            event.getSources().forEach(source -> interactionIds.add(source.interactionId()));
            event.getTargets().forEach(target -> interactionIds.add(target.interactionId()));
        }
    }
}
