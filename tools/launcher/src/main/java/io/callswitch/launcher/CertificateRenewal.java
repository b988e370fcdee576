package io.callswitch.launcher;

import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Replaces the certificates and keys in a cluster's directory. */
public final class CertificateRenewal {
    /** The name of the identity beside {@code cluster.json}. */
    private static final String TOOLS = "tools";

    private CertificateRenewal() {}

    /**
     * Returns the directories whose files were replaced. It checks every argument before it writes any.
     *
     * @param names the nodes and trunks to renew, or none for all
     * @param providedFiles their new files, or null to issue them from the cluster's authority
     */
    public static List<Path> renewCertificates(Path root, List<String> names, @Nullable TlsFiles providedFiles) {
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = ClusterFile.read(directory.getClusterFile());
        if (cluster.tls() == null) {
            throw new LaunchException("The cluster in " + directory.root() + " does not use TLS.");
        }
        if (providedFiles == null && !directory.canIssueCertificates()) {
            throw new LaunchException(
                    directory.root()
                            + " has no certificate authority's key that matches tls/ca.pem, so renewal needs a certificate and its private key.");
        }
        List<Subject> subjects = selectSubjects(listSubjects(directory, cluster), names);
        if (providedFiles != null) {
            subjects.forEach(subject -> CertificateCheck.verifyIdentity(providedFiles, subject.name(), subject.host()));
        }
        TlsPlan plan = providedFiles == null ? new TlsPlan.Generated() : new TlsPlan.Provided(providedFiles);
        for (Subject subject : subjects) {
            ClusterInitializer.installTlsFiles(
                    plan,
                    directory,
                    subject.directory(),
                    subject.name(),
                    Objects.requireNonNullElse(subject.host(), "localhost"));
        }
        return subjects.stream()
                .map(subject -> subject.directory().resolve("tls"))
                .toList();
    }

    private static List<Subject> listSubjects(ClusterDirectory directory, ClusterFile cluster) {
        List<Subject> subjects = new ArrayList<>();
        for (ClusterFile.Node node : cluster.nodes()) {
            subjects.add(new Subject(
                    node.id(),
                    directory.getNodeDirectory(node.id()),
                    HostPort.valueOf(node.peerAddress()).host()));
        }
        directory
                .listTrunkNames()
                .forEach(name -> subjects.add(new Subject(name, directory.getTrunkDirectory(name), null)));
        subjects.add(new Subject(ClusterDirectory.PHONES, directory.getNodeDirectory(ClusterDirectory.PHONES), null));
        subjects.add(new Subject(TOOLS, directory.root(), null));
        return subjects;
    }

    private static List<Subject> selectSubjects(List<Subject> subjects, List<String> names) {
        List<String> knownNames = subjects.stream().map(Subject::name).toList();
        for (String name : names) {
            if (!knownNames.contains(name)) {
                throw new LaunchException(
                        "The cluster has no certificate for " + name + "; expected one of " + knownNames + ".");
            }
        }
        return subjects.stream()
                .filter(subject -> names.isEmpty() || names.contains(subject.name()))
                .toList();
    }

    /** {@code host} is null for a subject that only dials. */
    private record Subject(
            String name, Path directory, @Nullable String host) {}
}
