package io.callswitch.simulation.cluster;

import io.callswitch.assembly.Node;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Role;
import io.callswitch.testkit.Simulation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that the feed has lost no committed event, which consumers that were connected at the commit cannot show. */
public final class FeedDurabilityCheck {
    private static final int READ_BYTES = 1 << 20;
    private static final long READ_INTERVAL_MICROS = 1_000;

    private final Simulation simulation;
    private final FeedHistory history;
    private final SimulatedNode replica;
    private long verifiedOffset;
    private long nextReadMicros;

    /** The process that has the pending read, which it drops if it stops. */
    private @Nullable Node readingNode;

    private FeedDurabilityCheck(SimulatedCluster cluster, SimulatedNode replica) {
        this.simulation = cluster.getSimulation();
        this.history = cluster.getHistory();
        this.replica = replica;
    }

    /** Reads every retained event from every replica of the healed {@code cluster}, and compares it with the applied one. */
    public static void verifyReplicas(SimulatedCluster cluster) {
        for (SimulatedNode node : cluster.getNodes()) {
            if (node.hasRole(Role.SEQUENCER) || node.hasRole(Role.GATEWAY)) {
                var check = new FeedDurabilityCheck(cluster, node);
                cluster.runUntil(check::pollFinished, () -> node.getId() + " serves every retained event");
            }
        }
        if (cluster.getSimulation().getCounterTotals().getOrDefault("feed_abandoned_gaps", 0.0) > 0) {
            throw new AssertionError("Every replica of the feed lost the same committed events");
        }
    }

    private boolean pollFinished() {
        if (verifiedOffset >= history.getEndOffset()) {
            return true;
        }
        Node current = replica.findNode();
        if (current != null && !current.equals(readingNode) && simulation.getNowMicros() >= nextReadMicros) {
            nextReadMicros = simulation.getNowMicros() + READ_INTERVAL_MICROS;
            readingNode = current;
            replica.execute(node -> readEvents(Objects.requireNonNull(node.getFeed())));
        }
        return false;
    }

    private void readEvents(Feed feed) {
        feed.readEvents(Math.max(verifiedOffset, feed.getFloorOffset()), READ_BYTES, result -> {
            if (result instanceof Result.Success<EventBatch>(var batch)) {
                history.onEvents(batch);
                verifiedOffset = batch.getLastOffset();
            }
            readingNode = null;
        });
    }
}
