package io.callswitch.archive.store;

import io.callswitch.archive.ArchiveConfig;
import io.callswitch.client.transport.Backoff;
import io.callswitch.consumers.OutboundConnections;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Sends signed requests to one bucket, and to no other address: it follows no redirect and uses no proxy. Thread-safe. */
final class S3Connection {
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
    private static final int READ_TIMEOUT_MILLIS = 30_000;
    private static final int REQUEST_TIMEOUT_MILLIS = 120_000;
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final int MAX_RETRY_DELAY_MILLIS = 1_000;
    private static final int FIRST_BACKOFF_STEP = 4;

    private final String bucketUrl;
    private final RequestSigner signer;
    private final @Nullable SSLSocketFactory socketFactory;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Response(int status, String etag, byte[] body) {
        /** Returns the text of each element of the XML body at {@code path}, such as {@code /Error/Code}. */
        List<String> readTexts(String path) throws IOException {
            XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
            factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
            List<String> texts = new ArrayList<>();
            try {
                XMLStreamReader reader = factory.createXMLStreamReader(new ByteArrayInputStream(body));
                for (String currentPath = ""; reader.hasNext(); ) {
                    reader.next();
                    if (reader.isStartElement()) {
                        currentPath += "/" + reader.getLocalName();
                        if (currentPath.equals(path)) {
                            texts.add(reader.getElementText());
                        }
                    }
                    if (reader.isEndElement()) {
                        currentPath = currentPath.substring(0, currentPath.lastIndexOf('/'));
                    }
                }
            } catch (XMLStreamException exception) {
                throw new IOException("HTTP " + status + ", and the body is not S3's XML", exception);
            }
            return texts;
        }

        /** A missing bucket has the same status. */
        boolean isMissingKey() throws IOException {
            return status == HttpURLConnection.HTTP_NOT_FOUND
                    && readTexts("/Error/Code").contains("NoSuchKey");
        }

        Response requireSuccess() throws IOException {
            if (status / 100 != 2) {
                throw new IOException("HTTP " + status + " " + String.join("", readTexts("/Error/Code")) + ": "
                        + String.join("", readTexts("/Error/Message")));
            }
            return this;
        }
    }

    S3Connection(ArchiveConfig.S3 config) {
        URI endpoint = config.endpoint();
        boolean secure = endpoint.getScheme().equalsIgnoreCase("https");
        // The Host header, which is signed, omits a default port.
        String authority = endpoint.getPort() == (secure ? 443 : 80) ? endpoint.getHost() : endpoint.getRawAuthority();
        String base = authority + endpoint.getRawPath().replaceFirst("/$", "");
        bucketUrl = (secure ? "https://" : "http://")
                + (config.pathStyle() ? base + "/" + config.bucket() : config.bucket() + "." + base);
        signer = new RequestSigner(config.accessKeyId(), config.secret(), config.region());
        Path caCertificate = config.caCertificate();
        socketFactory = caCertificate == null
                ? null
                : OutboundConnections.createSslContext(caCertificate).getSocketFactory();
    }

    /** Repeats the request after a temporary failure, so a conditional write may fail because of its own earlier attempt. */
    Response sendRequest(String method, String key, String query, Map<String, String> headers, byte[] body)
            throws IOException {
        var url = URI.create(bucketUrl + "/" + RequestSigner.encodeText(key).replace("%2F", "/") + query);
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                Response response = sendOnce(method, url, headers, body);
                // 409 is a concurrent conditional write, and 429 a rate limit.
                if (attemptCount == MAX_ATTEMPT_COUNT
                        || (response.status() < 500 && response.status() != 409 && response.status() != 429)) {
                    return response;
                }
            } catch (IOException exception) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw exception;
                }
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(
                    Backoff.getDelayMillis(FIRST_BACKOFF_STEP + attemptCount, MAX_RETRY_DELAY_MILLIS)));
        }
    }

    private Response sendOnce(String method, URI url, Map<String, String> headers, byte[] body) throws IOException {
        var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
        if (socketFactory != null && connection instanceof HttpsURLConnection secureConnection) {
            secureConnection.setSSLSocketFactory(socketFactory);
        }
        connection.setRequestMethod(method);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
        connection.setReadTimeout(READ_TIMEOUT_MILLIS);
        headers.forEach(connection::setRequestProperty);
        signer.signRequest(method, url, body, Instant.now()).forEach(connection::setRequestProperty);
        // No timeout of the connection covers a blocked write.
        var timer =
                new CompletableFuture<Boolean>().completeOnTimeout(true, REQUEST_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        var _ = timer.thenRun(() -> Thread.startVirtualThread(connection::disconnect));
        try {
            if (method.equals("PUT")) {
                connection.setRequestProperty("Content-Type", "application/octet-stream");
                connection.setDoOutput(true);
                connection.getOutputStream().write(body);
            }
            int status = connection.getResponseCode();
            try (InputStream input = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
                byte[] content = input == null ? new byte[0] : input.readAllBytes();
                if (content.length < connection.getContentLengthLong()) {
                    throw new IOException("the response ended after " + content.length + " bytes");
                }
                return new Response(status, Objects.toString(connection.getHeaderField("ETag"), ""), content);
            }
        } finally {
            timer.cancel(false);
        }
    }
}
