package io.callswitch.shard.owner.join;

import com.google.protobuf.ByteString;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.Quotas;
import io.callswitch.shard.owner.join.JoinMessage.Committed;
import io.callswitch.shard.owner.join.JoinMessage.Inquiry;
import io.callswitch.shard.owner.join.JoinMessage.Prepare;
import io.callswitch.shard.owner.join.JoinMessage.PrepareFailure;
import io.callswitch.shard.owner.join.JoinMessage.Prepared;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.task.Task;
import io.callswitch.shard.owner.task.TaskQueue;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.state.Decision;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.TransactionId;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The other source's side of a join across shards. It locks the call, and unlocks it only on a message of the
 * coordinator that names the lock's transaction, never on a timer.
 *
 * <p><b>The source emits nothing after the sequence that the join names.</b> Every command, signal and timer consults {@code
 * locks} before it changes a call, and {@link ShardState} stops on a change under a lock. An active source is sent to the
 * coordinator only once its lock is applied, so every later owner starts with that lock. The entry that unlocks for a commit also
 * supersedes the call, so the call is never both unlocked and active after a decision.
 *
 * <p><b>A call is the source of at most one join.</b> It has at most one lock, and another transaction waits for that lock. A
 * message releases only the lock of its own transaction, so a late or repeated one has no effect. A prepare that arrives after its
 * abort can take a lock, but the coordinator no longer runs that transaction, and answers the vote or the inquiry with an abort.
 *
 * <p><b>A resend to the successor finds its outcome.</b> Commands wait for the lock before they store one, so the inheritance
 * that is exported under the lock is final.
 *
 * <p><b>Any replica may vote.</b> A vote on an active source is a function of the state at its lock's entry, and needs only that this entry
 * is committed. A follower in the coordinator's site knows that a round trip earlier than the owner's vote could arrive, so it votes too,
 * from its applied state. The coordinator takes the first vote, and treats the second like any repeated one.
 */
public final class JoinParticipant {
    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final Quotas quotas;
    private final ShardState state;

    /** The transactions with a queued prepare. An abort removes its own, which then takes no lock. */
    private final Set<TransactionId> queuedPrepares = new HashSet<>();

    public JoinParticipant(SwitchContext node, Proposer proposer, TaskQueue tasks, CallLocks locks, Quotas quotas) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.quotas = quotas;
        this.state = proposer.getAppliedState();
    }

    public static Problem describeMissingSource(Proposer proposer, String tenant, String sourceId) {
        return !proposer.hidesForgottenCalls(tenant) && proposer.isForgotten(tenant, sourceId)
                ? new Problem(ErrorCode.INVALID_STATE, "other_call_id " + sourceId + " is closed and no longer stored.")
                : Failures.createNotFound(sourceId);
    }

    /** Votes from a follower whose {@code state} ends with the entry of {@code lock}. */
    public static void sendFollowerVote(JoinChannel channel, ShardState state, Lock lock) {
        WireCall source = state.getCalls().getCall(lock.callNumber()).wrapState();
        channel.sendToOwner(createVote(state, lock.transaction(), source));
    }

    public void handlePrepare(String senderId, Prepare prepare) {
        if (queuedPrepares.add(prepare.transaction())) {
            tasks.submitTask(new PrepareTask(senderId, prepare));
        }
    }

    public void handleAbort(TransactionId transaction) {
        queuedPrepares.remove(transaction);
        tasks.submitTask(() -> releaseLock(transaction, ""));
    }

    public void handleCommit(String senderId, Decision decision) {
        tasks.submitTask(() -> {
            releaseLock(decision.transaction(), decision.successorId());
            proposer.runAfterProposals(applied -> {
                // Only a closed call proves that the commit was applied. A lock may be missing because this owner is
                // deposed.
                long number = CallIds.parseCallNumber(decision.sourceId());
                if (applied
                        && number <= state.getCalls().getLastCallNumber()
                        && !state.getCalls().isActive(number)) {
                    node.joins().sendToNode(senderId, new Committed(decision.transaction()));
                }
            });
        });
    }

    /** Asks the coordinator about each lock that has lasted {@code minAgeMicros}. */
    public void sendInquiries(long minAgeMicros) {
        locks.forEachLock(minAgeMicros, this::sendInquiry);
    }

    /** Asks about each lock that {@code shard} coordinates, because a new leader sends no abort by itself. */
    public void sendInquiriesToShard(int shard) {
        locks.forEachLock(0, lock -> {
            if (lock.transaction().shard() == shard) {
                sendInquiry(lock);
            }
        });
    }

    private static Prepared createVote(ShardState state, TransactionId transaction, WireCall source) {
        ByteString inheritance = source.isActive()
                ? state.getInheritedOutcomes()
                        .exportInheritance(state.getCalls().getCall(source.getNumber()))
                : ByteString.EMPTY;
        return new Prepared(
                transaction,
                state.getShard(),
                source.toByteString(),
                inheritance,
                state.getBacklog().getLastEventIndex());
    }

    private void sendInquiry(Lock lock) {
        node.incrementCounter(Name.JOIN_INQUIRIES);
        node.joins().sendToOwner(new Inquiry(lock.transaction(), state.getShard()));
    }

    private void releaseLock(TransactionId transaction, String successorId) {
        Lock lock = locks.findLock(transaction);
        if (lock == null) {
            return;
        }
        WireCall source = Objects.requireNonNull(proposer.findCall(lock.callNumber()));
        if (!source.isActive()) {
            throw new IllegalStateException("Call " + source.getCallId() + " closed under the lock " + lock);
        }
        List<ChangedCall> changes = successorId.isEmpty()
                ? List.of()
                : List.of(ChangedCall.ofClosedCall(
                        CallReducer.supersedeByJoin(source, successorId, proposer.getClockMicros())));
        proposer.proposeEntry(Transition.EMPTY.withChanges(changes), null, new JoinStep.Unlock(lock.callNumber()));
        locks.removeLock(lock);
    }

    private final class PrepareTask implements Task {
        private final String senderId;
        private final TransactionId transaction;
        private final Prepare prepare;

        PrepareTask(String senderId, Prepare prepare) {
            this.senderId = senderId;
            this.transaction = prepare.transaction();
            this.prepare = prepare;
        }

        @Override
        public void run() {
            if (!queuedPrepares.contains(transaction)) {
                return;
            }
            WireCall source = proposer.resolveCall(prepare.tenant(), prepare.sourceId());
            boolean repeated = locks.findLock(transaction) != null;
            if (source != null && !repeated && locks.waitIfLocked(source, this)) {
                return;
            }
            queuedPrepares.remove(transaction);
            if (source == null) {
                Problem failure = describeMissingSource(proposer, prepare.tenant(), prepare.sourceId());
                proposer.confirmLeadership(confirmed -> {
                    if (confirmed) {
                        sendFailure(failure);
                    }
                });
            } else if (repeated || !source.isActive() || acquireLock(source)) {
                // The view stays valid, because none of the entries that the callback waits for patches its array.
                proposer.runAfterProposals(applied -> {
                    if (applied && !(repeated && node.joins().isCongested(senderId))) {
                        node.joins().sendToNode(senderId, createVote(state, transaction, source));
                    }
                });
            }
        }

        @Override
        public void onNotServed() {
            queuedPrepares.remove(transaction);
        }

        @Override
        public void onRefused(Problem refusal) {
            queuedPrepares.remove(transaction);
            sendFailure(refusal);
        }

        private boolean acquireLock(WireCall source) {
            Problem refusal = quotas.checkLock(source);
            if (refusal != null) {
                sendFailure(refusal);
                return false;
            }
            var lock = new Lock(transaction, source.getNumber(), prepare.startedAtMicros());
            locks.addLock(lock);
            proposer.proposeEntry(Transition.EMPTY, null, lock);
            if (node.cluster().getSites().isDistant(senderId)) {
                proposer.requestPromptCommit();
            }
            return true;
        }

        private void sendFailure(Problem failure) {
            node.joins().sendToNode(senderId, new PrepareFailure(transaction, state.getShard(), failure));
        }
    }
}
