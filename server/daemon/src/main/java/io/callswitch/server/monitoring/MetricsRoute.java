package io.callswitch.server.monitoring;

import io.callswitch.protocol.proto.Scope;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.TokenAuthenticator;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Router;
import io.callswitch.server.monitoring.PrometheusMetrics.Reading;
import io.callswitch.server.monitoring.PrometheusMetrics.View;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** {@code /metrics}, which names applications, subscriptions, tenants and their trunks only to a token with the {@code metrics} scope. */
public final class MetricsRoute {
    /** Collectors run too seldom to be compiled. Together they would delay a round by up to 20 ms. */
    private static final long SLICE_MICROS = 150;

    private static final long SLICE_DELAY_MICROS = 1_000;

    private final Scheduler core;
    private final PrometheusMetrics nodeMetrics;
    private final TokenAuthenticator tokens;
    private final BooleanSupplier hasTenants;
    private final Worker formatter;
    private final Map<View, List<Exchange>> waitingScrapes = new EnumMap<>(View.class);
    private final Path dataDirectory;
    private final ThreadMetrics threadMetrics = new ThreadMetrics(Path.of("/proc/self/task"));

    /** The collectors of {@code nodeMetrics} run on {@code core}. */
    public MetricsRoute(
            Scheduler core,
            PrometheusMetrics nodeMetrics,
            TokenAuthenticator tokens,
            BooleanSupplier hasTenants,
            Path dataDirectory) {
        this.core = core;
        this.nodeMetrics = nodeMetrics;
        this.tokens = tokens;
        this.hasTenants = hasTenants;
        this.dataDirectory = dataDirectory;
        this.formatter = core.createWorker("metrics");
    }

    public void register(Router router) {
        router.addPublicRoute(HttpMethod.GET, "/metrics", exchange -> {
            View view = selectView(exchange);
            core.execute(() -> scrapeMetrics(exchange, view));
        });
    }

    /** A node that cannot check tokens yet still answers, because that is when its metrics are needed. */
    private View selectView(Exchange exchange) {
        Principal principal = tokens.isLoaded() ? tokens.authenticateHeader(exchange.getHeader("authorization")) : null;
        if (principal != null) {
            exchange.chargeResponseTo(principal);
        }
        if (principal != null && principal.scopes().contains(Scope.METRICS)) {
            return View.FULL;
        }
        return hasTenants.getAsBoolean() ? View.TOTALS : View.PUBLIC;
    }

    /** Concurrent scrapes share one result, which bounds the work that unauthenticated clients can queue. */
    private void scrapeMetrics(Exchange exchange, View view) {
        List<Exchange> scrapes = waitingScrapes.computeIfAbsent(view, _ -> new ArrayList<>());
        scrapes.add(exchange);
        if (scrapes.size() == 1) {
            collectInSlices(
                    nodeMetrics.listCollectors(view).iterator(),
                    new ArrayList<>(),
                    nodeReadings -> formatter.submit(() -> formatWithProcessMetrics(nodeReadings, view), body -> {
                        scrapes.forEach(scrape -> scrape.respondContent(200, PrometheusMetrics.CONTENT_TYPE, body));
                        scrapes.clear();
                    }));
        }
    }

    private void collectInSlices(
            Iterator<Supplier<Reading>> collectors, List<Reading> readings, Consumer<List<Reading>> callback) {
        long deadlineMicros = core.getMonotonicMicros() + SLICE_MICROS;
        while (collectors.hasNext()) {
            readings.add(collectors.next().get());
            if (core.getMonotonicMicros() >= deadlineMicros) {
                core.schedule(SLICE_DELAY_MICROS, () -> collectInSlices(collectors, readings, callback));
                return;
            }
        }
        callback.accept(readings);
    }

    private byte[] formatWithProcessMetrics(List<Reading> nodeReadings, View view) {
        var processMetrics = new PrometheusMetrics("");
        ProcessMetrics.registerMetrics(processMetrics);
        threadMetrics.registerMetrics(processMetrics);
        QuarantineMetrics.registerMetrics(processMetrics, dataDirectory);
        List<Reading> readings = new ArrayList<>(nodeReadings);
        readings.addAll(processMetrics.collectReadings(view));
        return PrometheusMetrics.formatReadings(readings);
    }
}
