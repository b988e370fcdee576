package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.FileReloader;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.TlsIdentity;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProvidedCertificateTest {
    @TempDir
    Path root;

    @TempDir
    Path certificateDirectory;

    @Test
    void keepsItsCertificateWhenTheNewOneIsForAnotherHost() throws IOException {
        TlsFiles files = issueCertificate("first", "a.example", "localhost");
        TlsFiles foreign = issueCertificate("first", "b.example", "localhost");
        TlsFiles wildcard = issueCertificate("first", "*.example", "c.test");
        try (var reloader = new FileReloader()) {
            Supplier<TlsIdentity> identity = TlsIdentity.watchFiles(reloader, files, ClientAuth.NONE);
            TlsIdentity original = identity.get();

            copyIdentity(foreign, files);
            await().atMost(ApiClient.TIMEOUT)
                    .until(() ->
                            reloader.getFailureCount() == 1 || !identity.get().equals(original));
            assertThat(identity.get()).isSameAs(original);

            copyIdentity(wildcard, files);
            await().atMost(ApiClient.TIMEOUT).until(() -> !identity.get().equals(original));
        }
    }

    @Test
    void refusesUnusableFilesAndWritesNothing() {
        TlsFiles valid = issueCertificate("first", "a.example", "b.example");
        TlsFiles oneHost = issueCertificate("first", "a.example");
        TlsFiles foreign = issueCertificate("second", "a.example", "b.example");

        assertThatThrownBy(() -> initializeCluster(oneHost)).hasMessageContainingAll("gateway-1", "matching b.example");
        assertThatThrownBy(() -> initializeCluster(
                        new TlsFiles(valid.caCertificate(), valid.certificate(), oneHost.privateKey())))
                .hasMessageContainingAll(oneHost.privateKey().toString(), "KEY_VALUES_MISMATCH");
        assertThatThrownBy(() -> initializeCluster(
                        new TlsFiles(foreign.caCertificate(), valid.certificate(), valid.privateKey())))
                .hasMessageContainingAll(foreign.caCertificate().toString(), "does not chain");
        assertThat(root).isEmptyDirectory();
    }

    @Test
    void addsANodeOnlyWithACertificateThatNamesItsHost() {
        initializeCluster(issueCertificate("first", "a.example", "b.example"));
        var node = new NodePlan("switch-2", List.of(NodeRole.SWITCH), "c.example", 7401, 7402, "c");

        assertThatThrownBy(() -> ClusterInitializer.addNode(root, node, null))
                .hasMessageContaining("matching c.example");
        TlsFiles files = issueCertificate("first", "c.example");
        ClusterInitializer.addNode(root, node, files);
        assertThat(root.resolve("switch-2/tls/certificate.pem")).hasSameTextualContentAs(files.certificate());
    }

    private static void copyIdentity(TlsFiles source, TlsFiles target) throws IOException {
        Files.write(target.certificate(), Files.readAllBytes(source.certificate()));
        Files.write(target.privateKey(), Files.readAllBytes(source.privateKey()));
    }

    private void initializeCluster(TlsFiles files) {
        var plan = ClusterPlan.createForHosts(List.of("a.example"), List.of("b.example"), List.of(), 7400);
        ClusterInitializer.initialize(plan.withShardCount(1).withTls(new TlsPlan.Provided(files)), root);
    }

    private TlsFiles issueCertificate(String authorityName, String... hosts) {
        var authority = new CertificateAuthority(certificateDirectory.resolve(authorityName));
        if (!authority.hasPrivateKey()) {
            authority.generateAuthority();
        }
        TlsFiles files =
                ClusterDirectory.TLS_FILES.resolveAgainst(authority.directory().resolve(String.join("-", hosts)));
        authority.issueCertificate("operator", List.of(hosts), files);
        return new TlsFiles(authority.getCertificateFile(), files.certificate(), files.privateKey());
    }
}
