package io.callswitch.server.commands;

import io.callswitch.calls.json.RequestObject;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.auth.ApplicationQuotas;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.callswitch.shard.CallRequests;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The routes that control calls. Every node serves them. */
public final class CommandRoutes {
    private static final String CALL_ID = "call_id";

    private final CallApi api;
    private final ApplicationQuotas quotas;
    private final Map<Scheduler, CommandSocket.Batches> batches = new ConcurrentHashMap<>();

    public CommandRoutes(Scheduler core, CallRequests requests, ApplicationQuotas quotas, LatencyHistogram latencies) {
        this.api = new CallApi(core, requests, requests.getLoad().getThrottle(), latencies, new CallReadLimiter(core));
        this.quotas = quotas;
    }

    public void register(Router router) {
        router.addAuthenticatedRoute(HttpMethod.POST, "/v1/calls", this::createCall);
        router.addAuthenticatedRoute(
                HttpMethod.POST,
                "/v1/calls/{call_id}/commands",
                exchange -> sendCommand(exchange, exchange.getPathParameter(CALL_ID), /* legId= */ ""));
        router.addAuthenticatedRoute(
                HttpMethod.POST,
                "/v1/legs/{leg_id}/commands",
                exchange -> sendCommand(exchange, /* callId= */ "", exchange.getPathParameter("leg_id")));
        router.addAuthenticatedRoute(HttpMethod.POST, "/v1/calls/{call_id}/signals", this::sendSignal);
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/calls/{call_id}", this::readCall);
        router.addAuthenticatedRoute(HttpMethod.GET, "/v1/commands", this::openCommandSocket);
    }

    private void createCall(Exchange exchange) {
        api.prepareCreation(
                        exchange.getPrincipal(),
                        readAction(exchange),
                        IdempotencyKey.parseHeader(exchange.getHeader(IdempotencyKey.HEADER_NAME)),
                        createResponder(exchange))
                .run();
    }

    private void sendCommand(Exchange exchange, String callId, String legId) {
        api.prepareCommand(
                        exchange.getPrincipal(),
                        callId,
                        legId,
                        readAction(exchange),
                        IdempotencyKey.parseHeader(exchange.getHeader(IdempotencyKey.HEADER_NAME)),
                        createResponder(exchange))
                .run();
    }

    private void sendSignal(Exchange exchange) {
        api.prepareSignal(
                        exchange.getPrincipal(),
                        exchange.getPathParameter(CALL_ID),
                        readAction(exchange),
                        createResponder(exchange))
                .run();
    }

    private void readCall(Exchange exchange) {
        api.readCall(exchange.getPrincipal(), exchange.getPathParameter(CALL_ID), exchange::respond);
    }

    private void openCommandSocket(Exchange exchange) {
        if (!exchange.getPrincipal().scopes().contains(Scope.TRUNK)) {
            exchange.getPrincipal().requireCommandAccess();
        }
        if (!exchange.isWebSocketUpgrade()) {
            throw new ProblemException(ErrorCode.INVALID_REQUEST, "/v1/commands accepts only WebSocket connections.");
        }
        new CommandSocket(
                api, quotas, batches.computeIfAbsent(exchange.getScheduler(), CommandSocket.Batches::new), exchange);
    }

    private static RequestObject readAction(Exchange exchange) {
        // An action waits for the next round anyway, so reading the next one earlier would only add a wake-up.
        exchange.paceReads();
        return RequestObject.parseBody(exchange.getJsonBody());
    }

    private static Consumer<Result<Supplier<byte[]>>> createResponder(Exchange exchange) {
        return result -> exchange.respond(result.map(Supplier::get));
    }
}
