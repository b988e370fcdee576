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
    static WireChange describeChange(ChangedCall change, boolean adopted) {
        WireCall call = change.call();
        WireWriter patch = adopted ? null : change.patch();
        return new WireChange(
                call.getNumber(),
                patch == null,
                patch == null ? call.createReader() : patch.createReader(),
                patch == null ? 0 : call.getSizeBytes(),
                change.created(),
                change.deadlineChanged() || adopted ? call.getNextTimerMicros() : 0,
                change.hasDirectives());
    }

    void writeChange(WireWriter output) {
        output.writeVarint(CallChange.NUMBER_FIELD_NUMBER, number);
        output.writeContent(replacesState ? CallChange.STATE_FIELD_NUMBER : CallChange.PATCH_FIELD_NUMBER, content);
        output.writeVarint(CallChange.STATE_SIZE_FIELD_NUMBER, stateBytes);
        output.writeBoolean(CallChange.CREATED_FIELD_NUMBER, created);
        output.writeFixed64(CallChange.DEADLINE_MICROS_FIELD_NUMBER, deadlineMicros);
        output.writeBoolean(CallChange.HAS_DIRECTIVES_FIELD_NUMBER, hasDirectives);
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
