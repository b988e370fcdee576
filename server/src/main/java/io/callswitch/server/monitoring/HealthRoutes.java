package io.callswitch.server.monitoring;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;

/** {@code /healthz} and {@code /readyz}. Each passes through the core thread, so a hung one shows. */
public final class HealthRoutes {
    private final Scheduler core;
    private final BooleanSupplier isReady;

    /** {@code isReady} runs on {@code core}. */
    public HealthRoutes(Scheduler core, BooleanSupplier isReady) {
        this.core = core;
        this.isReady = isReady;
    }

    public void register(Router router) {
        router.addPublicRoute(
                HttpMethod.GET, "/healthz", exchange -> core.execute(() -> respondStatus(exchange, "alive")));
        router.addPublicRoute(HttpMethod.GET, "/readyz", exchange -> core.execute(() -> respondReadiness(exchange)));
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
