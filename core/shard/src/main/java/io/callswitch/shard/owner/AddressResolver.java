package io.callswitch.shard.owner;

import io.callswitch.calls.Calls;
import io.callswitch.calls.Successor;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.AddressOutcomes;
import io.callswitch.shard.state.AddressTransfers;
import io.callswitch.shard.state.ShardState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the call that a following command's address resolves to. A leg resolves to the call that has it, or in which it hung up. A call id
 * resolves to its first descendant that is active, ended, or split into two.
 *
 * <p><b>A following command runs at most once, whatever its id.</b> At any time an address resolves to one call, and the command runs only
 * there. That call has the address's whole scope ({@link AddressOutcomes}): the entry that runs a command adds the outcome to it, and the entry
 * that makes the address resolve to a successor moves the scope there ({@link AddressTransfers}). In a join across shards, the source's
 * scopes are final from its lock, because a command waits for that lock and is then resolved again. A command that finds its call, or an outcome
 * with its key, still in flight waits until that is applied.
 *
 * <p><b>So a shortcut skips no outcome.</b> No call that an address has passed stores one for it. A scope is deleted only with the closed
 * call that its address resolves to, and each shortcut ends at or before that call, so the address then gets 410.
 */
final class AddressResolver {
    /** Bounds the work of one attempt. The entry node continues a longer lineage with another. */
    private static final int MAX_HOP_COUNT = 512;

    private final Proposer proposer;
    private final ShardState state;

    AddressResolver(Proposer proposer) {
        this.proposer = proposer;
        this.state = proposer.getAppliedState();
    }

    /** Returns true if {@code task} now addresses the call that its address resolves to. Otherwise it is answered or forwarded. */
    boolean resolveAddress(RequestTask task) {
        String legId = task.getRequest().getCommand().getFollowedLegId();
        String callId = task.getRequest().getTargetId();
        for (int hopCount = 0; state.isLocal(callId) && !canYield(callId, hopCount); hopCount++) {
            task.setTarget(callId);
            WireCall call = proposer.resolveTarget(task.getRequest());
            String nextCallId =
                    legId.isEmpty() ? followCall(callId, call) : followLeg(task.getRequest(), call, hopCount);
            if (nextCallId == null) {
                return acceptCall(task, call, legId);
            }
            callId = nextCallId;
        }
        task.sendReply(new Reply.Forward(callId, /* appliedVersion= */ 0));
        return false;
    }

    /** The id of a call that is still in flight must not leave the node, because a later owner may give it to another call. */
    private boolean canYield(String callId, int hopCount) {
        return hopCount >= MAX_HOP_COUNT
                && CallIds.parseCallNumber(callId) <= state.getCalls().getLastCallNumber();
    }

    private @Nullable String followCall(String callId, @Nullable WireCall call) {
        if (call == null) {
            return state.getSuccessors().findSuccessorId(CallIds.parseCallNumber(callId));
        }
        List<Successor> successors = call.getSuccessors();
        return successors.size() == 1 ? successors.getFirst().callId() : null;
    }

    /** The leg's location omits the entries in flight, so only the first hop takes that shortcut. */
    private @Nullable String followLeg(ShardRequest request, @Nullable WireCall call, int hopCount) {
        String callId = request.getTargetId();
        String legId = request.getCommand().getFollowedLegId();
        String successorId = call == null ? null : Calls.findSuccessorId(call, legId);
        boolean mayHaveMoved = call == null ? proposer.isForgotten(request.getTenant(), callId) : successorId != null;
        String newestCallId =
                mayHaveMoved && hopCount == 0 ? state.getLegLocations().findCallId(legId) : null;
        return newestCallId == null || newestCallId.equals(callId) ? successorId : newestCallId;
    }

    /** An error names only the address, and is the same for another tenant's live lineage as for one that has ended. */
    private boolean acceptCall(RequestTask task, @Nullable WireCall call, String legId) {
        if (call != null && (legId.isEmpty() || call.findLeg(legId) != null || Calls.hasEndedLeg(call, legId))) {
            return true;
        }
        ShardRequest request = task.getRequest();
        String address = legId.isEmpty() ? request.getCommand().getFollowedCallId() : legId;
        boolean wasForgotten = !request.getTargetId().equals(CallIds.parseCreatingCallId(address))
                || proposer.isForgotten(request.getTenant(), request.getTargetId());
        Problem unknown = legId.isEmpty() ? Failures.createNotFound(address) : Failures.createLegNotFound(address);
        proposer.sendLinearizableFailure(
                task, proposer.hasExpired(request, wasForgotten) ? Failures.createExpired(address) : unknown);
        return false;
    }
}
