package io.callswitch.archive.store;

import io.callswitch.archive.ArchiveConfig;
import io.callswitch.consumers.OutboundConnections;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** Keeps the objects in a bucket of a store that supports {@code If-None-Match} and {@code If-Match} on writes. */
public final class S3Store implements ObjectStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(2);

    private final ArchiveConfig.S3 config;
    private final S3Client client;

    /**
     * The endpoint, credentials, region, defaults mode and profile file are all explicit. So the SDK runs none of its provider chains, which
     * would read {@code ~/.aws} and contact the instance metadata service.
     */
    public S3Store(ArchiveConfig.S3 config) {
        this.config = config;
        var httpClient = UrlConnectionHttpClient.builder()
                .proxyConfiguration(
                        proxy -> proxy.useSystemPropertyValues(false).useEnvironmentVariablesValues(false));
        Path caCertificate = config.caCertificate();
        if (caCertificate != null) {
            httpClient.tlsTrustManagersProvider(() -> OutboundConnections.createTrustManagers(caCertificate));
        }
        client = S3Client.builder()
                .endpointOverride(config.endpoint())
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(config.accessKeyId(), config.secret())))
                .region(Region.of(config.region()))
                .defaultsMode(DefaultsMode.LEGACY)
                .overrideConfiguration(overrides -> overrides
                        .defaultProfileFile(ProfileFile.aggregator().build())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
                .forcePathStyle(config.pathStyle())
                // Many stores lack chunked uploads with trailing checksums. Content-MD5 protects each upload instead.
                .serviceConfiguration(service -> service.chunkedEncodingEnabled(false))
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(httpClient)
                .build();
    }

    @Override
    public @Nullable StoredObject readObject(String key) {
        return readBytes(key, null);
    }

    @Override
    public byte @Nullable [] readRange(String key, int position, int length) {
        StoredObject range = readBytes(key, "bytes=" + position + "-" + (position + length - 1));
        return range == null ? null : range.content();
    }

    @Override
    public boolean createObject(String key, byte[] content) {
        return writeBytes(key, content, request -> request.ifNoneMatch("*"));
    }

    @Override
    public boolean replaceObject(String key, String expectedVersion, byte[] content) {
        return writeBytes(key, content, request -> request.ifMatch(expectedVersion));
    }

    @Override
    public void putObject(String key, byte[] content) {
        writeBytes(key, content, request -> request);
    }

    @Override
    public void deleteObject(String key) {
        var _ = sendRequest(
                "delete",
                key,
                () -> client.deleteObject(
                        request -> request.bucket(config.bucket()).key(config.prefix() + key)));
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey) {
        return sendRequest(
                "list",
                prefix,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(config.bucket())
                                .prefix(config.prefix() + prefix)
                                .startAfter(afterKey.isEmpty() ? null : config.prefix() + afterKey))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(config.prefix().length()))
                        .filter(key -> !key.endsWith("/"))
                        .sorted()
                        .toList());
    }

    @Override
    public List<String> listPrefixes(String prefix) {
        return sendRequest(
                "list",
                prefix,
                () -> client
                        .listObjectsV2Paginator(request -> request.bucket(config.bucket())
                                .prefix(config.prefix() + prefix)
                                .delimiter("/"))
                        .commonPrefixes()
                        .stream()
                        .map(common -> common.prefix().substring(config.prefix().length()))
                        .sorted()
                        .toList());
    }

    @Override
    public String toString() {
        return "s3://" + config.bucket() + "/" + config.prefix();
    }

    private @Nullable StoredObject readBytes(String key, @Nullable String range) {
        try {
            ResponseBytes<GetObjectResponse> response = client.getObjectAsBytes(request ->
                    request.bucket(config.bucket()).key(config.prefix() + key).range(range));
            return new StoredObject(
                    response.asByteArrayUnsafe(), response.response().eTag());
        } catch (NoSuchKeyException _) {
            return null;
        } catch (SdkException exception) {
            if (hasStatus(exception, RANGE_NOT_SATISFIABLE)) {
                return new StoredObject(new byte[0], "");
            }
            throw createFailure("read", key, exception);
        }
    }

    private boolean writeBytes(String key, byte[] content, UnaryOperator<PutObjectRequest.Builder> addCondition) {
        PutObjectRequest.Builder request = PutObjectRequest.builder()
                .bucket(config.bucket())
                .key(config.prefix() + key)
                .contentMD5(Md5Utils.md5AsBase64(content));
        try {
            client.putObject(addCondition.apply(request).build(), RequestBody.fromBytes(content));
            return true;
        } catch (SdkException exception) {
            if (exception instanceof NoSuchKeyException || hasStatus(exception, PRECONDITION_FAILED)) {
                return false;
            }
            throw createFailure("write", key, exception);
        }
    }

    private <T> T sendRequest(String verb, String key, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException exception) {
            throw createFailure(verb, key, exception);
        }
    }

    private static boolean hasStatus(SdkException exception, int status) {
        return exception instanceof S3Exception refusal && refusal.statusCode() == status;
    }

    private UncheckedIOException createFailure(String verb, String key, SdkException cause) {
        return new UncheckedIOException(
                "Cannot %s %s%s at %s (%s)".formatted(verb, this, key, config.endpoint(), cause.getMessage()),
                new IOException(cause));
    }
}
