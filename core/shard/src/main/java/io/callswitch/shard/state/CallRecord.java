package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.ResizableBytes;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.StoredCall;
import io.callswitch.shard.routing.ShardRequest;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import org.jspecify.annotations.Nullable;

/**
 * One call with its request ids. The state stays encoded and is patched in place, so an event leaves no long-lived
 * object.
 */
public final class CallRecord extends ResizableBytes {
    /** An active call's state counts twice, because a captured snapshot copies it. */
    static final long ACTIVE_STATE_COPY_COUNT = 2;

    private static final int MAX_STORED_HEADER_BYTES = 96;

    /** The objects of an active call, with their copies in a snapshot and the owner's timer and directives. */
    private static final int ACTIVE_OVERHEAD_BYTES = 512;

    /** A second leg and the times of both legs, which most calls soon get. */
    private static final int USUAL_GROWTH_BYTES = 192;

    private final long number;
    private final long firstParent;
    private final long secondParent;
    private long closedAtMicros;
    private long deadlineMicros = WireCall.NO_DEADLINE;
    private long directiveClockMicros;
    private OutcomeLog outcomes = OutcomeLog.EMPTY;
    private OutcomeLog importedOutcomes;
    private Inheritance inheritance;

    /** Null until a command follows the call or one of its legs. */
    private @Nullable AddressOutcomes addresses;

    private long attribution;

    /** Creates an active call whose state is empty until its first change. */
    CallRecord(long number, CallOrigin origin) {
        this(ByteArrays.EMPTY_ARRAY, number, origin);
    }

    private CallRecord(byte[] state, long number, CallOrigin origin) {
        super(state, state.length);
        this.number = number;
        firstParent = origin.firstParent();
        secondParent = origin.secondParent();
        importedOutcomes = origin.importedOutcomes();
        inheritance = origin.inheritance();
    }

    /** Reads a {@link StoredCall}. That omits the time of the last directive, which {@code clockMicros} bounds. */
    static CallRecord restoreRecord(WireReader stored, long clockMicros) {
        long number = readNumber(stored);
        WireReader state = readState(stored);
        long closedAtMicros = stored.readFixed64(StoredCall.CLOSED_AT_MICROS_FIELD_NUMBER);
        OutcomeLog outcomes = OutcomeLog.decodeLog(stored.readBytes(StoredCall.OUTCOMES_FIELD_NUMBER));
        OutcomeLog importedOutcomes = OutcomeLog.decodeLog(stored.readBytes(StoredCall.IMPORTED_OUTCOMES_FIELD_NUMBER));
        long firstParent = stored.readVarint(StoredCall.FIRST_PARENT_FIELD_NUMBER);
        long secondParent = stored.readVarint(StoredCall.SECOND_PARENT_FIELD_NUMBER);
        long deadlineMicros = stored.readFixed64(StoredCall.DEADLINE_MICROS_FIELD_NUMBER);
        Inheritance inheritance = Inheritance.decodeInheritance(stored.readBytes(StoredCall.INHERITANCE_FIELD_NUMBER));
        var call = new CallRecord(
                state.toByteArray(), number, new CallOrigin(firstParent, secondParent, importedOutcomes, inheritance));
        call.closedAtMicros = closedAtMicros;
        call.outcomes = outcomes;
        call.directiveClockMicros = clockMicros;
        call.deadlineMicros = deadlineMicros == 0 ? WireCall.NO_DEADLINE : deadlineMicros;
        call.attribution = stored.readFixed64(StoredCall.ATTRIBUTION_FIELD_NUMBER);
        call.addresses = AddressOutcomes.decodeAddresses(stored.readBytes(StoredCall.ADDRESSES_FIELD_NUMBER));
        ShardFormat.requireEnd("StoredCall", stored);
        return call;
    }

    /** Reads a {@link StoredCall} as far as its number. */
    static long readNumber(WireReader stored) {
        return stored.readVarint(StoredCall.NUMBER_FIELD_NUMBER);
    }

    /** Continues {@link #readNumber} as far as the closing time. */
    static long readClosedAtMicros(WireReader stored) {
        readState(stored);
        return stored.readFixed64(StoredCall.CLOSED_AT_MICROS_FIELD_NUMBER);
    }

    private static WireReader readState(WireReader stored) {
        return stored.readRange(stored.readHeader(StoredCall.STATE_FIELD_NUMBER));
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

    /** Returns the outcomes of a source in another shard, and of commands that addressed this call's conference. */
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

    public boolean hasAncestorIds() {
        return !inheritance.ancestorIds().encoded().isEmpty();
    }

    Inheritance getInheritance() {
        return inheritance;
    }

    /**
     * Returns whether the outcome of {@code request}, which is not stored, may have been dropped by this call's lineage. If it
     * {@code addressesConference}, dropped commands to conferences do not count: they would expire each delayed first attempt
     * to a busy conference.
     */
    public boolean mayHaveDropped(ShardRequest request, boolean addressesConference, long clockMicros) {
        return firstParent != 0
                && (inheritance.containsHash(request.getKey(), request.getFingerprint())
                        || inheritance.droppedIds().coversId(request, !addressesConference, clockMicros));
    }

    long getClosedAtMicros() {
        return closedAtMicros;
    }

    /** Returns the key of the application that is charged for this call's memory. */
    int getApplicationKey() {
        return MemoryUsage.getApplicationKey(attribution);
    }

    void attributeBytes(int applicationKey, int addedBytes) {
        attribution = MemoryUsage.updateAttribution(attribution, applicationKey, addedBytes);
    }

    long estimateMemoryBytes() {
        return (isActive()
                        ? ACTIVE_OVERHEAD_BYTES + ACTIVE_STATE_COPY_COUNT * getSizeBytes()
                        : MAX_STORED_HEADER_BYTES + getSizeBytes())
                + outcomes.estimateMemoryBytes()
                + importedOutcomes.estimateMemoryBytes()
                + inheritance.getSizeBytes()
                + (addresses == null ? 0 : addresses.estimateMemoryBytes());
    }

    boolean isActive() {
        return closedAtMicros == 0;
    }

    int getOutcomeBytes() {
        return outcomes.getSizeBytes() + importedOutcomes.getSizeBytes() + getAddressBytes();
    }

    public int getAddressBytes() {
        return addresses == null ? 0 : addresses.getSizeBytes();
    }

    /** Returns the outcomes of the commands with {@code addressKey}, if there are any. */
    public @Nullable ExpiringOutcomes findAddressScope(long addressKey) {
        return addresses == null ? null : addresses.findScope(addressKey);
    }

    @Nullable
    AddressOutcomes getAddresses() {
        return addresses;
    }

    void setAddresses(@Nullable AddressOutcomes newAddresses) {
        addresses = newAddresses;
    }

    void addAddressOutcome(long addressKey, Outcome outcome, ShardClock clock) {
        if (addresses == null) {
            addresses = new AddressOutcomes();
        }
        addresses.addOutcome(addressKey, outcome, clock);
    }

    void addOutcome(Outcome outcome) {
        outcomes = outcomes.appendOutcome(outcome);
    }

    void addImportedOutcome(Outcome outcome) {
        importedOutcomes = importedOutcomes.appendOutcome(outcome);
    }

    /** Applies {@code change} in place. */
    void applyChange(WireChange change, long clockMicros) {
        if (change.replacesState()) {
            copyContent(change.content(), change.created() ? USUAL_GROWTH_BYTES : 0);
        } else {
            applyPatch(change.content());
            if (getSizeBytes() != change.stateBytes()) {
                throw new IllegalStateException("The patched state of call number " + number + " has " + getSizeBytes()
                        + " bytes, expected " + change.stateBytes());
            }
        }
        if (change.deadlineMicros() != 0) {
            deadlineMicros = change.deadlineMicros();
        }
        if (change.hasDirectives()) {
            directiveClockMicros = clockMicros;
        }
    }

    void closeCall(long clockMicros) {
        closedAtMicros = clockMicros;
        // A superseded call refers a resend to its successors, which have the ancestor ids.
        inheritance = inheritance.reduceToHashes(
                inheritance.ancestorIds().encoded().isEmpty() || wrapState().getStatus() == CallState.Status.SUPERSEDED
                        ? AncestorIds.NONE
                        : inheritance.ancestorIds().reduceForEndedCall(clockMicros));
    }

    /** Returns an active call with the same outcomes, whose state the next change replaces. */
    CallRecord reopenCall() {
        CallRecord copy = copyRecord();
        copy.closedAtMicros = 0;
        return copy;
    }

    CallRecord copyRecord() {
        var copy = new CallRecord(
                toByteArray(),
                number,
                new CallOrigin(firstParent, secondParent, importedOutcomes.copyLog(), inheritance));
        copy.attribution = attribution;
        copy.outcomes = outcomes.copyLog();
        copy.addresses = addresses == null ? null : addresses.copyAllScopes();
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
        if (inheritance.getSizeBytes() > 0) {
            int start = stored.beginMessage(StoredCall.INHERITANCE_FIELD_NUMBER);
            inheritance.writeInheritance(stored);
            stored.endContent(start);
        }
        stored.writeFixed64(StoredCall.ATTRIBUTION_FIELD_NUMBER, attribution);
        if (withOutcomes && addresses != null && addresses.getSizeBytes() > 0) {
            stored.writeContent(StoredCall.ADDRESSES_FIELD_NUMBER, addresses.encodeAddresses());
        }
        return stored.toByteString();
    }
}
