package io.callswitch.server;

import io.callswitch.config.SecretFiles;
import io.callswitch.runtime.Metrics;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.transport.FileReloader;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.TlsIdentity;
import io.callswitch.transport.peer.NodeSecrets;
import io.callswitch.transport.peer.PeerCredentials;
import io.netty.handler.ssl.ClientAuth;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A node's secrets and certificates, which follow their files while it runs. Open connections keep those of their handshake. */
final class NodeCredentials implements AutoCloseable {
    private final FileReloader reloader = new FileReloader();
    private final Supplier<NodeSecrets> secrets;
    private final PeerCredentials peerCredentials;
    private final Map<String, Supplier<TlsIdentity>> identitiesByListener = new TreeMap<>();

    /** {@code configFiles} are those of {@code config}, or empty if it has none. */
    NodeCredentials(NodeConfig config, List<Path> configFiles) {
        secrets = reloader.watchFiles(
                () -> SecretFiles.listSourceFiles(configFiles),
                () -> (configFiles.isEmpty() ? config : NodeConfig.read(configFiles))
                        .cluster()
                        .toSecrets());
        watchIdentity("peer", config.tls(), ClientAuth.REQUIRE);
        watchIdentity("http", config.getHttpTlsFiles(), ClientAuth.NONE);
        peerCredentials =
                new PeerCredentials(config.nodeId(), config.cluster().id(), secrets, identitiesByListener.get("peer"));
    }

    PeerCredentials getPeerCredentials() {
        return peerCredentials;
    }

    @Nullable
    Supplier<TlsIdentity> getHttpIdentity() {
        return identitiesByListener.get("http");
    }

    List<String> getClusterSecrets() {
        return secrets.get().clusterSecrets();
    }

    void registerMetrics(Metrics metrics) {
        metrics.register(
                Metrics.Type.GAUGE,
                "certificate_expiry_timestamp_seconds",
                "When the certificate that a listener uses, or its authority, expires; 0 without TLS.",
                List.of("listener"),
                samples -> List.of("http", "peer")
                        .forEach(listener -> samples.add((double) getExpirySeconds(listener), listener)));
        metrics.registerGauge(
                "invalid_credential_files",
                "Changed configurations and certificates that the node cannot load.",
                reloader::getFailureCount);
    }

    @Override
    public void close() {
        reloader.close();
    }

    private long getExpirySeconds(String listener) {
        Supplier<TlsIdentity> identity = identitiesByListener.get(listener);
        return identity == null ? 0 : identity.get().expiry().getEpochSecond();
    }

    private void watchIdentity(String listener, @Nullable TlsFiles files, ClientAuth clientAuth) {
        if (files != null) {
            identitiesByListener.put(listener, TlsIdentity.watchFiles(reloader, files, clientAuth));
        }
    }
}
