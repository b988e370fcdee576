package io.callswitch.shard.owner;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.routing.Failures;
import java.util.ArrayDeque;
import java.util.List;

/** Runs an owner's tasks in order. They wait while its log takes no proposal, as during a handoff. */
final class TaskQueue {
    private final NodeContext node;
    private final Proposer proposer;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final CycleEndTask runTask;
    private boolean closed;

    TaskQueue(NodeContext node, Proposer proposer) {
        this.node = node;
        this.proposer = proposer;
        this.runTask = new CycleEndTask(node.scheduler(), this::runTasks);
    }

    /** Runs a new task at once, unless others are waiting. */
    void submitTask(Task task) {
        if (tasks.isEmpty() && prepareProposal()) {
            task.run();
        } else if (tasks.size() >= node.settings().limits().queuedTaskCount()) {
            node.incrementCounter(Name.QUEUE_OVERFLOWS);
            task.onRefused(Failures.createFailure(
                    ErrorCode.OVERLOADED,
                    "Shard " + proposer.getAppliedState().getShard() + " has " + tasks.size() + " waiting requests."));
        } else {
            resumeTask(task);
        }
    }

    /** Queues a task that has finished waiting elsewhere. It never runs inside this call. */
    void resumeTask(Task task) {
        tasks.add(task);
        runTask.requestRun();
    }

    /** Queues tasks that arrived before all that are queued now. */
    void resumeTasksFirst(List<Task> earlierTasks) {
        earlierTasks.reversed().forEach(tasks::addFirst);
        requestRun();
    }

    /** Returns whether one entry may be proposed now, and if so fixes its time. */
    boolean prepareProposal() {
        if (closed || !proposer.canPropose()) {
            proposer.requestResumeCallback();
            return false;
        }
        proposer.readClock();
        return true;
    }

    void requestRun() {
        if (!tasks.isEmpty()) {
            runTask.requestRun();
        }
    }

    void closeQueue() {
        closed = true;
        requestRun();
    }

    boolean isClosed() {
        return closed;
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            if (prepareProposal()) {
                tasks.remove().run();
            } else if (closed || !node.isServing()) {
                tasks.remove().onNotServed();
            } else {
                return;
            }
        }
    }
}
