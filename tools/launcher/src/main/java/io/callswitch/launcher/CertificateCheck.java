package io.callswitch.launcher;

import io.callswitch.transport.RootCauses;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.TlsIdentity;
import io.netty.handler.ssl.ClientAuth;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Tests an operator's certificate before a node depends on it. */
final class CertificateCheck {
    private CertificateCheck() {}

    /** Throws a {@link LaunchException} unless {@code files} work at both ends of a peer connection to {@code host}, if that is given. */
    static void verifyIdentity(TlsFiles files, String subjectName, @Nullable String host) {
        try {
            var _ = TlsIdentity.loadFiles(files, ClientAuth.REQUIRE, host);
        } catch (UncheckedIOException exception) {
            throw new LaunchException(
                    ("The certificate %s does not work for %s. It must be unexpired, %sallow server and"
                                    + " client authentication, match the key %s and chain to %s. The cause is: %s")
                            .formatted(
                                    files.certificate(),
                                    subjectName,
                                    host == null ? "" : "name the host " + host + ", ",
                                    files.privateKey(),
                                    files.caCertificate(),
                                    RootCauses.getRootCauseMessage(exception)),
                    exception);
        }
    }
}
