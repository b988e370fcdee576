package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.config.ConfigFiles;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.testkit.PortRange;
import io.callswitch.transport.TlsFiles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.ObjectNode;

/** Changes the certificates and the secret of running processes. */
class CredentialChangeTest {
    private static final List<String> NODE_IDS = List.of("switch-1", "gateway-1");

    @TempDir
    static Path root;

    private static PortRange ports;
    private static LocalCluster cluster;
    private static ApiClient api;

    @BeforeAll
    static void startCluster() {
        ports = PortRange.reservePorts();
        ClusterPlan plan = ClusterPlan.createLocal(1, 1, ports.getBasePort())
                .withShardCount(2)
                .withTls(new TlsPlan.Generated());

        var publicAuthority = new CertificateAuthority(root.resolve("public"));
        publicAuthority.generateAuthority();
        PrivateFiles.copyFile(publicAuthority.getCertificateFile(), root.resolve("tls/https-ca.pem"));
        cluster = LocalCluster.start(
                plan, root, new LocalCluster.Options(false, Set.of(), List.of("-XX:TieredStopAtLevel=1")));
        api = new ApiClient(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() throws IOException {
        api.close();
        cluster.close();
        ports.close();
    }

    @Test
    void servesRenewedCertificateAndKeepsItWhenItsKeyIsWrong() throws Exception {
        X509Certificate previous = readCertificate("switch-1");
        CertificateRenewal.renewCertificates(root, List.of(), null);
        X509Certificate renewed = await().atMost(ApiClient.TIMEOUT)
                .until(() -> readCertificate("switch-1"), served -> !served.equals(previous));
        double expirySeconds = (double) renewed.getNotAfter().toInstant().getEpochSecond();
        waitForMetric("certificate_expiry_timestamp_seconds{listener=\"peer\"}", expirySeconds);

        Path keyFile = root.resolve("switch-1/tls/key.pem");
        String key = Files.readString(keyFile);
        PrivateFiles.copyFile(root.resolve("tls/key.pem"), keyFile);
        waitForMetric("invalid_credential_files", 2);
        assertThat(readCertificate("switch-1")).isEqualTo(renewed);
        PrivateFiles.writeFile(keyFile, key);
        waitForMetric("invalid_credential_files", 0);
    }

    @Test
    void servesSeparateHttpsCertificateAndReconnectsDuringSecretRotation() throws Exception {
        String oldSecret = NodeConfig.read(List.of(root.resolve("switch-1/node.yaml")))
                .cluster()
                .secret();
        String newSecret = "new-" + oldSecret;
        String oldTicketPath = createTicketPath();
        for (String nodeId : NODE_IDS) {
            changeConfig(nodeId, Map.of("cluster.secret", newSecret, "cluster.previous_secret", "'" + oldSecret + "'"));
            await().atMost(ApiClient.TIMEOUT)
                    .untilAsserted(() -> assertThat(Files.readString(cluster.getLogFile(nodeId)))
                            .containsPattern("Reloaded.*node.yaml"));
        }
        assertThat(readWithTicket(oldTicketPath)).isEqualTo(200);
        String newTicketPath = createTicketPath();

        TlsFiles files = ClusterDirectory.TLS_FILES.resolveAgainst(root.resolve("public"));
        new CertificateAuthority(root.resolve("public")).issueCertificate("public", List.of("127.0.0.1"), files);
        changeConfig(
                "gateway-1",
                Map.of(
                        "cluster.previous_secret",
                        "null",
                        "http.certificate",
                        files.certificate().toString(),
                        "http.private_key",
                        files.privateKey().toString()));
        cluster.killNode("gateway-1");
        cluster.restartNode("gateway-1");
        cluster.waitUntilReady("gateway-1");

        assertThat(readCertificate("gateway-1").getSubjectX500Principal().getName())
                .isEqualTo("CN=public");
        assertThat(api.sendUntilFinal(
                                "gateway-1",
                                "POST",
                                "/v1/calls",
                                "{'request_id':'r','type':'originate','to':'1','trunk':'manual'}")
                        .has("call_id"))
                .isTrue();
        assertThat(readWithTicket(newTicketPath)).isEqualTo(200);
        assertThat(readWithTicket(oldTicketPath)).isEqualTo(401);
    }

    @Test
    void logsWhoMadeAnAdministrativeRequestButNoToken() {
        String token = api.sendUntilFinal(
                        "switch-1", "POST", "/v1/tokens", "{'application':'night-shift','scopes':['admin']}")
                .path("token")
                .asString();
        await().atMost(ApiClient.TIMEOUT).untilAsserted(() -> {
            api.sendOnce("switch-1", token, "PUT", "/v1/settings/event_retention", "{'value':\n'soon'}");
            assertThat(Files.readAllLines(cluster.getLogFile("switch-1")))
                    .noneMatch(line -> line.contains(token))
                    .anySatisfy(line -> assertThat(line)
                            .contains("\"application\":\"operator\"", "/v1/tokens", "\"status\":\"200\""))
                    .anySatisfy(
                            line -> assertThat(line).contains("\"application\":\"night-shift\"", "127.0.0.1", "soon"))
                    .anySatisfy(line -> assertThat(line).contains("event_retention", "\"status\":\"400\""));
        });
    }

    @Test
    void logsAnExportOfEvents() {
        String token = api.sendUntilFinal(
                        "gateway-1", "POST", "/v1/tokens", "{'application':'exporter','scopes':['admin']}")
                .path("token")
                .asString();
        await().atMost(ApiClient.TIMEOUT).untilAsserted(() -> {
            api.sendOnce("gateway-1", token, "GET", "/v1/backup/events?after_offset=-1", "");
            assertThat(Files.readAllLines(cluster.getLogFile("gateway-1")))
                    .anySatisfy(line -> assertThat(line).contains("exporter", "/v1/backup/events"));
        });
    }

    private static void changeConfig(String nodeId, Map<String, String> settings) {
        Path file = new ClusterDirectory(root).getConfigFile(nodeId);
        ObjectNode config = ConfigFiles.readTree(file);
        ConfigFiles.applySettings(config, settings);
        PrivateFiles.writeFile(file, ConfigFiles.formatYaml(config));
    }

    private static String createTicketPath() {
        return api.sendUntilFinal("switch-1", "POST", "/v1/tickets", "{'path':'/v1/snapshot'}")
                .path("path")
                .asString();
    }

    private static int readWithTicket(String path) throws Exception {
        return sendGet("gateway-1", path).statusCode();
    }

    private static X509Certificate readCertificate(String nodeId) throws Exception {
        return (X509Certificate)
                sendGet(nodeId, "/healthz").sslSession().orElseThrow().getPeerCertificates()[0];
    }

    private static void waitForMetric(String series, double expectedValue) {
        String prefix = "callswitch_" + series + " ";
        await().atMost(ApiClient.TIMEOUT)
                .untilAsserted(() -> assertThat(sendGet("switch-1", "/metrics")
                                .body()
                                .lines()
                                .filter(line -> line.startsWith(prefix))
                                .map(line -> Double.valueOf(line.substring(prefix.length()))))
                        .containsExactly(expectedValue));
    }

    /** A new client makes a full handshake. */
    private static HttpResponse<String> sendGet(String nodeId, String path) throws Exception {
        ClusterFile file = cluster.getClusterFile();
        try (HttpClient client =
                HttpClient.newBuilder().sslContext(file.createSslContext()).build()) {
            return client.send(
                    HttpRequest.newBuilder(URI.create(file.getNode(nodeId).url() + path))
                            .timeout(ApiClient.TIMEOUT)
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
