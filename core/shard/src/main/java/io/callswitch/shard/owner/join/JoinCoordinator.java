package io.callswitch.shard.owner.join;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.join.JoinMessage.Abort;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.owner.join.JoinMessage.InDoubt;
import io.callswitch.shard.owner.join.JoinMessage.Inquiry;
import io.callswitch.shard.owner.join.JoinMessage.Prepare;
import io.callswitch.shard.owner.join.JoinMessage.PrepareFailure;
import io.callswitch.shard.owner.join.JoinMessage.Prepared;
import io.callswitch.shard.owner.join.JoinMessage.Vote;
import io.callswitch.shard.owner.proposal.Outcomes;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.signal.ReleaseWaits;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.Task;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.reconciliation.ShardReconciler;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.AddressOutcomes;
import io.callswitch.shard.state.Decision;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The addressed call's side of a join across shards. A transaction is running, then either proposed and decided, or
 * dropped. Its {@code call.joined} entry is the only decision, and a transaction with no trace is aborted.
 *
 * <p><b>A transaction is decided at most once.</b> Its id has this owner's epoch, so no other owner runs it. Both a decision
 * and an abort first remove it from {@code runningJoins}, to which it never returns: a retry is a new transaction.
 *
 * <p><b>No abort releases the lock of a transaction that commits.</b> From its start, such a transaction is in {@code
 * runningJoins}, in {@code proposedTransactions} or in {@code unacknowledgedDecisions}, and it moves between them within one
 * task. A new owner has applied every entry of earlier epochs that can still commit, so {@code state} gives it their decisions. A
 * deposed owner knows nothing of later epochs, and does not answer for them. If a recovery may have lost the decision, the answer
 * is {@link InDoubt}, which {@link ShardReconciler} resolves from the feed. A decision is forgotten only after the participant
 * has reported that its call is closed, when there is no lock left to release.
 *
 * <p><b>The join names the last sequence of both sources.</b> The decision's entry itself supersedes the addressed call, and is
 * proposed only while {@code locks} has no lock on that call. For the other source, see {@link JoinParticipant}.
 */
public final class JoinCoordinator {
    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final Outcomes outcomes;
    private final ShardState state;
    private final Map<TransactionId, RunningJoin> runningJoins = new LinkedHashMap<>();
    private final Map<ScopedKey, RunningJoin> runningJoinsByKey = new HashMap<>();
    private final Set<TransactionId> proposedTransactions = new HashSet<>();
    private final Map<TransactionId, SentDecision> unacknowledgedDecisions = new LinkedHashMap<>();
    private long transactionCount;

    public JoinCoordinator(
            SwitchContext node,
            Proposer proposer,
            TaskQueue tasks,
            CallLocks locks,
            Outcomes outcomes,
            ReleaseWaits releaseWaits) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.releaseWaits = releaseWaits;
        this.outcomes = outcomes;
        this.state = proposer.getAppliedState();
        state.getDecisions().forEach(this::announceDecision);
    }

    /** Returns whether a join with the request id of {@code task} is running, whose end the task then waits for. */
    public boolean waitIfRunning(RequestTask task) {
        RunningJoin join = runningJoins.isEmpty() ? null : runningJoinsByKey.get(new ScopedKey(task.getRequest()));
        if (join == null) {
            return false;
        }
        if (join.duplicates.size() >= node.settings().limits().queuedTaskCount()) {
            refuseTask(task);
        } else {
            node.incrementCounter(Name.DEFERRED_COMMANDS);
            join.duplicates.add(task);
        }
        return true;
    }

    public int getRunningJoinCount() {
        return runningJoins.size();
    }

    /** {@code tenant} is that of the addressed call. */
    public void startJoin(RequestTask task, String tenant) {
        if (runningJoins.size() >= node.settings().limits().queuedTaskCount()) {
            refuseTask(task);
            return;
        }
        var transaction = new TransactionId(state.getShard(), proposer.getEpoch(), ++transactionCount);
        var join = new RunningJoin(transaction, task, tenant);
        runningJoins.put(transaction, join);
        runningJoinsByKey.put(new ScopedKey(task.getRequest()), join);
        join.sendPrepare();
    }

    /** Handles a participant's reply to a prepare, or its inquiry about a lock. */
    public void handleVote(String senderId, Vote message) {
        TransactionId transaction = message.transaction();
        RunningJoin join = runningJoins.get(transaction);
        SentDecision decided = unacknowledgedDecisions.get(transaction);
        if (join != null) {
            if (join.vote == null && !(message instanceof Inquiry)) {
                join.vote = message;
                tasks.submitTask(join);
            }
        } else if (decided != null) {
            node.joins().sendToNode(senderId, new Commit(decided.decision()));
        } else if (state.getGenerations().mayLackEntriesOf(transaction.epoch())) {
            node.joins().sendToNode(senderId, new InDoubt(message.senderShard(), transaction));
        } else if (transaction.epoch() <= proposer.getEpoch() && !proposedTransactions.contains(transaction)) {
            node.incrementCounter(Name.PRESUMED_ABORTS);
            node.joins().sendToNode(senderId, new Abort(message.senderShard(), transaction));
        }
    }

    public void handleCommitted(TransactionId transaction) {
        if (unacknowledgedDecisions.remove(transaction) != null) {
            proposer.addFinishedTransaction(transaction);
        }
    }

    public void onDecisionApplied(Decision decision) {
        node.incrementCounter(Name.JOINS_COMMITTED);
        if (!proposedTransactions.remove(decision.transaction())) {
            throw new IllegalStateException("proposedTransactions lacks the applied decision " + decision);
        }
        announceDecision(decision);
    }

    public void checkTimeouts(long nowMicros) {
        for (RunningJoin join : List.copyOf(runningJoins.values())) {
            long ageMicros = nowMicros - join.startMicros;
            if (ageMicros >= node.settings().lockTimeoutMicros()) {
                join.onRefused(new Problem(
                        ErrorCode.CALL_OFFLINE,
                        "The join timed out, because " + join.getSourceId()
                                + " is offline or a source is locked by another join."));
            } else if (join.vote == null && ageMicros >= join.resendAgeMicros) {
                // Each prepare is answered with the source's whole state, which a slow link may still be carrying.
                join.resendAgeMicros = 2 * ageMicros;
                join.sendPrepare();
            }
        }
        for (SentDecision decided : unacknowledgedDecisions.values()) {
            if (nowMicros - decided.firstSentMicros() >= node.settings().tickMicros()) {
                node.joins().sendToOwner(new Commit(decided.decision()));
            }
        }
    }

    /** Repeats the unanswered messages to {@code shard}, whose leader has changed. */
    public void resendMessages(int shard) {
        for (RunningJoin join : runningJoins.values()) {
            if (join.vote == null && CallIds.parseShard(join.getSourceId()) == shard) {
                join.sendPrepare();
            }
        }
        for (SentDecision decided : unacknowledgedDecisions.values()) {
            if (CallIds.parseShard(decided.decision().sourceId()) == shard) {
                node.joins().sendToOwner(new Commit(decided.decision()));
            }
        }
    }

    /** Aborts the running joins, so that their other sources need not wait for this shard's next owner. */
    public void abortAllJoins() {
        List.copyOf(runningJoins.values()).forEach(RunningJoin::onNotServed);
    }

    private void announceDecision(Decision decision) {
        unacknowledgedDecisions.put(decision.transaction(), new SentDecision(decision, node.getMonotonicMicros()));
        node.joins().sendToOwner(new Commit(decision));
    }

    private void refuseTask(RequestTask task) {
        node.incrementCounter(Name.QUEUE_OVERFLOWS);
        task.onRefused(new Problem(ErrorCode.OVERLOADED, "Shard " + state.getShard() + " has too many running joins."));
    }

    private record ScopedKey(String targetId, long addressKey, long key) {
        ScopedKey(ShardRequest request) {
            this(request.getTargetId(), AddressOutcomes.computeKey(request.getCommand()), request.getKey());
        }
    }

    private record SentDecision(Decision decision, long firstSentMicros) {}

    /** One transaction until its decision is proposed. As a task, it makes that decision. */
    private final class RunningJoin implements Task {
        private final TransactionId transaction;
        private final RequestTask task;
        private final String tenant;
        private final List<RequestTask> duplicates = new ArrayList<>();
        private final long startMicros = node.getMonotonicMicros();
        private final long startedAtMicros;
        private long resendAgeMicros = node.settings().tickMicros();
        private @Nullable Vote vote;

        RunningJoin(TransactionId transaction, RequestTask task, String tenant) {
            this.tenant = tenant;
            this.transaction = transaction;
            this.task = task;
            this.startedAtMicros = task.assignJoinStart(proposer.getClockMicros());
        }

        @Override
        public void run() {
            if (vote == null || !runningJoins.containsKey(transaction)) {
                return;
            }
            WireCall addressed = proposer.resolveTarget(task.getRequest());
            Lock competitor = addressed == null ? null : locks.findLock(addressed);
            if (addressed == null || needsResolution(addressed) || (competitor != null && !isOlderThan(competitor))) {
                node.incrementCounter(Name.JOINS_RESTARTED);
                abortJoin(tasks::resumeTask);
            } else if (!locks.waitIfLocked(addressed, this) && !waitBeforeRelease(addressed, vote)) {
                removeJoin();
                decideJoin(addressed, vote);
                duplicates.forEach(tasks::resumeTask);
            }
        }

        @Override
        public void onNotServed() {
            abortJoin(RequestTask::onNotServed);
        }

        @Override
        public void onRefused(Problem refusal) {
            abortJoin(waiter -> waiter.onRefused(refusal));
        }

        /** Returns whether a following command's call has closed, or its leg has hung up, since the join started. */
        private boolean needsResolution(WireCall addressed) {
            Command command = task.getRequest().getCommand();
            String legId = command.getFollowedLegId();
            return command.getFollowSuccessors()
                    && (legId.isEmpty() ? !addressed.isActive() : addressed.findLeg(legId) == null);
        }

        /** If a signal that the join waits for is behind its own lock, the join times out, and its retry follows that signal. */
        private boolean waitBeforeRelease(WireCall addressed, Vote reply) {
            return reply instanceof Prepared prepared
                    && (releaseWaits.waitBeforeCommand(addressed, addressed, task, this)
                            || releaseWaits.waitBeforeCommand(addressed, wrapSource(prepared), task, this));
        }

        private static WireCall wrapSource(Prepared prepared) {
            return new WireCall(WireMessage.wrapContent(prepared.source(), WireCall.LAST_FIELD));
        }

        private void decideJoin(WireCall addressed, Vote reply) {
            if (reply instanceof PrepareFailure failure) {
                rejectJoin(addressed, failure.problem());
                return;
            }
            var prepared = (Prepared) reply;
            var source = wrapSource(prepared);
            Transition transition;
            try {
                transition = CallEngine.joinCalls(
                        addressed,
                        source,
                        prepared.lastEventIndex(),
                        task.getRequest().getCommand(),
                        proposer);
            } catch (ProblemException exception) {
                rejectJoin(addressed, exception.getProblem());
                return;
            }

            var decision = new Decision(
                    transaction, source.getCallId(), transition.result().getCallId());
            var localChanges = new ArrayList<>(transition.changes());
            localChanges.removeIf(change -> !state.isLocal(change.call().getCallId()));
            proposedTransactions.add(transaction);
            outcomes.proposeSuccess(
                    task,
                    addressed,
                    new JoinStep.Decide(decision, ByteString.EMPTY, prepared.inheritance()),
                    transition.withChanges(localChanges));
        }

        private void rejectJoin(WireCall addressed, Problem failure) {
            sendAbort();
            if (Failures.isRefusal(failure)) {
                task.onRefused(failure);
            } else {
                outcomes.proposeRejection(task, addressed, failure);
            }
        }

        /** Drops the transaction if it is still running, and passes each of its requests to {@code action}. */
        private void abortJoin(Consumer<RequestTask> action) {
            if (runningJoins.containsKey(transaction)) {
                removeJoin();
                sendAbort();
                action.accept(task);
                duplicates.forEach(action);
            }
        }

        private void removeJoin() {
            runningJoins.remove(transaction);
            runningJoinsByKey.remove(new ScopedKey(task.getRequest()));
        }

        /** Wait-die: only the older join waits while it holds a lock, so waits form no cycle. */
        private boolean isOlderThan(Lock competitor) {
            return startedAtMicros != competitor.startedAtMicros()
                    ? startedAtMicros < competitor.startedAtMicros()
                    : transaction.shard() < competitor.transaction().shard();
        }

        private void sendPrepare() {
            node.joins()
                    .sendToOwner(new Prepare(
                            CallIds.parseShard(getSourceId()), transaction, getSourceId(), startedAtMicros, tenant));
        }

        private void sendAbort() {
            node.incrementCounter(Name.JOINS_ABORTED);
            node.joins().sendToOwner(new Abort(CallIds.parseShard(getSourceId()), transaction));
        }

        private String getSourceId() {
            return task.getRequest().getCommand().getOtherCallId();
        }
    }
}
