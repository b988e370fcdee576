package io.callswitch.launcher;

import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Network;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FileReloader;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsIdentity;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.PeerCredentials;
import io.callswitch.transport.peer.PeerNetwork;
import io.callswitch.transport.peer.TrunkKey;
import io.netty.handler.ssl.ClientAuth;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A trunk's thread and its connections to every switch node. An exception that escapes a task ends the process. */
public final class TrunkRuntime implements AutoCloseable {
    private final FileReloader reloader = new FileReloader();
    private final EventLoopScheduler scheduler;
    private final PeerNetwork network;
    private final List<String> switchNodeIds;

    TrunkRuntime(TrunkConfig config, long cycleIntervalMicros) {
        this(config, Objects.requireNonNullElse(config.dialAddresses(), Map.of()), cycleIntervalMicros);
    }

    private TrunkRuntime(TrunkConfig config, Map<String, HostPort> dialAddresses, long cycleIntervalMicros) {
        String peerId = Trunks.toPeerId(config.trunk());
        var credentials = new PeerCredentials(
                peerId,
                config.clusterId(),
                config.key(),
                config.tls() == null ? null : TlsIdentity.watchFiles(reloader, config.tls(), ClientAuth.REQUIRE));
        scheduler = ClientSchedulers.startScheduler(peerId, cycleIntervalMicros);
        network = new PeerNetwork(scheduler, credentials, NetworkSettings.createDefault(), dialAddresses);
        switchNodeIds = List.copyOf(config.switchNodes().keySet());
        scheduler.execute(() -> config.switchNodes().forEach((id, address) -> network.addPeer(id, address.toString())));
    }

    /** Dials the nodes only at their addresses in {@code cluster}, which may be those of relays. */
    public static TrunkRuntime start(ClusterFile cluster, String trunkName, long cycleIntervalMicros) {
        return new TrunkRuntime(
                TrunkConfig.createForCluster(cluster, trunkName, TrunkKey.FIRST_VERSION),
                TrunkConfig.listSwitchNodes(cluster),
                cycleIntervalMicros);
    }

    public EventLoopScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the network, which must be used only on {@link #getScheduler}. */
    public Network getNetwork() {
        return network;
    }

    public List<String> getSwitchNodeIds() {
        return switchNodeIds;
    }

    @Override
    public void close() {
        scheduler.close();
        reloader.close();
    }
}
