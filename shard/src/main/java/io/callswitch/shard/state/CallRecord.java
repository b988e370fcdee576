package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.wire.ResizableBytes;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.StoredCall;
import it.unimi.dsi.fastutil.bytes.ByteArrays;

/**
 * One call with its request ids. The state stays encoded and is patched in place, so an event leaves no long-lived
 * object.
 */
public final class CallRecord extends ResizableBytes {
    static final int LAST_STORED_FIELD = StoredCall.DEADLINE_MICROS_FIELD_NUMBER;
    static final int LAST_CHANGE_FIELD = CallChange.HAS_DIRECTIVES_FIELD_NUMBER;

    private static final int MAX_STORED_HEADER_BYTES = 64;

    private final long number;
    private final long firstParent;
    private final long secondParent;
    private long closedAtMicros;
    private long deadlineMicros = WireCall.NO_DEADLINE;
    private long directiveClockMicros;
    private OutcomeLog outcomes = OutcomeLog.EMPTY;
    private OutcomeLog importedOutcomes;

    /** Creates an active call whose state is empty until its first change. */
    CallRecord(long number, long firstParent, long secondParent, OutcomeLog importedOutcomes) {
        this(ByteArrays.EMPTY_ARRAY, number, firstParent, secondParent, importedOutcomes);
    }

    private CallRecord(byte[] state, long number, long firstParent, long secondParent, OutcomeLog importedOutcomes) {
        super(state, state.length);
        this.number = number;
        this.firstParent = firstParent;
        this.secondParent = secondParent;
        this.importedOutcomes = importedOutcomes;
    }

    /** Reads a {@link StoredCall}. That omits the time of the last directive, which {@code clockMicros} bounds. */
    static CallRecord restoreRecord(WireMessage stored, long clockMicros) {
        var call = new CallRecord(
                stored.getLong(StoredCall.NUMBER_FIELD_NUMBER),
                stored.getLong(StoredCall.FIRST_PARENT_FIELD_NUMBER),
                stored.getLong(StoredCall.SECOND_PARENT_FIELD_NUMBER),
                OutcomeLog.decodeLog(stored.getContent(StoredCall.IMPORTED_OUTCOMES_FIELD_NUMBER)));
        call.copyContent(stored, StoredCall.STATE_FIELD_NUMBER);
        call.closedAtMicros = stored.getLong(StoredCall.CLOSED_AT_MICROS_FIELD_NUMBER);
        call.outcomes = OutcomeLog.decodeLog(stored.getContent(StoredCall.OUTCOMES_FIELD_NUMBER));
        call.directiveClockMicros = clockMicros;
        if (stored.hasField(StoredCall.DEADLINE_MICROS_FIELD_NUMBER)) {
            call.deadlineMicros = stored.getLong(StoredCall.DEADLINE_MICROS_FIELD_NUMBER);
        }
        return call;
    }

    public long getNumber() {
        return number;
    }

    /** The result is valid until the next entry is applied. */
    public WireCall wrapState() {
        return new WireCall(wrapMessage(0, WireCall.LAST_FIELD), number);
    }

    /** Returns the state's {@link WireCall#getNextDeadlineMicros}, so that a new owner need not read the state. */
    public long getDeadlineMicros() {
        return deadlineMicros;
    }

    /** Returns a value of the replicated clock after which the call has had no directive. */
    public long getDirectiveClockMicros() {
        return directiveClockMicros;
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

    /** Applies an encoded {@link CallChange}. */
    void applyChange(WireMessage change, long clockMicros) {
        if (change.hasField(CallChange.STATE_FIELD_NUMBER)) {
            copyContent(change, CallChange.STATE_FIELD_NUMBER);
        } else {
            applyPatch(change, CallChange.PATCH_FIELD_NUMBER);
            long expectedBytes = change.getLong(CallChange.STATE_SIZE_FIELD_NUMBER);
            if (getSizeBytes() != expectedBytes) {
                throw new IllegalStateException("The patched state of call number " + number + " has " + getSizeBytes()
                        + " bytes, expected " + expectedBytes);
            }
        }
        if (change.hasField(CallChange.DEADLINE_MICROS_FIELD_NUMBER)) {
            deadlineMicros = change.getLong(CallChange.DEADLINE_MICROS_FIELD_NUMBER);
        }
        if (change.hasField(CallChange.HAS_DIRECTIVES_FIELD_NUMBER)) {
            directiveClockMicros = clockMicros;
        }
    }

    void closeCall(long clockMicros) {
        closedAtMicros = clockMicros;
    }

    /** Returns an active call with the same outcomes, whose state the next change replaces. */
    CallRecord reopenCall() {
        CallRecord copy = copyRecord();
        copy.closedAtMicros = 0;
        return copy;
    }

    CallRecord copyRecord() {
        var copy = new CallRecord(toByteArray(), number, firstParent, secondParent, importedOutcomes.copyLog());
        copy.outcomes = outcomes.copyLog();
        copy.closedAtMicros = closedAtMicros;
        copy.deadlineMicros = deadlineMicros;
        return copy;
    }

    /** Returns an encoded {@link StoredCall}. */
    ByteString encodeRecord(boolean withOutcomes) {
        var stored = new WireWriter(MAX_STORED_HEADER_BYTES + getSizeBytes() + (withOutcomes ? getOutcomeBytes() : 0));
        stored.writeVarint(StoredCall.NUMBER_FIELD_NUMBER, number);
        stored.writeContent(StoredCall.STATE_FIELD_NUMBER, this);
        stored.writeFixed64(StoredCall.CLOSED_AT_MICROS_FIELD_NUMBER, closedAtMicros);
        if (withOutcomes) {
            outcomes.writeLog(stored, StoredCall.OUTCOMES_FIELD_NUMBER);
            importedOutcomes.writeLog(stored, StoredCall.IMPORTED_OUTCOMES_FIELD_NUMBER);
        }
        stored.writeVarint(StoredCall.FIRST_PARENT_FIELD_NUMBER, firstParent);
        stored.writeVarint(StoredCall.SECOND_PARENT_FIELD_NUMBER, secondParent);
        if (deadlineMicros != WireCall.NO_DEADLINE) {
            stored.writeFixed64(StoredCall.DEADLINE_MICROS_FIELD_NUMBER, deadlineMicros);
        }
        return stored.toByteString();
    }
}
