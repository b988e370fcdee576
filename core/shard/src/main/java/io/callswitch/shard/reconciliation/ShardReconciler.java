package io.callswitch.shard.reconciliation;

import io.callswitch.calls.CallContext;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.ReconciliationPhase;
import io.callswitch.protocol.proto.ReconciliationRequest;
import io.callswitch.protocol.proto.ShardInventory;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.publication.FeedChannel;
import io.callswitch.shard.publication.ShardPublisher;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.TransactionId;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An owner's side of reconciling its shard with the feed after a loss. Consumers have seen the feed, so the feed decides:
 * a call continues only if both hold it at the same sequence, and one that only the feed holds as live is ended.
 */
public final class ShardReconciler {
    private final RepairableShard shard;
    private final CallContext context;
    private final FeedChannel feed;
    private final RandomGenerator random;
    private final ShardPublisher publisher;
    private final ShardState state;

    /** The transactions that hold a lock here, and whose coordinator may have lost its decision. */
    private final Set<TransactionId> inDoubtTransactions = new LinkedHashSet<>();

    private @Nullable Pass pass;

    /** The shard at the start of one pass. */
    private final class Pass {
        final long id;
        final int earlierCleanCount;
        final boolean recovering = isRecovering();
        final long lastCallNumber = state.getCalls().getLastCallNumber();
        final Set<Long> activeNumbers = new LinkedHashSet<>();
        final List<Lock> markedLocks = List.copyOf(state.getLocks());
        final List<TransactionId> inDoubt = List.copyOf(inDoubtTransactions);
        boolean repaired;
        boolean clean;

        Pass(long id, int earlierCleanCount) {
            this.id = id;
            this.earlierCleanCount = earlierCleanCount;
            state.getCalls().getActiveCalls().forEach(call -> activeNumbers.add(call.getNumber()));
        }
    }

    public ShardReconciler(
            RepairableShard shard,
            ShardState state,
            CallContext context,
            FeedChannel feed,
            ShardPublisher publisher,
            RandomGenerator random) {
        this.shard = shard;
        this.state = state;
        this.context = context;
        this.feed = feed;
        this.publisher = publisher;
        this.random = random;
    }

    public void addInDoubtTransaction(TransactionId transaction) {
        inDoubtTransactions.add(transaction);
    }

    /** Runs once a tick. */
    public void requestPassIfNeeded() {
        inDoubtTransactions.removeIf(transaction -> shard.findLock(transaction) == null);
        if (isRecovering() || !inDoubtTransactions.isEmpty()) {
            feed.requestReconciliation();
        }
    }

    public void handleRequest(ReconciliationRequest request) {
        shard.runIfLeader(() -> answerRequest(request));
    }

    private boolean isRecovering() {
        return state.getGenerations().isRecovering(context.getEpoch());
    }

    private void answerRequest(ReconciliationRequest request) {
        long passId = request.getPassId();
        if (request.getPhase() == ReconciliationPhase.MARK && (pass == null || pass.id != passId)) {
            pass = new Pass(
                    passId, pass != null && pass.clean && pass.id + 1 == passId ? pass.earlierCleanCount + 1 : 0);
        }
        if (request.getPhase() != ReconciliationPhase.REPAIR) {
            publisher.probeFeed();
            // Repairs that are in flight belong to the index that the feed waits for.
            shard.runAfterProposals(() -> sendInventory(request));
        } else if (pass != null && pass.id == passId && !pass.repaired && pass.recovering == isRecovering()) {
            pass.repaired = true;
            repairShard(pass, request);
        }
    }

    private void sendInventory(ReconciliationRequest request) {
        feed.sendInventory(ShardInventory.newBuilder()
                .setShard(state.getShard())
                .setPassId(request.getPassId())
                .setPhase(request.getPhase())
                .setLastEventIndex(state.getBacklog().getLastEventIndex())
                .setRecovering(isRecovering())
                .setCleanPassCount(pass == null ? 0 : pass.earlierCleanCount));
    }

    /** Proposes one entry for each difference. The next pass finds those for which the log has no room. */
    private void repairShard(Pass current, ReconciliationRequest request) {
        List<Runnable> repairs = planRepairs(current, request);
        current.clean = repairs.isEmpty() && current.markedLocks.stream().noneMatch(state.getLocks()::contains);
        for (int index = 0; index < repairs.size() && shard.prepareRepair(); index++) {

            repairs.get(index).run();
        }
    }

    private List<Runnable> planRepairs(Pass current, ReconciliationRequest request) {
        List<Runnable> repairs = new ArrayList<>();
        // After a restore, the feed is as old as the shard, so their agreement does not show that a call is unchanged.
        boolean restored = shard.getRecoveryCause() != RecoveryCause.LOST_DISKS;
        Set<Long> closedInFeed = new LinkedHashSet<>(current.activeNumbers);
        for (CallState published : request.getLiveCallsList()) {
            long number = CallIds.parseCallNumber(published.getCallId());
            boolean active = closedInFeed.remove(number);
            boolean continues = current.recovering
                    ? active && !restored && getCall(number).getSequence() == published.getSequence()
                    : active || number > current.lastCallNumber;
            if (request.getSupersededCallIdsList().contains(published.getCallId())
                    || (!continues && request.getEventsLost())) {
                repairs.add(() -> withdrawCall(published, request));
            } else if (!continues) {
                repairs.add(
                        () -> endCall(published, request.getLastEventMicrosByCallOrDefault(published.getCallId(), 0)));
            }
        }
        if (request.getCallsLost()) {
            planLostCalls(current, request, closedInFeed, repairs);
        }
        for (TransactionId transaction : current.inDoubt) {
            Lock lock = shard.findLock(transaction);
            if (lock != null && current.markedLocks.contains(lock)) {
                long number = lock.callNumber();
                repairs.add(
                        closedInFeed.contains(number)
                                ? () -> abandonCall(number, Transition.EMPTY)
                                : () -> abortJoin(lock));
            }
        }
        if (current.recovering) {
            closedInFeed.forEach(number -> repairs.add(() -> abandonCall(number, Transition.EMPTY)));
            repairs.add(() -> shard.proposeRepair(
                    state.getGenerations()
                            .planStart(context.getEpoch(), current.lastCallNumber, context.getNowMicros(), random),
                    Transition.EMPTY));
        }
        return repairs;
    }

    /**
     * Publishes the state of each active call that the feed lacks, and withdraws each other call of which it has only later events.
     * A locked call may be missing because a join has superseded it, so it waits for a later pass.
     */
    private void planLostCalls(
            Pass current, ReconciliationRequest request, Set<Long> missingNumbers, List<Runnable> repairs) {
        for (CallState unknown : request.getUnknownCallsList()) {
            if (current.recovering || !current.activeNumbers.contains(CallIds.parseCallNumber(unknown.getCallId()))) {
                repairs.add(() -> withdrawCall(unknown, request));
            }
        }
        if (!current.recovering) {
            Set<Long> unlockedNumbers = new LinkedHashSet<>(missingNumbers);
            state.getLocks().forEach(lock -> unlockedNumbers.remove(lock.callNumber()));
            unlockedNumbers.forEach(number -> repairs.add(() -> resynchronizeCall(number)));
        }
    }

    private void resynchronizeCall(long number) {
        WireCall call = shard.findCall(number);
        if (call != null && call.isActive()) {
            Event event = CallEngine.createResynchronization(call.decodeState(), /* live= */ true, context);
            shard.proposeRepair(Control.newBuilder(), Transition.ofEvents(Transition.EMPTY, event));
        }
    }

    /** Hangs up a call from the state that consumers have seen, so its sequence continues and no leg hangs up twice. */
    private void endCall(CallState published, long lastEventMicros) {
        shard.countLostCall();
        WireCall call = WireCall.encodeState(published);
        shard.unlockCall(call);
        shard.proposeRepair(
                Control.newBuilder().setAdoptedCallNumber(call.getNumber()),
                CallEngine.endAfterDataLoss(call, leg -> getWatermarkMicros(leg, lastEventMicros), context));
    }

    /** Closes a call that cannot end normally, because lost events may have ended or moved its legs. */
    private void withdrawCall(CallState published, ReconciliationRequest request) {
        shard.countLostCall();
        Event event = CallEngine.createResynchronization(published, /* live= */ false, context);
        abandonCall(
                CallIds.parseCallNumber(published.getCallId()),
                Transition.ofEvents(endRemainingLegs(published, request), event));
    }

    /** Hangs up the legs that no later call holds, unless the feed has lost events, among which their hangups may be. */
    private Transition endRemainingLegs(CallState published, ReconciliationRequest request) {
        long lastEventMicros = request.getLastEventMicrosByCallOrDefault(published.getCallId(), 0);
        return request.getMovedLegsList().stream()
                .filter(moved -> !request.getEventsLost()
                        && moved.getCallId().equals(published.getCallId())
                        && moved.getLegIdsCount() < published.getLegsCount())
                .findFirst()
                .map(moved -> CallEngine.endLegsAfterDataLoss(
                        WireCall.encodeState(published),
                        leg -> !moved.getLegIdsList().contains(leg.getLegId()),
                        leg -> getWatermarkMicros(leg, lastEventMicros),
                        context))
                .orElse(Transition.EMPTY);
    }

    private long getWatermarkMicros(WireLeg leg, long lastEventMicros) {
        return Math.max(lastEventMicros, shard.getWatermarkBeforeRecoveryMicros(leg));
    }

    /** Proposes {@code transition}, and with it forgets the call if it is active. */
    private void abandonCall(long number, Transition transition) {
        WireCall call = shard.findCall(number);
        if (call != null && call.isActive()) {
            shard.unlockCall(call);
            shard.proposeRepair(
                    Control.newBuilder().setAbandonedCallNumber(number),
                    transition.withChanges(List.of(ChangedCall.ofClosedCall(CallReducer.abandonCall(call)))));
        } else {
            shard.proposeRepair(Control.newBuilder(), transition);
        }
    }

    private void abortJoin(Lock lock) {
        if (shard.findLock(lock.transaction()) == null) {
            return;
        }
        shard.proposeUnlock(lock.callNumber());
        WireCall call = getCall(lock.callNumber());
        shard.unlockCall(call);
        shard.verifyLegs(call);
    }

    private WireCall getCall(long number) {
        return Objects.requireNonNull(shard.findCall(number));
    }
}
