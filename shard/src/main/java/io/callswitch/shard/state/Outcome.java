package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Reply;

/**
 * The stored result or rejection of one command.
 *
 * @param timeSeconds the replicated clock when it was saved, rounded up
 * @param body an encoded {@link Failure} if {@code rejected}, otherwise an encoded {@link CommandResult}
 */
public record Outcome(long key, int fingerprint, long timeSeconds, boolean rejected, ByteString body) {
    /** Encodes {@code result} without the call id, which is its first field, if that equals {@code scopeId}. */
    public static ByteString encodeResult(CommandResult result, String scopeId) {
        ByteString encoded = result.toByteString();
        return result.getCallId().equals(scopeId)
                ? encoded.substring(CodedOutputStream.computeStringSize(CommandResult.CALL_ID_FIELD_NUMBER, scopeId))
                : encoded;
    }

    static long toSeconds(long micros) {
        return Math.ceilDiv(micros, 1_000_000);
    }

    /** Returns the original reply. {@code scopeId} is the id that the command addressed. */
    public Reply.Builder toReply(String scopeId) {
        return rejected
                ? Reply.newBuilder().setFailure(Messages.parseMessage(Failure.parser(), body))
                : Reply.newBuilder().setResult(decodeResult(scopeId));
    }

    /** Returns this success with its call id written out, so that it is valid in any scope. */
    Outcome withCallId(String scopeId) {
        return new Outcome(
                key, fingerprint, timeSeconds, false, decodeResult(scopeId).toByteString());
    }

    private CommandResult decodeResult(String scopeId) {
        CommandResult result = Messages.parseMessage(CommandResult.parser(), body);
        return result.getCallId().isEmpty()
                ? result.toBuilder().setCallId(scopeId).build()
                : result;
    }
}
