package io.callswitch.launcher;

import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TCP relays that partition a local cluster without privileges or hooks in the nodes. A cut link stops forwarding and
 * closes nothing, so, as in a real partition, each side finds out only by a timeout.
 */
final class LinkRelays implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LinkRelays.class);

    private final EventLoopScheduler scheduler =
            EventLoopScheduler.start("link-relays", error -> LOGGER.error("A link relay failed", error));
    private final Set<String> isolatedIds = new HashSet<>();
    private final Set<RelayedConnection> connections = new HashSet<>();

    /** Returns the address at which {@code dialerId} reaches {@code listenerId}, which listens on {@code target}. */
    HostPort openRelay(String dialerId, String listenerId, HostPort target) {
        var bootstrap = Sockets.createServerBootstrap(scheduler, socket -> {
                    var connection = new RelayedConnection(dialerId, listenerId, socket, target);
                    connections.add(connection);
                    socket.pipeline().addLast(connection.new Forwarder());
                })
                .childOption(ChannelOption.AUTO_READ, false);
        Channel listener = Sockets.bindListener(bootstrap, new HostPort(target.host(), 0));
        return new HostPort(target.host(), ((InetSocketAddress) listener.localAddress()).getPort());
    }

    void setIsolated(String nodeId, boolean isolated) {
        scheduler.runAndWait(() -> {
            if (isolated ? isolatedIds.add(nodeId) : isolatedIds.remove(nodeId)) {
                List.copyOf(connections).forEach(RelayedConnection::updateSockets);
            }
        });
    }

    @Override
    public void close() {
        scheduler.close();
    }

    private final class RelayedConnection {
        private final String dialerId;
        private final String listenerId;
        private final Channel inbound;
        private final HostPort target;
        private @Nullable Channel outbound;

        RelayedConnection(String dialerId, String listenerId, Channel inbound, HostPort target) {
            this.dialerId = dialerId;
            this.listenerId = listenerId;
            this.inbound = inbound;
            this.target = target;
        }

        void updateSockets() {
            boolean cut = isolatedIds.contains(dialerId) || isolatedIds.contains(listenerId);
            if (outbound == null) {
                if (!inbound.isOpen()) {
                    connections.remove(this);
                } else if (!cut) {
                    outbound = Sockets.createClientBootstrap(
                                    scheduler, socket -> socket.pipeline().addLast(new Forwarder()))
                            .connect(target.resolve())
                            .channel();
                }
            } else if (!cut && !(inbound.isOpen() && outbound.isOpen())) {
                connections.remove(this);
                inbound.close();
                outbound.close();
            } else {
                inbound.config().setAutoRead(!cut && outbound.isActive() && outbound.isWritable());
                outbound.config().setAutoRead(!cut && inbound.isWritable());
            }
        }

        private final class Forwarder extends ChannelInboundHandlerAdapter {
            @Override
            public void channelRead(ChannelHandlerContext context, Object bytes) {
                Channel destination = context.channel().equals(inbound) ? outbound : inbound;
                if (destination == null) {
                    ReferenceCountUtil.release(bytes);
                } else {
                    destination.writeAndFlush(bytes);
                }
            }

            @Override
            public void channelActive(ChannelHandlerContext context) {
                updateSockets();
            }

            @Override
            public void channelWritabilityChanged(ChannelHandlerContext context) {
                updateSockets();
            }

            @Override
            public void channelUnregistered(ChannelHandlerContext context) {
                updateSockets();
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        }
    }
}
