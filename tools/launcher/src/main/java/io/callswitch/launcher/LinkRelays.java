package io.callswitch.launcher;

import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP relays that partition and slow a local cluster without privileges or hooks in the nodes. A cut link stops
 * forwarding and closes nothing, so, as in a real partition, each side finds out only by a timeout.
 */
final class LinkRelays implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkRelays.class);

    /** The id of a client, or of another party that no fault of a node affects. No node can have it. */
    static final String NO_NODE = "";

    private static final int THREAD_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors() / 4);

    private final Map<Integer, EventLoopScheduler> schedulersByIndex = new ConcurrentHashMap<>();
    private final List<Route> routes = new CopyOnWriteArrayList<>();
    private final Set<String> isolatedIds = ConcurrentHashMap.newKeySet();
    private final Map<String, SlowLink> uplinks = new ConcurrentHashMap<>();
    private final Map<String, SlowLink> downlinks = new ConcurrentHashMap<>();
    private volatile Map<String, Integer> sidesByNodeId = Map.of();

    /**
     * Returns the address at which {@code dialerId} reaches {@code listenerId}, which listens on {@code target}.
     *
     * @param sitePath null unless the two are in different sites
     */
    HostPort openRelay(String dialerId, String listenerId, HostPort target, @Nullable SitePath sitePath) {
        var route = new Route(dialerId, listenerId, target, sitePath);
        routes.add(route);
        var bootstrap = Sockets.createServerBootstrap(
                        route.scheduler, socket -> route.connections.add(new RelayedConnection(route, socket)))
                .option(ChannelOption.SO_RCVBUF, RelayedConnection.RECEIVE_BUFFER_BYTES)
                .childOption(ChannelOption.AUTO_READ, false);
        // A generated certificate names localhost beside its node's host.
        String host = target.isLoopback() ? target.host() : "localhost";
        Channel listener = Sockets.bindListener(bootstrap, new HostPort(host, 0));
        return new HostPort(host, ((InetSocketAddress) listener.localAddress()).getPort());
    }

    /** Applies a change of the cuts to every connection. */
    void updateConnections() {
        routes.forEach(Route::updateConnections);
    }

    void setIsolated(String nodeId, boolean isolated) {
        if (isolated ? isolatedIds.add(nodeId) : isolatedIds.remove(nodeId)) {
            updateConnections();
        }
    }

    /** Cuts exactly the links between nodes that have different sides. */
    void setSides(Map<String, Integer> sidesByNodeId) {
        this.sidesByNodeId = sidesByNodeId;
        updateConnections();
    }

    /** Limits each direction to {@code mbitPerSecond}, and adds {@code delay} to what the node sends. */
    void setLinkSpeed(String nodeId, double mbitPerSecond, Duration delay) {
        uplinks.put(nodeId, new SlowLink(mbitPerSecond, delay));
        downlinks.put(nodeId, new SlowLink(mbitPerSecond, Duration.ZERO));
    }

    @Override
    public void close() {
        schedulersByIndex.values().forEach(EventLoopScheduler::close);
    }

    /** The connections from one dialer to one port. */
    final class Route {
        private final String dialerId;
        private final String listenerId;
        private final HostPort target;
        private final @Nullable SitePath sitePath;
        private final EventLoopScheduler scheduler;
        private final Set<RelayedConnection> connections = new HashSet<>();

        Route(String dialerId, String listenerId, HostPort target, @Nullable SitePath sitePath) {
            this.dialerId = dialerId;
            this.listenerId = listenerId;
            this.target = target;
            this.sitePath = sitePath;
            scheduler = schedulersByIndex.computeIfAbsent(
                    routes.size() % THREAD_COUNT,
                    _ -> EventLoopScheduler.start("link-relay", error -> LOGGER.error("A link relay failed", error)));
        }

        boolean isCut(boolean fromDialer) {
            Map<String, Integer> sides = sidesByNodeId;
            Integer dialerSide = sides.get(dialerId);
            return (sitePath != null && sitePath.isCut(fromDialer))
                    || isolatedIds.contains(dialerId)
                    || (isolatedIds.contains(listenerId) && !dialerId.equals(NO_NODE))
                    || (dialerSide != null && !dialerSide.equals(sides.getOrDefault(listenerId, dialerSide)));
        }

        List<SlowLink> listSlowLinks(boolean fromDialer) {
            return Stream.of(
                            uplinks.get(fromDialer ? dialerId : listenerId),
                            downlinks.get(fromDialer ? listenerId : dialerId),
                            sitePath == null
                                    ? null
                                    : sitePath.getLink(fromDialer).getSpeed())
                    .filter(Objects::nonNull)
                    .toList();
        }

        void countBytes(boolean fromDialer, int byteCount) {
            if (sitePath != null) {
                sitePath.countBytes(fromDialer, byteCount);
            }
        }

        void connectToListener(Consumer<Channel> initializer) {
            Sockets.createClientBootstrap(scheduler, initializer)
                    .option(ChannelOption.SO_RCVBUF, RelayedConnection.RECEIVE_BUFFER_BYTES)
                    .connect(target.resolve());
        }

        void removeConnection(RelayedConnection connection) {
            connections.remove(connection);
        }

        private void updateConnections() {
            scheduler.runAndWait(() -> List.copyOf(connections).forEach(RelayedConnection::updateSockets));
        }
    }
}
