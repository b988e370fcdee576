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
import java.security.Security;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The addresses of one host. Connections use one of them until it fails, and then the next. Thread-safe. */
public final class HostAddresses {
    // A lookup blocks, so it cannot run on an event loop. Each host has at most one running.
    private static final Executor LOOKUP_EXECUTOR =
            Executors.newCachedThreadPool(new DefaultThreadFactory("callswitch-resolver", true));

    private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** An application that sets the lifetime of the JVM's cache gets exactly that. */
    private static final boolean REFRESHES_AFTER_FAILURE = Security.getProperty("networkaddress.cache.ttl") == null
            && System.getProperty("sun.net.inetaddr.ttl") == null;

    private final String host;
    private final Resolver resolver;
    private final @Nullable InetAddress literalAddress;
    private CompletableFuture<List<InetAddress>> lookup = CompletableFuture.completedFuture(List.of());
    private List<InetAddress> addresses = List.of();
    private int index;
    private long selectionNanos = System.nanoTime();
    private long refreshNanos = selectionNanos - MIN_REFRESH_INTERVAL_NANOS;
    private int refreshCount;

    /** A blocking lookup of a host's addresses. */
    interface Resolver {
        InetAddress[] resolveHost(String host) throws UnknownHostException;
    }

    HostAddresses(String host, Resolver resolver) {
        this.host = host;
        this.resolver = resolver;
        this.literalAddress = NetUtil.createInetAddressFromIpAddressString(host);
    }

    /** Selects the next address and has the host resolved anew, unless the attempt that failed had started before the current one was selected. */
    public synchronized void reportFailure(long attemptStartNanos) {
        if (attemptStartNanos - selectionNanos >= 0) {
            index++;
            selectionNanos = System.nanoTime();
            if (REFRESHES_AFTER_FAILURE && selectionNanos - refreshNanos >= MIN_REFRESH_INTERVAL_NANOS) {
                refreshNanos = selectionNanos;
                refreshCount++;
            }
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
            String name = formatLookupName();
            lookup = CompletableFuture.supplyAsync(() -> lookUpAddresses(name), LOOKUP_EXECUTOR);
        }
        return lookup.thenApply(this::updateAddresses);
    }

    /**
     * The JVM caches each answer for 30 s under the exact name, and a library must not change that for the whole process. Host names ignore case,
     * so each refresh changes the case of some letters: those whose bit is set in {@link #refreshCount}.
     */
    private String formatLookupName() {
        char[] characters = host.toCharArray();
        for (int position = 0, bits = refreshCount; position < characters.length && bits != 0; position++) {
            if (Character.isLetter(characters[position])) {
                characters[position] ^= (char) ((bits & 1) * ('a' - 'A'));
                bits >>>= 1;
            }
        }
        return new String(characters);
    }

    private List<InetAddress> lookUpAddresses(String name) {
        try {
            return List.of(resolver.resolveHost(name));
        } catch (UnknownHostException exception) {
            if (!name.equals(host)) {
                // The resolver of jdk.net.hosts.file does not ignore case.
                return lookUpAddresses(host);
            }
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
