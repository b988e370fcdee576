package io.callswitch.archive;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;
import static io.callswitch.config.InvalidKeyException.checkRange;
import static java.util.Objects.requireNonNullElse;

import io.callswitch.archive.store.DirectoryStore;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.archive.store.S3Store;
import io.callswitch.config.ConfigFiles;
import io.callswitch.consumers.BoundSubscription;
import io.callswitch.consumers.OutboundConnections;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of {@code archive.yaml}. {@code docs/operators/archive.md} describes each key. */
public record ArchiveConfig(
        @Nullable Path directory,
        @Nullable S3 s3,
        String name,
        int partitions,
        Duration flushInterval,
        Map<String, Duration> retention) {
    /** The key of {@code retention} for the tenants that have none of their own. */
    private static final String OTHER_TENANTS = "*";

    public ArchiveConfig {
        checkKey((directory == null) != (s3 == null), "directory", "set either this key or the section s3");
        BoundSubscription.checkName(name, "name");
        checkRange(partitions, 1, 64, "partitions");
        checkRange(flushInterval, Duration.ofMillis(100), Duration.ofHours(1), "flush_interval");
        retention.forEach((tenant, duration) ->
                checkRange(duration, Duration.ofDays(1), Duration.ofDays(36_500), "retention." + tenant));
    }

    /** Reads {@code files}, or throws a {@link io.callswitch.config.ConfigException}. */
    public static ArchiveConfig read(List<Path> files) {
        return ConfigFiles.readFiles(
                files,
                Map.of("name", "archive", "partitions", 8, "flush_interval", "30s", "retention", Map.of()),
                ArchiveConfig.class);
    }

    public ObjectStore openStore() {
        return s3 == null ? new DirectoryStore(Objects.requireNonNull(directory)) : new S3Store(s3);
    }

    /** Returns null if the tenant's events are kept forever. */
    public @Nullable Duration findRetention(String tenant) {
        return retention.getOrDefault(tenant, retention.get(OTHER_TENANTS));
    }

    /** A bucket. {@code prefix} is empty or ends with a slash. */
    public record S3(
            URI endpoint,
            String bucket,
            String prefix,
            String region,
            String accessKeyId,
            String secret,
            Boolean pathStyle,
            @Nullable Path caCertificate,
            Boolean allowPlaintext) {
        public S3 {
            prefix =
                    (requireNonNullElse(prefix, "") + "/").replaceAll("/+", "/").replaceFirst("^/", "");
            region = requireNonNullElse(region, "us-east-1");
            pathStyle = requireNonNullElse(pathStyle, true);
            allowPlaintext = requireNonNullElse(allowPlaintext, false);

            OutboundConnections.checkUrl(endpoint, allowPlaintext, "endpoint");
            checkPresent(bucket, "bucket");
            checkKey(bucket.matches("[\\w.-]+"), "bucket", "expected a bucket's name, with no s3:// and no path");
            checkKey(region.matches("[A-Za-z0-9-]+"), "region", "expected a name such as us-east-1");
            checkKey(accessKeyId != null && !accessKeyId.isBlank(), "access_key_id", "is required");
            checkKey(secret != null && !secret.isBlank(), "secret", "is required");
        }

        /** Omits the secret. */
        @Override
        public String toString() {
            return endpoint + " " + bucket;
        }
    }
}
