package io.callswitch.shard.owner.budget;

import io.callswitch.calls.WireCall;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.owner.OwnerCounters;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.proto.BudgetStatus;
import io.callswitch.shard.proto.BudgetStatus.Level;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.AddressOutcomes;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.ExpiringOutcomes;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.trunk.TrunkEndpoint;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks a request against the limits of its call and its shard, and against the budgets of every node with a replica of
 * that shard. Each check returns its refusal, or null.
 */
public final class Quotas {
    /** A node repeats its status every tick for as long as it refuses anything. */
    private static final int STATUS_LIFETIME_TICKS = 10;

    /** The application key of an action that stores no outcome, to which only the backlog limits apply. */
    private static final int NO_APPLICATION = 0;

    /** Of one leg, or of the call ids that resolve to one call. It holds about 25,000 outcomes. */
    private static final int MAX_ADDRESS_BYTES = 1 << 20;

    /** The vote and the decision of a join across shards have the outcomes of all addresses of its other source. */
    private static final int MAX_EXPORTED_ADDRESS_BYTES = 4 << 20;

    private final SwitchContext node;
    private final ShardState state;
    private final ShardSettings.Limits limits;
    private final Map<String, ReceivedStatus> statusesByNode = new TreeMap<>();

    public Quotas(SwitchContext node, ShardState state) {
        this.node = node;
        this.state = state;
        this.limits = node.settings().limits();
    }

    public void handleStatus(BudgetStatus status) {
        long lifetimeMicros = STATUS_LIFETIME_TICKS * node.settings().tickMicros();
        statusesByNode.put(status.getNodeId(), new ReceivedStatus(status, node.getMonotonicMicros() + lifetimeMicros));
    }

    public void checkTimeouts(long nowMicros) {
        statusesByNode.values().removeIf(received -> received.expiryMicros() <= nowMicros);
    }

    /** New calls are refused first, which leaves capacity for the live ones. */
    public @Nullable Problem checkCreation(ShardRequest request) {
        if (state.getCreations().getEntryCount() >= limits.creationCount()) {
            return createShardRefusal(state.getCreations().getEntryCount() + " stored creation ids");
        }
        return checkRequest(request, Level.REFUSES_CREATIONS);
    }

    /** A command that {@code closesCall}, such as a join, is never refused for the outcomes that its call has stored. */
    public @Nullable Problem checkCommand(ShardRequest request, boolean closesCall) {
        if (request.getCommand().getFollowSuccessors() && isAddressFull(request)) {
            return createRefusal("The addressed leg or call is at its limit of " + MAX_ADDRESS_BYTES
                    + " bytes of stored outcomes for following commands. Address its current call instead.");
        }
        if (!closesCall && state.getCalls().getOutcomeBytes() >= limits.outcomeBytes()) {
            int outcomeBytes = state.getCalls().getScopeOutcomeBytes(request.getTargetId());
            if (outcomeBytes >= limits.outcomeBytes()) {
                return createRefusal(request.getTargetId() + " is at its limit, with " + outcomeBytes
                        + " bytes of stored outcomes.");
            }
        }
        return checkRequest(request, Level.REFUSES_COMMANDS);
    }

    /** An address with overdue outcomes accepts the command whose entry expires them. */
    private boolean isAddressFull(ShardRequest request) {
        CallRecord call = state.getCalls().getCall(request.getTargetNumber());
        ExpiringOutcomes scope = call.findAddressScope(AddressOutcomes.computeKey(request.getCommand()));
        return scope != null
                && scope.getLog().getSizeBytes() >= MAX_ADDRESS_BYTES
                && !scope.hasOverdueOutcomes(state.getClock());
    }

    /** Checks the lock of a join's other source. */
    public @Nullable Problem checkLock(WireCall source) {
        CallRecord applied = state.getCalls().findCall(source.getNumber());
        if (applied != null && applied.getAddressBytes() > MAX_EXPORTED_ADDRESS_BYTES) {
            return new Problem(
                    ErrorCode.INVALID_STATE,
                    "other_call_id " + source.getCallId() + " has " + applied.getAddressBytes()
                            + " bytes of outcomes of following commands, and the limit is "
                            + MAX_EXPORTED_ADDRESS_BYTES + ". Send the join to that call instead.");
        }
        return checkBacklog();
    }

    /** Checks a signal. */
    public @Nullable Problem checkBacklog() {
        return checkBudgets(NO_APPLICATION, Level.REFUSES_COMMANDS);
    }

    private @Nullable Problem checkRequest(ShardRequest request, Level refusingLevel) {
        String trunk = request.getCommand().getTrunk();
        if (!node.trunks()
                .isAdmitted(new InstanceKey(trunk, request.getCommand().getTrunkInstanceId()))) {
            return createRefusal("Trunk " + trunk + " is not connected, and node " + node.nodeId()
                    + " already waits for " + TrunkEndpoint.MAX_UNKNOWN_TRUNK_COUNT + " other trunks or instances.");
        }
        // A conference's outcomes are charged to an application even in a named tenant.
        Problem refusal = checkBudgets(request.getApplicationKey(), refusingLevel);
        int budgetKey = RequestIds.selectBudgetKey(request.getTenant(), request.getApplicationKey());
        return refusal != null || budgetKey == request.getApplicationKey()
                ? refusal
                : checkBudgets(budgetKey, refusingLevel);
    }

    private @Nullable Problem checkBudgets(int applicationKey, Level refusingLevel) {
        long backlogBytes = state.getBacklog().getSizeBytes();
        if (reachesLevel(
                NodeBudget.selectLevel(backlogBytes, limits.softBacklogBytes(), limits.hardBacklogBytes()),
                refusingLevel)) {
            return createShardRefusal(backlogBytes + " bytes of events that the feed has not taken");
        }
        if (reachesLevel(node.budget().getDiskLevel(), refusingLevel)) {
            return createRefusal("The free disk space of node " + node.nodeId() + " is below its reserve.");
        }
        Problem refusal = checkStatus(node.budget().getStatus(), applicationKey, refusingLevel);
        if (statusesByNode.isEmpty()) {
            return refusal;
        }
        for (ReceivedStatus received : statusesByNode.values()) {
            refusal = refusal != null ? refusal : checkStatus(received.status(), applicationKey, refusingLevel);
        }
        return refusal;
    }

    private @Nullable Problem checkStatus(BudgetStatus status, int applicationKey, Level refusingLevel) {
        if (status.getNodeId().isEmpty()) {
            return null;
        }
        if (reachesLevel(status.getBacklog(), refusingLevel)) {
            return createRefusal(
                    "Node " + status.getNodeId() + " is at its disk budget for events that the feed has not taken.");
        }
        Level memoryLevel = status.getMemoryByApplicationOrDefault(applicationKey, status.getMemory());
        return applicationKey != NO_APPLICATION && reachesLevel(memoryLevel, refusingLevel)
                ? createRefusal(
                        "The calls and request ids of this application or its tenant are at their share of the memory budget of"
                                + " node " + status.getNodeId() + ", or of max_live_call_memory.")
                : null;
    }

    private static boolean reachesLevel(Level level, Level refusingLevel) {
        return level.getNumber() >= refusingLevel.getNumber();
    }

    private Problem createShardRefusal(String usage) {
        return createRefusal("Shard " + state.getShard() + " is at its limit, with " + usage + ".");
    }

    private Problem createRefusal(String detail) {
        node.incrementCounter(OwnerCounters.Name.QUOTA_REFUSALS);
        return new Problem(ErrorCode.OVERLOADED, detail);
    }

    private record ReceivedStatus(BudgetStatus status, long expiryMicros) {}
}
