package io.callswitch.comparison.feed;

import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.NodeSecrets;
import io.callswitch.transport.peer.PeerCredentials;
import io.callswitch.transport.peer.PeerNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** An open-loop generator for some publishers. Each has its own connections, and their rounds are evenly staggered. */
final class PublisherThread implements AutoCloseable {
    static final int PUBLISHER_COUNT = 32;

    private static final long TICK_MICROS = 200;
    private static final int MAX_ACTIONS_PER_TICK = 2000;

    private final EventLoopScheduler scheduler;
    private final List<MockPublisher> publishers = new ArrayList<>();
    private final MockCalls calls;
    private final long roundMicros;
    private String leaderId = "";
    private double eventsPerSecond;
    private double nextActionMicros;
    private long lastSlotNumber;

    PublisherThread(
            int threadIndex,
            NodeConfig.Cluster cluster,
            List<ClusterFile.Node> sequencers,
            int liveCallCount,
            long roundMicros,
            TrafficPlan plan) {
        this.roundMicros = roundMicros;
        scheduler = EventLoopScheduler.start("publishers-" + threadIndex, ProcessLifecycle::haltAfterFatalError);
        // Number 0 is skipped, because the cluster's real switch node owns shard 0.
        int firstNumber = 1 + threadIndex * PUBLISHER_COUNT;
        var secrets = new NodeSecrets(cluster.secret(), cluster.trunkSecret(), Map.of());
        scheduler.runAndWait(() -> {
            for (int number = firstNumber; number < firstNumber + PUBLISHER_COUNT; number++) {
                var credentials = new PeerCredentials("publisher-" + number, cluster.id(), secrets, null);
                var network = new PeerNetwork(scheduler, credentials, NetworkSettings.createDefault(), Map.of());
                sequencers.forEach(node -> network.addPeer(node.id(), node.peerAddress()));
                publishers.add(new MockPublisher(network));
            }
        });
        calls = new MockCalls(publishers, firstNumber * MockCalls.SHARDS_PER_PUBLISHER, liveCallCount, plan);
        scheduler.execute(() -> scheduler.scheduleRepeating(TICK_MICROS, this::runTick));
    }

    /** Sets the offered rate and its destination, and returns the number of events generated so far. */
    long setLoad(double nextEventsPerSecond, String nextLeaderId) {
        return scheduler.callAndWait(() -> {
            if (eventsPerSecond == 0) {
                nextActionMicros = (double) OrderChecker.getClockMicros();
            }
            eventsPerSecond = nextEventsPerSecond;
            leaderId = nextLeaderId;
            return calls.getEventCount();
        });
    }

    @Override
    public void close() {
        scheduler.close();
    }

    private void runTick() {
        long nowMicros = OrderChecker.getClockMicros();
        for (int count = 0;
                eventsPerSecond > 0 && nextActionMicros <= nowMicros && count < MAX_ACTIONS_PER_TICK;
                count++) {
            long previousEventCount = calls.getEventCount();
            calls.runAction((long) nextActionMicros);
            nextActionMicros += (calls.getEventCount() - previousEventCount) * 1e6 / eventsPerSecond;
        }
        long slotNumber = nowMicros * PUBLISHER_COUNT / roundMicros;
        lastSlotNumber = Math.max(lastSlotNumber, slotNumber - PUBLISHER_COUNT);
        while (lastSlotNumber < slotNumber) {
            publishers.get((int) (++lastSlotNumber % PUBLISHER_COUNT)).publishEntries(leaderId);
        }
    }
}
