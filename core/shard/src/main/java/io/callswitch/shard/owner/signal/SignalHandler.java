package io.callswitch.shard.owner.signal;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.signal.SignalOrder;
import io.callswitch.calls.signal.SignalResult;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.Quotas;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies each signal once, in its leg's order and in the leg's current call. */
public final class SignalHandler {
    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final Quotas quotas;

    /** Signals that overtook an earlier one, which is usually being forwarded from the leg's previous call. */
    private final Map<String, List<HeldSignal>> heldSignalsByLeg = new LinkedHashMap<>();

    private int heldSignalCount;

    public SignalHandler(
            SwitchContext node,
            Proposer proposer,
            TaskQueue tasks,
            CallLocks locks,
            Quotas quotas,
            ReleaseWaits releaseWaits) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.releaseWaits = releaseWaits;
        this.quotas = quotas;
    }

    public void handleSignal(RequestTask task) {
        WireCall call = proposer.resolveTarget(task.getRequest());
        Signal received = task.getRequest().getSignal();
        Signal signal = call == null ? received : SignalOrder.resolveVersion(call, received);
        if (call != null
                && received.getCallSequence() > call.getSequence()
                && received.getCallId().equals(call.getCallId())) {
            String detail = "The signal has sequence " + received.getCallSequence() + ", but the latest event of call "
                    + call.getCallId() + " has sequence " + call.getSequence() + ".";
            proposer.sendLinearizableFailure(task, new Problem(ErrorCode.INVALID_STATE, detail));
            return;
        }
        String formerLegCallId = call == null ? null : locateFormerConferenceLeg(task.getRequest(), call);
        if (formerLegCallId != null) {
            node.incrementCounter(Name.FORWARDED_SIGNALS);
            forwardSignal(task, signal, formerLegCallId);
            return;
        }
        String nextCallId = null;
        if (call != null) {
            nextCallId = applySignal(task, signal, call);
            if (nextCallId == null) {
                return;
            }
        }
        if (call != null
                || proposer.isForgotten(
                        task.getRequest().getTenant(), task.getRequest().getTargetId())) {
            String newestCallId = locateMovedLeg(task.getRequest());
            nextCallId = newestCallId != null ? newestCallId : nextCallId;
        }
        if (nextCallId == null) {
            proposer.reportMissingCall(task);
        } else {
            node.incrementCounter(Name.FORWARDED_SIGNALS);
            forwardSignal(task, signal, nextCallId);
        }
    }

    /** Refuses the signals whose predecessor has not arrived. */
    public void checkTimeouts(long nowMicros) {
        heldSignalsByLeg
                .values()
                .removeIf(held -> removeSignals(
                        held,
                        signal -> signal.deadlineMicros() <= nowMicros,
                        signal -> signal.task().onRefused(signal.refusal())));
    }

    /** Returns every held signal to the task queue, which redirects them once the node stops serving. */
    public void resumeAllSignals() {
        List.copyOf(heldSignalsByLeg.keySet()).forEach(legId -> resumeSignals(legId, Long.MAX_VALUE));
    }

    /**
     * Returns a call that knows the signal's leg, if {@code request} names a conference whose {@code newestCall} lacks it. That call has no record of the legs that left or hung up before it began.
     */
    private @Nullable String locateFormerConferenceLeg(ShardRequest request, WireCall newestCall) {
        String legId = request.getSignal().getLegId();
        if (!request.addressesConference() || newestCall.findLeg(legId) != null) {
            return null;
        }
        String movedCallId = locateMovedLeg(request);
        if (movedCallId != null || !proposer.getAppliedState().isLocal(legId)) {
            return movedCallId;
        }
        WireCall creatingCall = proposer.findCall(CallIds.parseCallNumber(legId));
        return creatingCall != null && creatingCall.getConferenceId().equals(request.getTargetId())
                ? creatingCall.getCallId()
                : null;
    }

    /** Returns the newest known call of the signal's leg, unless this shard can tell that the leg is another tenant's. */
    private @Nullable String locateMovedLeg(ShardRequest request) {
        String legId = request.getSignal().getLegId();
        String callId = proposer.getAppliedState().getLegLocations().findCallId(legId);
        return callId == null || isOfAnotherTenant(request, callId) || isOfAnotherTenant(request, legId)
                ? null
                : callId;
    }

    private boolean isOfAnotherTenant(ShardRequest request, String id) {
        return proposer.getAppliedState().isLocal(id) && proposer.isOfAnotherTenant(request.getTenant(), id);
    }

    /** Follows the leg from its newest applied call through the joins and splits that are in flight. */
    private void forwardSignal(RequestTask task, Signal signal, String firstCallId) {
        String callId = firstCallId;
        while (callId != null) {
            if (!proposer.getAppliedState().isLocal(callId)) {
                task.sendReply(
                        new Reply.Forward(callId, signal.getCallSequence() == 0 ? 0 : signal.getAppliedVersion()));
                return;
            }
            WireCall call = proposer.resolveCall(task.getRequest().getTenant(), callId);
            if (call == null) {
                proposer.reportMissingCall(task);
                return;
            }
            callId = applySignal(task, signal, call);
        }
    }

    /** Handles the signal in {@code call} and returns null, or returns the id of the call that its leg moved to. */
    private @Nullable String applySignal(RequestTask task, Signal signal, WireCall call) {
        if (locks.waitIfLocked(call, task)) {
            return null;
        }
        SignalResult result = isOfAnotherTrunk(task.getRequest(), call)
                ? new SignalResult.UnknownLeg()
                : CallEngine.applySignal(call, signal, proposer);
        switch (result) {
            case SignalResult.Forward(String callId) -> {
                return callId;
            }
            case SignalResult.Applied(Transition transition) -> {
                if (releaseWaits.waitForSignals(call, transition.unconfirmedLegs(), task.getRequest(), task)) {
                    recordNextSignal(call, signal);
                } else {
                    proposeSignal(task, call, transition);
                }
            }
            case SignalResult.Skipped(Transition transition) -> proposeSignal(task, call, transition);
            case SignalResult.Adopted adopted -> proposeAdoption(task, adopted);
            // A deposed owner may not know that the sender has been assigned the leg.
            case SignalResult.Fenced(long epoch) ->
                proposer.sendLinearizableReply(task, /* retainedBytes= */ 0, () -> new Reply.Fenced(epoch));
            case SignalResult.Duplicate() -> {
                node.incrementCounter(Name.REPEATED_SIGNALS);
                confirmSignal(task);
            }
            case SignalResult.Discarded(boolean precedesRelease) -> discardSignal(task, precedesRelease);
            case SignalResult.Early(long expectedSequence) -> {
                String detail = "Leg " + signal.getLegId() + " needs signal_sequence " + expectedSequence + " before "
                        + signal.getSignalSequence() + ".";
                holdSignal(task, new Problem(ErrorCode.UNAVAILABLE, detail));
                if (isHangup(task)) {
                    resumeSignals(signal.getLegId(), expectedSequence);
                }
            }

            case SignalResult.UnknownLeg() -> {
                String detail = "Leg " + signal.getLegId() + " was never in call " + call.getCallId() + ".";
                proposer.sendLinearizableFailure(task, new Problem(ErrorCode.INVALID_STATE, detail));
            }
        }
        return null;
    }

    private void proposeAdoption(RequestTask task, SignalResult.Adopted adopted) {
        Signal signal = task.getRequest().getSignal();
        proposer.proposeTransition(adopted.transition());
        confirmSignal(task);
        SignalAck fence = SignalAck.newBuilder()
                .setLegId(signal.getLegId())
                .setEpoch(adopted.previousEpoch())
                .setFencedByEpoch(signal.getEpoch())
                .build();
        proposer.runAfterProposals(applied -> {
            if (applied) {
                node.trunks().getStatistics().recordAdoption(adopted.previous().trunk());
                node.trunks().sendFence(adopted.previous(), fence);
            }
        });
    }

    /** A posted signal that races with the release succeeds like any other that does not apply to its leg's state. */
    private void discardSignal(RequestTask task, boolean precedesRelease) {
        if (!precedesRelease && task.getRequest().getTrunk().isEmpty()) {
            confirmSignal(task);
            return;
        }
        Signal signal = task.getRequest().getSignal();
        String detail = "Leg " + signal.getLegId() + " was released before signal_sequence "
                + signal.getSignalSequence() + " arrived, so that signal is not saved.";
        proposer.sendAfterProposals(task, new Reply.Failed(new Problem(ErrorCode.INVALID_STATE, detail)));
    }

    private void proposeSignal(RequestTask task, WireCall call, Transition transition) {
        Signal signal = task.getRequest().getSignal();
        // A hangup passes the quota, and so do the signals that must precede it or a timeout.
        Problem refusal = isHangup(task) ? null : quotas.checkBacklog();
        if (refusal != null && !precedesRelease(call, signal)) {
            recordNextSignal(call, signal);
            holdSignal(task, refusal);
            return;
        }
        boolean followsRelease =
                !isHangup(task) && transition.changes().getFirst().call().findLeg(signal.getLegId()) == null;
        proposer.proposeTransition(transition);
        if (followsRelease) {
            discardSignal(task, /* precedesRelease= */ false);
        } else {
            confirmSignal(task);
        }
        resumeSignals(signal.getLegId(), signal.getSignalSequence() + 1);
    }

    private boolean precedesRelease(WireCall call, Signal signal) {
        return hasHeldHangup(signal.getLegId())
                || releaseWaits.hasWaitingHangup(call)
                || call.getNextDeadlineMicros() <= proposer.getNowMicros();
    }

    private void recordNextSignal(WireCall call, Signal signal) {
        WireLeg leg = Objects.requireNonNull(call.findLeg(signal.getLegId()));
        proposer.getWatermarks()
                .recordNextSignal(
                        leg,
                        CallEngine.resolveSignalMicros(leg, signal, proposer),
                        signal.getType() == Signal.Type.HANGUP);
    }

    private void confirmSignal(RequestTask task) {
        proposer.sendAfterProposals(task, Reply.SIGNAL_SAVED);
    }

    private void holdSignal(RequestTask task, Problem refusal) {
        if (heldSignalCount >= node.settings().limits().queuedTaskCount()) {
            node.incrementCounter(Name.QUEUE_OVERFLOWS);
            task.onRefused(refusal);
            return;
        }
        node.incrementCounter(Name.HELD_SIGNALS);
        heldSignalCount++;
        // The refusal precedes the origin's resend.
        long deadlineMicros = node.getMonotonicMicros() + node.settings().resendMicros() / 2;
        heldSignalsByLeg
                .computeIfAbsent(task.getRequest().getSignal().getLegId(), _ -> new ArrayList<>())
                .add(new HeldSignal(task, refusal, deadlineMicros));
    }

    private void resumeSignals(String legId, long maxSequence) {
        List<HeldSignal> held = heldSignalCount == 0 ? null : heldSignalsByLeg.get(legId);
        if (held != null
                && removeSignals(
                        held,
                        signal -> signal.task().getRequest().getSignal().getSignalSequence() <= maxSequence,
                        signal -> tasks.resumeTask(signal.task()))) {
            heldSignalsByLeg.remove(legId);
        }
    }

    /** Passes the matching signals to {@code action}, removes them, and returns whether {@code held} is now empty. */
    private boolean removeSignals(List<HeldSignal> held, Predicate<HeldSignal> condition, Consumer<HeldSignal> action) {
        List<HeldSignal> removed = held.stream().filter(condition).toList();
        held.removeIf(condition);
        heldSignalCount -= removed.size();
        removed.forEach(action);
        return held.isEmpty();
    }

    private boolean hasHeldHangup(String legId) {
        return heldSignalsByLeg.getOrDefault(legId, List.of()).stream().anyMatch(signal -> isHangup(signal.task()));
    }

    /** A leg that has left {@code call} has no trunk there, so the call's tenant decides. */
    private boolean isOfAnotherTrunk(ShardRequest request, WireCall call) {
        if (request.getTrunk().isEmpty()) {
            return false;
        }
        WireLeg leg = call.findLeg(request.getSignal().getLegId());
        return leg != null
                ? !leg.hasTrunk(request.getTrunk())
                : node.cluster().hasCurrentSettings()
                        && !call.isVisibleTo(Trunks.getTenant(
                                request.getTrunk(), node.cluster().getTenantsByTrunk()));
    }

    private static boolean isHangup(RequestTask task) {
        return task.getRequest().getSignal().getType() == Signal.Type.HANGUP;
    }

    private record HeldSignal(RequestTask task, Problem refusal, long deadlineMicros) {}
}
