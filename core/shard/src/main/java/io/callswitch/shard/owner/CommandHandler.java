package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Calls;
import io.callswitch.calls.Commands;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.fallback.Fallbacks;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.shard.owner.budget.Quotas;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.join.JoinCoordinator;
import io.callswitch.shard.owner.join.JoinParticipant;
import io.callswitch.shard.owner.proposal.Outcomes;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.signal.ReleaseWaits;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.ShardRequest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates each new command against the proposed state, and turns it into one entry. */
final class CommandHandler {
    private final SwitchContext node;
    private final Proposer proposer;
    private final Outcomes outcomes;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final CallTimers timers;
    private final Quotas quotas;
    private final JoinCoordinator coordinator;
    private final AddressResolver addresses;

    CommandHandler(
            SwitchContext node,
            Proposer proposer,
            Outcomes outcomes,
            CallLocks locks,
            Quotas quotas,
            JoinCoordinator coordinator,
            ReleaseWaits releaseWaits,
            CallTimers timers) {
        this.timers = timers;
        this.node = node;
        this.proposer = proposer;
        this.outcomes = outcomes;
        this.locks = locks;
        this.releaseWaits = releaseWaits;
        this.quotas = quotas;
        this.coordinator = coordinator;
        this.addresses = new AddressResolver(proposer);
    }

    void handleCreation(RequestTask task) {
        if (outcomes.handleKnownCreation(task)) {
            return;
        }
        Problem rejection =
                checkTrunkNames(task.getRequest().getTenant(), task.getRequest().getCommand());
        if (rejection != null) {
            // A newer owner may have run an earlier attempt.
            proposer.sendLinearizableFailure(task, rejection);
            return;
        }
        Problem refusal = quotas.checkCreation(task.getRequest());
        if (refusal != null) {
            task.onRefused(refusal);
            return;
        }
        try {
            outcomes.proposeCreation(
                    task,
                    CallEngine.createCall(
                            task.getRequest().getTenant(), addDefaultFallback(task.getRequest()), proposer));
        } catch (ProblemException exception) {
            // The rejection depends on the command alone, so a retry gets it again.
            task.sendFailure(exception.getProblem());
        }
    }

    /** The request keeps its fingerprint, so a retry gets its first outcome after the default has changed. */
    private Command addDefaultFallback(ShardRequest request) {
        Command command = request.getCommand();
        TenantRecord tenant = command.getType() != Command.Type.INCOMING || command.hasFallback()
                ? null
                : node.cluster().getTenants().get(request.getTenant());
        if (tenant == null || !tenant.hasFallback() || !proposer.canWriteFormat4()) {
            return command;
        }
        Command completed =
                command.toBuilder().setFallback(tenant.getFallback()).build();
        // The call must neither be refused for a trunk that its tenant has lost since, nor use it.
        return checkTrunkNames(request.getTenant(), completed) == null ? completed : command;
    }

    void handleCommand(RequestTask task) {
        Command command = task.getRequest().getCommand();
        if (command.getFollowSuccessors() && !addresses.resolveAddress(task)) {
            return;
        }
        WireCall call = proposer.resolveTarget(task.getRequest());
        if (call == null) {
            proposer.reportMissingCall(task);
            return;
        }
        if (outcomes.handleKnownCommand(task, call)
                || coordinator.waitIfRunning(task)
                || rejectOtherAgent(task, call)
                || locks.waitIfLocked(call, task)
                || releaseWaits.waitBeforeCommand(call, call, task, task)
                || timers.fireBeforeCommand(call, task)) {
            return;
        }
        boolean closesCall = Commands.isJoin(command) || Commands.isSplit(command);
        Problem refusal =
                command.getType() == Command.Type.HANGUP ? null : quotas.checkCommand(task.getRequest(), closesCall);
        // The split of a call with one leg adds no call.
        if (refusal == null && Commands.isSplit(command) && call.getLegs().size() > 1) {
            refusal = task.getSplitRefusal();
        }
        if (refusal != null) {
            task.onRefused(refusal);
            return;
        }
        try {
            if (!command.getFollowedLegId().isEmpty() && call.getStatus() != CallState.Status.ENDED) {
                Calls.requireLeg(call, command.getFollowedLegId());
            }
            Problem rejection = checkTrunkNames(call.getTenant(), command);
            if (rejection != null && Failures.isRefusal(rejection)) {
                task.onRefused(rejection);
            } else if (rejection != null) {
                outcomes.proposeRejection(task, call, rejection);
            } else if (Commands.isJoin(command)) {
                startJoin(task, call, command);
            } else {
                outcomes.proposeSuccess(
                        task, call, /* joinStep= */ null, CallEngine.executeCommand(call, command, proposer));
            }
        } catch (ProblemException exception) {
            outcomes.proposeRejection(task, call, exception.getProblem());
        }
    }

    /**
     * Runs after the search for an outcome, so that a retry gets its result although the agent has left. The rejection is not
     * stored, so a ticket leaves nothing in another agent's call.
     */
    private boolean rejectOtherAgent(RequestTask task, WireCall call) {
        Problem rejection = Commands.checkSenderAgent(task.getRequest().getCommand(), call);
        if (rejection != null) {
            proposer.sendLinearizableFailure(task, rejection);
        }
        return rejection != null;
    }

    private @Nullable Problem checkTrunkNames(String tenant, Command command) {
        Problem rejection = node.trunks().checkTrunkName(tenant, command.getTrunk());
        if (rejection != null || !command.hasFallback()) {
            return rejection;
        }
        return Fallbacks.listCommands(command.getFallback()).stream()
                .map(fallbackCommand -> checkTrunkNames(tenant, fallbackCommand))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private void startJoin(RequestTask task, WireCall addressed, Command command) {
        Calls.requireActive(addressed);
        String otherId = command.getOtherCallId();
        boolean wellFormed = CallIds.isCallId(otherId) || CallIds.isConferenceId(otherId);
        if (!wellFormed || CallIds.parseShard(otherId) >= node.cluster().getShardCount()) {
            outcomes.proposeRejection(task, addressed, Failures.createNotFound(otherId));
            return;
        }
        if (!proposer.getAppliedState().isLocal(otherId)) {
            coordinator.startJoin(task, addressed.getTenant());
            return;
        }
        WireCall other = proposer.resolveCall(addressed.getTenant(), otherId);
        if (other == null) {
            outcomes.proposeRejection(
                    task, addressed, JoinParticipant.describeMissingSource(proposer, addressed.getTenant(), otherId));
        } else if (!locks.waitIfLocked(other, task) && !releaseWaits.waitBeforeCommand(addressed, other, task, task)) {
            outcomes.proposeSuccess(
                    task,
                    addressed,
                    /* joinStep= */ null,
                    CallEngine.joinCalls(addressed, other, /* otherEventIndex= */ 0, command, proposer));
        }
    }
}
