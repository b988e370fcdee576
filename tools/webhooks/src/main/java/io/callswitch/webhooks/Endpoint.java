package io.callswitch.webhooks;

import io.callswitch.client.model.Event;
import io.callswitch.consumers.OutboundConnections;
import io.callswitch.runtime.Release;
import io.callswitch.transport.RootCauses;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ContentType;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.pool.PoolConcurrencyPolicy;
import org.apache.hc.core5.util.TimeValue;
import org.jspecify.annotations.Nullable;

/** Posts events to the URL of one destination, and to no other. Thread-safe. */
final class Endpoint {
    private static final long MAX_RETRY_AFTER_MILLIS = Duration.ofHours(1).toMillis();
    private static final ContentType JSON = ContentType.create("application/json");
    private static final TimeValue IDLE_TIMEOUT = TimeValue.ofSeconds(30);

    /** A connection that was idle for this long is tested first, since the receiver may have closed it. */
    private static final TimeValue IDLE_CHECK_DELAY = TimeValue.ofSeconds(1);

    private final WebhooksConfig.Destination destination;
    private final Signer signer;
    private final CloseableHttpClient client;

    /**
     * A failed request.
     *
     * @param reason holds no text of the response's body
     * @param retryAfterMillis the delay that the receiver asked for, or 0
     * @param pausesAll whether that delay applies to every request
     */
    record Failure(String reason, long retryAfterMillis, boolean pausesAll) {}

    Endpoint(WebhooksConfig.Destination destination) {
        this.destination = destination;
        signer = new Signer(Stream.of(destination.secret(), destination.previousSecret())
                .filter(Objects::nonNull)
                .map(Objects::requireNonNull)
                .toList());
        // The pool of the JDK's client takes linear time in its idle connections; see journal/decisions/webhooks.md.
        var connections = PoolingHttpClientConnectionManagerBuilder.create()
                .setPoolConcurrencyPolicy(PoolConcurrencyPolicy.LAX)
                .setMaxConnPerRoute(2 * destination.concurrency())
                .setDefaultConnectionConfig(ConnectionConfig.custom()
                        .setValidateAfterInactivity(IDLE_CHECK_DELAY)
                        .build());
        if (destination.caCertificate() != null) {
            connections.setTlsSocketStrategy(
                    new DefaultClientTlsStrategy(OutboundConnections.createSslContext(destination.caCertificate())));
        }
        client = HttpClients.custom()
                .useSystemProperties()
                .setConnectionManager(connections.build())
                .setUserAgent("callswitch/" + Release.CURRENT_VERSION)
                .evictIdleConnections(IDLE_TIMEOUT)
                .disableRedirectHandling()
                .disableAutomaticRetries()
                .disableContentCompression()
                .disableCookieManagement()
                .disableAuthCaching()
                .disableConnectionState()
                .build();
    }

    /** Returns null if the receiver has answered 2xx. */
    @Nullable
    Failure postEvent(Event event) {
        // A recovery can reuse the sequence of a lost event, but under another epoch.
        String id = event.getCallId() + "_" + event.getEpoch() + "_" + event.getSequence();
        long timestampSeconds = TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
        var request = new HttpPost(destination.url());
        request.setHeader("webhook-id", id);
        request.setHeader("webhook-timestamp", timestampSeconds);
        request.setHeader("webhook-signature", signer.signRequest(id, timestampSeconds, event.getBytes()));
        request.setEntity(new ByteArrayEntity(event.getBytes(), JSON));
        // A socket's timeout would not end a response that arrives slowly.
        var finished =
                new CompletableFuture<Boolean>().orTimeout(destination.timeout().toMillis(), TimeUnit.MILLISECONDS);
        var _ = finished.exceptionally(_ -> request.cancel());
        try {
            return client.execute(request, Endpoint::findFailure);
        } catch (IOException | IllegalStateException exception) {
            // The client throws the unchecked one if the cancellation closes a connection that it is about to use.
            return new Failure(
                    request.isCancelled()
                            ? "no response within " + destination.timeout().toMillis() + " ms"
                            : RootCauses.getRootCauseMessage(exception),
                    0,
                    false);
        } finally {
            finished.complete(true);
        }
    }

    private static @Nullable Failure findFailure(HttpResponse response) {
        int status = response.getCode();
        if (status / 100 == 2) {
            return null;
        }
        Header retryAfter = response.getFirstHeader("retry-after");
        return new Failure(
                "HTTP " + status,
                retryAfter == null ? 0 : parseRetryAfterMillis(retryAfter.getValue()),
                status == 429 || status == 503);
    }

    /** Takes a number of seconds or an HTTP date, and returns 0 for anything else. */
    private static long parseRetryAfterMillis(String value) {
        long delayMillis = value.matches("\\d{1,15}")
                ? TimeUnit.SECONDS.toMillis(Long.parseLong(value))
                : Optional.ofNullable(DateUtils.parseStandardDate(value))
                        .map(time -> time.toEpochMilli() - System.currentTimeMillis())
                        .orElse(0L);
        return Math.clamp(delayMillis, 0, MAX_RETRY_AFTER_MILLIS);
    }
}
