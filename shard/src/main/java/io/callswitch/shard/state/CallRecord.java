package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.Calls;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.shard.proto.StoredCall;

/**
 * One call with its request ids. It is immutable, so a snapshot copies only references.
 *
 * @param outcomes the outcomes of the commands that addressed this call
 * @param importedOutcomes the successes of a source in another shard, and of commands that addressed this call's conference
 * @param firstParent the number of a source call in this shard, or 0
 * @param secondParent the number of a join's second source in this shard, or 0
 */
public record CallRecord(
        long number,
        Content content,
        OutcomeLog outcomes,
        OutcomeLog importedOutcomes,
        long firstParent,
        long secondParent) {
    static CallRecord restoreRecord(StoredCall stored) {
        Content content = stored.getClosedAtMicros() == 0
                ? new Active(Messages.parseMessage(CallState.parser(), stored.getState()))
                // A slice would keep the whole snapshot in memory.
                : new Closed(
                        UnsafeByteOperations.unsafeWrap(stored.getState().toByteArray()), stored.getClosedAtMicros());
        return new CallRecord(
                stored.getNumber(),
                content,
                OutcomeLog.decodeLog(stored.getOutcomes()),
                OutcomeLog.decodeLog(stored.getImportedOutcomes()),
                stored.getFirstParent(),
                stored.getSecondParent());
    }

    public CallState getState() {
        return switch (content) {
            case Active active -> active.state();
            case Closed closed -> Messages.parseMessage(CallState.parser(), closed.encodedState());
        };
    }

    /** Returns the replicated clock when the call ended or was superseded, or 0. */
    long getClosedAtMicros() {
        return content instanceof Closed closed ? closed.closedAtMicros() : 0;
    }

    int getOutcomeBytes() {
        return outcomes.getSizeBytes() + importedOutcomes.getSizeBytes();
    }

    CallRecord withState(CallState state, long clockMicros) {
        if (Calls.isActive(state)) {
            return new CallRecord(number, new Active(state), outcomes, importedOutcomes, firstParent, secondParent);
        }
        return new CallRecord(
                number,
                new Closed(state.toByteString(), clockMicros),
                outcomes.trimCapacity(),
                importedOutcomes.trimCapacity(),
                firstParent,
                secondParent);
    }

    CallRecord withOutcomes(OutcomeLog newOutcomes, OutcomeLog newImportedOutcomes) {
        return new CallRecord(number, content, newOutcomes, newImportedOutcomes, firstParent, secondParent);
    }

    StoredCall toStoredCall() {
        return StoredCall.newBuilder()
                .setNumber(number)
                .setState(
                        content instanceof Closed closed
                                ? closed.encodedState()
                                : getState().toByteString())
                .setClosedAtMicros(getClosedAtMicros())
                .setOutcomes(outcomes.encodeLog())
                .setImportedOutcomes(importedOutcomes.encodeLog())
                .setFirstParent(firstParent)
                .setSecondParent(secondParent)
                .build();
    }

    /** A call's state. */
    public sealed interface Content {}

    record Active(CallState state) implements Content {}

    /** Closed calls outnumber active ones and are rarely read, so they stay encoded. */
    record Closed(ByteString encodedState, long closedAtMicros) implements Content {}
}
