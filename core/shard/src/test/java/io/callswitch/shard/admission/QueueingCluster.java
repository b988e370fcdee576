package io.callswitch.shard.admission;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.shard.ShardSettings;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** Three nodes that admit requests into one queue, which serves a fixed number of actions each millisecond. */
final class QueueingCluster implements ClusterView {
    /** The times of a call's actions after its creation. */
    private static final int[] ACTION_DELAYS_MILLIS = {0, 20, 40, 240, 250, 300, 500, 1000, 1500, 2500};

    private static final List<String> NODE_IDS = List.of("a", "b", "c");

    int actionsPerSecond = 50_000;
    int baseLatencyMillis = 10;
    /** The queue stops for this long every 4 s. */
    int pauseMillis;

    /** How much later than the others the first node gets events. */
    int eventDelayMillis;

    /** How much later than usual every node gets events. */
    int feedDelayMillis;

    /** If positive, consumers saturate the core thread of the first node, whose input then waits this long. */
    int gatewayInputDelayMillis;

    Health health = Health.HEALTHY;
    long messageCount;

    /** The figures of the latest {@link #runSeconds}. */
    long servedCount;

    double maxDelayMillis;

    private final Simulation simulation = new Simulation(1);
    private final LatencyHistogram latencies = new LatencyHistogram();
    private final LatencyHistogram eventAges = new LatencyHistogram();
    private final LatencyHistogram otherEventAges = new LatencyHistogram();
    private final List<Admission> nodes = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final int[] arrivalsByMillisecond = new int[4096];
    private int nowMillis;
    private int firstAttemptMillis;
    private long queuedCount;
    private long busyMicros;

    private record Retry(int dueMillis, int firstAttemptMillis) {}

    /** One application's new calls or commands at one node. */
    final class Source {
        int rate;
        long admittedCount;
        long refusedCount;
        boolean retries;
        int maxWaitMillis;
        private final Queue<Retry> pendingRetries = new PriorityQueue<>(Comparator.comparingInt(Retry::dueMillis));
        private final BooleanSupplier admitter;
        private final int actionCount;

        private Source(int rate, int actionCount, BooleanSupplier admitter) {
            this.rate = rate;
            this.actionCount = actionCount;
            this.admitter = admitter;
            sources.add(this);
        }

        private void sendRequests() {
            for (double millis = drawIntervalMillis(); millis < 1; millis += drawIntervalMillis()) {
                sendAttempt(nowMillis);
            }
            while (!pendingRetries.isEmpty() && pendingRetries.element().dueMillis() <= nowMillis) {
                sendAttempt(pendingRetries.remove().firstAttemptMillis());
            }
        }

        private void sendAttempt(int startMillis) {
            firstAttemptMillis = startMillis;
            maxWaitMillis = Math.max(maxWaitMillis, nowMillis - startMillis);
            if (!admitter.getAsBoolean()) {
                refusedCount++;
                if (retries) {
                    pendingRetries.add(
                            new Retry(nowMillis + simulation.getRandom().nextInt(1000, 1200), startMillis));
                }
                return;
            }
            admittedCount++;
            for (int index = 0; index < actionCount; index++) {
                arrivalsByMillisecond[(nowMillis + ACTION_DELAYS_MILLIS[index]) % arrivalsByMillisecond.length]++;
            }
        }

        private double drawIntervalMillis() {
            return simulation.getRandom().nextExponential() * 1000 / rate;
        }
    }

    QueueingCluster() {
        simulation.getNetwork().addInterceptor(_ -> {
            messageCount++;
            return true;
        });
        for (String nodeId : NODE_IDS) {
            nodes.add(simulation.addMachine(nodeId).start(environment -> {
                NODE_IDS.forEach(peerId -> environment.network().addPeer(peerId, peerId));
                boolean first = nodeId.equals(NODE_IDS.getFirst());
                var monitor = new LoadMonitor(
                        () -> first && gatewayInputDelayMillis > 0 ? simulation.getNowMicros() : busyMicros,
                        () -> first ? gatewayInputDelayMillis * 1000L : 0,
                        ShardSettings.createDefault().overload());
                if (nodeId.equals(NODE_IDS.getLast())) {
                    monitor.addStage(latencies);
                }
                monitor.addEventStage(first ? eventAges : otherEventAges);
                return new Admission(environment, this, monitor);
            }));
        }
    }

    Source addCalls(String application, int nodeIndex, int rate) {
        return new Source(
                rate,
                ACTION_DELAYS_MILLIS.length,
                () -> nodes.get(nodeIndex).admitCall(application, this::formatRequestId, simulation.getNowMicros())
                        == null);
    }

    Source addCommands(String application, int nodeIndex, Command.Type type, int rate) {
        return new Source(
                rate, 1, () -> nodes.get(nodeIndex).admitCommand(application, type, simulation.getNowMicros()) == null);
    }

    /** Signals pass no admission. */
    Source addSignals(int rate) {
        return new Source(rate, 1, () -> true);
    }

    /** Steps the wall clock of the first node, which measures the ages of events by it. */
    void stepClock(int stepMillis) {
        simulation.getMachine(NODE_IDS.getFirst()).jumpWallClock(stepMillis * 1000L);
        eventDelayMillis += stepMillis;
    }

    void runSeconds(int seconds) {
        servedCount = 0;
        maxDelayMillis = 0;
        for (Source source : sources) {
            source.admittedCount = 0;
            source.refusedCount = 0;
        }
        for (int endMillis = nowMillis + seconds * 1000; nowMillis < endMillis; nowMillis++) {
            sources.forEach(Source::sendRequests);
            serveQueue();
            simulation.runFor(1000);
        }
    }

    private String formatRequestId() {
        long timeMillis = SimulatedMachine.WALL_ORIGIN_MICROS / 1000 + firstAttemptMillis;
        return new UUID((timeMillis << 16) | 0x7000, Long.MIN_VALUE).toString();
    }

    private void serveQueue() {
        int slot = nowMillis % arrivalsByMillisecond.length;
        queuedCount += arrivalsByMillisecond[slot];
        arrivalsByMillisecond[slot] = 0;
        int count = nowMillis % 4000 < pauseMillis ? 0 : (int) Math.min(queuedCount, actionsPerSecond / 1000);
        if (count > 0) {
            double delayMillis = (double) queuedCount * 1000 / actionsPerSecond;
            latencies.recordDuration((long) ((baseLatencyMillis + delayMillis) * 1000), count);
            eventAges.recordDuration((10L + feedDelayMillis + eventDelayMillis) * 1000, count);
            otherEventAges.recordDuration((10L + feedDelayMillis) * 1000, count);
            maxDelayMillis = Math.max(maxDelayMillis, delayMillis);
            busyMicros += count * 1_000_000L / actionsPerSecond;
            queuedCount -= count;
            servedCount += count;
        }
    }

    @Override
    public List<ClusterNode> getNodes() {
        return NODE_IDS.stream()
                .map(id -> ClusterNode.newBuilder()
                        .setId(id)
                        .addRoles(Role.GATEWAY)
                        .addRoles(id.equals(NODE_IDS.getLast()) ? Role.SWITCH : Role.SEQUENCER)
                        .build())
                .toList();
    }

    @Override
    public Health getHealth(String nodeId) {
        return health;
    }

    @Override
    public int getShardCount() {
        return 1;
    }

    @Override
    public boolean isOnline() {
        return true;
    }

    @Override
    public boolean isDraining() {
        return false;
    }

    @Override
    public void addChangeListener(Runnable listener) {}
}
