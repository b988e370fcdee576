package io.callswitch.launcher;

import static io.callswitch.config.InvalidKeyException.checkPresent;

import io.callswitch.config.ConfigFiles;
import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.TlsFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: what an operator's tools and trunks need to reach a cluster.
 *
 * @param token a bearer token with every scope
 * @param tls the trusted authority and a trunk's identity; null for a cluster without TLS
 */
public record ClusterFile(
        String clusterId,
        String token,
        String trunkSecret,
        @Nullable TlsFiles tls,
        List<Node> nodes) {
    public ClusterFile {
        checkPresent(token, "token");
        checkPresent(nodes, "nodes");
        checkPresent(clusterId, "cluster_id");
        checkPresent(trunkSecret, "trunk_secret");
    }

    /**
     * One node.
     *
     * @param pid its process id, or 0 unless a {@link LocalCluster} started it
     * @param command restarts it; empty unless a {@link LocalCluster} started it
     */
    public record Node(
            String id,
            List<NodeRole> roles,
            String url,
            String peerAddress,
            long pid,
            String dataDir,
            List<String> command) {
        public Node {
            checkPresent(id, "id");
            checkPresent(roles, "roles");
            checkPresent(url, "url");
            checkPresent(peerAddress, "peer_address");
        }

        public URI getUri() {
            return URI.create(url);
        }

        Node withProcess(long pid, List<String> command) {
            return new Node(id, roles, url, peerAddress, pid, dataDir, command);
        }

        Node withAddresses(String url, String peerAddress) {
            return new Node(id, roles, url, peerAddress, pid, dataDir, command);
        }

        Node withDataDir(Path dataDir) {
            return new Node(id, roles, url, peerAddress, pid, dataDir.toString(), command);
        }
    }

    /** Reads {@code file}, or throws a {@link io.callswitch.config.ConfigException}. */
    public static ClusterFile read(Path file) {
        return ConfigFiles.readFiles(List.of(file), Map.of(), ClusterFile.class);
    }

    /** Atomically replaces {@code file}, with mode 0600. */
    public void write(Path file) {
        var relocatable =
                new ClusterFile(clusterId, token, trunkSecret, tls == null ? null : ClusterDirectory.TLS_FILES, nodes);
        PrivateFiles.writeFile(file, ConfigFiles.toTree(relocatable).toPrettyString() + "\n");
    }

    public ClusterFile withNodes(List<Node> nodes) {
        return new ClusterFile(clusterId, token, trunkSecret, tls, nodes);
    }

    public Node getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.id().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new LaunchException("The cluster has no node " + nodeId + ". Its nodes are "
                        + nodes.stream().map(Node::id).toList() + "."));
    }

    public List<Node> getNodesWithRole(NodeRole role) {
        return nodes.stream().filter(node -> node.roles().contains(role)).toList();
    }

    public List<URI> getUris(NodeRole role) {
        return getNodesWithRole(role).stream().map(Node::getUri).toList();
    }

    HttpClient createHttpClient() {
        return HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .sslContext(createSslContext())
                .build();
    }

    /** Returns a context that trusts the cluster's certificate authorities, or the JDK's if the cluster has none. */
    public SSLContext createSslContext() {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
            if (tls != null) {
                Path httpsAuthorityFile = tls.caCertificate().resolveSibling("https-ca.pem");
                String authorities = PrivateFiles.readFile(tls.caCertificate()) + "\n"
                        + (Files.exists(httpsAuthorityFile) ? PrivateFiles.readFile(httpsAuthorityFile) : "");
                builder.trustManager(new ByteArrayInputStream(authorities.getBytes(StandardCharsets.UTF_8)));
            }
            return ((JdkSslContext) builder.build()).context();
        } catch (SSLException | IllegalArgumentException exception) {
            throw new LaunchException("Cannot load the cluster's CA certificate: " + exception.getMessage(), exception);
        }
    }

    @Override
    public String toString() {
        return "cluster " + clusterId;
    }
}
