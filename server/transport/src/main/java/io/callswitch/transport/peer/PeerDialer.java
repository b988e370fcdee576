package io.callswitch.transport.peer;

import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.Sockets;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Dials one node whenever there is no connection to it, with exponential backoff. */
final class PeerDialer {
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final long MIN_BACKOFF_MICROS = 20_000;
    private static final long MAX_BACKOFF_MICROS = 500_000;

    private final EventLoopScheduler scheduler;
    private final HostPort address;
    private final BooleanSupplier isConnected;
    private final Bootstrap bootstrap;
    private long backoffMicros = MIN_BACKOFF_MICROS;
    private long attemptStartMicros;

    /** True from the start of an attempt until its socket has closed and the backoff has passed. */
    private boolean attempting;

    private boolean stopped;

    PeerDialer(
            EventLoopScheduler scheduler,
            HostPort address,
            BooleanSupplier isConnected,
            Consumer<Channel> initializer) {
        this.scheduler = scheduler;
        this.address = address;
        this.isConnected = isConnected;
        this.bootstrap = Sockets.createClientBootstrap(scheduler, initializer)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .disableResolver();
    }

    HostPort getAddress() {
        return address;
    }

    void stop() {
        stopped = true;
    }

    void dialIfDisconnected() {
        if (stopped
                || attempting
                || isConnected.getAsBoolean()
                || scheduler.getEventLoop().isShuttingDown()) {
            return;
        }
        attempting = true;
        attemptStartMicros = scheduler.getMonotonicMicros();
        if (NetUtil.createByteArrayFromIpAddressString(address.host()) != null) {
            connect(address.resolve());
            return;
        }
        // A name lookup can block for seconds.
        Thread.startVirtualThread(() -> {
            InetSocketAddress resolved = address.resolve();
            scheduler.execute(() -> connect(resolved));
        });
    }

    private void connect(InetSocketAddress resolved) {
        ChannelFuture connecting = bootstrap.connect(resolved);
        connecting.addListener(_ -> {
            if (connecting.isSuccess()) {
                connecting.channel().closeFuture().addListener(_ -> scheduler.execute(this::scheduleNextAttempt));
            } else {
                scheduler.execute(this::scheduleNextAttempt);
            }
        });
    }

    private void scheduleNextAttempt() {
        boolean longLived = scheduler.getMonotonicMicros() - attemptStartMicros > MAX_BACKOFF_MICROS;
        backoffMicros = longLived ? MIN_BACKOFF_MICROS : Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
        scheduler.schedule(scheduler.getRandom().nextLong(backoffMicros / 2, backoffMicros), () -> {
            attempting = false;
            dialIfDisconnected();
        });
    }
}
