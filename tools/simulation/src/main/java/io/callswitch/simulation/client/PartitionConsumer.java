package io.callswitch.simulation.client;

import io.callswitch.assembly.Node;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One instance's balanced consumer of one partition. */
final class PartitionConsumer implements StreamConnection.Listener {
    private static final long MAX_FLUSH_DELAY_MICROS = 30_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final ClientNetwork network;
    private final Store store;
    private final String instanceId;
    private final Runnable onExpired;
    private final PartitionHandler handler;

    private @Nullable StreamConnection connection;
    private boolean holdsPartition;

    /** Whether the next connection starts after {@link #position}, and {@link #handler} keeps its events, instead of at the cursor. */
    private boolean resumesAtPosition;

    /** 0 until the current connection is ready. */
    private long consumerEpoch;

    private long position;
    private long attemptCount;
    private long deadlineMicros;
    private long frozenUntilMicros;

    /** The application's database of one partition, which accepts only the writes of the highest consumer epoch. */
    static final class Store {
        final ConsumerSubscription subscription;
        final ConsumerRecorder recorder;
        private final DelayingHandler.@Nullable Database database;
        private long highestEpoch;

        Store(ConsumerSubscription subscription, ConsumerRecorder recorder, boolean delaysCalls) {
            this.subscription = subscription;
            this.recorder = recorder;
            database = delaysCalls
                    ? new DelayingHandler.Database(recorder.createParallelRecorder(), new HashMap<>())
                    : null;
        }
    }

    PartitionConsumer(
            SimulatedCluster cluster, ClientNetwork network, Store store, String instanceId, Runnable onExpired) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.network = network;
        this.store = store;
        this.instanceId = instanceId;
        this.onExpired = onExpired;
        handler = store.database == null
                ? new BatchHandler(store.subscription, store.recorder)
                : new DelayingHandler(store.subscription, store.database, simulation.getRandom());
        simulation.schedule(0, this::runTick);
    }

    void freezeUntil(long timeMicros) {
        frozenUntilMicros = timeMicros;
        if (connection != null) {
            connection.stallUntil(timeMicros);
        }
    }

    /** Drops the connection, and then reconnects with the partition. */
    void resetConnection() {
        disconnect();
    }

    void kill() {
        disconnect();
        frozenUntilMicros = Long.MAX_VALUE;
    }

    @Override
    public void onStandby() {
        extendDeadline();
    }

    @Override
    public void onReady(long newEpoch, long afterOffset) {
        if (newEpoch >= store.highestEpoch) {
            store.highestEpoch = newEpoch;
            handler.recordConnection(newEpoch, afterOffset);
        }
        holdsPartition = true;
        resumesAtPosition = handler.delaysCalls();
        consumerEpoch = newEpoch;
        advancePosition(afterOffset);
    }

    @Override
    public void onEvent(FeedEvent event) {
        handler.addEvent(event);
        advancePosition(event.getOffset());
    }

    @Override
    public void onHeartbeat(long scannedOffset) {
        advancePosition(scannedOffset);
    }

    @Override
    public void onBarriers(List<String> callIds, long completeOffset) {
        handler.setBarriers(callIds, completeOffset);
        simulation.schedule(simulation.getRandom().nextLong(MAX_FLUSH_DELAY_MICROS), this::processBatch);
    }

    @Override
    public void onAckRequested(long throughOffset, List<String> callIds) {
        handler.addAwaitedCalls(callIds);
        advancePosition(Math.max(position, throughOffset));
        simulation.schedule(simulation.getRandom().nextLong(MAX_FLUSH_DELAY_MICROS), this::processBatch);
    }

    @Override
    public void onReleaseRequested() {
        processBatch();
        disconnect();
        holdsPartition = false;
    }

    @Override
    public void onClosed(Problem problem) {
        disconnect();
        if (problem.code() == ErrorCode.CONSUMER_SUPERSEDED) {
            holdsPartition = false;
        } else if (problem.code() == ErrorCode.CURSOR_CONFLICT && resumesAtPosition) {
            // An acknowledgment has moved the cursor over events that another instance acknowledged by call.
            resumesAtPosition = false;
        } else if (problem.code() == ErrorCode.CURSOR_EXPIRED
                && cluster.getSettings().hasSmallFeedCap()) {
            onExpired.run();
        } else if (problem.code().getOutcome() != ErrorCode.Outcome.REFUSED) {
            throw new AssertionError(
                    store.subscription.getKey() + " of " + instanceId + " got the impossible error " + problem);
        }
    }

    private void runTick() {
        if (frozenUntilMicros != Long.MAX_VALUE) {
            simulation.schedule(simulation.getRandom().nextLong(SimulatedConsumer.MAX_TICK_MICROS), this::runTick);
        }
        processBatch();
        if (!isFrozen() && (connection == null || simulation.getNowMicros() >= deadlineMicros)) {
            reconnect();
        }
    }

    private void processBatch() {
        if (isFrozen() || consumerEpoch == 0 || consumerEpoch < store.highestEpoch) {
            return;
        }
        handler.processEvents(consumerEpoch, position);
    }

    private void reconnect() {
        disconnect();
        resumesAtPosition &= holdsPartition;
        if (!resumesAtPosition) {
            handler.dropEvents();
        }
        SimulatedNode gateway = cluster.pickRandom(cluster.getNodes(Role.GATEWAY));
        Node node = gateway.findNode();
        if (node != null) {
            var identity = new ConsumerIdentity(
                    instanceId, ++attemptCount, "", /* standby= */ !holdsPartition, /* balanced= */ true);
            var request = new StreamRequest(
                    new StreamRequest.Durable(store.subscription.getKey(), identity, handler.delaysCalls()),
                    resumesAtPosition ? OptionalLong.of(position) : OptionalLong.empty(),
                    SimulatedConsumer.HEARTBEAT_MICROS);
            extendDeadline();
            connection = new StreamConnection(
                    simulation,
                    network.getSiteDelayMicros(gateway),
                    cluster.pickRandom(Objects.requireNonNull(node.getGateway()).getLoops()),
                    request,
                    this);
        }
    }

    private void disconnect() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        consumerEpoch = 0;
    }

    private boolean isFrozen() {
        return simulation.getNowMicros() < frozenUntilMicros;
    }

    private void advancePosition(long offset) {
        position = offset;
        extendDeadline();
    }

    private void extendDeadline() {
        deadlineMicros = simulation.getNowMicros() + SimulatedConsumer.IDLE_TIMEOUT_MICROS;
    }
}
