package io.callswitch.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the descriptors that one listener uses. Above a limit, new connections wait in the kernel's backlog while the
 * limiter closes those that have not authenticated in time, so that these cannot lock out the others.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    private static final AttributeKey<ConnectionLimiter> LIMITER_KEY = AttributeKey.valueOf("connectionLimiter");
    private static final long CHECK_INTERVAL_MILLIS = 10;

    private final int maxConnectionCount;
    private final int maxUnauthenticatedCount;
    private final Duration authenticationTimeout;
    private final AtomicInteger connectionCount = new AtomicInteger();

    /** The {@link System#nanoTime} at which each unauthenticated connection was accepted. */
    private final Map<Channel, Long> acceptNanosByConnection = new ConcurrentHashMap<>();

    /** {@code authenticationTimeout} applies only while a limit is exceeded. */
    public ConnectionLimiter(int maxConnectionCount, int maxUnauthenticatedCount, Duration authenticationTimeout) {
        this.maxConnectionCount = maxConnectionCount;
        this.maxUnauthenticatedCount = maxUnauthenticatedCount;
        this.authenticationTimeout = authenticationTimeout;
    }

    /** Has no effect on a connection that this process dialed. */
    public static void markAuthenticated(Channel connection) {
        ConnectionLimiter limiter = connection.attr(LIMITER_KEY).get();
        if (limiter != null) {
            limiter.acceptNanosByConnection.remove(connection);
        }
    }

    public int getConnectionCount() {
        return connectionCount.get();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object accepted) {
        var connection = (Channel) accepted;
        connectionCount.incrementAndGet();
        acceptNanosByConnection.put(connection, System.nanoTime());
        connection.attr(LIMITER_KEY).set(this);
        connection.closeFuture().addListener(_ -> {
            acceptNanosByConnection.remove(connection);
            connectionCount.decrementAndGet();
        });
        context.fireChannelRead(connection);
        if (context.channel().config().isAutoRead()) {
            enforceLimits(context.channel());
        }
    }

    private void enforceLimits(Channel listener) {
        boolean exceeded =
                connectionCount.get() > maxConnectionCount || acceptNanosByConnection.size() > maxUnauthenticatedCount;
        listener.config().setAutoRead(!exceeded);
        if (exceeded) {
            long nowNanos = System.nanoTime();
            acceptNanosByConnection.forEach((connection, acceptNanos) -> {
                if (nowNanos - acceptNanos > authenticationTimeout.toNanos()) {
                    acceptNanosByConnection.replace(connection, nowNanos);
                    connection.eventLoop().execute(() -> closeAfterNextRead(connection));
                }
            });
            scheduleCheck(listener, () -> enforceLimits(listener));
        }
    }

    /** A busy thread may not have read a request that arrived in time. */
    private void closeAfterNextRead(Channel connection) {
        scheduleCheck(connection, () -> {
            if (acceptNanosByConnection.containsKey(connection)) {
                connection.close();
            }
        });
    }

    private static void scheduleCheck(Channel channel, Runnable check) {
        var _ = channel.eventLoop().schedule(check, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
}
