package io.callswitch.transport;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Supplier;

/**
 * The PEM files of one TLS identity.
 *
 * @param caCertificate the certificate authorities that this process trusts
 * @param certificate this process's certificate chain
 * @param privateKey its unencrypted PKCS #8 key
 */
public record TlsFiles(Path caCertificate, Path certificate, Path privateKey) {
    /** Returns these files with relative paths resolved against {@code directory}. */
    public TlsFiles resolveAgainst(Path directory) {
        return new TlsFiles(
                directory.resolve(caCertificate), directory.resolve(certificate), directory.resolve(privateKey));
    }

    public SslContext createServerContext(ClientAuth clientAuth) {
        return createContext(() -> SslContextBuilder.forServer(certificate.toFile(), privateKey.toFile())
                .clientAuth(clientAuth));
    }

    /** Returns a context that presents this identity and verifies the server's host name. */
    public SslContext createClientContext() {
        return createContext(() -> SslContextBuilder.forClient().keyManager(certificate.toFile(), privateKey.toFile()));
    }

    private SslContext createContext(Supplier<SslContextBuilder> builder) {
        try {
            return builder.get().trustManager(caCertificate.toFile()).build();
        } catch (IOException | IllegalArgumentException exception) {
            throw new UncheckedIOException(
                    "Cannot load the TLS files: " + exception.getMessage(), new IOException(exception));
        }
    }
}
