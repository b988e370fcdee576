package io.callswitch.server.monitoring;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** {@code /healthz}, {@code /readyz} and {@code /servingz}. Each passes through the core thread, so a hung one shows. */
public final class HealthRoutes {
    private static final String READY_JSON = "{\"status\":\"ready\"}";

    private final Scheduler core;
    private final BooleanSupplier isReady;
    private final BooleanSupplier isReadyExceptForOutages;
    private final BooleanSupplier isRefusingStreams;
    private final BooleanSupplier isSlow;
    private final BooleanSupplier isSaturated;
    private final Supplier<String> site;
    private final ProbePacer probePacer = new ProbePacer();

    /** The suppliers run on {@code core}. */
    public HealthRoutes(
            Scheduler core,
            BooleanSupplier isReady,
            BooleanSupplier isReadyExceptForOutages,
            BooleanSupplier isRefusingStreams,
            BooleanSupplier isSlow,
            BooleanSupplier isSaturated,
            Supplier<String> site) {
        this.core = core;
        this.isReady = isReady;
        this.isReadyExceptForOutages = isReadyExceptForOutages;
        this.isRefusingStreams = isRefusingStreams;
        this.isSlow = isSlow;
        this.isSaturated = isSaturated;
        this.site = site;
    }

    public void register(Router router) {
        router.addPublicRoute(HttpMethod.GET, "/healthz", exchange -> core.execute(() -> respondLiveness(exchange)));
        router.addPublicRoute(HttpMethod.GET, "/readyz", exchange -> core.execute(() -> respondReadiness(exchange)));
        router.addPublicRoute(HttpMethod.GET, "/servingz", exchange -> core.execute(() -> respondServing(exchange)));
    }

    private void respondLiveness(Exchange exchange) {
        // A gateway recovers as soon as its first streams leave, but the other consumers must still see the flag.
        boolean degraded = isSlow.getAsBoolean() && isRefusingStreams.getAsBoolean();
        long probeDelayMillis = probePacer.reserveProbe(core.getMonotonicMicros());
        exchange.respondJson(200, Json.writeObject(generator -> {
            generator.writeStringProperty("status", "alive").writeStringProperty("site", site.get());
            if (degraded) {
                generator.writeBooleanProperty("degraded", true);
            }
            if (isSaturated.getAsBoolean()) {
                generator.writeBooleanProperty("saturated", true);
            }
            if (probeDelayMillis > 0) {
                generator.writeNumberProperty("probe_delay_ms", probeDelayMillis);
            }
        }));
    }

    /** {@code /readyz} must succeed on a drained node, because a rolling restart waits for it before the undrain. */
    private void respondServing(Exchange exchange) {
        if (isRefusingStreams.getAsBoolean()) {
            exchange.respondProblem(new Problem(
                    ErrorCode.UNAVAILABLE, "This node is drained or stopping, or much slower than its peers."));
        } else if (isReadyExceptForOutages.getAsBoolean()) {
            respondJson(exchange, READY_JSON);
        } else {
            respondReadiness(exchange);
        }
    }

    private void respondReadiness(Exchange exchange) {
        if (isReady.getAsBoolean()) {
            respondJson(exchange, READY_JSON);
        } else {
            exchange.respondProblem(
                    new Problem(ErrorCode.UNAVAILABLE, "This node is catching up, offline or stopping."));
        }
    }

    private static void respondJson(Exchange exchange, String json) {
        exchange.respondJson(200, json.getBytes(StandardCharsets.UTF_8));
    }
}
