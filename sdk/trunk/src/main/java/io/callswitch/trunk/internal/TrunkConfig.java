package io.callswitch.trunk.internal;

import static io.callswitch.config.InvalidKeyException.checkPresent;

import io.callswitch.config.ConfigFiles;
import io.callswitch.protocol.Trunks;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FileReloader;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.TlsIdentity;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.PeerCredentials;
import io.callswitch.transport.peer.PeerNetwork;
import io.callswitch.transport.peer.TrunkKey;
import io.callswitch.trunkclient.TrunkSettings;
import io.netty.handler.ssl.ClientAuth;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code phones.yaml} or {@code trunk.yaml}.
 *
 * @param switchNodes node ids and the peer addresses to start with
 * @param dialAddresses replaces every other address of the nodes that it names
 */
public record TrunkConfig(
        String trunk,
        String clusterId,
        TrunkKey key,
        @Nullable TlsFiles tls,
        Map<String, HostPort> switchNodes,
        @Nullable Map<String, HostPort> dialAddresses,
        @Nullable Path recordFile,
        @Nullable String site,
        @Nullable String instanceName,
        @Nullable Duration adoptionTimeout) {
    public TrunkConfig {
        checkPresent(trunk, "trunk");
        checkPresent(clusterId, "cluster_id");
        checkPresent(key, "key");
        checkPresent(key.secret(), "key.secret");
        checkPresent(switchNodes, "switch_nodes");
    }

    public static TrunkConfig read(List<Path> files) {
        return ConfigFiles.readFiles(files, Map.of(), TrunkConfig.class);
    }

    public TrunkSettings createSettings() {
        return TrunkSettings.createDefault()
                .withSite(Objects.requireNonNullElse(site, "").strip())
                .withInstanceName(Objects.requireNonNullElse(instanceName, "").strip())
                .withAdoptionTimeoutMicros(
                        adoptionTimeout == null ? 0 : TimeUnit.MICROSECONDS.convert(adoptionTimeout));
    }

    /** Returns a network that dials every switch node, and must be used only on {@code scheduler}. */
    public PeerNetwork createNetwork(EventLoopScheduler scheduler, FileReloader reloader) {
        var credentials = new PeerCredentials(
                Trunks.toPeerId(trunk),
                clusterId,
                key,
                tls == null ? null : TlsIdentity.watchFiles(reloader, tls, ClientAuth.REQUIRE));
        var network = new PeerNetwork(
                scheduler,
                credentials,
                NetworkSettings.createDefault(),
                Objects.requireNonNullElse(dialAddresses, Map.of()));
        scheduler.execute(() -> switchNodes.forEach((id, address) -> network.addPeer(id, address.toString())));
        return network;
    }
}
