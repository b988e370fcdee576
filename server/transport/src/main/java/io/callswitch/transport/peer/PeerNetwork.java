package io.callswitch.transport.peer;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.transport.ConnectionLimiter;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.MessageBatch;
import io.callswitch.transport.RootCauses;
import io.callswitch.transport.Sockets;
import io.callswitch.transport.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.unix.Errors.NativeIoException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The {@link Network} on TCP, with one connection per pair of peers. Either side may dial, and a listener accepts any
 * authenticated peer, because a node with an empty disk knows only its seeds.
 */
public final class PeerNetwork implements Network {
    private static final Logger LOGGER = LoggerFactory.getLogger(PeerNetwork.class);
    private static final int PARSE_BUFFER_BYTES = 256 * 1024;
    private static final long FAILURE_LOG_INTERVAL_MICROS = 1_000_000;
    private static final int TRUNK_MESSAGE_PARSE_MICROS = 20;
    private static final int MAX_HANDSHAKE_COUNT = 128;
    private static final Duration HANDSHAKE_TIMEOUT_AT_LIMIT = Duration.ofSeconds(1);

    private final EventLoopScheduler scheduler;
    private final PeerCredentials credentials;
    private final NetworkSettings settings;
    private final PeerFormats formats;
    private final RoundAlignment alignment;
    /** A busy node has these parsed on another thread. */
    private final MessageBatch trunkMessages;

    private final Map<String, HostPort> dialAddresses;
    private final @Nullable Supplier<TlsIdentity> tls;
    private final String processId = UUID.randomUUID().toString();
    private final @Nullable Registration<?>[] registrationsByChannel = new Registration<?>[Frames.CHANNEL_COUNT];
    private final Map<String, PeerConnection> connections = new HashMap<>();
    private final Map<String, PeerDialer> dialers = new HashMap<>();
    private final List<ConnectionListener> listeners = new CopyOnWriteArrayList<>();
    private final byte[] parseBuffer = new byte[PARSE_BUFFER_BYTES];
    private long nextFailureLogMicros = Long.MIN_VALUE;
    private long sentMessageCount;
    private long sentBytes;
    private long droppedMessageCount;
    private long failureCount;

    /** {@code dialAddresses} replaces the advertised addresses of the nodes that it names. */
    public PeerNetwork(
            EventLoopScheduler scheduler,
            PeerCredentials credentials,
            NetworkSettings settings,
            Map<String, HostPort> dialAddresses) {
        this.scheduler = scheduler;
        this.credentials = credentials;
        this.settings = settings;
        this.formats = new PeerFormats(scheduler, settings.release(), this::closeConnection);
        this.alignment = new RoundAlignment(scheduler.getRoundClock(), credentials.peerId());
        this.dialAddresses = dialAddresses;
        this.trunkMessages = new MessageBatch(scheduler, TRUNK_MESSAGE_PARSE_MICROS);
        this.tls = credentials.tls();
    }

    /** Starts accepting peers and returns the bound port. Call it from a thread other than the scheduler's. */
    public int listen(HostPort address) {

        var bootstrap = Sockets.createServerBootstrap(scheduler, socket -> {
            if (tls != null) {
                socket.pipeline().addLast(tls.get().serverContext().newHandler(socket.alloc()));
            }
            addConnectionHandler(socket, null);
        });
        // Each authenticated peer has one connection, so only handshakes need a limit.
        bootstrap.handler(new ConnectionLimiter(Integer.MAX_VALUE, MAX_HANDSHAKE_COUNT, HANDSHAKE_TIMEOUT_AT_LIMIT));
        return ((InetSocketAddress) Sockets.bindListener(bootstrap, address).localAddress()).getPort();
    }

    public void registerMetrics(Metrics metrics) {
        metrics.registerGauge("peer_connections", "Authenticated connections to nodes and trunks.", connections::size);
        metrics.registerCounter("peer_sent_messages", "Messages sent to peers.", () -> sentMessageCount);
        metrics.registerCounter("peer_sent_bytes", "Payload bytes sent to peers.", () -> sentBytes);
        metrics.registerCounter(
                "peer_dropped_messages",
                "Messages dropped for a disconnected or slow peer.",
                () -> droppedMessageCount);
        metrics.registerCounter("peer_connection_failures", "Peer connections closed by an error.", () -> failureCount);
    }

    @Override
    public <M extends MessageLite> void registerReceiver(Channel<M> channel, Receiver<M> receiver) {
        registrationsByChannel[channel.id().getNumber()] = new Registration<>(channel, receiver);
    }

    @Override
    public <M extends MessageLite> void send(String peerId, Channel<M> channel, M message) {
        PeerConnection connection = connections.get(peerId);
        if (connection == null && peerId.equals(credentials.peerId())) {
            scheduler.runAtCycleEnd(() -> deliverLocally(channel, message));
        } else if (connection == null || connection.getUnsentBytes() >= settings.maxBufferBytes()) {
            droppedMessageCount++;
        } else {
            sentMessageCount++;
            sentBytes += message.getSerializedSize();
            connection.sendFrame(channel.id(), message);
        }
    }

    @Override
    public boolean isWritable(String peerId) {
        PeerConnection connection = connections.get(peerId);
        return connection == null
                ? peerId.equals(credentials.peerId())
                : connection.getUnsentBytes() < settings.bulkBufferBytes();
    }

    @Override
    public void setDistantNodes(Map<String, String> sitesByNodeId) {
        for (String nodeId : sitesByNodeId.keySet()) {
            PeerConnection connection = connections.get(nodeId);
            if (connection != null && formats.canWriteFormat4()) {
                connection.enableCompression();
            }
        }
    }

    @Override
    public void addPeer(String nodeId, String address) {
        if (nodeId.equals(credentials.peerId())) {
            return;
        }
        HostPort target = dialAddresses.getOrDefault(nodeId, HostPort.valueOf(address));
        PeerDialer dialer = dialers.computeIfAbsent(
                nodeId,
                _ -> new PeerDialer(
                        scheduler, nodeId, target, () -> connections.containsKey(nodeId), (socket, name) -> {
                            if (tls != null) {
                                socket.pipeline()
                                        .addLast(tls.get()
                                                .clientContext()
                                                .newHandler(socket.alloc(), name.host(), name.port()));
                            }
                            addConnectionHandler(socket, nodeId);
                        }));
        dialer.updateAddress(target);
        scheduler.execute(dialer::dialIfDisconnected);
    }

    @Override
    public void removePeer(String nodeId) {
        PeerDialer dialer = dialers.remove(nodeId);
        if (dialer != null) {
            dialer.stop();
        }
        closeConnection(nodeId);
    }

    @Override
    public void addConnectionListener(ConnectionListener listener) {
        listeners.add(listener);
    }

    @Override
    public PeerFormats getFormats() {
        return formats;
    }

    private void closeConnection(String peerId) {
        PeerConnection connection = connections.get(peerId);
        if (connection != null) {
            connection.close();
        }
    }

    private void addConnectionHandler(io.netty.channel.Channel socket, @Nullable String dialedId) {
        socket.config().setRecvByteBufAllocator(ReusableBuffer.createReadAllocator());
        var handshake = new Handshake(credentials, formats, processId, dialedId);
        socket.pipeline()
                .addLast(new PeerConnection(socket, scheduler, settings, handshake, alignment, new ConnectionEvents()));
    }

    @SuppressWarnings("unchecked") // A channel id has one message type.
    private <M extends MessageLite> void deliverLocally(Channel<M> channel, M message) {
        var registration = (Registration<M>) registrationsByChannel[channel.id().getNumber()];
        if (registration != null) {
            registration.receiver().onMessage(credentials.peerId(), message);
        }
    }

    private <M extends MessageLite> void deliverPayload(Registration<M> registration, String senderId, ByteBuf payload)
            throws IOException {
        M message = Frames.parsePayload(payload, registration.channel(), parseBuffer);
        scheduler.runGuarded(() -> registration.receiver().onMessage(senderId, message));
    }

    /** Runs on any thread, and returns the task that delivers the message. */
    private <M extends MessageLite> Runnable parseTrunkMessage(
            Registration<M> registration, PeerConnection connection, byte[] bytes) {
        try {
            M message = registration.channel().parser().parseFrom(bytes);
            return () -> registration.receiver().onMessage(connection.getPeerId(), message);
        } catch (InvalidProtocolBufferException exception) {
            return () -> connection.closeAfterFailure(exception);
        }
    }

    private record Registration<M extends MessageLite>(Channel<M> channel, Receiver<M> receiver) {}

    private final class ConnectionEvents implements PeerConnection.Listener {
        @Override
        public void onAuthenticated(PeerConnection connection) {
            String peerId = connection.getPeerId();
            PeerConnection previous = connections.get(peerId);
            if (previous != null) {
                boolean restarted = !previous.getPeerProcessId().equals(connection.getPeerProcessId());
                // When both sides have dialed, both keep the connection that the lower id dialed.
                if (!restarted && isDialedByLowerId(previous) && !isDialedByLowerId(connection)) {
                    connection.close();
                    return;
                }
                previous.close();
                if (restarted) {
                    onClosed(previous);
                }
            }
            if (!formats.admitPeer(peerId, connection.getPeerRelease(), connection.getPeerActiveFormat())) {
                connection.flushAndClose();
                return;
            }
            connections.put(peerId, connection);
            if (!connection.isTrunk() && !Trunks.isTrunk(credentials.peerId())) {
                alignment.addNode(peerId);
            }
            LOGGER.debug("Connected to {}", connection);
            listeners.forEach(listener -> listener.onConnected(peerId));
        }

        @Override
        public void onFrame(PeerConnection connection, int channelNumber, ByteBuf payload) throws IOException {
            String peerId = connection.getPeerId();
            if (channelNumber != Channel.Id.TRUNK.getNumber() && connection.isTrunk()) {
                throw new ProtocolException("a trunk may not use channel " + channelNumber);
            }
            Registration<?> registration = registrationsByChannel[channelNumber];
            if (registration == null) {
                return;
            }
            if (connection.isTrunk() && (scheduler.getChildThreadCount() > 1 || !trunkMessages.isEmpty())) {
                byte[] bytes = ByteBufUtil.getBytes(payload);
                trunkMessages.addMessage(() -> parseTrunkMessage(registration, connection, bytes));
            } else {
                deliverPayload(registration, peerId, payload);
            }
        }

        @Override
        public void onFailed(PeerConnection connection, Throwable cause) {
            failureCount++;
            long nowMicros = scheduler.getMonotonicMicros();
            if (nowMicros >= nextFailureLogMicros) {
                nextFailureLogMicros = nowMicros + FAILURE_LOG_INTERVAL_MICROS;
                // A reset is the normal end of a connection to a process that has stopped.
                LOGGER.atLevel(
                                cause instanceof SocketException || cause instanceof NativeIoException
                                        ? Level.INFO
                                        : Level.WARN)
                        .log(
                                "Closing the peer connection with {}: {}",
                                connection,
                                RootCauses.getRootCauseMessage(cause));
            }
        }

        @Override
        public void onClosed(PeerConnection connection) {
            String peerId = connection.getPeerId();
            if (!connections.remove(peerId, connection)
                    || scheduler.getEventLoop().isShuttingDown()) {
                return;
            }
            LOGGER.info("Disconnected from {}", connection);
            alignment.removeNode(peerId);
            formats.onDisconnected(peerId);
            listeners.forEach(listener -> listener.onDisconnected(peerId));
            PeerDialer dialer = dialers.get(peerId);
            if (dialer != null) {
                dialer.dialIfDisconnected();
            }
        }

        private boolean isDialedByLowerId(PeerConnection connection) {
            return connection.isDialer() == (credentials.peerId().compareTo(connection.getPeerId()) < 0);
        }
    }
}
