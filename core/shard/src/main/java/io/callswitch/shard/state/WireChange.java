package io.callswitch.shard.state;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.CallChange;

/**
 * A decoded {@link CallChange}.
 *
 * @param content the call's whole state if {@code replacesState}, and otherwise a patch
 * @param stateBytes the size of the patched state
 * @param deadlineMicros the call's next deadline, or 0 if that has not changed
 */
public record WireChange(
        long number,
        boolean replacesState,
        WireReader content,
        long stateBytes,
        boolean created,
        long deadlineMicros,
        boolean hasDirectives) {
    /** An {@code adopted} call has no previous state to patch. */
    static void writeChange(WireWriter output, ChangedCall change, boolean adopted) {
        WireCall call = change.call();
        output.writeVarint(CallChange.NUMBER_FIELD_NUMBER, call.getNumber());
        if (change.patch() == null || adopted) {
            output.writeMessage(CallChange.STATE_FIELD_NUMBER, call);
        } else {
            output.writeContent(CallChange.PATCH_FIELD_NUMBER, change.patch());
            output.writeVarint(CallChange.STATE_SIZE_FIELD_NUMBER, call.getSizeBytes());
        }
        output.writeBoolean(CallChange.CREATED_FIELD_NUMBER, change.created());
        if (change.deadlineChanged() || adopted) {
            output.writeFixed64(CallChange.DEADLINE_MICROS_FIELD_NUMBER, call.getNextDeadlineMicros());
        }
        output.writeBoolean(CallChange.HAS_DIRECTIVES_FIELD_NUMBER, change.hasDirectives());
    }

    static WireChange readChange(WireReader input) {
        long number = input.readVarint(CallChange.NUMBER_FIELD_NUMBER);
        WireReader state = input.readContent(CallChange.STATE_FIELD_NUMBER);
        var change = new WireChange(
                number,
                state != null,
                state != null ? state : input.readRange(input.readHeader(CallChange.PATCH_FIELD_NUMBER)),
                input.readVarint(CallChange.STATE_SIZE_FIELD_NUMBER),
                input.readBoolean(CallChange.CREATED_FIELD_NUMBER),
                input.readFixed64(CallChange.DEADLINE_MICROS_FIELD_NUMBER),
                input.readBoolean(CallChange.HAS_DIRECTIVES_FIELD_NUMBER));
        ShardFormat.requireEnd("CallChange", input);
        return change;
    }
}
