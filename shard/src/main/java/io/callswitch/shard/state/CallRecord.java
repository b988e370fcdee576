package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.StoredCall;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * One call with its request ids. The state stays encoded and is patched in place, so an event leaves no long-lived
 * object.
 */
public final class CallRecord {
    private static final int SPARE_BYTES = 64;

    private final long number;
    private final long firstParent;
    private final long secondParent;
    private byte[] stateBytes = ByteArrays.EMPTY_ARRAY;
    private int stateSize;
    private long closedAtMicros;
    private OutcomeLog outcomes = OutcomeLog.EMPTY;
    private OutcomeLog importedOutcomes;

    /** Creates an active call whose state is empty until its first change. */
    CallRecord(long number, long firstParent, long secondParent, OutcomeLog importedOutcomes) {
        this.number = number;
        this.firstParent = firstParent;
        this.secondParent = secondParent;
        this.importedOutcomes = importedOutcomes;
    }

    static CallRecord restoreRecord(StoredCall stored) {
        var call = new CallRecord(
                stored.getNumber(),
                stored.getFirstParent(),
                stored.getSecondParent(),
                OutcomeLog.decodeLog(stored.getImportedOutcomes()));
        call.stateBytes = stored.getState().toByteArray();
        call.stateSize = call.stateBytes.length;
        call.closedAtMicros = stored.getClosedAtMicros();
        call.outcomes = OutcomeLog.decodeLog(stored.getOutcomes());
        return call;
    }

    public long getNumber() {
        return number;
    }

    public CallState decodeState() {
        return Messages.parseMessage(CallState.parser(), wrapState());
    }

    /** Returns the outcomes of the commands that addressed this call. */
    public OutcomeLog getOutcomes() {
        return outcomes;
    }

    /** Returns the successes of a source in another shard, and of commands that addressed this call's conference. */
    OutcomeLog getImportedOutcomes() {
        return importedOutcomes;
    }

    /** Returns the number of a source call in this shard, or 0. */
    long getFirstParent() {
        return firstParent;
    }

    /** Returns the number of a join's second source in this shard, or 0. */
    long getSecondParent() {
        return secondParent;
    }

    /** Returns the replicated clock when the call ended or was superseded, or 0. */
    long getClosedAtMicros() {
        return closedAtMicros;
    }

    boolean isActive() {
        return closedAtMicros == 0;
    }

    int getOutcomeBytes() {
        return outcomes.getSizeBytes() + importedOutcomes.getSizeBytes();
    }

    void addOutcome(Outcome outcome) {
        outcomes = outcomes.appendOutcome(outcome);
    }

    void addImportedOutcome(Outcome outcome) {
        importedOutcomes = importedOutcomes.appendOutcome(outcome);
    }

    ByteString createPatch(byte[] nextState) {
        return StatePatch.createPatch(stateBytes, stateSize, nextState);
    }

    void patchState(CallChange change) {
        StatePatch.applyPatch(change.getPatch(), this::resizeRange);
        if (stateSize != change.getStateSize()) {
            throw new IllegalStateException("The patched state of call number " + number + " has " + stateSize
                    + " bytes, expected " + change.getStateSize());
        }
    }

    void closeCall(long clockMicros) {
        closedAtMicros = clockMicros;
    }

    /** Returns an active call with the same outcomes and an empty state. */
    CallRecord copyWithoutState() {
        var copy = new CallRecord(number, firstParent, secondParent, importedOutcomes.copyLog());
        copy.outcomes = outcomes.copyLog();
        return copy;
    }

    CallRecord copyRecord() {
        CallRecord copy = copyWithoutState();
        copy.stateBytes = Arrays.copyOf(stateBytes, stateSize);
        copy.stateSize = stateSize;
        copy.closedAtMicros = closedAtMicros;
        return copy;
    }

    /** The result shares the state, so this record must not change afterwards. */
    StoredCall toStoredCall() {
        return StoredCall.newBuilder()
                .setNumber(number)
                .setState(wrapState())
                .setClosedAtMicros(closedAtMicros)
                .setOutcomes(outcomes.encodeLog())
                .setImportedOutcomes(importedOutcomes.encodeLog())
                .setFirstParent(firstParent)
                .setSecondParent(secondParent)
                .build();
    }

    private ByteString wrapState() {
        return UnsafeByteOperations.unsafeWrap(stateBytes, 0, stateSize);
    }

    private byte[] resizeRange(int offset, int oldLength, int newLength) {
        if (newLength != oldLength) {
            int newSize = stateSize - oldLength + newLength;
            if (newSize > stateBytes.length) {
                stateBytes = Arrays.copyOf(stateBytes, newSize + SPARE_BYTES);
            }
            int tailOffset = offset + oldLength;
            System.arraycopy(stateBytes, tailOffset, stateBytes, offset + newLength, stateSize - tailOffset);
            stateSize = newSize;
        }
        return stateBytes;
    }
}
