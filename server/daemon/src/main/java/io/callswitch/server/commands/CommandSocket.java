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
import io.callswitch.transport.MessageBatch;
import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.StringNode;

/** One WebSocket of pipelined commands and signals. Replies go out as they complete, in one buffer per cycle. */
final class CommandSocket implements StreamListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommandSocket.class);

    /** Reading pauses at this size of unanswered messages, while the window is full, and while the client does not read its replies. */
    private static final int MAX_PENDING_BYTES = 16 << 20;

    private static final int INITIAL_BUFFER_BYTES = 2048;
    private static final String NO_ID = "null";

    private final CallApi api;
    private final ApplicationQuotas quotas;
    private final Principal principal;
    private final Scheduler scheduler;
    private final Batches batches;
    private final CycleEndTask sendTask;
    private final StreamConnection connection;
    private final CommandWindow window;
    /** The rest of a read that exceeded the window or the request quota. */
    private final Queue<byte[]> heldMessages = new ArrayDeque<>(0);

    private boolean resumeScheduled;
    private @Nullable ByteBuf replies;
    private @Nullable Problem lastProblem;
    private byte[] lastProblemJson = {};
    private int pendingMessageCount;
    private long pendingBytes;

    /** Accepts the WebSocket, which then keeps this object alive. */
    CommandSocket(CallApi api, ApplicationQuotas quotas, Batches batches, Exchange exchange) {
        this.api = api;
        this.quotas = quotas;
        this.batches = batches;
        this.principal = exchange.getPrincipal();
        this.scheduler = exchange.getScheduler();
        this.window = new CommandWindow(
                api.requests().getQueuedCount(principal.application()), scheduler.getMonotonicMicros());
        this.sendTask = new CycleEndTask(scheduler, this::sendReplies);
        this.connection = exchange.acceptWebSocket(this);
        connection.paceReads();
    }

    @Override
    public void onTextMessage(byte[] json) {
        if (!heldMessages.isEmpty() || !hasCapacity() || !tryStartMessage(json)) {
            heldMessages.add(json);
        }
        // A held message has paused the reading already.
        if (heldMessages.size() == 1 || (heldMessages.isEmpty() && !hasCapacity())) {
            updateReading();
        }
    }

    @Override
    public void onWritable() {
        updateReading();
    }

    /** Past the request quota, a new call is refused. A message for a live call waits, because later ones would overtake its repeat. */
    private boolean tryStartMessage(byte[] json) {
        Problem refusal = null;
        try {
            quotas.acquireRequest(principal);
        } catch (ProblemException exception) {
            if (!addressesCall(json)) {
                refusal = exception.getProblem();
            } else if (!quotas.tryBorrowRequest(principal)) {
                return false;
            }
        }
        pendingMessageCount++;
        pendingBytes += json.length;
        var message = new PendingMessage(json);
        if (refusal == null) {
            batches.requests.addMessage(message::parseRequest);
        } else {
            message.refuseMessage(refusal);
        }
        return true;
    }

    /** An overloaded node refuses most messages with the same problem. */
    private byte[] renderProblem(Problem problem) {
        if (!problem.equals(lastProblem)) {
            lastProblem = problem;
            lastProblemJson = Json.write(generator -> ProblemJson.write(generator, problem));
        }
        return lastProblemJson;
    }

    private void writeReply(byte[] reply, int messageBytes) {
        pendingMessageCount--;
        pendingBytes -= messageBytes;
        if (replies == null) {
            replies = connection.getAllocator().directBuffer(INITIAL_BUFFER_BYTES);
            sendTask.requestRun();
        }
        WebSocketFrames.writeTextHeader(replies, reply.length);
        replies.writeBytes(reply);
    }

    private void sendReplies() {
        if (replies != null) {
            connection.write(replies);
            replies = null;
        }
        updateReading();
    }

    private void updateReading() {
        window.updateSize(pendingMessageCount, scheduler.getMonotonicMicros());
        while (!heldMessages.isEmpty() && hasCapacity() && tryStartMessage(heldMessages.element())) {
            heldMessages.remove();
        }
        boolean paused = !heldMessages.isEmpty() || !hasCapacity();
        connection.setReading(connection.isWritable() && !paused);
        // The quota and the window grow even if no reply comes, as when the window is full of commands to an offline
        // shard.
        if (paused && !resumeScheduled) {
            resumeScheduled = true;
            scheduler.schedule(CommandWindow.DECREASE_INTERVAL_MICROS, () -> {
                resumeScheduled = false;
                updateReading();
            });
        }
    }

    private boolean hasCapacity() {
        return pendingMessageCount < window.getSize() && pendingBytes < MAX_PENDING_BYTES;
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
        String idJson = findField(json, Set.of("id"));
        return idJson == null ? NO_ID : idJson;
    }

    private static boolean addressesCall(byte[] json) {
        return findField(json, Set.of("call_id", "leg_id")) != null;
    }

    /** Returns the JSON of a message's first number or string with one of {@code fieldNames}, or null. */
    private static @Nullable String findField(byte[] json, Set<String> fieldNames) {
        try (JsonParser parser = Json.createParser(json)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                JsonToken value = parser.nextToken();
                if (fieldNames.contains(name) && (value.isNumeric() || value == JsonToken.VALUE_STRING)) {
                    return value.isNumeric() ? parser.getString() : formatId(StringNode.valueOf(parser.getString()));
                }
                parser.skipChildren();
            }
            return null;
        } catch (JacksonException _) {
            return null;
        }
    }

    /** What the sockets of one thread share. */
    record Batches(MessageBatch requests, MessageBatch replies) {
        private static final int PARSE_MICROS = 7;
        private static final int RENDER_MICROS = 3;

        Batches(Scheduler scheduler) {
            this(new MessageBatch(scheduler, PARSE_MICROS), new MessageBatch(scheduler, RENDER_MICROS));
        }
    }

    /** One message until its reply. */
    private final class PendingMessage implements Consumer<Result<Supplier<byte[]>>> {
        private final byte[] json;
        private String idJson = NO_ID;

        PendingMessage(byte[] json) {
            this.json = json;
        }

        Runnable parseRequest() {
            try {
                return prepareRequest(RequestObject.parseMessage(json));
            } catch (ProblemException exception) {
                return () -> refuseMessage(exception.getProblem());
            } catch (RuntimeException exception) {
                LOGGER.error("Closing a command socket of application {}", principal.application(), exception);
                return connection::close;
            }
        }

        @Override
        public void accept(Result<Supplier<byte[]>> result) {
            scheduler.executeInline(() -> addReply(result));
        }

        void refuseMessage(Problem problem) {
            idJson = findIdInRefusedMessage(json);
            addReply(new Result.Failure<>(problem));
        }

        private Runnable prepareRequest(RequestObject message) {
            idJson = formatId(message.getValue("id"));
            JsonNode callId = message.getValue("call_id");
            boolean isSignal = message.hasValue("signal");
            if (isSignal == message.hasValue("command")) {
                throw new ProblemException(
                        ErrorCode.INVALID_REQUEST, "A message needs exactly one of command and signal.");
            }
            if (message.hasValue("leg_id")) {
                return prepareLegCommand(message);
            }
            if (callId.isString()) {
                return isSignal
                        ? api.prepareSignal(principal, callId.stringValue(), message.requireBody("signal"), this)
                        : api.prepareCommand(
                                principal,
                                callId.stringValue(),
                                /* legId= */ "",
                                message.requireBody("command"),
                                null,
                                this);
            }
            if (isSignal || message.hasValue("call_id")) {
                throw new ProblemException(ErrorCode.INVALID_REQUEST, "call_id must be a string.");
            }
            return api.prepareCreation(principal, message.requireBody("command"), null, this);
        }

        private Runnable prepareLegCommand(RequestObject message) {
            JsonNode legId = message.getValue("leg_id");
            if (!legId.isString()
                    || legId.stringValue().isEmpty()
                    || message.hasValue("call_id")
                    || message.hasValue("signal")) {
                throw new ProblemException(
                        ErrorCode.INVALID_REQUEST,
                        "leg_id must be a leg's id, in a message with a command and no call_id.");
            }
            return api.prepareCommand(
                    principal, /* callId= */ "", legId.stringValue(), message.requireBody("command"), null, this);
        }

        private void addReply(Result<Supplier<byte[]>> result) {
            switch (result) {
                case Result.Success<Supplier<byte[]>>(Supplier<byte[]> body) ->
                    batches.replies.addMessage(() -> renderReply(200, body.get()));
                case Result.Failure<Supplier<byte[]>>(Problem problem) -> {
                    byte[] body = renderProblem(problem);
                    batches.replies.addMessage(() -> renderReply(problem.code().getStatus(), body));
                }
            }
        }

        private Runnable renderReply(int status, byte[] body) {
            byte[] prefix =
                    ("{\"id\":" + idJson + ",\"status\":" + status + ",\"body\":").getBytes(StandardCharsets.UTF_8);
            byte[] reply = Arrays.copyOf(prefix, prefix.length + body.length + 1);
            System.arraycopy(body, 0, reply, prefix.length, body.length);
            reply[reply.length - 1] = '}';
            int messageBytes = json.length;
            return () -> writeReply(reply, messageBytes);
        }
    }
}
