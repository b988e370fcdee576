package io.callswitch.comparison.feed;

import io.callswitch.launcher.ClusterFile;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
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

    PublisherThread(int threadIndex, NodeConfig.Cluster cluster, ClusterFile clusterFile, LoadOptions options) {
        roundMicros = options.getRoundMicros();
        scheduler = EventLoopScheduler.start("publishers-" + threadIndex, ProcessLifecycle::haltAfterFatalError);
        int firstNumber = options.getFirstPublisherNumber(threadIndex);
        var secrets = new NodeSecrets(cluster.secret(), cluster.trunkSecret(), Map.of());
        scheduler.runAndWait(() -> {
            for (int number = firstNumber; number < options.getFirstPublisherNumber(threadIndex + 1); number++) {
                var credentials = new PeerCredentials("publisher-" + number, cluster.id(), secrets, null);
                var network = new PeerNetwork(scheduler, credentials, NetworkSettings.createDefault(), Map.of());
                clusterFile
                        .getNodesWithRole(NodeRole.SEQUENCER)
                        .forEach(node -> network.addPeer(node.id(), node.peerAddress()));
                publishers.add(new MockPublisher(network, options.getRoundMicros()));
            }
        });
        calls = new MockCalls(publishers, firstNumber * MockCalls.SHARDS_PER_PUBLISHER, options);
        scheduler.execute(() -> scheduler.scheduleRepeating(TICK_MICROS, this::runTick));
    }

    /** Sets the offered rate and its destination. */
    void setLoad(double nextEventsPerSecond, String nextLeaderId) {
        scheduler.runAndWait(() -> {
            if (eventsPerSecond == 0) {
                nextActionMicros = (double) OrderChecker.getClockMicros();
            }
            eventsPerSecond = nextEventsPerSecond;
            leaderId = nextLeaderId;
        });
    }

    long getSampledEventCount() {
        return scheduler.callAndWait(calls::getSampledEventCount);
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
        long slotNumber = nowMicros * publishers.size() / roundMicros;
        lastSlotNumber = Math.max(lastSlotNumber, slotNumber - publishers.size());
        while (lastSlotNumber < slotNumber) {
            publishers.get((int) (++lastSlotNumber % publishers.size())).publishEntries(leaderId);
        }
    }
}
