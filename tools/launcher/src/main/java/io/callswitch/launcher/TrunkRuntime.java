package io.callswitch.launcher;

import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Network;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FileReloader;
import io.callswitch.transport.peer.PeerNetwork;
import io.callswitch.transport.peer.TrunkKey;
import io.callswitch.trunk.internal.TrunkConfig;
import java.util.List;

/** A trunk's thread and its connections to every switch node. An exception that escapes a task ends the process. */
public final class TrunkRuntime implements AutoCloseable {
    private final FileReloader reloader = new FileReloader();
    private final TrunkConfig config;
    private final EventLoopScheduler scheduler;
    private final PeerNetwork network;
    private final List<String> switchNodeIds;

    TrunkRuntime(TrunkConfig config, long cycleIntervalMicros) {
        this.config = config;
        scheduler = ClientSchedulers.startScheduler(Trunks.toPeerId(config.trunk()), cycleIntervalMicros);
        network = config.createNetwork(scheduler, reloader);
        switchNodeIds = List.copyOf(config.switchNodes().keySet());
    }

    /** Dials the nodes only at their addresses in {@code cluster}, which may be those of relays. */
    public static TrunkRuntime start(ClusterFile cluster, String trunkName, long cycleIntervalMicros) {
        return new TrunkRuntime(
                TrunkConfigs.createForCluster(
                        cluster, trunkName, TrunkKey.FIRST_VERSION, TrunkConfigs.listSwitchNodes(cluster)),
                cycleIntervalMicros);
    }

    public EventLoopScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the network, which must be used only on {@link #getScheduler}. */
    public Network getNetwork() {
        return network;
    }

    /** Returns the connections of a further instance on the same thread. To the nodes, it is another process. */
    public Network createNetwork() {
        return config.createNetwork(scheduler, reloader);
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
