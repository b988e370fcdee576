package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.recovery.CounterRange;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.EntryEncoder;
import io.callswitch.shard.state.LegLocations;
import io.callswitch.shard.state.NewOutcome;
import io.callswitch.shard.state.ProposedCalls;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Appends one epoch's entries, and holds the proposed state: the applied state plus the entries in flight. Actions are
 * validated against it, but nothing that depends on it leaves the node until those entries are applied.
 */
final class Proposer implements CallContext {

    private final NodeContext node;
    private final ReplicatedLog log;
    private final ShardState state;
    private final long epoch;
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private final ProposedCalls proposedCalls;
    private final LegLiveness liveness;
    private final LongArrayList releasedLegKeys = new LongArrayList();
    private final OwnerClock clock;
    private long lastCallNumber;
    private long proposedPublishedIndex;
    private Cleanup.@Nullable Builder cleanup;

    Proposer(NodeContext node, ReplicatedLog log, ShardState state, long epoch) {
        this.node = node;
        this.log = log;
        this.state = state;
        this.epoch = epoch;
        this.proposedCalls = new ProposedCalls(state.getCalls());
        this.liveness = new LegLiveness(
                node, state.getTrunkProgress(), Generation.ofTerm(epoch).number());
        this.lastCallNumber = state.getCalls().getLastCallNumber();
        this.clock = new OwnerClock(node, state);
    }

    /** Fixes the time of the next action. */
    void readClock() {
        clock.readClock();
    }

    @Override
    public long getNowMicros() {
        return clock.getWallMicros();
    }

    @Override
    public long getLastLiveMicros(WireLeg leg) {
        return liveness.getLastLiveMicros(leg);
    }

    LegLiveness getLiveness() {
        return liveness;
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
    public WireWriter getEventBuffer() {
        return node.encoder().getEventBuffer();
    }

    @Override
    public String allocateCallId() {
        if (lastCallNumber == 0) {
            lastCallNumber = CounterRange.CALL_NUMBERS.chooseBase(
                    /* highestValue= */ 0,
                    /* lead= */ 0,
                    getNowMicros(),
                    node.scheduler().getRandom());
        }
        return CallIds.formatCallId(state.getShard(), ++lastCallNumber);
    }

    long getClockMicros() {
        return clock.getClockMicros();
    }

    long getCreationCutoffMicros() {
        return clock.getCreationCutoffMicros();
    }

    ShardState getAppliedState() {
        return state;
    }

    /** Returns whether the shard was recovered from a loss and is not reconciled with the feed yet. */
    boolean isRecovering() {
        return state.getGenerations().isRecovering(epoch);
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

    void requestResumeCallback() {
        log.requestResumeCallback();
    }

    @Nullable
    WireCall findCall(long number) {
        return proposedCalls.findCall(number);
    }

    /** Returns the call with the id {@code targetId} of this shard, or the newest call of that conference. */
    @Nullable
    WireCall resolveCall(String targetId) {
        WireCall call = findCall(proposedCalls.resolveCallNumber(targetId));
        return isKnown(call) ? call : null;
    }

    /** Returns whether an id that does not resolve may once have existed. */
    boolean isForgotten(String targetId) {
        long number = CallIds.parseCallNumber(targetId);
        WireCall call = findCall(number);
        // After a recovery, a conference's first call can be stored although the conference's newest call is unknown.
        boolean startedConference = call != null && call.getConferenceId().equals(targetId);
        return number > state.getCalls().getCallNumberBase()
                && number <= lastCallNumber
                && (startedConference || !isKnown(call));
    }

    /** An abandoned call has sequence 0, and counts as forgotten. */
    private static boolean isKnown(@Nullable WireCall call) {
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
                if (reply.hasCallRead()) {
                    // Only now are the call's proposed entries applied.
                    reply.getCallReadBuilder()
                            .setLastEventIndex(state.getBacklog().getLastEventIndex())
                            .setPublishedIndex(state.getBacklog().getPublishedIndex());
                }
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
                || (liveness.needsSave() && !state.getCalls().getActiveCalls().isEmpty())
                || !releasedLegKeys.isEmpty()
                || proposedPublishedIndex < state.getBacklog().getPublishedIndex()
                || (state.getClockMicros() != 0 && clock.hasPendingChanges())
                || state.hasExpiredRecords(getClockMicros());
    }

    /** Lets the next entry forget the release of a leg. */
    void addReleasedLeg(String legId) {
        releasedLegKeys.add(LegLocations.toLegKey(legId));
    }

    /** Proposes the events of {@code transition}, if there are any, and returns whether there were. */
    boolean proposeEvents(Transition transition) {
        if (transition.eventCount() > 0) {
            proposeTransition(transition);
        }
        return transition.eventCount() > 0;
    }

    void proposeTransition(Transition transition) {
        proposeEntry(transition, null, Control.getDefaultInstance());
    }

    void proposeControl(Control.Builder control, Transition transition) {
        proposeEntry(transition, null, control.build());
    }

    /** Every call that {@code transition} changes must be of this shard. */
    void proposeEntry(Transition transition, @Nullable NewOutcome outcome, Control control) {
        EntryEncoder encoder = node.encoder();
        long publishedIndex = state.getBacklog().getPublishedIndex();
        encoder.beginEntry(getClockMicros(), publishedIndex > proposedPublishedIndex ? publishedIndex : 0);
        proposedPublishedIndex = publishedIndex;
        if (outcome != null) {
            encoder.addOutcome(outcome);
        }
        encoder.addChanges(transition.changes(), control.hasAdoptedCallNumber());
        encoder.addReleases(transition.directives(), getClockMicros());
        while (!releasedLegKeys.isEmpty()) {
            encoder.addReleasedLeg(releasedLegKeys.popLong());
        }
        if (liveness.needsSave()) {
            getCleanup().addAllTrunkProgress(liveness.takeUnsavedRecords());
        }
        if (cleanup != null) {
            encoder.addCleanup(cleanup.build());
            cleanup = null;
        }
        Control fullControl = clock.addPendingChanges(control);
        ByteString payload = encoder.finishEntry(fullControl, transition);
        WireCall[] calls = proposedCalls.addChanges(transition.changes());
        long logIndex = log.propose(payload);
        proposals.add(new Proposal(logIndex, getNowMicros(), fullControl, calls, transition.directives(), outcome));
        node.incrementCounter(Name.ENTRIES);
    }

    /** Calls {@code callback} once every entry proposed so far is applied, or once the epoch ends. */
    void runAfterProposals(Proposal.Callback callback) {
        if (proposals.isEmpty()) {
            callback.onFinished(true);
        } else {
            proposals.getLast().addCallback(callback);
        }
    }

    void confirmSignalAfterProposals(Attempt attempt) {
        runAfterProposals(applied -> {
            if (applied) {
                attempt.confirmSignal();
            } else {
                attempt.sendReply(Reply.newBuilder().setInterrupted(true));
            }
        });
    }

    void sendAfterProposals(Attempt attempt, Reply.Builder reply) {
        runAfterProposals(applied ->
                attempt.sendReply(applied ? reply : Reply.newBuilder().setInterrupted(true)));
    }

    /** Returns whether an entry in flight has an outcome with {@code key}, in any scope. */
    boolean hasProposedOutcome(long key) {
        return proposals.stream().anyMatch(proposal -> proposal.outcome != null && proposal.outcome.key() == key);
    }

    /** Removes the oldest entry in flight, which has committed at {@code index}. */
    Proposal removeProposal(long index) {
        Proposal proposal = proposals.poll();
        if (proposal == null || proposal.logIndex != index) {
            throw new IllegalStateException("The owner of shard " + state.getShard() + " in epoch " + epoch
                    + " did not propose entry " + index);
        }
        return proposal;
    }

    /** Removes the changes of {@code proposal} from the proposed state, and returns its entry. */
    WireEntry commitProposal(Proposal proposal, ByteString payload) {
        WireEntry entry = WireEntry.wrapProposal(payload, proposal.control);
        node.counters().recordCommitLatency(node.getWallMicros() - proposal.timeMicros, entry.getEventCount());
        if (entry.hasControl()) {
            clock.onControlApplied(entry.getControl());
        }
        proposedCalls.removeChanges(entry, proposal.calls);
        return entry;
    }

    void abandonProposals() {
        while (!proposals.isEmpty()) {
            proposals.remove().runCallbacks(false);
        }
    }
}
