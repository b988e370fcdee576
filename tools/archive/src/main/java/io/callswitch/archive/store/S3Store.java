package io.callswitch.archive.store;

import io.callswitch.archive.ArchiveConfig;
import io.callswitch.archive.store.S3Connection.Response;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the objects in a bucket of a store that supports {@code If-None-Match} and {@code If-Match} on writes. */
public final class S3Store implements ObjectStore {
    private static final int PRECONDITION_FAILED = 412;
    private static final int RANGE_NOT_SATISFIABLE = 416;
    private static final byte[] NO_BYTES = {};

    private final ArchiveConfig.S3 config;
    private final S3Connection connection;

    public S3Store(ArchiveConfig.S3 config) {
        this.config = config;
        connection = new S3Connection(config);
    }

    @Override
    public @Nullable StoredObject readObject(String key) {
        return readBytes(key, Map.of());
    }

    @Override
    public byte @Nullable [] readRange(String key, int position, int length) {
        StoredObject range = readBytes(key, Map.of("Range", "bytes=" + position + "-" + (position + length - 1)));
        return range == null ? null : range.content();
    }

    @Override
    public boolean createObject(String key, byte[] content) {
        return changeObject("PUT", key, Map.of("If-None-Match", "*"), content);
    }

    @Override
    public boolean replaceObject(String key, String expectedVersion, byte[] content) {
        return changeObject("PUT", key, Map.of("If-Match", expectedVersion), content);
    }

    @Override
    public void putObject(String key, byte[] content) {
        changeObject("PUT", key, Map.of(), content);
    }

    @Override
    public void deleteObject(String key) {
        changeObject("DELETE", key, Map.of(), NO_BYTES);
    }

    @Override
    public List<String> listKeys(String prefix, String afterKey) {
        Map<String, String> parameters =
                afterKey.isEmpty() ? Map.of() : Map.of("start-after", config.prefix() + afterKey);
        return listNames(prefix, parameters, "Contents/Key").stream()
                .filter(key -> !key.endsWith("/"))
                .toList();
    }

    @Override
    public List<String> listPrefixes(String prefix) {
        return listNames(prefix, Map.of("delimiter", "/"), "CommonPrefixes/Prefix");
    }

    @Override
    public String toString() {
        return "s3://" + config.bucket() + "/" + config.prefix();
    }

    private @Nullable StoredObject readBytes(String key, Map<String, String> headers) {
        try {
            Response response = connection.sendRequest("GET", config.prefix() + key, "", headers, NO_BYTES);
            if (response.status() == RANGE_NOT_SATISFIABLE) {
                return new StoredObject(NO_BYTES, "");
            }
            return response.isMissingKey()
                    ? null
                    : new StoredObject(response.requireSuccess().body(), response.etag());
        } catch (IOException exception) {
            throw createFailure("read", key, exception);
        }
    }

    private boolean changeObject(String method, String key, Map<String, String> headers, byte[] content) {
        try {
            Response response = connection.sendRequest(method, config.prefix() + key, "", headers, content);
            if (response.status() == PRECONDITION_FAILED || response.isMissingKey()) {
                return false;
            }
            response.requireSuccess();
            return true;
        } catch (IOException exception) {
            throw createFailure(method.equals("PUT") ? "write" : "delete", key, exception);
        }
    }

    private List<String> listNames(String prefix, Map<String, String> extraParameters, String elementPath) {
        SortedMap<String, String> parameters = new TreeMap<>(extraParameters);
        parameters.put("list-type", "2");
        parameters.put("prefix", config.prefix() + prefix);
        List<String> names = new ArrayList<>();
        try {
            for (boolean truncated = true; truncated; ) {
                String query = parameters.entrySet().stream()
                        .map(parameter -> parameter.getKey() + "=" + RequestSigner.encodeText(parameter.getValue()))
                        .collect(Collectors.joining("&", "?", ""));
                Response page = connection
                        .sendRequest("GET", "", query, Map.of(), NO_BYTES)
                        .requireSuccess();
                names.addAll(page.readTexts("/ListBucketResult/" + elementPath));
                String token = String.join("", page.readTexts("/ListBucketResult/NextContinuationToken"));
                truncated = !token.isEmpty();
                parameters.put("continuation-token", token);
            }
        } catch (IOException exception) {
            throw createFailure("list", prefix, exception);
        }
        return names.stream()
                .map(name -> name.substring(config.prefix().length()))
                .sorted()
                .toList();
    }

    private UncheckedIOException createFailure(String verb, String key, IOException cause) {
        return new UncheckedIOException(
                "Cannot %s %s%s at %s (%s)".formatted(verb, this, key, config.endpoint(), cause), cause);
    }
}
