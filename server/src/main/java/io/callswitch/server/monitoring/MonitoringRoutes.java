package io.callswitch.server.monitoring;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** {@code /healthz}, {@code /readyz} and {@code /metrics}. Each passes through the core thread, so a hung one shows. */
public final class MonitoringRoutes {
    private final Scheduler core;
    private final PrometheusMetrics metrics;
    private final BooleanSupplier isReady;
    private final Worker formatter;
    private final List<Exchange> waitingScrapes = new ArrayList<>();

    /** {@code isReady} and the collectors of {@code metrics} run on {@code core}. */
    public MonitoringRoutes(Scheduler core, PrometheusMetrics metrics, BooleanSupplier isReady) {
        this.core = core;
        this.metrics = metrics;
        this.isReady = isReady;
        this.formatter = core.createWorker("metrics");
    }

    public void register(Router router) {
        router.addPublicRoute(
                HttpMethod.GET, "/healthz", exchange -> core.execute(() -> respondStatus(exchange, "alive")));
        router.addPublicRoute(HttpMethod.GET, "/readyz", exchange -> core.execute(() -> respondReadiness(exchange)));
        router.addPublicRoute(HttpMethod.GET, "/metrics", exchange -> core.execute(() -> scrapeMetrics(exchange)));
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

    /** Concurrent scrapes share one result, which bounds the work that unauthenticated clients can queue. */
    private void scrapeMetrics(Exchange exchange) {
        waitingScrapes.add(exchange);
        if (waitingScrapes.size() == 1) {
            List<PrometheusMetrics.Reading> nodeReadings = metrics.collectReadings();
            formatter.submit(() -> formatWithProcessMetrics(nodeReadings), body -> {
                waitingScrapes.forEach(scrape -> scrape.respondContent(200, PrometheusMetrics.CONTENT_TYPE, body));
                waitingScrapes.clear();
            });
        }
    }

    private static byte[] formatWithProcessMetrics(List<PrometheusMetrics.Reading> nodeReadings) {
        var processMetrics = new PrometheusMetrics("");
        ProcessMetrics.registerMetrics(processMetrics);
        List<PrometheusMetrics.Reading> readings = new ArrayList<>(nodeReadings);
        readings.addAll(processMetrics.collectReadings());
        return PrometheusMetrics.formatReadings(readings);
    }
}
