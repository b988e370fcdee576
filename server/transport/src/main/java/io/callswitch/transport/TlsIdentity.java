package io.callswitch.transport;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The loaded form of {@link TlsFiles}.
 *
 * @param expiry when a certificate of the chain, or the last trusted authority, expires
 */
public record TlsIdentity(SslContext serverContext, SslContext clientContext, Instant expiry) {
    /** Returns an identity that follows changes of {@code files}. It accepts only files that complete a handshake with themselves, and that name one of the previous certificate's hosts. */
    public static Supplier<TlsIdentity> watchFiles(FileReloader reloader, TlsFiles files, ClientAuth clientAuth) {
        Set<String> hosts = new HashSet<>();
        return reloader.watchFiles(
                Stream.of(files.caCertificate(), files.certificate(), files.privateKey())
                        .distinct()
                        .toList(),
                () -> {
                    TlsIdentity identity = loadFiles(files, clientAuth, /* host= */ null);
                    CertificateHosts.replaceHosts(hosts, files.certificate());
                    return identity;
                });
    }

    /**
     * Loads {@code files} and tests them at both ends of a handshake, or throws an {@link UncheckedIOException}.
     *
     * @param host a name that the certificate must have, if any
     */
    public static TlsIdentity loadFiles(TlsFiles files, ClientAuth clientAuth, @Nullable String host) {
        SslContext serverContext = files.createServerContext(clientAuth);
        SslContext clientContext = files.createClientContext();
        try {
            Instant expiry = Collections.min(List.of(
                    Collections.min(readExpiries(files.certificate())),
                    Collections.max(readExpiries(files.caCertificate()))));
            if (expiry.isBefore(Instant.now())) {
                throw new CertificateExpiredException("it or its authority expired at " + expiry);
            }
            var identity = new TlsIdentity(serverContext, clientContext, expiry);
            identity.runHandshake(host);
            return identity;
        } catch (CertificateException | DecoderException | IOException exception) {
            throw new UncheckedIOException(
                    "Cannot use %s with the key %s: %s"
                            .formatted(
                                    files.certificate(), files.privateKey(), RootCauses.getRootCauseMessage(exception)),
                    new IOException(exception));
        }
    }

    private static List<Instant> readExpiries(Path file) throws CertificateException, IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(certificate ->
                            ((X509Certificate) certificate).getNotAfter().toInstant())
                    .toList();
        }
    }

    private void runHandshake(@Nullable String host) {
        var allocator = UnpooledByteBufAllocator.DEFAULT;
        SslHandler clientHandler = clientContext.newHandler(allocator, host, /* peerPort= */ -1);
        if (host == null) {
            SSLParameters parameters = clientHandler.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("");
            clientHandler.engine().setSSLParameters(parameters);
        }
        EmbeddedChannel server = createChannel(serverContext.newHandler(allocator));
        EmbeddedChannel client = createChannel(clientHandler);
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferMessages(client, server);
                transferMessages(server, client);
            }
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static EmbeddedChannel createChannel(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return new EmbeddedChannel(handler);
    }

    private static void transferMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<Object>readOutbound());
        }
    }
}
