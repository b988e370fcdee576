package io.callswitch.server.commands;

import io.callswitch.calls.json.RequestObject;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.ApplicationQuotas;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.ProblemJson;
import io.callswitch.server.http.StreamConnection;
import io.callswitch.server.http.StreamListener;
import io.callswitch.server.http.WebSocketFrames;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** One WebSocket of pipelined commands and signals. Replies go out as they complete, in one buffer per cycle. */
final class CommandSocket implements StreamListener {
    /** Reading pauses at this many unanswered messages, and while the client does not read its replies. */
    private static final int MAX_PENDING_MESSAGES = 16_384;

    private static final int MAX_PENDING_BYTES = 16 << 20;
    private static final int INITIAL_BUFFER_BYTES = 2048;
    private static final String NO_ID = "null";

    private final CallApi api;
    private final ApplicationQuotas quotas;
    private final Principal principal;
    private final Scheduler scheduler;
    private final CycleEndTask sendTask;
    private final StreamConnection connection;
    private @Nullable ByteBuf replies;
    private @Nullable Problem lastProblem;
    private byte[] lastProblemJson = {};
    private int pendingMessageCount;
    private long pendingBytes;

    /** Accepts the WebSocket, which then keeps this object alive. */
    CommandSocket(CallApi api, ApplicationQuotas quotas, Exchange exchange) {
        this.api = api;
        this.quotas = quotas;
        this.principal = exchange.getPrincipal();
        this.scheduler = exchange.getScheduler();
        this.sendTask = new CycleEndTask(scheduler, this::sendReplies);
        this.connection = exchange.acceptWebSocket(this);
        connection.paceReads();
    }

    @Override
    public void onTextMessage(byte[] json) {
        int messageBytes = json.length;
        pendingMessageCount++;
        pendingBytes += messageBytes;
        try {
            quotas.acquireRequest(principal);
            RequestObject message = RequestObject.parseBody(json);
            String idJson = formatId(message.getValue("id"));
            dispatchMessage(message, result -> scheduler.executeInline(() -> addReply(idJson, result, messageBytes)));
        } catch (ProblemException exception) {
            addReply(findIdInRefusedMessage(json), new Result.Failure<>(exception.getProblem()), messageBytes);
        }
    }

    @Override
    public void onWritable() {
        updateReading();
    }

    private void dispatchMessage(RequestObject message, Consumer<Result<byte[]>> reply) {
        JsonNode callId = message.getValue("call_id");
        boolean isSignal = message.hasValue("signal");
        if (isSignal == message.hasValue("command")) {
            throw new ProblemException(ErrorCode.INVALID_REQUEST, "A message needs exactly one of command and signal.");
        } else if (!isSignal && !message.hasValue("call_id")) {
            api.createCall(principal, message.requireBody("command"), null, reply);
        } else if (!callId.isString()) {
            throw new ProblemException(ErrorCode.INVALID_REQUEST, "call_id must be a string.");
        } else if (isSignal) {
            api.sendSignal(principal, callId.stringValue(), message.requireBody("signal"), reply);
        } else {
            api.sendCommand(principal, callId.stringValue(), message.requireBody("command"), null, reply);
        }
        updateReading();
    }

    private void addReply(String idJson, Result<byte[]> result, int messageBytes) {
        pendingMessageCount--;
        pendingBytes -= messageBytes;
        switch (result) {
            case Result.Success<byte[]>(byte[] body) -> writeReply(idJson, 200, body);
            case Result.Failure<byte[]>(Problem problem) ->
                writeReply(idJson, problem.code().getStatus(), renderProblem(problem));
        }
    }

    /** An overloaded node refuses most messages with the same problem. */
    private byte[] renderProblem(Problem problem) {
        if (!problem.equals(lastProblem)) {
            lastProblem = problem;
            lastProblemJson = Json.write(generator -> ProblemJson.write(generator, problem));
        }
        return lastProblemJson;
    }

    private void writeReply(String idJson, int status, byte[] body) {
        if (replies == null) {
            replies = connection.getAllocator().directBuffer(INITIAL_BUFFER_BYTES);
            sendTask.requestRun();
        }
        byte[] prefix = ("{\"id\":" + idJson + ",\"status\":" + status + ",\"body\":").getBytes(StandardCharsets.UTF_8);
        WebSocketFrames.writeTextHeader(replies, prefix.length + body.length + 1);
        replies.writeBytes(prefix).writeBytes(body).writeByte('}');
    }

    private void sendReplies() {
        if (replies != null) {
            connection.write(replies);
            replies = null;
        }
        updateReading();
    }

    private void updateReading() {
        connection.setReading(connection.isWritable()
                && pendingMessageCount < MAX_PENDING_MESSAGES
                && pendingBytes < MAX_PENDING_BYTES);
    }

    private static String formatId(JsonNode id) {
        if (id.isNumber()) {
            return id.asString();
        }
        if (id.isString()) {
            return id.toString();
        }
        throw new ProblemException(ErrorCode.INVALID_REQUEST, "id must be a string or a number.");
    }

    /** Reads only as far as the id, so that an oversized or partly malformed message still gets a matching reply. */
    private static String findIdInRefusedMessage(byte[] json) {
        try (JsonParser parser = Json.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken value = parser.nextToken();
                if (name.equals("id") && (value.isNumeric() || value == JsonToken.VALUE_STRING)) {
                    return value.isNumeric() ? parser.getString() : formatId(StringNode.valueOf(parser.getString()));
                }
                parser.skipChildren();
            }
            return NO_ID;
        } catch (JacksonException _) {
            return NO_ID;
        }
    }
}
