package io.callswitch.shard.owner.proposal;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.encoding.CommandCodec;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.Quotas;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.AddressOutcomes;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.Conference;
import io.callswitch.shard.state.CreationTable;
import io.callswitch.shard.state.ExpiringOutcomes;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.NewOutcome;
import io.callswitch.shard.state.Outcome;
import io.callswitch.shard.state.ShardState;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** Checks request ids against the stored and proposed outcomes, and proposes each new outcome with its events. */
public final class Outcomes {

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final Quotas quotas;
    private final ShardState state;

    public Outcomes(SwitchContext node, Proposer proposer, TaskQueue tasks, Quotas quotas) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.quotas = quotas;
        this.state = proposer.getAppliedState();
    }

    /** Returns false if the creation's request id is new. Otherwise {@code task} is answered or deferred. */
    public boolean handleKnownCreation(RequestTask task) {
        ShardRequest request = task.getRequest();
        if (proposer.getProposals().mayHaveOutcome(NewOutcome.CREATION_SCOPE, request.getKey())) {
            deferTask(task);
            return true;
        }
        long idTimeMicros = RequestIds.parseTimeMicros(request.getCommand().getRequestId());
        CreationTable.Creation creation = state.findCreation(request.getKey(), idTimeMicros);
        if (creation != null) {
            sendStoredReply(task, creation.fingerprint(), createCreationReply(creation.callNumber()));
            return true;
        }
        if (idTimeMicros > state.getClock().getMaxIdTimeMicros(proposer.getNowMicros())) {
            reportFailure(
                    task,
                    ErrorCode.INVALID_REQUEST,
                    "request_id is a UUIDv7 whose time, " + Instant.ofEpochMilli(idTimeMicros / 1000)
                            + ", is further in the future than the lifetime of a creation's id.");
            return true;
        }
        if (idTimeMicros != RequestIds.NO_TIME && idTimeMicros <= proposer.getCreationCutoffMicros()) {
            reportExpiry(task, "request_id is a UUIDv7 whose time is too long ago for its outcome to be stored.");
            return true;
        }
        if (state.mayLackCreation(idTimeMicros)) {
            reportExpiry(task, "request_id is a UUIDv7 from before a recovery, which may have lost its outcome.");
            return true;
        }
        return false;
    }

    /** Returns whether a creation with the id of {@code request} is stored or proposed. */
    public boolean hasCreation(ShardRequest request) {
        long idTimeMicros = RequestIds.parseTimeMicros(request.getCommand().getRequestId());
        return proposer.getProposals().mayHaveOutcome(NewOutcome.CREATION_SCOPE, request.getKey())
                || state.findCreation(request.getKey(), idTimeMicros) != null;
    }

    /**
     * Returns false if the command's request id is new. Otherwise {@code task} is answered or deferred.
     *
     * @param call the proposed state of the call that the addressed id resolves to
     */
    public boolean handleKnownCommand(RequestTask task, WireCall call) {
        ShardRequest request = task.getRequest();
        long key = request.getKey();
        long callNumber = call.getNumber();
        boolean addressesConference = request.addressesConference();
        Conference conference = addressesConference ? state.getCalls().findConference(request.getTargetNumber()) : null;
        CallRecord applied = state.getCalls().findCall(conference == null ? callNumber : conference.getCallNumber());
        // While a conference's join or split is in flight, the original may be in flight on any of its calls.
        if (applied == null
                || (applied.getNumber() == callNumber
                        ? proposer.getProposals().mayHaveOutcome(callNumber, key)
                        : proposer.getProposals().hasOutcomeInAnyScope(key))) {
            deferTask(task);
            return true;
        }
        if (request.getCommand().getFollowSuccessors()) {
            return handleKnownFollowingCommand(task, applied, call);
        }
        Outcome outcome = (conference == null ? applied.getOutcomes() : conference.getOutcomes()).findOutcome(key);
        if (outcome == null) {
            outcome = state.getInheritedOutcomes()
                    .findOutcome(applied, key, request.getFingerprint(), addressesConference);
            if (outcome == null && applied.hasAncestorIds() && handleAncestorCommand(task, applied, call)) {
                return true;
            }
            if (outcome == null && handleLostOutcomes(task, call)) {
                return true;
            }
            if (outcome == null && applied.mayHaveDropped(request, addressesConference, proposer.getClockMicros())) {
                reportExpiry(
                        task,
                        "request_id may have run in a source of " + call.getCallId()
                                + ", which no longer has that outcome. Retry with the id that the command first addressed.");
                return true;
            }
            if (outcome == null && conference != null) {
                return handleExpiredCommand(task, conference.getScope(), call);
            }
            if (outcome == null) {
                return false;
            }
            node.incrementCounter(Name.INHERITED_OUTCOMES);
        }
        sendStoredReply(task, outcome.fingerprint(), outcome.toReply(request.getTargetId()));
        return true;
    }

    /** The scope of the command's address has every outcome that matters, so the inherited ones do not. */
    private boolean handleKnownFollowingCommand(RequestTask task, CallRecord call, WireCall proposed) {
        ShardRequest request = task.getRequest();
        ExpiringOutcomes scope = call.findAddressScope(AddressOutcomes.computeKey(request.getCommand()));
        Outcome outcome = scope == null ? null : scope.getLog().findOutcome(request.getKey());
        if (outcome == null) {
            return handleLostOutcomes(task, proposed) || (scope != null && handleExpiredCommand(task, scope, proposed));
        }
        sendStoredReply(task, outcome.fingerprint(), outcome.toReply(request.getTargetId()));
        return true;
    }

    /** Returns false unless a recovery may have lost outcomes of {@code call}. Then {@code task} is answered. */
    private boolean handleLostOutcomes(RequestTask task, WireCall call) {
        if (!state.getGenerations().mayLackOutcomes(call.getNumber())) {
            return false;
        }
        reportExpiry(
                task,
                call.getCallId() + " was ended by a recovery, which may have lost the outcome of this request_id.");
        return true;
    }

    /** Returns false unless an ancestor of {@code call} may have run a command whose request id is no UUIDv7. Then {@code task} is answered. */
    private boolean handleAncestorCommand(RequestTask task, CallRecord call, WireCall proposed) {
        ShardRequest request = task.getRequest();
        if (RequestIds.parseTimeMicros(request.getCommand().getRequestId()) > 0) {
            return false;
        }
        String ancestorId =
                state.getInheritedOutcomes().findAncestorId(call, request.getKey(), request.getFingerprint());
        if (ancestorId != null) {
            node.incrementCounter(Name.INHERITED_OUTCOMES);
            task.sendReply(new Reply.Forward(ancestorId, /* appliedVersion= */ 0));
            return true;
        }
        if (isEffectiveHangup(request.getCommand(), proposed)
                || !state.getInheritedOutcomes()
                        .mayLackAncestorIds(call, request.addressesConference(), proposer.getClockMicros())) {
            return false;
        }
        reportExpiry(
                task,
                "request_id may have run in a source of " + request.getTargetId()
                        + ", which has too many recent ids to check. Retry with the id that the command first addressed, and give a new command a UUIDv7.");
        return true;
    }

    /** Returns false unless {@code scope} may have run the command, and no longer has its outcome. Then {@code task} is answered. */
    private boolean handleExpiredCommand(RequestTask task, ExpiringOutcomes scope, WireCall proposed) {
        ShardRequest request = task.getRequest();
        if (scope.mayHaveExpired(request, proposer.getClockMicros())) {
            reportExpiry(
                    task,
                    request.getTargetId()
                            + " no longer stores the outcome of this request_id, or of a UUIDv7 that is at least as new.");
            return true;
        }
        if (scope.omitsExpiredKeys()
                && RequestIds.parseTimeMicros(request.getCommand().getRequestId()) <= 0
                && !isEffectiveHangup(request.getCommand(), proposed)) {
            reportExpiry(
                    task,
                    request.getTargetId()
                            + " has run too many ids that are no UUIDv7 to check this request_id. Give a new command a UUIDv7.");
            return true;
        }
        return false;
    }

    /**
     * Such a hangup cannot have taken effect before, so it needs no check, and a call can always end. One for an absent leg may
     * have succeeded, so it must not be rejected.
     */
    private static boolean isEffectiveHangup(Command command, WireCall call) {
        return command.getType() == Command.Type.HANGUP
                && (command.getLegId().isEmpty() || call.findLeg(command.getLegId()) != null);
    }

    public void proposeCreation(RequestTask task, Transition transition) {
        long callNumber = transition.changes().getFirst().call().getNumber();
        NewOutcome outcome = createOutcome(NewOutcome.Kind.CREATION, task.getRequest(), callNumber, ByteString.EMPTY);
        proposer.proposeEntry(transition, outcome, null);
        proposer.sendAfterProposals(task, new Reply.Succeeded(transition.result()));
    }

    public void proposeSuccess(RequestTask task, WireCall call, @Nullable JoinStep joinStep, Transition transition) {
        ShardRequest request = task.getRequest();
        // The outcome of a following command moves to other calls, so it must name its own.
        String scopeId = request.getCommand().getFollowSuccessors() ? "" : request.getTargetId();
        ByteString result = CommandCodec.encodeResult(transition.result(), scopeId);
        proposer.proposeEntry(
                transition, createOutcome(NewOutcome.Kind.SUCCESS, request, call.getNumber(), result), joinStep);
        proposer.chargeEventBytes(call, transition, request.estimateSizeBytes());
        proposer.sendAfterProposals(task, new Reply.Succeeded(transition.result()));
    }

    /** Refuses {@code task} instead if a limit leaves no capacity to store the rejection. */
    public void proposeRejection(RequestTask task, WireCall call, Problem rejection) {
        Problem refusal = quotas.checkCommand(task.getRequest(), /* closesCall= */ false);
        if (refusal != null) {
            task.onRefused(refusal);
            return;
        }
        ByteString stored = Failures.encodeProblem(rejection);
        NewOutcome outcome = createOutcome(NewOutcome.Kind.REJECTION, task.getRequest(), call.getNumber(), stored);
        proposer.proposeEntry(Transition.EMPTY, outcome, null);
        // The stored detail may be truncated, and a retry must get the same reply.
        proposer.sendAfterProposals(task, new Reply.Failed(Failures.decodeProblem(stored)));
    }

    private void sendStoredReply(RequestTask task, int storedFingerprint, Reply reply) {
        node.incrementCounter(Name.REPEATED_COMMANDS);
        if (storedFingerprint == task.getRequest().getFingerprint()) {
            task.sendReply(reply);
        } else {
            String detail = "request_id " + task.getRequest().getCommand().getRequestId()
                    + " was used for a command with another body.";
            task.sendFailure(new Problem(ErrorCode.REQUEST_ID_CONFLICT, detail));
        }
    }

    private void reportExpiry(RequestTask task, String detail) {
        reportFailure(task, ErrorCode.REQUEST_EXPIRED, detail);
    }

    private void reportFailure(RequestTask task, ErrorCode code, String detail) {
        proposer.sendLinearizableFailure(task, new Problem(code, detail));
    }

    private void deferTask(RequestTask task) {
        node.incrementCounter(Name.DEFERRED_COMMANDS);
        proposer.runAfterProposals(_ -> tasks.resumeTask(task));
    }

    /** A creation's result follows from its call number, which is all that is stored. */
    private Reply createCreationReply(long callNumber) {
        String callId = CallIds.formatCallId(state.getShard(), callNumber);
        return new Reply.Succeeded(CommandResult.newBuilder()
                .setCallId(callId)
                .setSequence(1)
                .setLegId(CallIds.formatLegId(callId, 1))
                .build());
    }

    private NewOutcome createOutcome(NewOutcome.Kind kind, ShardRequest request, long callNumber, ByteString body) {
        return new NewOutcome(
                kind,
                request.getKey(),
                request.getFingerprint(),
                callNumber,
                request.addressesConference() ? request.getTargetNumber() : 0,
                RequestIds.parseTimeMicros(request.getCommand().getRequestId()),
                body,
                request.getApplicationKey(),
                request.addressesConference() && node.formats().canWriteFormat4(),
                AddressOutcomes.computeKey(request.getCommand()));
    }
}
