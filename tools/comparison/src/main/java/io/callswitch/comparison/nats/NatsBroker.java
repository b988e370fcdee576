package io.callswitch.comparison.nats;

import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.broker.Tuning;
import io.callswitch.launcher.LaunchException;
import io.nats.client.Connection;
import io.nats.client.ConsumeOptions;
import io.nats.client.ConsumerContext;
import io.nats.client.ErrorListener;
import io.nats.client.JetStream;
import io.nats.client.MessageHandler;
import io.nats.client.Nats;
import io.nats.client.Options;
import io.nats.client.PublishOptions;
import io.nats.client.api.AckPolicy;
import io.nats.client.api.ClusterInfo;
import io.nats.client.api.ConsumerConfiguration;
import io.nats.client.api.StorageType;
import io.nats.client.api.StreamConfiguration;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** JetStream streams that divide the keys, and a durable pull consumer of each for every application. */
public final class NatsBroker implements Broker {
    private static final Duration ACK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration STEP_DOWN_TIMEOUT = Duration.ofSeconds(1);

    private final Tuning tuning;
    private final Servers servers;
    private final boolean expectsFault;
    private final int publishTimeoutMs;
    private final List<Connection> connections = new ArrayList<>();
    private final List<JetStream> streams = new ArrayList<>();
    private final OrderedSender sender;

    /** Starts the servers and creates the streams, with their leaders spread evenly from server 0 on. */
    public NatsBroker(Tuning tuning, Servers servers, boolean expectsFault) {
        this.tuning = tuning;
        this.servers = servers;
        this.expectsFault = expectsFault;
        publishTimeoutMs = tuning.getPositiveInteger("publish_timeout_ms");
        sender = new OrderedSender(tuning.getPositiveInteger("max_pending_publishes"));
        NatsServers.startServers(tuning, servers);
        for (int index = 0; index < tuning.getPositiveInteger("streams"); index++) {
            streams.add(createStream(index));
        }
    }

    @Override
    public void startConsumer(int index, Consumer<byte[]> handler) {
        AckPolicy ackPolicy = AckPolicy.get(tuning.getString("ack_policy"));
        if (ackPolicy == null) {
            throw new LaunchException(tuning.name() + ": ack_policy must be none, all or explicit.");
        }
        Connection connection = connectClient(index);
        int replicaCount = tuning.getPositiveInteger("consumer_replicas");
        var config = ConsumerConfiguration.builder()
                .durable("application-" + index)
                .numReplicas(replicaCount)
                .memStorage(Boolean.parseBoolean(tuning.getString("consumer_memory_storage")))
                .ackPolicy(ackPolicy)
                .ackWait(tuning.getInteger("ack_wait_ms"))
                .maxAckPending(ackPolicy == AckPolicy.None ? -1 : 1_000_000)
                .build();
        var options = ConsumeOptions.builder()
                .batchSize(10_000)
                .expiresIn(tuning.getInteger("pull_expiry_ms"))
                .build();
        for (int streamIndex = 0; streamIndex < streams.size(); streamIndex++) {
            String stream = formatStreamName(streamIndex);
            ConsumerContext consumer = servers.retryRequest(
                    "create a consumer",
                    () -> connection.getStreamContext(stream).createOrUpdateConsumer(config));
            if (replicaCount == Servers.COUNT) {
                // Leading from the client's own server saves a hop.
                moveLeader(
                        connection,
                        "$JS.API.CONSUMER.LEADER.STEPDOWN." + stream + "." + config.getDurable(),
                        selectServerIndex(index),
                        () -> getLeaderIndex(consumer.getConsumerInfo().getClusterInfo()));
            }
            servers.retryRequest(
                    "start a consumer", () -> consumer.consume(options, createHandler(ackPolicy, handler)));
        }
    }

    @Override
    public void publishEvent(int id, int key, byte[] event) {
        int streamIndex = key % streams.size();
        var options = PublishOptions.builder().messageId(Integer.toString(id)).build();
        sender.sendInOrder(
                key,
                () -> streams.get(streamIndex)
                        .publishAsync(formatStreamName(streamIndex), event, options)
                        .orTimeout(publishTimeoutMs, TimeUnit.MILLISECONDS));
    }

    @Override
    public int findLeaderIndex() {
        return servers.retryRequest(
                "find a stream's leader", () -> fetchStreamLeaderIndex(connections.getFirst(), formatStreamName(0)));
    }

    @Override
    public void close() {
        sender.close();
        for (Connection connection : connections) {
            try {
                connection.close();
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private JetStream createStream(int index) {
        Connection connection = connectClient(index);
        String name = formatStreamName(index);
        var config = StreamConfiguration.builder()
                .name(name)
                .subjects(name)
                .storageType(StorageType.File)
                .replicas(Servers.COUNT)
                .build();
        servers.retryRequest(
                "create a stream", () -> connection.jetStreamManagement().addStream(config));
        moveLeader(
                connection,
                "$JS.API.STREAM.LEADER.STEPDOWN." + name,
                index % Servers.COUNT,
                () -> fetchStreamLeaderIndex(connection, name));
        return servers.retryRequest("open a stream", connection::jetStream);
    }

    /** NATS 2.9 accepts no preferred leader, so each leader steps down until {@code serverIndex} wins. */
    private void moveLeader(
            Connection connection, String stepDownSubject, int serverIndex, Callable<Integer> leaderIndex) {
        servers.waitUntil("move a leader with " + stepDownSubject, () -> {
            if (leaderIndex.call() == serverIndex) {
                return true;
            }
            connection.request(stepDownSubject, new byte[0], STEP_DOWN_TIMEOUT);
            return false;
        });
    }

    /** Before a fault, clients avoid server 0, which will fail. That is the best case for NATS. */
    private int selectServerIndex(int clientIndex) {
        return expectsFault ? 1 + clientIndex % (Servers.COUNT - 1) : clientIndex % Servers.COUNT;
    }

    private Connection connectClient(int clientIndex) {
        Options options = Options.builder()
                .server("nats://" + servers.getClientAddress(selectServerIndex(clientIndex)))
                .maxMessagesInOutgoingQueue(200_000)
                // The default listener logs every refused connection while the servers start.
                .errorListener(new ErrorListener() {})
                .build();
        Connection connection = servers.retryRequest("connect to NATS", () -> Nats.connect(options));
        connections.add(connection);
        return connection;
    }

    private static MessageHandler createHandler(AckPolicy ackPolicy, Consumer<byte[]> handler) {
        var lastAckNanos = new AtomicLong(System.nanoTime());
        return message -> {
            handler.accept(message.getData());
            if (ackPolicy == AckPolicy.Explicit) {
                message.ack();
            } else if (ackPolicy == AckPolicy.All && System.nanoTime() - lastAckNanos.get() > ACK_INTERVAL.toNanos()) {
                lastAckNanos.set(System.nanoTime());
                message.ack();
            }
        };
    }

    private static int fetchStreamLeaderIndex(Connection connection, String stream) throws Exception {
        return getLeaderIndex(
                connection.jetStreamManagement().getStreamInfo(stream).getClusterInfo());
    }

    private static int getLeaderIndex(@Nullable ClusterInfo cluster) {
        return NatsServers.parseServerIndex(
                Objects.requireNonNull(cluster == null ? null : cluster.getLeader(), "the group has no leader"));
    }

    private static String formatStreamName(int index) {
        return "calls-" + index;
    }
}
