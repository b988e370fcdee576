package io.callswitch.delivery;

import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Keeps the replicated state of this gateway's connections equal to that of its streams. Runs on the core thread. */
final class ConnectionReporter {
    /** A consumer that changes gateways reconnects within this time, so no standby takes its partition. */
    private static final long RECONNECT_GRACE_MICROS = 300_000;

    private final Scheduler core;
    private final Subscriptions subscriptions;
    private final Map<Long, Connection> connectionsByEpoch = new HashMap<>();
    private final Map<Long, Long> missingSinceMicros = new HashMap<>();

    private static final class Connection {
        final EventStream stream;
        ConnectionStatus sampledStatus = ConnectionStatus.getDefaultInstance();

        /** Null after a report with an unknown outcome. */
        @Nullable
        ConnectionStatus reportedStatus = sampledStatus;

        Connection(EventStream stream) {
            this.stream = stream;
        }
    }

    ConnectionReporter(Scheduler core, Subscriptions subscriptions) {
        this.core = core;
        this.subscriptions = subscriptions;
    }

    void addStream(long consumerEpoch, EventStream stream) {
        connectionsByEpoch.put(consumerEpoch, new Connection(stream));
    }

    /** If the gateway closed the stream, its consumer has the session timeout to reconnect. */
    void removeStream(long consumerEpoch, boolean closedByConsumer) {
        connectionsByEpoch.remove(consumerEpoch);
        SubscriptionKey key = subscriptions.getLocalConnections().get(consumerEpoch);
        if (closedByConsumer && key != null) {
            boolean released = !Objects.requireNonNull(subscriptions.findLocal(key))
                    .holder()
                    .successorId()
                    .isEmpty();
            core.schedule(released ? 0 : RECONNECT_GRACE_MICROS, () -> reportClosed(consumerEpoch));
        }
    }

    /** Reports changed statuses, and ends the connections that have no stream, such as those of this node's previous process. */
    void reportChanges() {
        Map<Long, SubscriptionKey> replicated = subscriptions.getLocalConnections();
        missingSinceMicros.keySet().retainAll(replicated.keySet());
        long nowMicros = core.getMonotonicMicros();
        replicated.forEach((epoch, key) -> {
            Connection connection = connectionsByEpoch.get(epoch);
            if (connection != null) {
                reportStatus(key, epoch, connection);
            } else if (nowMicros - missingSinceMicros.computeIfAbsent(epoch, _ -> nowMicros)
                    >= Subscriptions.SESSION_TIMEOUT_MICROS) {
                reportClosed(epoch);
            }
        });
    }

    /** A stall counts once two consecutive samples have one, so a brief stall costs the feed no operation. */
    private void reportStatus(SubscriptionKey key, long consumerEpoch, Connection connection) {
        ConnectionStatus previous = connection.sampledStatus;
        connection.sampledStatus = connection.stream.getStatus();
        ConnectionStatus status =
                previous.equals(ConnectionStatus.getDefaultInstance()) ? previous : connection.sampledStatus;
        if (!status.equals(connection.reportedStatus)) {
            connection.reportedStatus = status;
            subscriptions.reportConnection(key, consumerEpoch, status, result -> {
                if (result instanceof Result.Failure<Subscription>) {
                    connection.reportedStatus = null;
                }
            });
        }
    }

    private void reportClosed(long consumerEpoch) {
        SubscriptionKey key = subscriptions.getLocalConnections().get(consumerEpoch);
        if (key != null) {
            subscriptions.reportConnection(key, consumerEpoch, null, _ -> {});
        }
    }
}
