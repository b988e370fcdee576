package io.callswitch.shard.owner.task;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.state.CallPrefetcher;
import io.callswitch.shard.state.CallTable;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;

/** Runs an owner's tasks in order. They wait while its log takes no proposal, as during a handoff. */
public final class TaskQueue {

    private final SwitchContext node;
    private final Proposer proposer;
    private final ArrayDeque<Task> tasks = new ArrayDeque<>();
    private final Stage.Job job;
    private boolean closed;

    public TaskQueue(SwitchContext node, Proposer proposer) {
        this.node = node;
        this.proposer = proposer;
        this.job = node.stages().decision.createJob(this::listCalls, this::runTasks);
    }

    /** Queues a new task, or refuses it if too many are waiting for the log. */
    public void submitTask(Task task) {
        if (isFull() && prepareProposal()) {
            runTasks();
        }
        if (isFull()) {
            node.incrementCounter(Name.QUEUE_OVERFLOWS);
            task.onRefused(new Problem(
                    ErrorCode.OVERLOADED,
                    "Shard " + proposer.getAppliedState().getShard() + " has " + tasks.size() + " waiting requests."));
        } else {
            resumeTask(task);
        }
    }

    /** Queues a task that has finished waiting elsewhere. It never runs inside this call. */
    public void resumeTask(Task task) {
        tasks.add(task);
        job.requestRun();
    }

    /** Queues tasks that arrived before all that are queued now. */
    public void resumeTasksFirst(List<Task> earlierTasks) {
        earlierTasks.reversed().forEach(tasks::addFirst);
        requestRun();
    }

    /** Returns whether one entry may be proposed now, outside a task, and if so fixes its time. */
    public boolean prepareProposal() {
        node.actionClock().readClocks();
        return prepareTask();
    }

    public void requestRun() {
        if (!tasks.isEmpty()) {
            job.requestRun();
        }
    }

    public void closeQueue() {
        closed = true;
        requestRun();
    }

    public int getLength() {
        return tasks.size();
    }

    public boolean isClosed() {
        return closed;
    }

    private void listCalls(CallPrefetcher prefetcher) {
        CallTable calls = proposer.getAppliedState().getCalls();
        Iterator<Task> iterator = tasks.iterator();
        while (iterator.hasNext() && prefetcher.hasCapacity()) {
            prefetcher.addCall(calls, iterator.next().getCallNumber());
        }
    }

    private void runTasks() {
        while (!tasks.isEmpty()) {
            if (prepareTask()) {
                tasks.remove().run();
            } else if (closed || !node.isServing()) {
                tasks.remove().onNotServed();
            } else {
                return;
            }
        }
    }

    private boolean prepareTask() {
        if (closed || !proposer.canPropose()) {
            proposer.requestResumeCallback();
            return false;
        }
        proposer.updateClock();
        return true;
    }

    private boolean isFull() {
        return tasks.size() >= node.settings().limits().queuedTaskCount();
    }
}
