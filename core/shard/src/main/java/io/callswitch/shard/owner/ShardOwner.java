package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Commands;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ReconciliationRequest;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.shard.legacy.LegacyWaitReporter;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.budget.Quotas;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.join.JoinCoordinator;
import io.callswitch.shard.owner.join.JoinMessage;
import io.callswitch.shard.owner.join.JoinMessage.Abort;
import io.callswitch.shard.owner.join.JoinMessage.Budget;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.owner.join.JoinMessage.Committed;
import io.callswitch.shard.owner.join.JoinMessage.ExpiredLegs;
import io.callswitch.shard.owner.join.JoinMessage.InDoubt;
import io.callswitch.shard.owner.join.JoinMessage.Prepare;
import io.callswitch.shard.owner.join.JoinMessage.Probe;
import io.callswitch.shard.owner.join.JoinMessage.Vote;
import io.callswitch.shard.owner.join.JoinParticipant;
import io.callswitch.shard.owner.join.LegProbes;
import io.callswitch.shard.owner.proposal.Outcomes;
import io.callswitch.shard.owner.proposal.Proposal;
import io.callswitch.shard.owner.proposal.ProposalQueue;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.signal.BillCorrector;
import io.callswitch.shard.owner.signal.ReleaseWaits;
import io.callswitch.shard.owner.signal.SignalHandler;
import io.callswitch.shard.owner.signal.TrunkLegs;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.Stage;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.publication.ShardPublisher;
import io.callswitch.shard.reconciliation.ShardReconciler;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireChange;
import io.callswitch.shard.state.WireEntry;
import java.util.Map;
import java.util.function.Consumer;

/** Everything that a shard's leader does during one epoch. None of its state outlives that epoch. */
public final class ShardOwner {
    private static final int LEG_PROBES_PER_RETENTION = 4;
    private static final int ESTIMATED_LEG_BYTES = 300;

    private final SwitchContext node;
    private final ShardState state;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final Outcomes outcomes;
    private final Quotas quotas;
    private final JoinCoordinator coordinator;
    private final JoinParticipant participant;
    private final CommandHandler commands;
    private final SignalHandler signals;
    private final CallTimers timers;
    private final TrunkLegs trunkLegs;
    private final BillCorrector billCorrector;
    private final LegProbes legProbes;
    private final ShardPublisher publisher;
    private final ShardReconciler reconciler;
    private final Stage.Job applyJob;
    private final Consumer<RequestTask> requestHandler = this::handleRequest;
    private long maintenanceAtMicros;
    private long legProbeAtMicros;

    ShardOwner(SwitchContext node, ShardLog log, ShardState state, long epoch) {
        this.node = node;
        this.state = state;
        applyJob = node.stages().ownerApply.createJob(this::applyCommittedEntries);
        quotas = new Quotas(node, state);
        proposer = new Proposer(node, log, state, epoch);
        tasks = new TaskQueue(node, proposer);
        locks = new CallLocks(node, tasks, state.getLocks());
        releaseWaits = new ReleaseWaits(node, proposer, tasks);
        outcomes = new Outcomes(node, proposer, tasks, quotas);
        coordinator = new JoinCoordinator(node, proposer, tasks, locks, outcomes, releaseWaits);
        participant = new JoinParticipant(node, proposer, tasks, locks, quotas);
        timers = new CallTimers(node, proposer, tasks, locks, releaseWaits);
        commands = new CommandHandler(node, proposer, outcomes, locks, quotas, coordinator, releaseWaits, timers);
        signals = new SignalHandler(node, proposer, tasks, locks, quotas, releaseWaits);
        trunkLegs = new TrunkLegs(node, proposer, tasks, locks);
        billCorrector = new BillCorrector(node, proposer, tasks);
        legProbes = new LegProbes(node, proposer);
        proposer.getInFlightBudget()
                .setResumeListener(() -> node.scheduler().runAtCycleEnd(this::resumeTimersAndTasks));
        publisher = new ShardPublisher(
                node.scheduler(),
                node.feed(),
                log,
                state.getBacklog(),
                proposer,
                node.settings().tickMicros());
        reconciler = new ShardReconciler(
                new OwnerRepairs(node, log, proposer, locks, trunkLegs),
                state,
                proposer,
                node.feed(),
                publisher,
                node.scheduler().getRandom());
        maintenanceAtMicros = node.getMonotonicMicros() + node.settings().maintenanceMicros();
        legProbeAtMicros =
                node.getMonotonicMicros() + node.scheduler().getRandom().nextLong(getLegProbeIntervalMicros());

        state.getCalls()
                .getActiveCalls()
                .forEach(call -> timers.updateDeadline(call.getNumber(), call.getDeadlineMicros()));
        trunkLegs.takeOverLegs();
        participant.sendInquiries(0);
        publisher.requestProgress();
    }

    public long getEpoch() {
        return proposer.getEpoch();
    }

    /** Returns whether the shard serves nothing, because it is not reconciled with the feed yet. */
    public boolean isRecovering() {
        return proposer.isRecovering();
    }

    public int getCallCount() {
        return state.getCalls().getActiveCalls().size();
    }

    public Map<String, Integer> countCallsByTenant() {
        return state.getCalls().countCallsByTenant();
    }

    /** Returns the size of the call that {@code request} addresses, if each waiting task and running join adds a leg to it. */
    public int estimateTargetBytes(ShardRequest request) {
        WireCall call = proposer.resolveTarget(request);
        return call == null
                ? 0
                : call.getSizeBytes() + ESTIMATED_LEG_BYTES * (tasks.getLength() + coordinator.getRunningJoinCount());
    }

    public boolean isRepeatedCreation(ShardRequest request) {
        return outcomes.hasCreation(request);
    }

    public TrunkLegs getTrunkLegs() {
        return trunkLegs;
    }

    public void handleTrunkProgress(InstanceKey sender, TrunkProgress progress, ProgressReport report) {
        proposer.getWatermarks().recordProgress(progress);
        if (report.getRequest().getLegIdsCount() == 0) {
            billCorrector.requestRecords(sender);
        } else if (report.getRequest().getRecordsRequested()) {
            billCorrector.handleRecords(sender, report);
        } else {
            proposer.getWatermarks().recordLegReports(sender, report);
            releaseWaits.resumeCall(report.getRequest().getCallId());
        }
    }

    public void handleAttempt(Attempt attempt) {
        if (node.formats().canWriteFormat4() || !attempt.getRequest().hasCommand()) {
            tasks.submitTask(new RequestTask(attempt, requestHandler));
            return;
        }
        var reporter = new LegacyWaitReporter(attempt);
        tasks.submitTask(new RequestTask(reporter, task -> {
            reporter.recordRun(node.getMonotonicMicros());
            handleRequest(task);
        }));
    }

    public void handleJoinMessage(String senderId, JoinMessage message) {
        if (isRecovering()) {
            return;
        }
        switch (message) {
            case Prepare prepare -> participant.handlePrepare(senderId, prepare);
            case Commit commit -> participant.handleCommit(senderId, commit.decision());
            case Abort abort -> participant.handleAbort(abort.transaction());
            case InDoubt inDoubt -> reconciler.addInDoubtTransaction(inDoubt.transaction());
            case Vote vote -> coordinator.handleVote(senderId, vote);
            case Committed committed -> coordinator.handleCommitted(committed.transaction());
            case Probe probe -> legProbes.handleProbe(senderId, probe);
            case ExpiredLegs expired -> legProbes.handleExpiredLegs(expired.legs());
            case Budget budget -> quotas.handleStatus(budget.status());
        }
    }

    public void handleReconciliation(ReconciliationRequest request) {
        reconciler.handleRequest(request);
    }

    public void handleProgress(ShardProgress progress) {
        if (progress.hasResendAfterIndex()) {
            node.incrementCounter(Name.PUBLICATION_REWINDS);
        }
        publisher.handleProgress(progress);
    }

    /** Resends at once what another group's previous leader may have dropped. */
    public void handleLeaderChange(int groupId) {
        if (groupId == Groups.FEED) {
            publisher.requestProgress();
        } else {
            coordinator.resendMessages(groupId);
            participant.sendInquiriesToShard(groupId);
        }
    }

    /** Runs once a tick. */
    public void checkTimeouts(long nowMicros) {
        tasks.requestRun();
        proposer.getManualRetries().checkTimeouts(nowMicros, proposer.canProposeRepair());
        proposer.getWatermarks().removeExpiredRecords(nowMicros);
        locks.checkTimeouts(nowMicros);
        quotas.checkTimeouts(nowMicros);
        releaseWaits.checkTimeouts();
        signals.checkTimeouts(nowMicros);
        coordinator.checkTimeouts(nowMicros);
        participant.sendInquiries(node.settings().tickMicros());
        timers.fireDueTimers();
        trunkLegs.resendDirectives(nowMicros);
        publisher.checkTimeout(nowMicros);
        reconciler.requestPassIfNeeded();
        if (nowMicros >= legProbeAtMicros && node.isServing()) {
            legProbeAtMicros = nowMicros + getLegProbeIntervalMicros();
            legProbes.sendProbes();
        }
        if ((nowMicros >= maintenanceAtMicros || proposer.hasUnloggedClockStep() || proposer.hasUnloggedOutage())
                && tasks.prepareProposal()) {
            maintenanceAtMicros = nowMicros + node.settings().maintenanceMicros();
            if (proposer.needsMaintenance()) {
                proposer.proposeTransition(Transition.EMPTY);
            }
        }
    }

    /** Redirects every request that has not been proposed, because the node no longer serves the shard. */
    public void redirectWaitingRequests() {
        coordinator.abortAllJoins();
        locks.resumeAllWaiters();
        releaseWaits.resumeAllWaiters();
        signals.resumeAllSignals();
        tasks.requestRun();
    }

    /** Publishes the events of a committed entry. Until a later stage applies it, it still counts as in flight. */
    void commitEntry(long logIndex, long publicationIndex, ByteString payload) {
        Proposal proposal = proposer.getProposals().commitProposal();
        if (proposal == null) {
            throw new IllegalStateException("The owner of shard " + state.getShard() + " in epoch " + getEpoch()
                    + " did not propose entry " + logIndex);
        }
        WireEntry entry = proposal.entry;
        entry.attachPayload(payload);
        long previousEventIndex = state.getBacklog().getLastEventIndex();
        state.addToBacklog(publicationIndex, entry);
        if (entry.getEventCount() > 0) {
            publisher.publishEntry(previousEventIndex, publicationIndex, entry);
            node.counters().recordCommit(proposal.timeMicros, entry.getEventCount());
            node.counters().countEventBytes(entry.getEventBlock());
        }
        applyJob.requestRun();
    }

    void applyCommittedEntries() {
        ProposalQueue proposals = proposer.getProposals();
        for (Proposal proposal = proposals.pollCommitted(); proposal != null; proposal = proposals.pollCommitted()) {
            applyProposal(proposal);
        }
    }

    private void applyProposal(Proposal proposal) {
        WireEntry entry = proposal.entry;
        state.applyChanges(entry);
        for (int changeIndex = 0; changeIndex < entry.getChangeCount(); changeIndex++) {
            WireChange change = entry.getChange(changeIndex);
            if (change.deadlineMicros() != 0) {
                timers.updateDeadline(change.number(), change.deadlineMicros());
            }
        }
        if (entry.getJoinStep() instanceof JoinStep.Decide decide) {
            coordinator.onDecisionApplied(decide.decision());
        }
        if (entry.hasControl()) {
            onControlApplied(entry.getControl());
        }
        if (!proposal.directives.isEmpty()) {
            trunkLegs.sendNewDirectives(proposal.directives);
        }
        proposal.runCallbacks(true);
        proposer.getInFlightBudget().releaseBytes(proposal.retainedBytes);
    }

    private void onControlApplied(Control control) {
        proposer.onControlApplied(control);
        if (control.hasStartedGeneration()) {
            trunkLegs.reconcileLegs(_ -> true);
        }
    }

    void resumeProposals() {
        tasks.requestRun();
    }

    /** Timers come first, because a full task queue would leave them no capacity at any tick. */
    private void resumeTimersAndTasks() {
        timers.fireDueTimers();
        tasks.requestRun();
    }

    void endEpoch() {
        tasks.closeQueue();
        applyCommittedEntries();
        publisher.stopPublishing();
        proposer.getProposals().abandonProposals();
        redirectWaitingRequests();
    }

    private void handleRequest(RequestTask task) {
        ShardRequest request = task.getRequest();
        if (request.hasSignal()) {
            signals.handleSignal(task);
        } else if (!request.hasCommand()) {
            handleRead(task);
        } else if (Commands.isCreation(request.getCommand())) {
            commands.handleCreation(task);
        } else {
            commands.handleCommand(task);
        }
    }

    /** A locked call may be superseded already, so its read waits for the decision. */
    private void handleRead(RequestTask task) {
        WireCall call = proposer.resolveTarget(task.getRequest());
        if (call == null) {
            proposer.reportMissingCall(task);
        } else if (!locks.waitIfLocked(call, task)) {
            var read = CallRead.newBuilder()
                    .setCall(call.decodeState())
                    .setEpoch(getEpoch())
                    .setOwner(node.nodeId());
            // The indexes are read later, once the call's proposed entries are applied.
            proposer.sendLinearizableReply(
                    task,
                    call.getSizeBytes(),
                    () -> new Reply.Read(
                            read.setLastEventIndex(state.getBacklog().getLastEventIndex())
                                    .setPublishedIndex(state.getBacklog().getPublishedIndex())
                                    .build()));
        }
    }

    private long getLegProbeIntervalMicros() {
        return state.getClock().getLifetimes().getOutcomeMicros() / LEG_PROBES_PER_RETENTION;
    }
}
