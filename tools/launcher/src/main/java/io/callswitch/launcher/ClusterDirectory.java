package io.callswitch.launcher;

import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.disk.FileOperations;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The layout of a cluster's files. Paths inside them are relative, so any subdirectory can move to another machine. */
public record ClusterDirectory(Path root) {
    /** The directory and log name of the phone simulator. */
    static final String PHONES = "phones";

    static final String DATA_DIRECTORY = "data";
    static final TlsFiles TLS_FILES =
            new TlsFiles(Path.of("tls/ca.pem"), Path.of("tls/certificate.pem"), Path.of("tls/key.pem"));

    public ClusterDirectory {
        root = root.toAbsolutePath().normalize();
    }

    public Path getClusterFile() {
        return root.resolve("cluster.json");
    }

    /** Returns the file that exists from {@code init --no-data} until {@code bootstrap} has succeeded. */
    Path getGenesisPlanFile() {
        return root.resolve("genesis.plan");
    }

    /** Returns the variant of {@code cluster.json} for the clients of one site of a {@link LocalCluster}. */
    public Path getSiteClusterFile(String site) {
        return root.resolve("cluster.site-" + URLEncoder.encode(site, StandardCharsets.UTF_8) + ".json");
    }

    /** Deletes the files of {@link #getSiteClusterFile}, whose addresses are valid for only one run. */
    void deleteSiteClusterFiles() {
        FileOperations.runUnchecked("list", root, () -> {
            try (var files = Files.newDirectoryStream(root, "cluster.site-*.json")) {
                files.forEach(PrivateFiles::deleteFile);
            }
        });
    }

    public Path getNodeDirectory(String nodeId) {
        return root.resolve(nodeId);
    }

    public Path getConfigFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("node.yaml");
    }

    /** Returns the node's own JVM options, a java argument file that {@code ./callswitch node} also reads. */
    Path getJvmOptionsFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("jvm.options");
    }

    public Path getDataDirectory(String nodeId) {
        return getNodeDirectory(nodeId).resolve(DATA_DIRECTORY);
    }

    Path getTrunkDirectory(String trunkName) {
        return root.resolve("trunks").resolve(trunkName);
    }

    Path getTrunkConfigFile(String trunkName) {
        return getTrunkDirectory(trunkName).resolve("trunk.yaml");
    }

    List<String> listTrunkNames() {
        Path trunksDirectory = getTrunkDirectory("");
        if (!Files.exists(trunksDirectory)) {
            return List.of();
        }
        return FileOperations.callUnchecked("list", trunksDirectory, () -> {
            try (Stream<Path> paths = Files.list(trunksDirectory)) {
                return paths.filter(Files::isDirectory)
                        .map(path -> path.getFileName().toString())
                        .sorted()
                        .toList();
            }
        });
    }

    public Path getPhonesConfigFile() {
        return getNodeDirectory(PHONES).resolve("phones.yaml");
    }

    /** Returns the copy of {@code cluster.json} that stays while a {@link LocalCluster} starts, or if a script deletes it. */
    Path getBackupClusterFile() {
        return root.resolve("cluster.backup.json");
    }

    Optional<ClusterFile> findExistingCluster() {
        return Stream.of(getClusterFile(), getBackupClusterFile())
                .filter(Files::exists)
                .findFirst()
                .map(ClusterFile::read);
    }

    /** Returns the file with the settings of one run of a {@link LocalCluster}. */
    Path getOverridesFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("overrides.yaml");
    }

    Path getLogFile(String nodeId) {
        return getNodeDirectory(nodeId).resolve("output.log");
    }

    /** Returns the authorities that the cluster trusts. Each node and trunk gets a copy. */
    Path getTrustedAuthoritiesFile() {
        return root.resolve(TLS_FILES.caCertificate());
    }

    boolean canIssueCertificates() {
        return getCertificateAuthority().canIssueCertificates(getTrustedAuthoritiesFile());
    }

    CertificateAuthority getCertificateAuthority() {
        return new CertificateAuthority(root.resolve("ca"));
    }
}
