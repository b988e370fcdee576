package io.callswitch.simulation.client;

import io.callswitch.assembly.Node;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.checker.EventFilter;
import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.Simulation;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An application that follows the feed from its start, acknowledges events, and fails over between gateways. */
public final class SimulatedConsumer {
    static final long MAX_TICK_MICROS = 400_000;
    static final long HEARTBEAT_MICROS = 400_000;
    static final long IDLE_TIMEOUT_MICROS = 1_000_000;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final ClientNetwork network;
    private final String name;
    private final Filter filter;
    private final Mode mode;
    private final ConsumerRecorder recorder;
    private final Map<String, Long> unacknowledgedSequences = new TreeMap<>();
    private @Nullable ConsumerSubscription subscription;
    private @Nullable StreamConnection connection;

    /** False while a subscription is created or its cursor is moved. */
    private boolean positioned;

    private long position;
    private long confirmedOffset;
    private long consumerEpoch;
    private long attemptCount;
    private int seekCount;

    /** The value of {@code seekCount} when this consumer chose its instance id. */
    private int instanceNumber;

    private long deadlineMicros;

    public SimulatedConsumer(SimulatedCluster cluster, ClientNetwork network, String name, Filter filter, Mode mode) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.network = network;
        this.name = name;
        this.filter = filter;
        this.mode = mode;
        recorder = cluster.getChecker().addConsumer(name, toCheckedFilter(cluster, filter), 0);
        positioned = mode == Mode.EPHEMERAL;
        simulation.schedule(0, this::runTick);
    }

    static EventFilter toCheckedFilter(SimulatedCluster cluster, Filter filter) {
        var checked = new EventFilter(
                filter.getTypesList(),
                filter.getAgentIdsList(),
                filter.getQueuesList(),
                filter.getCallIdsList(),
                filter.getInteractionIdsList());
        return cluster.hasTenants() ? checked.withTenant(Tenants.formatId(filter.getTenant())) : checked;
    }

    /** Returns the application of the tenant of {@code filter}. The gateway ignores that field, and uses the application's. */
    static String getApplication(Filter filter) {
        return Tenants.qualifyApplication(filter.getTenant(), ApiClient.APPLICATION);
    }

    /** Stops reading the current connection for {@code durationMicros}. */
    public void stallReading(long durationMicros) {
        if (connection != null) {
            connection.stallUntil(simulation.getNowMicros() + durationMicros);
            deadlineMicros = simulation.getNowMicros() + durationMicros + IDLE_TIMEOUT_MICROS;
        }
    }

    /** Drops the current connection, sometimes without the gateway noticing for a while. */
    public void disconnect() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** Continues after {@code offset}, which may be behind or ahead of the consumer. */
    public void seekTo(long offset) {
        if (!positioned) {
            return;
        }
        disconnect();
        if (subscription == null) {
            restartAt(offset);
        } else {
            positioned = false;
            seekCount++;
            extendDeadline();
            subscription.seekTo(offset, moved -> restartAt(moved.ackedOffset()));
        }
    }

    private void runTick() {
        simulation.schedule(simulation.getRandom().nextLong(MAX_TICK_MICROS), this::runTick);
        boolean timedOut = simulation.getNowMicros() >= deadlineMicros;
        if (!positioned) {
            if (timedOut) {
                replaceSubscription();
            }
        } else if (connection == null || timedOut) {
            reconnect();
        } else if (subscription != null && consumerEpoch != 0) {
            acknowledgeEvents(subscription);
        }
    }

    /** An unconfirmed seek could move the cursor at any later time, so the consumer abandons that subscription. */
    private void replaceSubscription() {
        if (subscription != null) {
            subscription.deleteSubscription();
        }
        extendDeadline();
        subscription = new ConsumerSubscription(
                cluster, network, new SubscriptionKey(getApplication(filter), name + "-" + ++attemptCount));
        subscription.createAtEarliest(filter, Partitioning.NONE, created -> restartAt(created.ackedOffset()));
    }

    private void restartAt(long offset) {
        recorder.recordSeek(offset);
        unacknowledgedSequences.clear();
        positioned = true;
        position = offset;
        confirmedOffset = offset;
        consumerEpoch = 0;
    }

    private void reconnect() {
        disconnect();
        SimulatedNode gateway = cluster.pickRandom(cluster.getNodes(Role.GATEWAY));
        Node node = gateway.findNode();
        if (node == null) {
            return;
        }
        StreamRequest.Source source =
                new StreamRequest.Ephemeral(getApplication(filter), filter, /* startEarliest= */ false);
        if (subscription != null) {
            source = new StreamRequest.Durable(subscription.getKey(), name + "/" + instanceNumber, ++attemptCount);
            subscription.verifyCursor(confirmedOffset);
        }
        boolean resumesAtCursor = mode == Mode.CALL_ACKS
                || (mode == Mode.OFFSET_ACKS && simulation.getRandom().nextBoolean());
        var request = new StreamRequest(
                source, resumesAtCursor ? OptionalLong.empty() : OptionalLong.of(position), HEARTBEAT_MICROS);
        DeliveryLoop loop =
                cluster.pickRandom(Objects.requireNonNull(node.getGateway()).getLoops());
        extendDeadline();
        connection = new StreamConnection(
                simulation, network.getSiteDelayMicros(gateway), loop, request, new StreamListener());
    }

    private void acknowledgeEvents(ConsumerSubscription current) {
        long offset = position;
        if (mode == Mode.OFFSET_ACKS && offset > confirmedOffset) {
            current.sendAcknowledgment(
                    recorder,
                    new Acknowledgment.ThroughOffset(consumerEpoch, offset),
                    () -> confirmedOffset = Math.max(confirmedOffset, offset));
        }
        var sequences = new TreeMap<>(unacknowledgedSequences);
        sequences.keySet().removeIf(_ -> simulation.getRandom().nextInt(4) == 0);
        if (!sequences.isEmpty()) {
            current.sendAcknowledgment(
                    recorder,
                    new Acknowledgment.OfCalls(consumerEpoch, sequences),
                    () -> sequences.forEach(unacknowledgedSequences::remove));
        }
    }

    private void extendDeadline() {
        deadlineMicros = simulation.getNowMicros() + IDLE_TIMEOUT_MICROS;
    }

    private boolean canExpire() {
        return cluster.getSettings().hasSmallFeedCap()
                || (mode == Mode.EPHEMERAL && cluster.getSettings().hasShortFeedRetention());
    }

    /** How a consumer keeps its position. */
    public enum Mode {
        EPHEMERAL,
        OFFSET_ACKS,
        CALL_ACKS
    }

    private final class StreamListener implements StreamConnection.Listener {
        @Override
        public void onReady(long newEpoch, long afterOffset) {
            recorder.recordConnection(newEpoch, afterOffset);
            long fencedEpoch = consumerEpoch;
            if (subscription != null && fencedEpoch != 0) {
                subscription.sendAcknowledgment(
                        recorder, new Acknowledgment.ThroughOffset(fencedEpoch, position), () -> {
                            throw new AssertionError(name + " acknowledged under consumer_epoch " + fencedEpoch
                                    + " after " + newEpoch + " began");
                        });
            }
            consumerEpoch = newEpoch;
            position = afterOffset;
            extendDeadline();
        }

        @Override
        public void onEvent(FeedEvent event) {
            recorder.recordEvent(event.getJson());
            position = event.getOffset();
            if (mode == Mode.CALL_ACKS) {
                unacknowledgedSequences.put(
                        event.getEvent().getCallId(), event.getEvent().getSequence());
            }
            extendDeadline();
        }

        @Override
        public void onHeartbeat(long scannedOffset) {
            recorder.recordProgress(scannedOffset);
            position = scannedOffset;
            extendDeadline();
        }

        @Override
        public void onClosed(Problem problem) {
            disconnect();
            if (problem.code() == ErrorCode.CURSOR_EXPIRED && canExpire()) {
                seekTo(cluster.getHistory().getEndOffset());
            } else if (problem.code() == ErrorCode.CONSUMER_SUPERSEDED
                    && consumerEpoch == 0
                    && instanceNumber < seekCount) {
                instanceNumber = seekCount; // Its own seek has superseded the previous instance id.
            } else if (problem.code().getOutcome() != ErrorCode.Outcome.REFUSED) {
                throw new AssertionError(
                        "The stream of " + name + " at offset " + position + " got the impossible error " + problem);
            }
        }
    }
}
