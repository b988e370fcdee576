package io.callswitch.shard.owner;

import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.signal.TrunkLegs;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.reconciliation.RepairableShard;
import io.callswitch.shard.state.JoinStep;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.TransactionId;
import org.jspecify.annotations.Nullable;

/** Gives the reconciliation package access to one owner. */
record OwnerRepairs(SwitchContext node, ShardLog log, Proposer proposer, CallLocks locks, TrunkLegs trunkLegs)
        implements RepairableShard {
    @Override
    public @Nullable WireCall findCall(long callNumber) {
        return proposer.findCall(callNumber);
    }

    @Override
    public @Nullable Lock findLock(TransactionId transaction) {
        return locks.findLock(transaction);
    }

    @Override
    public void runIfLeader(Runnable task) {
        proposer.confirmLeadership(confirmed -> {
            if (confirmed) {
                task.run();
            }
        });
    }

    @Override
    public void runAfterProposals(Runnable task) {
        proposer.runAfterProposals(applied -> {
            if (applied) {
                task.run();
            }
        });
    }

    @Override
    public boolean prepareRepair() {
        if (!proposer.canProposeRepair()) {
            return false;
        }
        node.actionClock().readClocks();
        proposer.updateClock();
        return true;
    }

    @Override
    public void proposeRepair(Control.Builder control, Transition transition) {
        proposer.proposeControl(control, transition);
    }

    @Override
    public void proposeUnlock(long callNumber) {
        proposer.proposeEntry(Transition.EMPTY, null, new JoinStep.Unlock(callNumber));
    }

    @Override
    public void unlockCall(WireCall call) {
        Lock lock = locks.findLock(call);
        if (lock != null) {
            locks.removeLock(lock);
        }
    }

    @Override
    public void verifyLegs(WireCall call) {
        trunkLegs.reconcileAfterLostJoin(call);
    }

    @Override
    public long getWatermarkBeforeRecoveryMicros(WireLeg leg) {
        return proposer.getWatermarks().getWatermarkBeforeRecoveryMicros(leg);
    }

    @Override
    public RecoveryCause getRecoveryCause() {
        return log.getRecoveryCause();
    }

    @Override
    public void countLostCall() {
        node.incrementCounter(OwnerCounters.Name.CALLS_LOST);
    }
}
