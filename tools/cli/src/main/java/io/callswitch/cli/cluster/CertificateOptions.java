package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.transport.TlsFiles;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** A certificate and its key, from the operator's own certificate authority. */
final class CertificateOptions {
    @Option(
            names = "--certificate",
            required = true,
            paramLabel = "PEM_FILE",
            description = "A server and client certificate from your own authority, which names each new node's host.")
    private Path certificate;

    @Option(names = "--private-key", required = true, paramLabel = "PEM_FILE", description = "The certificate's key.")
    private Path privateKey;

    TlsFiles toTlsFiles(Path caCertificate) {
        return new TlsFiles(caCertificate, certificate, privateKey);
    }

    TlsFiles toTlsFiles(ClusterFile cluster) {
        TlsFiles tls = cluster.tls();
        if (tls == null) {
            throw new CommandException("--certificate needs a cluster that uses TLS.");
        }
        return toTlsFiles(tls.caCertificate());
    }
}
