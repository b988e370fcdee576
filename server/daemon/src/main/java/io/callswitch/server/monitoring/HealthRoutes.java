package io.callswitch.server.monitoring;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;

/** {@code /healthz}, {@code /readyz} and {@code /servingz}. Each passes through the core thread, so a hung one shows. */
public final class HealthRoutes {
    private final Scheduler core;
    private final BooleanSupplier isReady;
    private final BooleanSupplier isRefusingStreams;

    /** Both suppliers run on {@code core}. */
    public HealthRoutes(Scheduler core, BooleanSupplier isReady, BooleanSupplier isRefusingStreams) {
        this.core = core;
        this.isReady = isReady;
        this.isRefusingStreams = isRefusingStreams;
    }

    public void register(Router router) {
        router.addPublicRoute(
                HttpMethod.GET, "/healthz", exchange -> core.execute(() -> respondStatus(exchange, "alive")));
        router.addPublicRoute(HttpMethod.GET, "/readyz", exchange -> core.execute(() -> respondReadiness(exchange)));
        router.addPublicRoute(HttpMethod.GET, "/servingz", exchange -> core.execute(() -> respondServing(exchange)));
    }

    /** {@code /readyz} must succeed on a drained node, because a rolling restart waits for it before the undrain. */
    private void respondServing(Exchange exchange) {
        if (isRefusingStreams.getAsBoolean()) {
            exchange.respondProblem(new Problem(
                    ErrorCode.UNAVAILABLE, "This node is drained or stopping, or much slower than its peers."));
        } else {
            respondReadiness(exchange);
        }
    }

    private void respondReadiness(Exchange exchange) {
        if (isReady.getAsBoolean()) {
            respondStatus(exchange, "ready");
        } else {
            exchange.respondProblem(
                    new Problem(ErrorCode.UNAVAILABLE, "This node is catching up, offline or stopping."));
        }
    }

    private static void respondStatus(Exchange exchange, String status) {
        exchange.respondJson(200, ("{\"status\":\"" + status + "\"}").getBytes(StandardCharsets.UTF_8));
    }
}
