package io.callswitch.shard.reconciliation;

import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.TransactionId;
import org.jspecify.annotations.Nullable;

/** The operations of a shard's owner that {@link ShardReconciler} uses. They work while the shard serves no request. */
public interface RepairableShard {
    /** Returns the call in the proposed state. */
    @Nullable
    WireCall findCall(long callNumber);

    @Nullable
    Lock findLock(TransactionId transaction);

    /** Runs {@code task} once a majority has confirmed the owner's epoch, or never. */
    void runIfLeader(Runnable task);

    /** Runs {@code task} once every entry proposed so far is applied, or never. */
    void runAfterProposals(Runnable task);

    /** Returns whether one repair may be proposed now, and if so fixes its time. */
    boolean prepareRepair();

    void proposeRepair(Control.Builder control, Transition transition);

    void proposeUnlock(long callNumber);

    /** Removes the lock of {@code call}, if it has one. */
    void unlockCall(WireCall call);

    /** Asks the trunks about the legs of {@code call}, which a lost join may have moved. */
    void verifyLegs(WireCall call);

    /** Returns when {@code leg} was last known to be live, by the reports that precede the last recovery. */
    long getWatermarkBeforeRecoveryMicros(WireLeg leg);

    RecoveryCause getRecoveryCause();

    void countLostCall();
}
