package io.callswitch.webhooks;

import io.callswitch.client.model.Event;
import io.callswitch.runtime.Release;
import io.callswitch.server.config.ConfigException;
import io.callswitch.transport.RootCauses;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Posts events to the URL of one destination, and to no other. Thread-safe. */
final class Endpoint {
    private static final long MAX_RETRY_AFTER_MILLIS = Duration.ofHours(1).toMillis();

    private final WebhooksConfig.Destination destination;
    private final Signer signer;
    private final HttpClient client;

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
        HttpClient.Builder builder = HttpClient.newBuilder()
                // A server refuses HTTP/2 streams beyond its limit, and this client then fails their requests.
                .version(HttpClient.Version.HTTP_1_1)
                .followRedirects(HttpClient.Redirect.NEVER);
        if (destination.caCertificate() != null) {
            try {
                var context = (JdkSslContext) SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(destination.caCertificate().toFile())
                        .build();
                builder.sslContext(context.context());
            } catch (SSLException | IllegalArgumentException exception) {
                throw new ConfigException("ca_certificate: " + exception.getMessage(), exception);
            }
        }
        client = builder.build();
    }

    /** Returns null if the receiver has answered 2xx. */
    @Nullable
    Failure postEvent(Event event) throws InterruptedException {
        // A recovery can reuse the sequence of a lost event, but under another epoch.
        String id = event.getCallId() + "_" + event.getEpoch() + "_" + event.getSequence();
        long timestampSeconds = TimeUnit.MILLISECONDS.toSeconds(System.currentTimeMillis());
        HttpRequest request = HttpRequest.newBuilder(destination.url())
                .header("content-type", "application/json")
                .header("user-agent", "callswitch/" + Release.CURRENT_VERSION)
                .header("webhook-id", id)
                .header("webhook-timestamp", Long.toString(timestampSeconds))
                .header("webhook-signature", signer.signRequest(id, timestampSeconds, event.getBytes()))
                .POST(HttpRequest.BodyPublishers.ofByteArray(event.getBytes()))
                .build();
        // The request's own timeout would not cover the response's body.
        CompletableFuture<HttpResponse<Void>> pendingResponse =
                client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            HttpResponse<Void> response =
                    pendingResponse.get(destination.timeout().toMillis(), TimeUnit.MILLISECONDS);
            int status = response.statusCode();
            if (status / 100 == 2) {
                return null;
            }
            long retryAfterMillis = response.headers()
                    .firstValue("retry-after")
                    .map(value -> parseRetryAfterMillis(value, System.currentTimeMillis()))
                    .orElse(0L);
            return new Failure("HTTP " + status, retryAfterMillis, status == 429 || status == 503);
        } catch (TimeoutException _) {
            pendingResponse.cancel(true);
            return new Failure("no response within " + destination.timeout().toMillis() + " ms", 0, false);
        } catch (ExecutionException exception) {
            return new Failure(RootCauses.getRootCauseMessage(exception), 0, false);
        }
    }

    /** Takes a number of seconds or an HTTP date, and returns 0 for anything else. */
    static long parseRetryAfterMillis(String value, long nowMillis) {
        long delayMillis = value.matches("\\d{1,15}")
                ? TimeUnit.SECONDS.toMillis(Long.parseLong(value))
                : Optional.ofNullable(DateFormatter.parseHttpDate(value))
                        .map(date -> date.toInstant().toEpochMilli() - nowMillis)
                        .orElse(0L);
        return Math.clamp(delayMillis, 0, MAX_RETRY_AFTER_MILLIS);
    }
}
