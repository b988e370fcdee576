package io.callswitch.shard.owner;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.Transition;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Generations;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.ShardEntry;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.EntryEffect;
import io.callswitch.shard.state.ProposedCalls;
import io.callswitch.shard.state.ShardFormat;
import io.callswitch.shard.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Appends one epoch's entries, and holds the proposed state: the applied state plus the entries in flight. Actions are
 * validated against it, but nothing that depends on it leaves the node until those entries are applied.
 */
final class Proposer implements CallContext {
    /** The replicated clock may run faster than the monotonic clock by one part in this many. */
    private static final int CLOCK_DRIFT_DIVISOR = 1000;

    private final NodeContext node;
    private final ReplicatedLog log;
    private final ShardState state;
    private final long epoch;
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private final ProposedCalls proposedCalls;
    private final long startMonotonicMicros;
    private final long startClockMicros;
    private long lastCallNumber;
    private long wallMicros;
    private long clockMicros;
    private long proposedPublishedIndex;
    private Cleanup.@Nullable Builder cleanup;

    Proposer(NodeContext node, ReplicatedLog log, ShardState state, long epoch) {
        this.node = node;
        this.log = log;
        this.state = state;
        this.epoch = epoch;
        this.proposedCalls = new ProposedCalls(state);
        this.lastCallNumber = state.getCalls().getLastCallNumber();
        this.clockMicros = state.getClockMicros();
        this.startMonotonicMicros = node.getMonotonicMicros();
        this.wallMicros = node.getWallMicros();
        this.startClockMicros = Math.max(clockMicros, wallMicros);
    }

    /** Fixes the time of the next action. The replicated clock ignores forward jumps, which would expire request ids. */
    void readClock() {
        wallMicros = node.getWallMicros();
        long elapsedMicros = node.getMonotonicMicros() - startMonotonicMicros;
        long maxClockMicros = startClockMicros + elapsedMicros + elapsedMicros / CLOCK_DRIFT_DIVISOR;
        clockMicros = Math.max(clockMicros, Math.min(wallMicros, maxClockMicros));
    }

    @Override
    public long getNowMicros() {
        return wallMicros;
    }

    @Override
    public long getEpoch() {
        return epoch;
    }

    @Override
    public String getOwner() {
        return node.nodeId();
    }

    @Override
    public String allocateCallId() {
        return CallIds.formatCallId(state.getShard(), ++lastCallNumber);
    }

    long getClockMicros() {
        return clockMicros;
    }

    ShardState getAppliedState() {
        return state;
    }

    /** Returns whether the shard has restarted after a loss and is not reconciled with the feed yet. */
    boolean isRecovering() {
        return state.getGeneration() < Generations.getGeneration(epoch);
    }

    void onRecovered() {
        lastCallNumber = state.getCalls().getLastCallNumber();
    }

    boolean canPropose() {
        return canProposeRepair() && !isRecovering();
    }

    boolean canProposeRepair() {
        return node.isServing() && log.canPropose();
    }

    @Nullable
    CallState findCall(long number) {
        return proposedCalls.findCall(number);
    }

    /** Returns the call with the id {@code targetId} of this shard, or the newest call of that conference. */
    @Nullable
    CallState resolveCall(String targetId) {
        CallState call = findCall(proposedCalls.resolveCallNumber(targetId));
        return isKnown(call) ? call : null;
    }

    /** Returns whether an id that does not resolve may once have existed. */
    boolean isForgotten(String targetId) {
        long number = CallIds.parseCallNumber(targetId);
        return number <= lastCallNumber && !isKnown(findCall(number));
    }

    /** An abandoned call has sequence 0, and counts as forgotten. */
    private static boolean isKnown(@Nullable CallState call) {
        return call != null && call.getSequence() > 0;
    }

    /** Answers an attempt whose target does not resolve, once it is certain that no newer owner has created it. */
    void reportMissingCall(Attempt attempt) {
        String targetId = attempt.getRequest().getTargetId();
        Failure failure = isForgotten(targetId)
                ? Failures.createFailure(
                        ErrorCode.REQUEST_EXPIRED, targetId + " is closed, and its outcomes are no longer stored.")
                : Failures.createNotFound(targetId);
        sendLinearizableReply(attempt, Reply.newBuilder().setFailure(failure));
    }

    /** Sends a reply that was derived from the proposed state and has no entry of its own. */
    void sendLinearizableReply(Attempt attempt, Reply.Builder reply) {
        log.confirmLeadership(confirmed -> {
            if (confirmed) {
                attempt.sendReply(reply);
            } else {
                attempt.sendRedirect();
            }
        });
    }

    void confirmLeadership(Consumer<Boolean> callback) {
        log.confirmLeadership(callback);
    }

    /** Returns the bookkeeping that the next entry carries. */
    Cleanup.Builder getCleanup() {
        if (cleanup == null) {
            cleanup = Cleanup.newBuilder();
        }
        return cleanup;
    }

    /** Returns whether an entry with no action would let the replicas free memory or disk. */
    boolean needsMaintenance() {
        return cleanup != null
                || proposedPublishedIndex < state.getBacklog().getPublishedIndex()
                || state.hasExpiredRecords(clockMicros);
    }

    void proposeEntry(ShardEntry.Builder entry) {
        proposeEntry(entry, List.of(), List.of());
    }

    /** Proposes the events of {@code transition}, if there are any, and returns whether there were. */
    boolean proposeTransition(Transition transition) {
        if (transition.events().isEmpty()) {
            return false;
        }
        proposeEntry(ShardEntry.newBuilder(), transition.events(), transition.calls());
        return true;
    }

    /** Proposes {@code builder} with {@code events}. {@code calls} are this shard's changed calls after the entry. */
    void proposeEntry(ShardEntry.Builder builder, List<Event> events, List<CallState> calls) {
        builder.setFormatVersion(ShardFormat.FORMAT_VERSION).setClockMicros(clockMicros);
        for (int index = 0; index < events.size(); index++) {
            builder.addEvents(events.get(index).toByteString());
        }
        if (proposedPublishedIndex < state.getBacklog().getPublishedIndex()) {
            proposedPublishedIndex = state.getBacklog().getPublishedIndex();
            builder.setPublishedIndex(proposedPublishedIndex);
        }
        if (cleanup != null) {
            builder.setCleanup(cleanup);
            cleanup = null;
        }
        var effect = new EntryEffect(events, calls);
        proposedCalls.addEntry(builder, effect);
        ShardEntry entry = builder.build();
        proposals.add(new Proposal(log.propose(entry.toByteString()), entry, effect, new ArrayList<>(1)));
        node.incrementCounter(Name.ENTRIES);
    }

    /** Passes true once every entry proposed so far is applied, or false if the epoch ends first. */
    void runAfterProposals(Consumer<Boolean> callback) {
        if (proposals.isEmpty()) {
            callback.accept(true);
        } else {
            proposals.getLast().callbacks().add(callback);
        }
    }

    void sendAfterProposals(Attempt attempt, Reply.Builder reply) {
        runAfterProposals(applied ->
                attempt.sendReply(applied ? reply : Reply.newBuilder().setInterrupted(true)));
    }

    /** Returns whether an entry in flight satisfies {@code condition}. */
    boolean hasProposal(Predicate<ShardEntry> condition) {
        return proposals.stream().anyMatch(proposal -> condition.test(proposal.entry()));
    }

    /** Removes the oldest entry in flight, which has committed at {@code index}. */
    Proposal removeProposal(long index) {
        Proposal proposal = proposals.poll();
        if (proposal == null || proposal.index() != index) {
            throw new IllegalStateException("The owner of shard " + state.getShard() + " in epoch " + epoch
                    + " did not propose entry " + index);
        }
        proposedCalls.removeEntry(proposal.entry());
        return proposal;
    }

    void abandonProposals() {
        while (!proposals.isEmpty()) {
            proposals.remove().callbacks().forEach(callback -> callback.accept(false));
        }
    }

    record Proposal(long index, ShardEntry entry, EntryEffect effect, List<Consumer<Boolean>> callbacks) {}
}
