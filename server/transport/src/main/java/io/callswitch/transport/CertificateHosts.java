package io.callswitch.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** Detects that a certificate was replaced by another host's. */
final class CertificateHosts {
    private CertificateHosts() {}

    /** Replaces {@code hosts} by those that {@code certificateFile} names, or throws if the two have none in common. */
    static void replaceHosts(Set<String> hosts, Path certificateFile) {
        List<String> newHosts = readHosts(certificateFile);
        if (!hosts.isEmpty()
                && hosts.stream().noneMatch(host -> newHosts.stream().anyMatch(newHost -> overlaps(host, newHost)))) {
            throw new IllegalArgumentException(
                    "%s is for %s, but the certificate in use is for %s. Restart the process if its host has changed."
                            .formatted(certificateFile, newHosts, hosts));
        }
        hosts.clear();
        hosts.addAll(newHosts);
        if (hosts.size() > 1) {
            // Every generated certificate has this name.
            hosts.remove("localhost");
        }
    }

    private static boolean overlaps(String first, String second) {
        return first.equals(second)
                || toWildcard(first).equals(second)
                || toWildcard(second).equals(first);
    }

    private static String toWildcard(String host) {
        return host.replaceFirst("^[^.]+", "*");
    }

    private static List<String> readHosts(Path file) {
        try (InputStream input = Files.newInputStream(file)) {
            var certificate = (X509Certificate) CertificateFactory.getInstance("X.509")
                    .generateCertificates(input)
                    .iterator()
                    .next();
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream()
                            .map(name -> String.valueOf(name.get(1)).toLowerCase(Locale.ROOT))
                            .toList();
        } catch (CertificateException | IOException exception) {
            throw new UncheckedIOException("Cannot read " + file + ": " + exception, new IOException(exception));
        }
    }
}
