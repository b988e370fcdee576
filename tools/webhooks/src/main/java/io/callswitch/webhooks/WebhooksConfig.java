package io.callswitch.webhooks;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;
import static io.callswitch.config.InvalidKeyException.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.callswitch.client.model.Subscription;
import io.callswitch.config.ConfigFiles;
import io.callswitch.consumers.BoundSubscription;
import io.callswitch.consumers.OutboundConnections;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The content of {@code webhooks.yaml}. {@code docs/applications/webhooks.md} describes each key. */
public record WebhooksConfig(Storage database, Map<String, Destination> destinations) {
    public WebhooksConfig {
        checkKey(!destinations.isEmpty(), "destinations", "must list at least one");
        for (String name : destinations.keySet()) {
            BoundSubscription.checkName(name, "destinations." + name);
        }
    }

    /** Reads {@code files}, or throws a {@link io.callswitch.config.ConfigException}. */
    public static WebhooksConfig read(List<Path> files) {
        return ConfigFiles.readFiles(
                files,
                Map.of("database", Map.of("file", "webhooks.db"), "destinations", Map.of()),
                WebhooksConfig.class);
    }

    /** The PostgreSQL database at {@code url}, whose password is {@code secret}, or else the SQLite database in {@code file}. */
    public record Storage(
            Path file, @Nullable String url, @Nullable String secret) {
        public Storage {
            checkKey(url == null || url.startsWith("jdbc:postgresql:"), "url", "must start with jdbc:postgresql:");
        }

        @Override
        public String toString() {
            return url == null ? file.toString() : "PostgreSQL";
        }
    }

    /** The fields of a subscription's filter. */
    public record EventFilter(List<String> types, List<String> agentIds, List<String> queues) {
        public EventFilter {
            types = requireNonNullElse(types, List.of());
            agentIds = requireNonNullElse(agentIds, List.of());
            queues = requireNonNullElse(queues, List.of());
        }
    }

    /** One endpoint, and the subscription that it receives. */
    public record Destination(
            URI url,
            String secret,
            @Nullable String previousSecret,
            @Nullable Path caCertificate,
            Boolean allowPlaintext,
            EventFilter filter,
            Subscription.Start start,
            Integer partitions,
            Integer concurrency,
            Duration timeout,
            Duration retryDelay,
            Integer maxAttempts,
            Integer maxSetAsideEvents) {
        public Destination {
            allowPlaintext = requireNonNullElse(allowPlaintext, false);
            filter = requireNonNullElse(filter, new EventFilter(List.of(), List.of(), List.of()));
            start = requireNonNullElse(start, Subscription.Start.LATEST);
            partitions = requireNonNullElse(partitions, 8);
            concurrency = requireNonNullElse(concurrency, 128);
            timeout = requireNonNullElse(timeout, Duration.ofSeconds(15));
            retryDelay = requireNonNullElse(retryDelay, Duration.ofSeconds(1));
            maxAttempts = requireNonNullElse(maxAttempts, 10);
            maxSetAsideEvents = requireNonNullElse(maxSetAsideEvents, 1_000_000);

            OutboundConnections.checkUrl(url, allowPlaintext, "url");
            checkPresent(secret, "secret");
            checkKey(Signer.isValidSecret(secret), "secret", Signer.SECRET_RULE);
            checkKey(
                    previousSecret == null || Signer.isValidSecret(previousSecret),
                    "previous_secret",
                    Signer.SECRET_RULE);
            checkRange(partitions, 1, 64, "partitions");
            checkRange(concurrency, partitions, 8192, "concurrency");
            checkRange(timeout, Duration.ofMillis(10), Duration.ofMinutes(2), "timeout");
            checkRange(retryDelay, Duration.ofMillis(10), Duration.ofHours(1), "retry_delay");
            checkRange(maxAttempts, 1, 1_000_000, "max_attempts");
            checkRange(maxSetAsideEvents, 1, Integer.MAX_VALUE, "max_set_aside_events");
        }

        /** Omits the secrets and the URL's path, which may hold one. */
        @Override
        public String toString() {
            return url.getAuthority();
        }
    }
}
