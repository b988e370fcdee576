package io.callswitch.shard.owner.signal;

import io.callswitch.calls.Calls;
import io.callswitch.calls.Commands;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.Task;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.trunk.TrunkEndpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Delays a task that would release a leg, or change its bill, while an earlier signal may still be in transit, as after an
 * outage. If the trunk is unreachable or does not deliver in time, the task runs and the bill is an estimate.
 */
public final class ReleaseWaits {
    /** How long a wait outlasts its tasks, so that a retried request does not restart the timeout. */
    private static final long IDLE_TIMEOUT_MICROS = 1_000_000;

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final Map<String, Wait> waitsByCallId = new LinkedHashMap<>();
    private int waitingTaskCount;
    private Consumer<String> reportListener = _ -> {};

    public ReleaseWaits(SwitchContext node, Proposer proposer, TaskQueue tasks) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
    }

    /** Returns whether an earlier signal or timeout would change the bill, stay, recording or gather that {@code command} reports. */
    public static boolean dependsOnEarlierSignals(Command command) {
        return switch (command.getType()) {
            case ANSWER,
                    HOLD,
                    UNHOLD,
                    HANGUP,
                    BLIND_TRANSFER,
                    ATTENDED_TRANSFER,
                    LEAVE_CONFERENCE,
                    PARK,
                    UPDATE_LEG,
                    ENQUEUE,
                    DEQUEUE,
                    STOP_RECORDING,
                    STOP_GATHER -> true;
            default -> false;
        };
    }

    /**
     * Returns false if the command of {@code request} may run on {@code call}. Otherwise {@code task} is queued, in order, or refused.
     *
     * @param addressed the call whose later commands wait behind {@code task}, which is {@code call} or the first source of its join
     */
    public boolean waitBeforeCommand(WireCall addressed, WireCall call, RequestTask request, Task task) {
        long firstRunMicros = request.assignFirstRun(proposer.getNowMicros());
        Wait wait = waitsByCallId.isEmpty() ? null : waitsByCallId.get(addressed.getCallId());
        if (wait != null && !wait.tasks.isEmpty()) {
            queueTask(wait, task);
            return true;
        }
        Command command = request.getRequest().getCommand();
        if (command.getType() == Command.Type.SEND_DTMF) {
            return waitForSentDigits(call, command, request);
        }
        if (!dependsOnEarlierSignals(command)) {
            return false;
        }
        List<WireLeg> legs =
                Calls.filterLegs(call.getLegs(), leg -> mustWait(call, leg, command.getType(), firstRunMicros));
        if (wait != null && wait.requestedAtMicros < firstRunMicros) {
            // The last report cannot cover this command.
            wait.requestedInTick = false;
        }
        if (wait != null
                && legs.isEmpty()
                && (!Commands.isJoin(command) || !call.getCallId().equals(addressed.getCallId()))) {
            // The trunk has answered, so the next task gets a whole timeout. A join has yet to check its other source.
            wait.waitedMicros = 0;
            wait.signalStartMicrosByLegId.clear();
        }
        return waitForSignals(addressed, legs, request.getRequest(), task);
    }

    /** Returns whether a command of {@code type} that first ran at {@code firstRunMicros} must wait for the signals of {@code leg}. */
    private boolean mustWait(WireCall call, WireLeg leg, Command.Type type, long firstRunMicros) {
        if (leg.hasTrunk(Trunks.MANUAL)) {
            // An overdue timer must fire first. A retried hangup would be rejected after a release, whose bill would be
            // too long.
            return proposer.mayLackSignals(leg, Math.min(firstRunMicros, call.getNextDeadlineMicros()))
                    || proposer.mayLackSignals(leg, firstRunMicros)
                    || (mayReleaseLegs(type) && proposer.getManualRetries().isInRetryPeriod(leg));
        }
        // The other commands discard no answer and no digit of a gather, so they need no round trip to a healthy trunk.
        boolean exact = type == Command.Type.HANGUP || type == Command.Type.STOP_GATHER;
        return !new EndTime(proposer.getNowMicros(), /* estimated= */ false).isConfirmed(leg, proposer)
                || proposer.mayLackSignals(leg, firstRunMicros - (exact ? 0 : EndTime.MAX_UNCONFIRMED_MICROS));
    }

    private static boolean mayReleaseLegs(Command.Type type) {
        return switch (type) {
            case HANGUP, BLIND_TRANSFER, ATTENDED_TRANSFER, LEAVE_CONFERENCE, PARK, UPDATE_LEG -> true;
            default -> false;
        };
    }

    /** Returns false if no signal of {@code unconfirmedLegs} can be expected. Otherwise {@code task} is queued or refused. */
    boolean waitForSignals(WireCall call, List<WireLeg> unconfirmedLegs, ShardRequest request, Task task) {
        // A returning trunk's signal can arrive through another node before this node has a message from that trunk.
        if (unconfirmedLegs.isEmpty()
                || unconfirmedLegs.stream()
                        .noneMatch(leg -> proposer.isReachable(leg) || isFromInstanceOf(leg, request))) {
            return false;
        }
        Wait wait = waitsByCallId.computeIfAbsent(call.getCallId(), _ -> new Wait());
        wait.idleMicros = 0;
        long startMicros = request.hasSignal()
                ? wait.signalStartMicrosByLegId.computeIfAbsent(
                        request.getSignal().getLegId(), _ -> wait.waitedMicros)
                : 0;
        if (wait.waitedMicros - startMicros >= TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS) {
            return false;
        }
        wait.hasHangup |= request.hasSignal()
                ? request.getSignal().getType() == Signal.Type.HANGUP
                : request.getCommand().getType() == Command.Type.HANGUP;
        if (!wait.requestedInTick) {
            wait.requestedInTick = true;
            wait.requestedAtMicros = proposer.getNowMicros();
            requestReports(call, unconfirmedLegs);
        }
        queueTask(wait, task);
        return true;
    }

    private static boolean isFromInstanceOf(WireLeg leg, ShardRequest request) {
        return leg.hasTrunk(request.getTrunk())
                && (leg.getInstance().isPlaceholder()
                        || leg.getInstanceId() == request.getSignal().getInstanceId());
    }

    /** Returns whether a hangup waits for the signals of {@code call}, or did within {@link #IDLE_TIMEOUT_MICROS}. */
    boolean hasWaitingHangup(WireCall call) {
        Wait wait = waitsByCallId.get(call.getCallId());
        return wait != null && wait.hasHangup;
    }

    /** Returns false if {@code command} displaces no undelivered digit from its leg. Otherwise {@code task} is queued or refused. */
    private boolean waitForSentDigits(WireCall call, Command command, RequestTask task) {
        WireLeg leg = call.findLeg(command.getLegId());
        long droppedCount = leg == null ? 0 : Digits.countDroppedDigits(leg, command.getDigits());
        if (leg == null || droppedCount == 0) {
            return false;
        }
        if (proposer.getWatermarks().hasDeliveredDigits(leg, droppedCount)) {
            // No task waits, and the next digits get a timeout and a request of their own.
            waitsByCallId.remove(call.getCallId());
            return false;
        }
        if (!waitForSignals(call, List.of(leg), task.getRequest(), task)) {
            requestReports(call, List.of());
            task.onRefused(new Problem(
                    ErrorCode.UNAVAILABLE,
                    "Trunk " + leg.getTrunk() + " has not received the earlier digits of leg " + leg.getLegId() + "."));
        }
        return true;
    }

    /**
     * Asks about the legs of {@code call} and {@code furtherLegs} alone, because a signal of any other call can hold a trunk's
     * progress back.
     */
    public void requestReports(WireCall call, List<WireLeg> furtherLegs) {
        Map<String, InstanceKey> instancesByLegId = new LinkedHashMap<>();
        Stream.concat(call.getLegs().stream(), furtherLegs.stream())
                .filter(leg -> !leg.hasTrunk(Trunks.MANUAL))
                .forEach(leg -> instancesByLegId.put(leg.getLegId(), leg.getInstance()));
        Map<InstanceKey, ProgressRequest.Builder> requestsByInstance = new LinkedHashMap<>();
        instancesByLegId.forEach((legId, instance) -> requestsByInstance
                .computeIfAbsent(instance, _ -> ProgressRequest.newBuilder())
                .addLegIds(legId));
        String callId = call.getCallId();
        int shard = proposer.getAppliedState().getShard();
        requestsByInstance.forEach((instance, request) ->
                node.trunks().requestProgress(instance, request.setShard(shard).setCallId(callId)));
    }

    /** {@code listener} receives the call id of each report that {@link #requestReports} caused. */
    public void setReportListener(Consumer<String> listener) {
        reportListener = listener;
    }

    /** Runs the call's tasks again, after a report on its legs. */
    public void resumeCall(String callId) {
        reportListener.accept(callId);
        Wait wait = waitsByCallId.get(callId);
        if (wait != null) {
            resumeTasks(wait);
        }
    }

    /** Runs once a tick. */
    public void checkTimeouts() {
        for (Wait wait : waitsByCallId.values()) {
            wait.waitedMicros += wait.tasks.isEmpty() ? 0 : node.settings().tickMicros();
            wait.idleMicros += node.settings().tickMicros();
            wait.requestedInTick = false;
            resumeTasks(wait);
        }
        waitsByCallId.values().removeIf(wait -> wait.idleMicros > IDLE_TIMEOUT_MICROS);
    }

    /** Returns every waiter to the task queue, which redirects them once the node stops serving. */
    public void resumeAllWaiters() {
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
        /** The {@code waitedMicros} at each leg's first signal. Its trunk may just have returned, so it gets a whole timeout. */
        final Map<String, Long> signalStartMicrosByLegId = new HashMap<>(0);

        long waitedMicros;
        long idleMicros;
        long requestedAtMicros;
        boolean requestedInTick;
        boolean hasHangup;
    }
}
