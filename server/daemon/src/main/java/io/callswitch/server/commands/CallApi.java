package io.callswitch.server.commands;

import io.callswitch.calls.json.CallJson;
import io.callswitch.calls.json.CommandJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.calls.json.SignalJson;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.Principal;
import io.callswitch.shard.CallRequests;
import io.callswitch.shard.CallView;
import io.callswitch.shard.admission.EntryThrottle;
import io.callswitch.shard.routing.ShardRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The call operations in JSON, for both transports. Each method parses and authorizes on the calling thread, where it
 * may throw a {@link io.callswitch.protocol.ProblemException}, and replies on the core thread. A {@code prepare} method returns the
 * task that submits its request, and its reply can be rendered on any thread.
 */
record CallApi(
        Scheduler core,
        CallRequests requests,
        EntryThrottle throttle,
        LatencyHistogram latencies,
        CallReadLimiter readLimiter) {
    Runnable prepareCreation(
            Principal principal,
            RequestObject body,
            @Nullable String idempotencyKey,
            Consumer<Result<Supplier<byte[]>>> reply) {
        boolean incoming = "incoming".equals(body.getValue("type").stringValue(""));
        principal.requireScope(incoming ? Scope.TRUNK : Scope.COMMANDS);
        long startMicros = getMonotonicMicros();
        Problem refusal = throttle.checkRequest(principal.application(), startMicros);
        if (refusal != null) {
            return () -> reply.accept(new Result.Failure<>(refusal));
        }
        Command command = CommandJson.parseCreation(body, idempotencyKey, principal.toCommandSender());
        Consumer<Result<CommandResult>> renderer = createTimedRenderer(command, startMicros, reply)
                .andThen(result -> throttle.recordResult(principal.application(), result, getMonotonicMicros()));
        ShardRequest request = ShardRequest.ofCreation(principal.application(), command);
        return () -> core.executeInline(() -> requests.submitCommand(request, renderer));
    }

    /** One of {@code callId} and {@code legId} is the address, and the other is empty. */
    Runnable prepareCommand(
            Principal principal,
            String callId,
            String legId,
            RequestObject body,
            @Nullable String idempotencyKey,
            Consumer<Result<Supplier<byte[]>>> reply) {
        principal.requireCommandAccess();
        long startMicros = getMonotonicMicros();
        Command command = CommandJson.parseCommand(body, idempotencyKey, principal.toCommandSender(), legId);
        principal.requireCommandType(command.getType());
        Consumer<Result<CommandResult>> renderer = createTimedRenderer(command, startMicros, reply);
        ShardRequest request = ShardRequest.ofCommand(principal.application(), callId, command);
        return () -> core.executeInline(() -> requests.submitCommand(request, renderer));
    }

    Runnable prepareSignal(
            Principal principal, String callId, RequestObject body, Consumer<Result<Supplier<byte[]>>> reply) {
        principal.requireScope(Scope.TRUNK);
        Signal signal = SignalJson.parseSignal(callId, body);
        return () -> core.executeInline(() -> requests.sendSignal(
                principal.application(),
                signal,
                result -> reply.accept(result.map(_ -> () -> SignalJson.renderConfirmation(signal)))));
    }

    void readCall(Principal principal, String callId, Consumer<Result<byte[]>> reply) {
        principal.requireAnyScope(List.of(Scope.EVENTS, Scope.COMMANDS, Scope.TRUNK, Scope.ADMIN));
        core.executeInline(() -> readLimiter.<CallView>submitRead(
                principal.application(),
                onRead -> requests.readCall(principal.application(), callId, onRead),
                result -> reply.accept(result.map(view -> renderCall(view, principal.redaction())))));
    }

    private Consumer<Result<CommandResult>> createTimedRenderer(
            Command command, long startMicros, Consumer<Result<Supplier<byte[]>>> reply) {
        return result -> {
            latencies.recordDuration(getMonotonicMicros() - startMicros, 1);
            reply.accept(result.map(value -> () -> CommandJson.renderResult(command.getRequestId(), value)));
        };
    }

    private static long getMonotonicMicros() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    }

    private static byte[] renderCall(CallView view, Redaction redaction) {
        return view.offline()
                ? CallJson.renderOfflineCall(view.call(), view.epoch(), view.owner(), redaction)
                : CallJson.renderCall(view.call(), view.epoch(), view.owner(), redaction);
    }
}
