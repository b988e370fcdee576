package io.callswitch.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Creates sockets on epoll, or on NIO where epoll is unavailable. */
public final class Sockets {
    static final int MAX_ACCEPTS_PER_CYCLE = 32;

    private static final boolean USE_EPOLL = Epoll.isAvailable();

    private Sockets() {}

    static IoHandlerFactory createIoHandlerFactory() {
        return USE_EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    }

    /** Returns the class of the client sockets that an {@link EventLoopScheduler} can serve. */
    public static Class<? extends Channel> getChannelClass() {
        return USE_EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    public static Bootstrap createClientBootstrap(EventLoopScheduler scheduler, Consumer<Channel> initializer) {
        return new Bootstrap()
                .group(scheduler.getEventLoop())
                .channel(getChannelClass())
                .handler(createCountingInitializer(initializer));
    }

    public static ServerBootstrap createServerBootstrap(EventLoopScheduler scheduler, Consumer<Channel> initializer) {
        var bootstrap = new ServerBootstrap()
                .group(scheduler.getEventLoop())
                .channel(USE_EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(createCountingInitializer(initializer));
        limitAcceptsPerCycle(bootstrap, MAX_ACCEPTS_PER_CYCLE);
        return bootstrap;
    }

    /** By default the epoll transport accepts one connection per cycle; see journal/decisions/catch-up.md. */
    public static void limitAcceptsPerCycle(ServerBootstrap bootstrap, int maxCount) {
        bootstrap.option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(maxCount));
    }

    /** Binds a listener and waits for the result. Call it from a thread other than the listener's. */
    public static Channel bindListener(ServerBootstrap bootstrap, HostPort address) {
        ChannelFuture future = bootstrap.bind(address.resolve()).awaitUninterruptibly();
        if (!future.isSuccess()) {
            throw new UncheckedIOException(
                    "Cannot listen on " + address + ": " + future.cause(), new IOException(future.cause()));
        }
        return future.channel();
    }

    /** Makes the kernel close {@code channel} when sent data stays unacknowledged for {@code timeout}. Linux only. */
    public static void setUnacknowledgedTimeout(Channel channel, Duration timeout) {
        if (USE_EPOLL) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) timeout.toMillis());
        }
    }

    /**
     * Reads at most 64 KiB from {@code channel} in one cycle. A flood of requests then waits in its socket, and does not
     * delay the heartbeats and replication that share the thread.
     */
    public static void limitReadsPerCycle(Channel channel) {
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(1);
    }

    /** Allows a second read, into a buffer 16 times as large if the first had shrunk, so that no input waits a further round. */
    static void limitReadsPerRound(Channel channel) {
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(2);
    }

    private static ChannelInitializer<Channel> createCountingInitializer(Consumer<Channel> initializer) {
        return createInitializer(channel -> {
            channel.pipeline().addFirst(IoCounters.createSocketWriteCounter());
            initializer.accept(channel);
        });
    }

    public static ChannelInitializer<Channel> createInitializer(Consumer<Channel> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel);
            }
        };
    }
}
