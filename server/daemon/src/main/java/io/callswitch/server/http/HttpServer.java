package io.callswitch.server.http;

import io.callswitch.calls.CallLimits;
import io.callswitch.server.auth.AccessControl;
import io.callswitch.transport.ConnectionLimiter;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.Sockets;
import io.callswitch.transport.TlsIdentity;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts client connections and spreads them over schedulers. Closing a scheduler closes its connections. */
public final class HttpServer {
    public static final int MAX_REQUEST_BYTES = CallLimits.MAX_REQUEST_BYTES;

    /** More than a {@link ConnectionPacer} starts, so that a storm waits there. The kernel's queue is in arrival order, and drops SYNs when it is full. */
    private static final int MAX_ACCEPTS_PER_CYCLE = 256;

    private static final Duration AUTHENTICATION_TIMEOUT_AT_LIMIT = Duration.ofMillis(300);
    private static final WriteBufferWaterMark WRITE_BUFFER_LIMITS = new WriteBufferWaterMark(64 * 1024, 128 * 1024);

    /** Linux also applies it to a live client that does not read, so it exceeds the pauses that consumers may take. */
    static final Duration UNACKNOWLEDGED_TIMEOUT = Duration.ofMinutes(3);

    private final Options options;
    private final List<EventLoopScheduler> schedulers;
    private final RequestDispatcher dispatcher;

    private final List<ConnectionPacer> pacers;
    private final ConnectionLimiter limiter;
    private Predicate<EventLoopScheduler> isBusy = _ -> false;

    /**
     * The listener's settings.
     *
     * @param corsOrigins the origins whose pages may call the API; {@code *} allows any
     * @param requestTimeout the time from a request's first byte to its last
     */
    public record Options(
            @Nullable Supplier<TlsIdentity> tls,
            List<String> corsOrigins,
            Duration requestTimeout,
            int maxConnections) {}

    public HttpServer(Options options, List<EventLoopScheduler> schedulers, Router router, AccessControl access) {
        this.options = options;
        this.schedulers = schedulers;
        ConnectionPacer.Limits pacerLimits =
                options.tls() == null ? ConnectionPacer.PLAINTEXT_LIMITS : ConnectionPacer.TLS_LIMITS;
        this.pacers = schedulers.stream()
                .map(scheduler -> new ConnectionPacer(scheduler, pacerLimits))
                .toList();
        this.dispatcher = new RequestDispatcher(router, access, new CorsPolicy(options.corsOrigins()));
        this.limiter =
                new ConnectionLimiter(options.maxConnections(), Integer.MAX_VALUE, AUTHENTICATION_TIMEOUT_AT_LIMIT);
    }

    /** Makes new connections avoid the schedulers that satisfy {@code isBusy}. Call it before {@link #listen}. */
    public void setBusyCondition(Predicate<EventLoopScheduler> isBusy) {
        this.isBusy = isBusy;
    }

    /** Starts listening and returns the bound port. Call it from a thread that is not one of the schedulers. */
    public int listen(HostPort address) {
        var bootstrap = Sockets.createServerBootstrap(schedulers.getFirst(), _ -> {});
        Sockets.limitAcceptsPerCycle(bootstrap, MAX_ACCEPTS_PER_CYCLE);
        var acceptor = new Acceptor(bootstrap.config().childHandler());
        bootstrap.handler(
                Sockets.createInitializer(listener -> listener.pipeline().addLast(limiter, acceptor)));
        return ((InetSocketAddress) Sockets.bindListener(bootstrap, address).localAddress()).getPort();
    }

    public int getConnectionCount() {
        return limiter.getConnectionCount();
    }

    private void initializeConnection(Channel channel, EventLoopScheduler scheduler) {
        channel.config().setWriteBufferWaterMark(WRITE_BUFFER_LIMITS).setOption(ChannelOption.SO_KEEPALIVE, true);
        channel.config().setRecvByteBufAllocator(new ReceiveBufferAllocator());
        Sockets.limitReadsPerCycle(channel);
        Sockets.setUnacknowledgedTimeout(channel, UNACKNOWLEDGED_TIMEOUT);
        ChannelPipeline pipeline = channel.pipeline();
        if (options.tls() != null) {
            pipeline.addLast(options.tls().get().serverContext().newHandler(channel.alloc()));
        }
        var timeouts = new RequestTimeouts(scheduler, options.requestTimeout());
        var decoder = new RequestDecoder();
        pipeline.addLast(
                new ReadRequestFilter(), timeouts, decoder, new HttpResponseEncoder(), new RequestAggregator());
        pipeline.addLast(new HttpConnection(channel, scheduler, dispatcher, timeouts, decoder));
    }

    /** Registers accepted sockets with the schedulers, which are not a Netty event loop group. */
    private final class Acceptor extends ChannelInboundHandlerAdapter {
        private final ChannelHandler commonInitializer;
        private final SchedulerSelector selector = new SchedulerSelector(schedulers.size());

        Acceptor(ChannelHandler commonInitializer) {
            this.commonInitializer = commonInitializer;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object accepted) {
            int schedulerIndex = selector.addConnection(index -> isBusy.test(schedulers.get(index)));
            EventLoopScheduler scheduler = schedulers.get(schedulerIndex);
            var channel = (Channel) accepted;
            channel.closeFuture().addListener(_ -> selector.removeConnection(schedulerIndex));
            channel.pipeline()
                    .addLast(
                            commonInitializer,
                            Sockets.createInitializer(_ -> pacers.get(schedulerIndex)
                                    .addChannel(channel, () -> initializeConnection(channel, scheduler))));
            scheduler.getEventLoop().register(channel);
        }
    }
}
