package io.callswitch.client.transport;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** The addresses of one host. Connections use one of them until it fails, and then the next. Thread-safe. */
public final class HostAddresses {
    // A lookup blocks, so it cannot run on an event loop. Each host has at most one running.
    private static final Executor LOOKUP_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("callswitch-resolver", true));

    private final String host;
    private final Resolver resolver;
    private final @Nullable InetAddress literalAddress;
    private CompletableFuture<List<InetAddress>> lookup = CompletableFuture.completedFuture(List.of());
    private List<InetAddress> addresses = List.of();
    private int index;
    private long selectionNanos = System.nanoTime();

    /** A blocking lookup of a host's addresses. */
    interface Resolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    HostAddresses(String host, Resolver resolver) {
        this.host = host;
        this.resolver = resolver;
        this.literalAddress = NetUtil.createInetAddressFromIpAddressString(host);
    }

    /** Selects the next address, unless the attempt that failed had started before the current one was selected. */
    public synchronized void reportFailure(long attemptStartNanos) {
        if (attemptStartNanos - selectionNanos >= 0) {
            index++;
            selectionNanos = System.nanoTime();
        }
    }

    /** Returns whether a pooled connection to {@code remoteAddress} may be reused. */
    synchronized boolean isSelected(SocketAddress remoteAddress) {
        return addresses.size() <= 1
                || (remoteAddress instanceof InetSocketAddress address
                        && address.getAddress().equals(getSelectedAddress()));
    }

    /** Returns a handler that replaces the unresolved address of a connect with the selected one. */
    @SuppressWarnings("FutureReturnValueIgnored") // The promise reports every failure.
    ChannelHandler createConnectHandler() {
        return new ChannelOutboundHandlerAdapter() {
            @Override
            public void connect(
                    ChannelHandlerContext context, SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                int port = ((InetSocketAddress) remote).getPort();
                resolveAddress().whenComplete((address, failure) -> {
                    if (failure == null) {
                        context.connect(new InetSocketAddress(address, port), local, promise);
                    } else {
                        promise.tryFailure(failure);
                    }
                });
            }
        };
    }

    private synchronized CompletableFuture<InetAddress> resolveAddress() {
        if (literalAddress != null) {
            return CompletableFuture.completedFuture(literalAddress);
        }
        if (lookup.isDone()) {
            lookup = CompletableFuture.supplyAsync(this::lookUpAddresses, LOOKUP_EXECUTOR);
        }
        return lookup.thenApply(this::updateAddresses);
    }

    private List<InetAddress> lookUpAddresses() {
        try {
            return List.of(resolver.resolveHost(host));
        } catch (UnknownHostException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private synchronized InetAddress updateAddresses(List<InetAddress> resolved) {
        addresses = resolved;
        return getSelectedAddress();
    }

    private InetAddress getSelectedAddress() {
        return addresses.get(Math.floorMod(index, addresses.size()));
    }
}
