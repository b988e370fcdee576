package io.callswitch.shard.owner;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Checks a shard's backlog and stored request ids against their limits. Each check returns its refusal, or null. */
final class Quotas {
    private final NodeContext node;
    private final ShardState state;
    private final ShardSettings.Limits limits;

    Quotas(NodeContext node, ShardState state) {
        this.node = node;
        this.state = state;
        this.limits = node.settings().limits();
    }

    /** New calls are refused first, which leaves room for the live ones. */
    @Nullable
    Failure checkCreation() {
        if (state.getCreations().getEntryCount() >= limits.creationCount()) {
            return createRefusal(state.getCreations().getEntryCount() + " stored creation ids");
        }
        return checkLimits(limits.softBacklogBytes(), limits.outcomeBytes() - limits.outcomeBytes() / 4);
    }

    @Nullable
    Failure checkCommand() {
        return checkLimits(limits.hardBacklogBytes(), limits.outcomeBytes());
    }

    /** A signal stores no outcome. */
    @Nullable
    Failure checkSignal() {
        return checkLimits(limits.hardBacklogBytes(), Long.MAX_VALUE);
    }

    private @Nullable Failure checkLimits(long maxBacklogBytes, long maxOutcomeBytes) {
        if (state.getBacklog().getSizeBytes() >= maxBacklogBytes) {
            return createRefusal(state.getBacklog().getSizeBytes() + " bytes of events that the feed has not taken");
        }
        if (state.getCalls().getOutcomeBytes() >= maxOutcomeBytes) {
            return createRefusal(state.getCalls().getOutcomeBytes() + " bytes of stored outcomes");
        }
        return null;
    }

    private Failure createRefusal(String usage) {
        node.incrementCounter(Name.QUOTA_REFUSALS);
        return Failures.createFailure(
                ErrorCode.OVERLOADED, "Shard " + state.getShard() + " is at its limit, with " + usage + ".");
    }
}
