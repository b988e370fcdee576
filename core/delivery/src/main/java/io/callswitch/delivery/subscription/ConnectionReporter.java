package io.callswitch.delivery.subscription;

import io.callswitch.delivery.partition.PartitionGate;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.feed.SessionTimers;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.ConnectionState;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the replicated state of this gateway's connections equal to that of its streams. Runs on the core thread. */
public final class ConnectionReporter {
    /** A consumer that changes gateways reconnects within this time, so no standby takes its partition. */
    private static final long RECONNECT_GRACE_MICROS = 300_000;

    /** A balanced consumer that is alive acknowledges or reconnects within this time. */
    private static final long KEEPALIVE_GRACE_MICROS = 2_000_000;

    /** The consumers of this node's previous process have had its whole restart to reconnect elsewhere. */
    private static final long RESTART_GRACE_MICROS = 1_000_000;

    /** A consumer is stalled after one to two of these intervals without progress. */
    private static final long PROGRESS_INTERVAL_MICROS = 5_000_000;

    private static final Problem CONNECTION_ENDED = new Problem(
            ErrorCode.UNAVAILABLE, "The cluster ended this connection while its gateway did not respond. Reconnect.");

    private final Scheduler core;
    private final Subscriptions subscriptions;
    private final Map<Long, Connection> connectionsByEpoch = new HashMap<>();
    private final SessionTimers sessionTimers = new SessionTimers();

    private long firstLocalEpoch = Long.MAX_VALUE;
    private long restartDeadlineMicros = Long.MAX_VALUE;

    private static final class Connection {
        final EventStream stream;

        ConnectionStatus sampledStatus = ConnectionStatus.getDefaultInstance();

        /** Null after a report with an unknown outcome. */
        @Nullable
        ConnectionStatus reportedStatus = sampledStatus;

        /** The cursor one interval before {@link #progressCheckMicros} if the consumer had an event after it, and otherwise -1. */
        long backlogCursor = -1;

        long progressCheckMicros = Long.MIN_VALUE;

        /** Whether the consumer was found to delay the event after {@link #backlogCursor} at a barrier. */
        boolean delayed;

        Connection(EventStream stream) {
            this.stream = stream;
        }

        /** Returns whether this or an earlier connection may have sent an event after {@code cursor}, which a standby would repeat. */
        boolean hasBacklog(long cursor) {
            return cursor < Math.max(stream.getStartOffset(), stream.getLastSentOffset())
                    || sampledStatus.getSocketBlocked();
        }
    }

    public ConnectionReporter(Scheduler core, Subscriptions subscriptions) {
        this.core = core;
        this.subscriptions = subscriptions;
    }

    public void addStream(long consumerEpoch, EventStream stream) {
        firstLocalEpoch = Math.min(firstLocalEpoch, consumerEpoch);
        connectionsByEpoch.put(consumerEpoch, new Connection(stream));
    }

    /** If the gateway closed the stream, its consumer has the session timeout to reconnect. */
    public void removeStream(long consumerEpoch, boolean closedByConsumer) {
        Connection connection = connectionsByEpoch.remove(consumerEpoch);
        SubscriptionKey key = subscriptions.getLocalConnections().get(consumerEpoch);
        if (!closedByConsumer || key == null) {
            return;
        }
        Subscription partition = Objects.requireNonNull(subscriptions.findLocal(key));
        ConnectionState state = Objects.requireNonNull(partition.holder().connection());
        if (state.getBalanced() && connection != null && connection.hasBacklog(partition.ackedOffset())) {
            // A proxy may have closed the connection, which a consumer with a backlog does not notice. The read
            // includes
            // each acknowledgment that another gateway confirmed before the close, which must not count as a later one.
            subscriptions.get(key, result -> {
                Subscription atClose = result instanceof Result.Success<Subscription>(Subscription current)
                                && current.consumerEpoch() == consumerEpoch
                        ? current
                        : partition;
                core.schedule(KEEPALIVE_GRACE_MICROS, () -> reportClosedUnlessAcknowledged(atClose));
            });
        } else {
            core.schedule(
                    partition.holder().successorId().isEmpty() ? RECONNECT_GRACE_MICROS : 0,
                    () -> reportClosed(consumerEpoch));
        }
    }

    private void reportClosedUnlessAcknowledged(Subscription previous) {
        Subscription current = subscriptions.findLocal(previous.key());
        if (current != null
                && current.holder().lastAckMicros() == previous.holder().lastAckMicros()) {
            subscriptions.reportSilentConnection(previous);
        }
    }

    /** Reports changed statuses, and ends the connections that have no stream, such as those of this node's previous process. */
    public void reportChanges() {
        Map<Long, SubscriptionKey> replicated = subscriptions.getLocalConnections();
        sessionTimers.retainEpochs(replicated.keySet());
        long nowMicros = core.getMonotonicMicros();
        restartDeadlineMicros = Math.min(restartDeadlineMicros, nowMicros + RESTART_GRACE_MICROS);
        closeEndedStreams(replicated.keySet());
        replicated.forEach((epoch, key) -> {
            Connection connection = connectionsByEpoch.get(epoch);
            if (connection != null) {
                reportStatus(key, epoch, connection);
                return;
            }
            Subscription partition = Objects.requireNonNull(subscriptions.findLocal(key));
            if (checkTimeout(partition, nowMicros)) {
                subscriptions.reportSilentConnection(partition);
            }
        });
    }

    /** The leader ends the connections of a paused gateway. Their streams must end too, or a standby would find a running consumer's partition free. */
    private void closeEndedStreams(Set<Long> replicatedEpochs) {
        connectionsByEpoch.forEach((epoch, connection) -> {
            if (!replicatedEpochs.contains(epoch)) {
                connection.stream.getScheduler().execute(() -> connection.stream.closeWithProblem(CONNECTION_ENDED));
            }
        });
    }

    /** A balanced consumer relies on the whole session timeout after its last acknowledgment. */
    private boolean checkTimeout(Subscription partition, long nowMicros) {
        if (partition.consumerEpoch() < firstLocalEpoch
                && !Objects.requireNonNull(partition.holder().connection()).getBalanced()) {
            return nowMicros >= restartDeadlineMicros;
        }
        return sessionTimers.checkTimeout(partition, nowMicros);
    }

    /** A stall counts once two consecutive samples have one, so a brief stall costs the feed no operation. */
    private void reportStatus(SubscriptionKey key, long consumerEpoch, Connection connection) {
        ConnectionStatus previous = connection.sampledStatus;
        connection.sampledStatus = sampleStatus(key, connection);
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

    /** Adds why a consumer has had the event after its cursor for a whole interval. Keepalives are no progress. */
    private ConnectionStatus sampleStatus(SubscriptionKey key, Connection connection) {
        ConnectionStatus status = connection.stream.getStatus();
        long nowMicros = core.getMonotonicMicros();
        if (nowMicros < connection.progressCheckMicros) {
            return status;
        }
        long cursor = Objects.requireNonNull(subscriptions.findLocal(key)).ackedOffset();
        PartitionGate gate = connection.stream.getGate();
        OptionalInt awaitedPartition =
                gate != null && cursor >= gate.getClearOffset() ? gate.findAwaitedPartition() : OptionalInt.empty();
        if (cursor != connection.backlogCursor || (connection.delayed && awaitedPartition.isEmpty())) {
            connection.backlogCursor = connection.hasBacklog(cursor) ? cursor : -1;
            connection.progressCheckMicros = nowMicros + PROGRESS_INTERVAL_MICROS;
            connection.delayed = false;
            return status;
        }
        connection.delayed = awaitedPartition.isPresent();
        // A later barrier is not what delays a stalled partition, and would hide the cause in a cycle of waits.
        var changed = status.toBuilder().setStalled(!connection.delayed).clearAwaitedPartition();
        awaitedPartition.ifPresent(changed::setAwaitedPartition);
        return changed.build();
    }

    private void reportClosed(long consumerEpoch) {
        SubscriptionKey key = subscriptions.getLocalConnections().get(consumerEpoch);
        if (key != null) {
            subscriptions.reportConnection(key, consumerEpoch, null, _ -> {});
        }
    }
}
