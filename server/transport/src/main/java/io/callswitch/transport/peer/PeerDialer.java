package io.callswitch.transport.peer;

import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.RootCauses;
import io.callswitch.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dials one node whenever there is no connection to it, with exponential backoff. Each attempt resolves the node's names
 * again, and tries their addresses in turn until one leads to that node.
 */
final class PeerDialer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerDialer.class);
    private static final int CONNECT_TIMEOUT_MILLIS = 1000;
    private static final long MIN_BACKOFF_MICROS = 20_000;
    private static final long MAX_BACKOFF_MICROS = 500_000;
    private static final long FAILURE_LOG_INTERVAL_MICROS = 60_000_000;

    private final EventLoopScheduler scheduler;
    private final String nodeId;
    private final HostPort firstAddress;
    private final BooleanSupplier isConnected;
    private final BiConsumer<Channel, HostPort> initializer;
    private HostPort latestAddress;

    /** The address that last accepted a connection. It is tried first, so that a dead one delays no reconnect. */
    private @Nullable InetSocketAddress preferredAddress;

    private long backoffMicros = MIN_BACKOFF_MICROS;
    private long nextFailureLogMicros = Long.MIN_VALUE;

    /** Set from the start of an attempt until its last socket has closed and the backoff has passed. */
    private @Nullable Attempt attempt;

    private boolean stopped;

    PeerDialer(
            EventLoopScheduler scheduler,
            String nodeId,
            HostPort address,
            BooleanSupplier isConnected,
            BiConsumer<Channel, HostPort> initializer) {
        this.scheduler = scheduler;
        this.nodeId = nodeId;
        this.firstAddress = address;
        this.latestAddress = address;
        this.isConnected = isConnected;
        this.initializer = initializer;
    }

    /** The first address stays in use, because it is the configured one, which is the only right one after all nodes have moved. */
    void updateAddress(HostPort address) {
        if (!address.equals(latestAddress)) {
            latestAddress = address;
            preferredAddress = null;
            backoffMicros = MIN_BACKOFF_MICROS;
            attempt = null;
        }
    }

    void stop() {
        stopped = true;
    }

    void dialIfDisconnected() {
        if (attempt != null || !needsConnection()) {
            return;
        }
        var started = new Attempt();
        attempt = started;
        List<HostPort> addresses =
                Stream.of(latestAddress, firstAddress).distinct().toList();
        if (addresses.stream()
                .allMatch(address -> NetUtil.createByteArrayFromIpAddressString(address.host()) != null)) {
            started.resolveAddresses(addresses);
            started.start();
            return;
        }
        // A name lookup can block for seconds.
        Thread.startVirtualThread(() -> {
            started.resolveAddresses(addresses);
            scheduler.execute(started::start);
        });
    }

    private boolean needsConnection() {
        return !stopped
                && !isConnected.getAsBoolean()
                && !scheduler.getEventLoop().isShuttingDown();
    }

    private record Target(HostPort name, InetSocketAddress address) {}

    private final class Attempt {
        private final Deque<Target> targets = new ArrayDeque<>();
        private final List<String> failures = new ArrayList<>();

        void resolveAddresses(List<HostPort> names) {
            for (HostPort name : names) {
                try {
                    for (InetAddress address : InetAddress.getAllByName(name.host())) {
                        targets.add(new Target(name, new InetSocketAddress(address, name.port())));
                    }
                } catch (UnknownHostException _) {
                    failures.add(name + ": the name has no address");
                }
            }
        }

        void start() {
            targets.stream()
                    .filter(target -> target.address().equals(preferredAddress))
                    .findFirst()
                    .ifPresent(target -> {
                        targets.remove(target);
                        targets.addFirst(target);
                    });
            dialNextTarget();
        }

        private void dialNextTarget() {
            if (attempt != this) {
                return;
            }
            Target target = needsConnection() ? targets.poll() : null;
            if (target == null) {
                finish();
                return;
            }
            ChannelFuture connecting = Sockets.createClientBootstrap(
                            scheduler, socket -> initializer.accept(socket, target.name()))
                    .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                    .disableResolver()
                    .connect(target.address());
            connecting.addListener(_ -> {
                if (connecting.isSuccess()) {
                    long startMicros = scheduler.getMonotonicMicros();
                    connecting
                            .channel()
                            .closeFuture()
                            .addListener(_ -> scheduler.execute(() -> handleClose(target, startMicros)));
                } else {
                    failures.add(target.name() + ": " + RootCauses.getRootCauseMessage(connecting.cause()));
                    scheduler.execute(this::dialNextTarget);
                }
            });
        }

        /** Another process may have taken the address, so the other targets follow a connection that ended soon. */
        private void handleClose(Target target, long startMicros) {
            preferredAddress = target.address();
            if (scheduler.getMonotonicMicros() - startMicros > MAX_BACKOFF_MICROS) {
                backoffMicros = MIN_BACKOFF_MICROS / 2;
                nextFailureLogMicros = Long.MIN_VALUE;
                failures.clear();
            }
            dialNextTarget();
        }

        private void finish() {
            long nowMicros = scheduler.getMonotonicMicros();
            // The first failures are normal while a node starts.
            if (backoffMicros == MAX_BACKOFF_MICROS
                    && !failures.isEmpty()
                    && needsConnection()
                    && nowMicros >= nextFailureLogMicros) {
                nextFailureLogMicros = nowMicros + FAILURE_LOG_INTERVAL_MICROS;
                LOGGER.warn("Cannot connect to {}: {}", nodeId, String.join("; ", failures));
            }
            backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
            scheduler.schedule(scheduler.getRandom().nextLong(backoffMicros / 2, backoffMicros), () -> {
                if (attempt == this) {
                    attempt = null;
                    dialIfDisconnected();
                }
            });
        }
    }
}
