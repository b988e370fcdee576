package io.callswitch.shard.owner.proposal;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.CallContext;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.recovery.CounterRange;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.owner.ActionClock;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.InFlightBudget;
import io.callswitch.shard.owner.signal.ManualRetries;
import io.callswitch.shard.owner.signal.Watermarks;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.Bookkeeping;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.LegLocations;
import io.callswitch.shard.state.NewOutcome;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.TransactionId;
import io.callswitch.shard.state.WireEntry;
import io.callswitch.shard.trunk.TrunkEndpoint;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Appends one epoch's entries, and holds the proposed state: the applied state plus the entries in flight. Actions are
 * validated against it, but nothing that depends on it leaves the node until those entries are applied.
 */
public final class Proposer implements CallContext {

    private final SwitchContext node;
    private final ShardLog log;
    private final ShardState state;
    private final long epoch;
    private final ProposalQueue proposals;
    private final InFlightBudget inFlightBudget = new InFlightBudget();
    private final ManualRetries manualRetries;
    private final Watermarks watermarks;
    private final LongArrayList releasedLegKeys = new LongArrayList();
    private final List<TransactionId> finishedTransactions = new ArrayList<>();
    private final OwnerClock clock;

    private boolean recovering;
    private long lastCallNumber;

    private long proposedPublishedIndex;
    private Cleanup.@Nullable Builder cleanup;

    public Proposer(SwitchContext node, ShardLog log, ShardState state, long epoch) {
        this.node = node;
        this.log = log;
        this.state = state;
        this.epoch = epoch;
        this.proposals = new ProposalQueue(state.getCalls());
        this.manualRetries = new ManualRetries(node, state, log.wasElectedByTransfer());
        this.watermarks = new Watermarks(node, state, Generation.ofTerm(epoch).number(), manualRetries);
        this.lastCallNumber = state.getCalls().getLastCallNumber();
        this.recovering = state.getGenerations().isRecovering(epoch);

        this.clock = new OwnerClock(node, state);
    }

    /** Takes the time of the next action from the {@link ActionClock}. */
    public void updateClock() {
        clock.updateClock();
    }

    @Override
    public long getNowMicros() {
        return clock.getWallMicros();
    }

    @Override
    public long getWatermarkMicros(WireLeg leg) {
        return watermarks.getWatermarkMicros(leg);
    }

    @Override
    public boolean mayLackSignals(WireLeg leg, long timeMicros) {
        return watermarks.mayLackSignals(leg, timeMicros);
    }

    @Override
    public boolean canWriteFormat4() {
        return node.formats().canWriteFormat4();
    }

    @Override
    public boolean isReachable(WireLeg leg) {
        return leg.hasTrunk(Trunks.MANUAL) || node.trunks().isReachable(leg.getInstance());
    }

    @Override
    public long selectInstance(String trunk, long requestedId) {
        if (!canWriteFormat4()) {
            return InstanceKey.OLDEST;
        }
        return requestedId != 0 ? requestedId : node.trunks().selectInstance(trunk);
    }

    @Override
    public boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        return watermarks.hasPendingHangup(leg, timeMicros);
    }

    public ManualRetries getManualRetries() {
        return manualRetries;
    }

    @Override
    public boolean hasPeerWaitExpired(long deadlineMicros) {
        return Math.min(getNowMicros() - deadlineMicros, manualRetries.getServingMicros())
                >= TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS;
    }

    public Watermarks getWatermarks() {
        return watermarks;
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
        return node.eventBuffer();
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

    public long getClockMicros() {
        return clock.getClockMicros();
    }

    long getCreationCutoffMicros() {
        return clock.getCreationCutoffMicros();
    }

    public ShardState getAppliedState() {
        return state;
    }

    /** Returns whether the shard was recovered from a loss and is not reconciled with the feed yet. */
    public boolean isRecovering() {
        return recovering;
    }

    public boolean canPropose() {
        return canProposeRepair() && !isRecovering() && inFlightBudget.hasCapacity();
    }

    public boolean canProposeRepair() {
        return node.isServing() && log.canPropose();
    }

    public void requestResumeCallback() {
        if (inFlightBudget.hasCapacity()) {
            log.requestResumeCallback();
        }
    }

    public InFlightBudget getInFlightBudget() {
        return inFlightBudget;
    }

    public @Nullable WireCall findCall(long number) {
        return proposals.findCall(number);
    }

    /**
     * Returns the call with the id {@code targetId} of this shard, or the newest call of that conference. Every id from a client
     * is resolved here, so a call that {@code tenant} may not access does not exist for it.
     */
    public @Nullable WireCall resolveCall(String tenant, String targetId) {
        return selectIfVisible(tenant, findCall(proposals.resolveCallNumber(targetId)));
    }

    /** The same as {@link #resolveCall} for the target of {@code request}. */
    public @Nullable WireCall resolveTarget(ShardRequest request) {
        if (request.addressesConference()) {
            return resolveCall(request.getTenant(), request.getTargetId());
        }
        return selectIfVisible(request.getTenant(), findCall(request.getTargetNumber()));
    }

    /** Returns whether {@code id}, of a call, conference or leg of this shard, names a stored call that {@code tenant} may not access. */
    public boolean isOfAnotherTenant(String tenant, String id) {
        WireCall newestCall = findCall(proposals.resolveCallNumber(id));
        WireCall call = newestCall != null ? newestCall : findCall(CallIds.parseCallNumber(id));
        return call != null && !call.isVisibleTo(tenant);
    }

    /** Returns whether an id that does not resolve for {@code tenant} may once have. Another tenant's call counts as forgotten. */
    public boolean isForgotten(String tenant, String targetId) {
        long number = CallIds.parseCallNumber(targetId);
        WireCall call = findCall(number);
        // After a recovery, a conference's first call can be stored although the conference's newest call is unknown.
        boolean startedConference = call != null && call.getConferenceId().equals(targetId);
        return number > state.getCalls().getCallNumberBase()
                && number <= lastCallNumber
                && (startedConference || !isKnown(call) || isOfAnotherTenant(tenant, targetId));
    }

    public boolean hidesForgottenCalls(String tenant) {
        return Tenants.hidesForgottenCalls(tenant, node.cluster());
    }

    /**
     * Returns whether {@code request}, whose target does not resolve, may have run and so must get {@code request_expired}.
     *
     * @param wasForgotten whether the target may once have resolved
     */
    public boolean hasExpired(ShardRequest request, boolean wasForgotten) {
        if (!hidesForgottenCalls(request.getTenant())) {
            return wasForgotten;
        }
        // A call is stored for a whole lifetime after its last command. Half of that is the tolerance for the sender's
        // clock.
        long idTimeMicros = request.hasCommand()
                ? RequestIds.parseTimeMicros(request.getCommand().getRequestId())
                : RequestIds.NO_TIME;
        long lifetimeMicros = state.getClock().getLifetimes().getOutcomeMicros();
        return idTimeMicros != RequestIds.NO_TIME
                && (idTimeMicros <= getClockMicros() - lifetimeMicros / 2 || state.mayLackCreation(idTimeMicros));
    }

    private static @Nullable WireCall selectIfVisible(String tenant, @Nullable WireCall call) {
        return call != null && isKnown(call) && call.isVisibleTo(tenant) ? call : null;
    }

    /** An abandoned call has sequence 0, and counts as forgotten. */
    private static boolean isKnown(@Nullable WireCall call) {
        return call != null && call.getSequence() > 0;
    }

    /** Answers an attempt whose target does not resolve, once it is certain that no newer owner has created it. */
    public void reportMissingCall(Attempt attempt) {
        ShardRequest request = attempt.getRequest();
        String targetId = request.getTargetId();
        Problem failure = hasExpired(request, isForgotten(request.getTenant(), targetId))
                ? Failures.createExpired(targetId)
                : Failures.createNotFound(targetId);
        sendLinearizableFailure(attempt, failure);
    }

    /** Sends a reply that was derived from the proposed state and has no entry of its own. Until then it holds {@code retainedBytes}. */
    public void sendLinearizableReply(Attempt attempt, long retainedBytes, Supplier<Reply> reply) {
        inFlightBudget.reserveBytes(retainedBytes);
        confirmLeadership(confirmed -> {
            inFlightBudget.releaseBytes(retainedBytes);
            if (confirmed) {
                attempt.sendReply(reply.get());
            } else {
                attempt.sendRedirect();
            }
        });
    }

    public void sendLinearizableFailure(Attempt attempt, Problem problem) {
        sendLinearizableReply(attempt, /* retainedBytes= */ 0, () -> new Reply.Failed(problem));
    }

    /** Like {@link ShardLog#confirmLeadership}. */
    public void confirmLeadership(Consumer<Boolean> callback) {
        log.confirmLeadership(confirmed -> proposals.runAfterCommitted(_ -> callback.accept(confirmed)));
    }

    /** Returns the bookkeeping that the next entry carries. */
    public Cleanup.Builder getCleanup() {
        if (cleanup == null) {
            cleanup = Cleanup.newBuilder();
        }
        return cleanup;
    }

    /** Until an entry has a backward step of the clock, every new UUIDv7 counts as expired. */
    public boolean hasUnloggedClockStep() {
        return clock.hasUnloggedStep();
    }

    public boolean hasUnloggedOutage() {
        return manualRetries.hasUnsavedOutage()
                && !state.getCalls().getActiveCalls().isEmpty();
    }

    /** Returns whether an entry with no action would let the replicas free memory or disk. */
    public boolean needsMaintenance() {
        return cleanup != null
                || hasUnloggedOutage()
                || (watermarks.needsSave() && !state.getCalls().getActiveCalls().isEmpty())
                || !releasedLegKeys.isEmpty()
                || !finishedTransactions.isEmpty()
                || proposedPublishedIndex < state.getBacklog().getPublishedIndex()
                || (state.getClockMicros() != 0 && clock.hasPendingChanges())
                || state.hasExpiredRecords(getClockMicros());
    }

    /** Lets the next entry forget the release of a leg. */
    public void addReleasedLeg(String legId) {
        releasedLegKeys.add(LegLocations.toLegKey(legId));
    }

    /** Lets the next entry forget the decision of {@code transaction}. */
    public void addFinishedTransaction(TransactionId transaction) {
        finishedTransactions.add(transaction);
    }

    /** Proposes the events of {@code transition}, if there are any, and returns whether there were. */
    public boolean proposeEvents(Transition transition) {
        if (transition.eventCount() > 0) {
            proposeTransition(transition);
        }
        return transition.eventCount() > 0;
    }

    public void proposeTransition(Transition transition) {
        proposeEntry(transition, null, null);
    }

    public void proposeControl(Control.Builder control, Transition transition) {
        proposeEntry(transition, null, null, control.build());
    }

    /** Charges the latest proposal's {@code transition} of {@code call} to its tenant's limit, less the {@code chargedBytes} of its request. */
    public void chargeEventBytes(WireCall call, Transition transition, int chargedBytes) {
        Runnable release = node.leases()
                .countProposedBytes(call, transition.eventBlock().size() - chargedBytes, node.getMonotonicMicros());
        if (release != null) {
            runAfterProposals(_ -> release.run());
        }
    }

    /** Every call that {@code transition} changes must be of this shard. */
    public void proposeEntry(Transition transition, @Nullable NewOutcome outcome, @Nullable JoinStep joinStep) {
        boolean passesAncestorIds = outcome != null && transition.changes().size() > 1;
        proposeEntry(
                transition,
                outcome,
                joinStep,
                passesAncestorIds
                        ? Control.newBuilder().setPassesAncestorIds(true).build()
                        : Control.getDefaultInstance());
    }

    private void proposeEntry(
            Transition transition, @Nullable NewOutcome outcome, @Nullable JoinStep joinStep, Control control) {
        Estimate estimate = transition.estimate();
        Control fullControl = clock.addPendingChanges(
                estimate == null
                        ? control
                        : control.toBuilder().setEstimate(estimate).build());
        var entry = new WireEntry(getClockMicros(), transition, outcome, joinStep, fullControl, takeBookkeeping());
        var proposal = new Proposal(entry, getNowMicros(), transition);
        proposals.addProposal(proposal);
        inFlightBudget.reserveBytes(proposal.retainedBytes);
        WireWriter output = node.entryBuffer();
        entry.writePayload(output);
        log.propose(UnsafeByteOperations.unsafeWrap(output.toByteArray()));
        node.incrementCounter(Name.ENTRIES);
    }

    /** Lets every follower learn of the commit of the last entry at once. */
    public void requestPromptCommit() {
        log.requestPromptCommit();
    }

    private Bookkeeping takeBookkeeping() {
        if (watermarks.needsSave()) {
            getCleanup().addAllTrunkProgress(watermarks.takeUnsavedRecords());
        }
        if (manualRetries.hasUnsavedOutage()) {
            getCleanup().addTrunkProgress(manualRetries.takeRecord());
        }
        if (!state.getSuccessors().isEnabled() && canWriteFormat4()) {
            getCleanup().setCompactsSuccessors(true);
        }
        long publishedIndex = state.getBacklog().getPublishedIndex();
        var bookkeeping = new Bookkeeping(
                publishedIndex > proposedPublishedIndex ? publishedIndex : 0,
                releasedLegKeys.toLongArray(),
                List.copyOf(finishedTransactions),
                cleanup == null ? null : cleanup.build());
        proposedPublishedIndex = publishedIndex;
        releasedLegKeys.clear();
        finishedTransactions.clear();
        cleanup = null;
        return bookkeeping;
    }

    public ProposalQueue getProposals() {
        return proposals;
    }

    /** Calls {@code callback} once every entry proposed so far is applied, or once the epoch ends. */
    public void runAfterProposals(Proposal.Callback callback) {
        proposals.runAfterProposed(callback);
    }

    public void sendAfterProposals(Attempt attempt, Reply reply) {
        runAfterProposals(applied -> attempt.sendReply(applied ? reply : Reply.INTERRUPTED));
    }

    /** Follows a control that the applied state now has. */
    public void onControlApplied(Control control) {
        clock.onControlApplied(control);
        if (control.hasStartedGeneration()) {
            recovering = state.getGenerations().isRecovering(epoch);
            lastCallNumber = state.getCalls().getLastCallNumber();
        }
    }
}
