package io.callswitch.shard.owner;

import io.callswitch.calls.EndTime;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.trunk.TrunkEndpoint;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Delays a task that would release a leg, or change its bill, while an earlier signal may still be in transit, as after an
 * outage. If the trunk is unreachable or does not deliver in time, the task runs and the bill is an estimate.
 */
final class ReleaseWaits {
    /** How long a wait outlasts its tasks, so that a retried request does not restart the timeout. */
    private static final long IDLE_TIMEOUT_MICROS = 1_000_000;

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final Map<String, Wait> waitsByCallId = new LinkedHashMap<>();
    private int waitingTaskCount;
    private Consumer<String> reportListener = _ -> {};

    ReleaseWaits(SwitchContext node, Proposer proposer, TaskQueue tasks) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
    }

    /** Returns false if {@code command} may run on {@code call}. Otherwise {@code task} is queued, in order, or refused. */
    boolean waitBeforeCommand(WireCall call, Command command, Task task) {
        Wait wait = waitsByCallId.isEmpty() ? null : waitsByCallId.get(call.getCallId());
        if (wait != null && !wait.tasks.isEmpty()) {
            queueTask(wait, task);
            return true;
        }
        return switch (command.getType()) {
            case ANSWER, HOLD, UNHOLD, HANGUP, BLIND_TRANSFER, ATTENDED_TRANSFER, LEAVE_CONFERENCE ->
                waitForSignals(call, EndTime.listUnconfirmedLegs(call, proposer), task);
            default -> false;
        };
    }

    /** Returns false if no signal of {@code unconfirmedLegs} can be expected. Otherwise {@code task} is queued or refused. */
    boolean waitForSignals(WireCall call, List<WireLeg> unconfirmedLegs, Task task) {
        if (unconfirmedLegs.isEmpty()
                || unconfirmedLegs.stream().noneMatch(leg -> node.trunks().isReachable(leg.getTrunk()))) {
            return false;
        }
        Wait wait = waitsByCallId.computeIfAbsent(call.getCallId(), _ -> new Wait());
        wait.idleMicros = 0;
        if (wait.waitedMicros >= TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS) {
            return false;
        }
        if (!wait.requestedInTick) {
            wait.requestedInTick = true;
            requestReports(call);
        }
        queueTask(wait, task);
        return true;
    }

    /** Asks about the legs of {@code call} alone, because a signal of any other call can hold a trunk's progress back. */
    void requestReports(WireCall call) {
        Map<String, ProgressRequest.Builder> requestsByTrunk = new LinkedHashMap<>();
        for (WireLeg leg : call.getLegs()) {
            requestsByTrunk
                    .computeIfAbsent(leg.getTrunk(), _ -> ProgressRequest.newBuilder())
                    .addLegIds(leg.getLegId());
        }
        requestsByTrunk.remove(Trunks.MANUAL);
        String callId = call.getCallId();
        int shard = proposer.getAppliedState().getShard();
        requestsByTrunk.forEach((trunk, request) -> node.runEffect(() ->
                node.trunks().requestProgress(trunk, request.setShard(shard).setCallId(callId))));
    }

    /** {@code listener} receives the call id of each report that {@link #requestReports} caused. */
    void setReportListener(Consumer<String> listener) {
        reportListener = listener;
    }

    /** Runs the call's tasks again, after a report on its legs. */
    void resumeCall(String callId) {
        reportListener.accept(callId);
        Wait wait = waitsByCallId.get(callId);
        if (wait != null) {
            resumeTasks(wait);
        }
    }

    /** Runs once a tick. */
    void checkTimeouts() {
        for (Wait wait : waitsByCallId.values()) {
            wait.waitedMicros += wait.tasks.isEmpty() ? 0 : node.settings().tickMicros();
            wait.idleMicros += node.settings().tickMicros();
            wait.requestedInTick = false;
            resumeTasks(wait);
        }
        waitsByCallId.values().removeIf(wait -> wait.idleMicros > IDLE_TIMEOUT_MICROS);
    }

    /** Returns every waiter to the task queue, which redirects them once the node stops serving. */
    void resumeAllWaiters() {
        waitsByCallId.values().forEach(this::resumeTasks);
    }

    private void queueTask(Wait wait, Task task) {
        if (waitingTaskCount >= node.settings().limits().queuedTaskCount()) {
            node.incrementCounter(Name.QUEUE_OVERFLOWS);
            task.onRefused(new Problem(
                    ErrorCode.OVERLOADED,
                    "The call's shard has " + waitingTaskCount + " requests that wait for a trunk."));
        } else {
            node.incrementCounter(Name.RELEASE_WAITS);
            waitingTaskCount++;
            wait.tasks.add(task);
        }
    }

    private void resumeTasks(Wait wait) {
        waitingTaskCount -= wait.tasks.size();
        tasks.resumeTasksFirst(wait.tasks);
        wait.tasks.clear();
    }

    private static final class Wait {
        final List<Task> tasks = new ArrayList<>(1);
        long waitedMicros;
        long idleMicros;
        boolean requestedInTick;
    }
}
