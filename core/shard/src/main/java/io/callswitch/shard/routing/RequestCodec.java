package io.callswitch.shard.routing;

import com.google.protobuf.ByteString;
import io.callswitch.calls.encoding.CommandCodec;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.CallRead;

/** Encodes requests and replies for another node, as their kind and then their content. */
final class RequestCodec {
    private static final int READ = 0;
    private static final int COMMAND = 1;
    private static final int SIGNAL = 2;
    private static final int FAILED = 3;
    private static final int FORWARD = 4;
    private static final int REDIRECT = 5;
    private static final int INTERRUPTED = 6;
    private static final int SERVING = 7;

    /** Answers only a request with {@code call_sequence}, which release 0.3.0 never sends. */
    private static final int FORWARD_WITH_VERSION = 8;

    /** Answers only a signal for a leg of format 4. */
    private static final int FENCED = 9;

    /** Precedes the kind of a client's request whose tenant is not the default one. Only format 4 has such tenants. */
    private static final int TENANT = 10;

    /** Sent only in format 4. */
    private static final int QUEUED = 20;

    private RequestCodec() {}

    static void writeRequest(WireWriter output, ShardRequest request) {
        output.appendString(request.getTargetId());
        if (!request.getTenant().isEmpty() && request.getTrunk().isEmpty()) {
            output.appendVarint(TENANT);
            output.appendString(request.getTenant());
        }
        if (request.hasCommand()) {
            writeContent(output, COMMAND, request.getCommand().toByteString());
            output.appendFixed64(request.getKey());
            output.appendVarint(request.getFingerprint());
            output.appendVarint(request.getApplicationKey());
        } else if (request.hasSignal()) {
            writeContent(output, SIGNAL, request.getSignal().toByteString());
            output.appendString(request.getTrunk());
        } else {
            writeContent(output, READ, ByteString.EMPTY);
        }
    }

    static ShardRequest readRequest(WireReader input, int shard) {
        String targetId = input.readRawString();
        int kind = (int) input.readRawVarint();
        String tenant = Tenants.DEFAULT;
        if (kind == TENANT) {
            tenant = input.readRawString();
            kind = (int) input.readRawVarint();
        }
        ByteString content = input.readRawBytes();
        return switch (kind) {
            case COMMAND -> {
                var command = new ShardRequest.KeyedCommand(
                        Messages.parseMessage(Command.parser(), content),
                        input.readRawFixed64(),
                        (int) input.readRawVarint(),
                        (int) input.readRawVarint(),
                        content.size(),
                        /* shardHash= */ 0);
                yield new ShardRequest(shard, targetId, command, null, "", tenant);
            }
            case SIGNAL ->
                new ShardRequest(
                        shard,
                        targetId,
                        null,
                        Messages.parseMessage(Signal.parser(), content),
                        input.readRawString(),
                        tenant);
            case READ -> new ShardRequest(shard, targetId, null, null, "", tenant);
            default -> throw new IllegalStateException("A request has the unknown kind " + kind);
        };
    }

    static void writeReply(WireWriter output, Reply reply) {
        switch (reply) {
            case Reply.Succeeded(CommandResult result) ->
                writeContent(output, COMMAND, CommandCodec.encodeResult(result, ""));
            case Reply.SignalSaved() -> writeContent(output, SIGNAL, ByteString.EMPTY);
            case Reply.Failed(Problem problem) -> writeContent(output, FAILED, Failures.encodeProblem(problem));
            case Reply.Read(CallRead read) -> writeContent(output, READ, read.toByteString());
            case Reply.Forward(String callId, long appliedVersion) -> {
                writeContent(
                        output, appliedVersion == 0 ? FORWARD : FORWARD_WITH_VERSION, ByteString.copyFromUtf8(callId));
                if (appliedVersion != 0) {
                    output.appendVarint(appliedVersion);
                }
            }
            case Reply.Fenced(long epoch) -> {
                writeContent(output, FENCED, ByteString.EMPTY);
                output.appendVarint(epoch);
            }
            case Reply.Redirect(String leaderId) -> writeContent(output, REDIRECT, ByteString.copyFromUtf8(leaderId));
            case Reply.Interrupted() -> writeContent(output, INTERRUPTED, ByteString.EMPTY);
            case Reply.Queued() -> writeContent(output, QUEUED, ByteString.EMPTY);
            case Reply.Serving() -> writeContent(output, SERVING, ByteString.EMPTY);
        }
    }

    static Reply readReply(WireReader input) {
        int kind = (int) input.readRawVarint();
        ByteString content = input.readRawBytes();
        return switch (kind) {
            case COMMAND -> new Reply.Succeeded(Messages.parseMessage(CommandResult.parser(), content));
            case SIGNAL -> Reply.SIGNAL_SAVED;
            case FAILED -> new Reply.Failed(Failures.decodeProblem(content));
            case READ -> new Reply.Read(Messages.parseMessage(CallRead.parser(), content));
            case FORWARD -> new Reply.Forward(content.toStringUtf8(), /* appliedVersion= */ 0);
            case FORWARD_WITH_VERSION -> new Reply.Forward(content.toStringUtf8(), input.readRawVarint());
            case FENCED -> new Reply.Fenced(input.readRawVarint());
            case REDIRECT -> new Reply.Redirect(content.toStringUtf8());
            case INTERRUPTED -> Reply.INTERRUPTED;
            case QUEUED -> Reply.QUEUED;
            case SERVING -> Reply.SERVING;
            default -> throw new IllegalStateException("A reply has the unknown kind " + kind);
        };
    }

    private static void writeContent(WireWriter output, int kind, ByteString content) {
        output.appendVarint(kind);
        output.appendDelimited(content);
    }
}
