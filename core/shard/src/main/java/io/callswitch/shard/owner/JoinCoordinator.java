package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.Decision;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.JoinMessage;
import io.callswitch.shard.proto.Lock;
import io.callswitch.shard.proto.Prepare;
import io.callswitch.shard.proto.Prepared;
import io.callswitch.shard.proto.Request;
import io.callswitch.shard.proto.TransactionId;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.ShardState;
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
 * is {@code in_doubt}, which {@link ShardReconciler} resolves from the feed. A decision is forgotten only after the participant
 * has reported that its call is closed, when there is no lock left to release.
 *
 * <p><b>The join names the last sequence of both sources.</b> The decision's entry itself supersedes the addressed call, and is
 * proposed only while {@code locks} has no lock on that call. For the other source, see {@link JoinParticipant}.
 */
final class JoinCoordinator {
    private final NodeContext node;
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

    JoinCoordinator(
            NodeContext node,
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
    boolean waitIfRunning(RequestTask task) {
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

    void startJoin(RequestTask task) {
        if (runningJoins.size() >= node.settings().limits().queuedTaskCount()) {
            refuseTask(task);
            return;
        }
        var transaction = TransactionId.newBuilder()
                .setShard(state.getShard())
                .setEpoch(proposer.getEpoch())
                .setNumber(++transactionCount)
                .build();
        var join = new RunningJoin(transaction, task);
        runningJoins.put(transaction, join);
        runningJoinsByKey.put(new ScopedKey(task.getRequest()), join);
        join.sendPrepare();
    }

    /** Handles a participant's reply to a prepare, or its inquiry about a lock. */
    void handleVote(String senderId, JoinMessage message) {
        TransactionId transaction = message.getTransaction();
        RunningJoin join = runningJoins.get(transaction);
        SentDecision decided = unacknowledgedDecisions.get(transaction);
        if (join != null) {
            if (join.vote == null && !message.hasInquiry()) {
                join.vote = message;
                tasks.submitTask(join);
            }
        } else if (decided != null) {
            node.joins().sendToNode(senderId, createCommit(decided.decision()));
        } else if (state.getGenerations().mayLackEntriesOf(transaction.getEpoch())) {
            node.joins()
                    .sendToNode(
                            senderId,
                            JoinChannel.createMessage(message.getSenderShard(), transaction)
                                    .setInDoubt(true));
        } else if (transaction.getEpoch() <= proposer.getEpoch() && !proposedTransactions.contains(transaction)) {
            node.incrementCounter(Name.PRESUMED_ABORTS);
            node.joins()
                    .sendToNode(
                            senderId,
                            JoinChannel.createMessage(message.getSenderShard(), transaction)
                                    .setAbort(true));
        }
    }

    void handleCommitted(TransactionId transaction) {
        if (unacknowledgedDecisions.remove(transaction) != null) {
            proposer.getCleanup().addFinishedTransactions(transaction);
        }
    }

    void onDecisionApplied(Decision decision) {
        node.incrementCounter(Name.JOINS_COMMITTED);
        if (!proposedTransactions.remove(decision.getTransaction())) {
            throw new IllegalStateException("proposedTransactions lacks the applied decision " + decision);
        }
        announceDecision(decision);
    }

    void checkTimeouts(long nowMicros) {
        for (RunningJoin join : List.copyOf(runningJoins.values())) {
            long ageMicros = nowMicros - join.startMicros;
            if (ageMicros >= node.settings().lockTimeoutMicros()) {
                join.onRefused(Failures.createFailure(
                        ErrorCode.CALL_OFFLINE,
                        "The join timed out, because " + join.getSourceId()
                                + " is offline or a source is locked by another join."));
            } else if (join.vote == null && ageMicros >= node.settings().tickMicros()) {
                join.sendPrepare();
            }
        }
        for (SentDecision decided : unacknowledgedDecisions.values()) {
            if (nowMicros - decided.firstSentMicros() >= node.settings().tickMicros()) {
                node.joins().sendToOwner(createCommit(decided.decision()));
            }
        }
    }

    /** Repeats the unanswered messages to {@code shard}, whose leader has changed. */
    void resendMessages(int shard) {
        for (RunningJoin join : runningJoins.values()) {
            if (join.vote == null && CallIds.parseShard(join.getSourceId()) == shard) {
                join.sendPrepare();
            }
        }
        for (SentDecision decided : unacknowledgedDecisions.values()) {
            if (CallIds.parseShard(decided.decision().getSourceId()) == shard) {
                node.joins().sendToOwner(createCommit(decided.decision()));
            }
        }
    }

    /** Aborts the running joins, so that their other sources need not wait for this shard's next owner. */
    void abortAllJoins() {
        List.copyOf(runningJoins.values()).forEach(RunningJoin::onNotServed);
    }

    private void announceDecision(Decision decision) {
        unacknowledgedDecisions.put(decision.getTransaction(), new SentDecision(decision, node.getMonotonicMicros()));
        node.joins().sendToOwner(createCommit(decision));
    }

    private void refuseTask(RequestTask task) {
        node.incrementCounter(Name.QUEUE_OVERFLOWS);
        task.onRefused(Failures.createFailure(
                ErrorCode.OVERLOADED, "Shard " + state.getShard() + " has too many running joins."));
    }

    private static JoinMessage.Builder createCommit(Decision decision) {
        return JoinChannel.createMessage(CallIds.parseShard(decision.getSourceId()), decision.getTransaction())
                .setCommit(decision);
    }

    private record ScopedKey(String targetId, long key) {
        ScopedKey(Request request) {
            this(request.getTargetId(), request.getKey());
        }
    }

    private record SentDecision(Decision decision, long firstSentMicros) {}

    /** One transaction until its decision is proposed. As a task, it makes that decision. */
    private final class RunningJoin implements Task {
        private final TransactionId transaction;
        private final RequestTask task;
        private final List<RequestTask> duplicates = new ArrayList<>();
        private final long startMicros = node.getMonotonicMicros();
        private final long startedAtMicros;
        private @Nullable JoinMessage vote;

        RunningJoin(TransactionId transaction, RequestTask task) {
            this.transaction = transaction;
            this.task = task;
            this.startedAtMicros = task.assignJoinStart(proposer.getClockMicros());
        }

        @Override
        public void run() {
            if (vote == null || !runningJoins.containsKey(transaction)) {
                return;
            }
            WireCall addressed = proposer.resolveCall(task.getRequest().getTargetId());
            Lock competitor = addressed == null ? null : locks.findLock(addressed);
            if (addressed == null || (competitor != null && !isOlderThan(competitor))) {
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
        public void onRefused(Failure refusal) {
            abortJoin(waiter -> waiter.onRefused(refusal));
        }

        /** If a signal that the join waits for is behind its own lock, the join times out, and its retry follows that signal. */
        private boolean waitBeforeRelease(WireCall addressed, JoinMessage reply) {
            Command command = task.getRequest().getCommand();
            return reply.hasPrepared()
                    && (releaseWaits.waitBeforeCommand(addressed, command, this)
                            || releaseWaits.waitBeforeCommand(wrapSource(reply.getPrepared()), command, this));
        }

        private static WireCall wrapSource(Prepared prepared) {
            return new WireCall(WireMessage.wrapContent(prepared.getSource(), WireCall.LAST_FIELD));
        }

        private void decideJoin(WireCall addressed, JoinMessage reply) {
            if (reply.hasPrepareFailure()) {
                rejectJoin(addressed, reply.getPrepareFailure());
                return;
            }
            Prepared prepared = reply.getPrepared();
            var source = wrapSource(prepared);
            Transition transition;
            try {
                transition = CallEngine.joinCalls(
                        addressed,
                        source,
                        prepared.getLastEventIndex(),
                        task.getRequest().getCommand(),
                        proposer);
            } catch (ProblemException exception) {
                rejectJoin(addressed, Failures.toFailure(exception.getProblem()));
                return;
            }

            Control.Builder control = Control.newBuilder()
                    .setDecision(Decision.newBuilder()
                            .setTransaction(transaction)
                            .setSourceId(source.getCallId())
                            .setSuccessorId(transition.result().getCallId()))
                    .setInheritance(prepared.getInheritance());
            var localChanges = new ArrayList<>(transition.changes());
            localChanges.removeIf(change -> !state.isLocal(change.call().getCallId()));
            proposedTransactions.add(transaction);
            outcomes.proposeSuccess(task, addressed, control.build(), transition.withChanges(localChanges));
        }

        private void rejectJoin(WireCall addressed, Failure failure) {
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
            return startedAtMicros != competitor.getStartedAtMicros()
                    ? startedAtMicros < competitor.getStartedAtMicros()
                    : transaction.getShard() < competitor.getTransaction().getShard();
        }

        private void sendPrepare() {
            node.joins()
                    .sendToOwner(createMessage()
                            .setPrepare(Prepare.newBuilder()
                                    .setSourceId(getSourceId())
                                    .setStartedAtMicros(startedAtMicros)));
        }

        private void sendAbort() {
            node.incrementCounter(Name.JOINS_ABORTED);
            node.joins().sendToOwner(createMessage().setAbort(true));
        }

        private JoinMessage.Builder createMessage() {
            return JoinChannel.createMessage(CallIds.parseShard(getSourceId()), transaction);
        }

        private String getSourceId() {
            return task.getRequest().getCommand().getOtherCallId();
        }
    }
}
