package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.WireFormat;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.Reply;
import org.jspecify.annotations.Nullable;

/**
 * The stored result or rejection of one command.
 *
 * @param timeSeconds the replicated clock when it was saved, rounded up
 * @param body an encoded {@link Failure} if {@code rejected}, otherwise an encoded {@link CommandResult}
 * @param idGroup the result of {@link DroppedIds#computeGroup}, or 0 unless the request id is a UUIDv7
 * @param idTimeMillis the time in that UUIDv7
 */
public record Outcome(
        long key,
        int fingerprint,
        long timeSeconds,
        boolean rejected,
        ByteString body,
        int idGroup,
        long idTimeMillis) {

    static long toSeconds(long micros) {
        return Math.ceilDiv(micros, 1_000_000);
    }

    /** Selects between two outcomes of one command, which one source of a join may have rejected and the other run. */
    static @Nullable Outcome preferSuccess(@Nullable Outcome first, @Nullable Outcome second) {
        return first == null || (first.rejected && second != null && !second.rejected) ? second : first;
    }

    /** Returns the original reply. {@code scopeId} is the id that the command addressed. */
    public Reply toReply(String scopeId) {
        return rejected
                ? new Reply.Failed(Failures.decodeProblem(body))
                : new Reply.Succeeded(Messages.parseMessage(CommandResult.parser(), withCallId(scopeId).body));
    }

    /** Returns false for {@code call_superseded}, after which a client sends the same command to the successor. */
    boolean isInheritable() {
        return !rejected
                || !WireReader.wrapContent(body)
                        .readString(Failure.CODE_FIELD_NUMBER)
                        .equals(ErrorCode.CALL_SUPERSEDED.name());
    }

    static boolean isCallIdTag(byte firstByte) {
        return WireFormat.getTagFieldNumber(firstByte) == CommandResult.CALL_ID_FIELD_NUMBER;
    }

    /** Returns this outcome with a success's call id written out, so that it is valid in any scope. */
    Outcome withCallId(String scopeId) {
        if (rejected || (!body.isEmpty() && isCallIdTag(body.byteAt(0)))) {
            return this;
        }
        var result = new WireWriter(scopeId.length() + body.size() + WireWriter.MAX_VARINT_BYTES);
        result.writeString(CommandResult.CALL_ID_FIELD_NUMBER, scopeId);
        result.appendBytes(body);
        return new Outcome(key, fingerprint, timeSeconds, false, result.toByteString(), idGroup, idTimeMillis);
    }
}
