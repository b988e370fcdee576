package io.callswitch.consumers;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import io.callswitch.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The rules for a server that the operator configures. */
public final class OutboundConnections {
    private OutboundConnections() {}

    /** Rejects {@code key} unless {@code url} is encrypted or local, or {@code allowPlaintext} is set. */
    public static void checkUrl(URI url, boolean allowPlaintext, String key) {
        checkPresent(url, key);
        checkKey(
                url.getHost() != null
                        && url.getUserInfo() == null
                        && Objects.toString(url.getScheme()).matches("(?i)https?"),
                key,
                "expected https://host[:port]/path, with no user name");
        checkKey(
                url.getScheme().equalsIgnoreCase("https")
                        || allowPlaintext
                        || url.getHost().matches("localhost|\\[::1]|127(\\.\\d+){3}"),
                key,
                "needs https, a loopback address or allow_plaintext: true");
    }

    /** Trusts only the certificates in the PEM file {@code authorityFile}. */
    public static SSLContext createSslContext(Path authorityFile) {
        try (InputStream input = Files.newInputStream(authorityFile)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(input)) {
                store.setCertificateEntry(Integer.toString(store.size()), certificate);
            }
            if (store.size() == 0) {
                throw new CertificateException("the file has no certificate");
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, factory.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException exception) {
            throw new ConfigException("ca_certificate: cannot read " + authorityFile + ": " + exception, exception);
        }
    }
}
