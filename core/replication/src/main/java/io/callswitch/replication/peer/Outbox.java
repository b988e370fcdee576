package io.callswitch.replication.peer;

import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Collects the messages of all groups into one batch per peer and cycle. */
public final class Outbox {
    /** The size at which a batch is sent before the cycle ends, so that the network's backpressure covers it. */
    private static final int MAX_BATCH_BYTES = 256 * 1024;

    private final Network network;
    private final Function<Peer, PeerBatch.Builder> headerFactory;
    private final CycleEndTask flushTask;
    private final List<Peer> openPeers = new ArrayList<>();
    private long batchCount;

    Outbox(Environment environment, Function<Peer, PeerBatch.Builder> headerFactory) {
        this.network = environment.network();
        this.headerFactory = headerFactory;
        this.flushTask = new CycleEndTask(environment.scheduler(), this::flushBatches);
        environment.metrics().registerCounter("replication_batches", "Batches sent to peers.", () -> batchCount);
    }

    /** Queues a message for the peer's current storage id. */
    public void sendMessage(Peer peer, GroupMessage message) {
        peer.queuedMessages.add(message);
        peer.queuedBytes += message.getSerializedSize();
        if (peer.queuedBytes >= MAX_BATCH_BYTES) {
            sendBatch(peer);
        } else {
            openBatch(peer);
        }
    }

    public boolean isWritable(Peer peer) {
        return network.isWritable(peer.getNodeId());
    }

    void sendHeartbeat(Peer peer) {
        peer.heartbeatQueued = true;
        openBatch(peer);
    }

    void discardMessages(Peer peer) {
        peer.queuedMessages.clear();
        peer.queuedBytes = 0;
    }

    private void openBatch(Peer peer) {
        if (!peer.batchOpen) {
            peer.batchOpen = true;
            openPeers.add(peer);
            flushTask.requestRun();
        }
    }

    private void flushBatches() {
        for (int i = 0; i < openPeers.size(); i++) {
            Peer peer = openPeers.get(i);
            peer.batchOpen = false;
            if (peer.heartbeatQueued || !peer.queuedMessages.isEmpty()) {
                sendBatch(peer);
            }
        }
        openPeers.clear();
    }

    private void sendBatch(Peer peer) {
        PeerBatch.Builder batch = headerFactory.apply(peer);
        if (!peer.queuedMessages.isEmpty()) {
            batch.addAllMessages(peer.queuedMessages);
        }
        peer.heartbeatQueued = false;
        discardMessages(peer);
        batchCount++;
        network.send(peer.getNodeId(), PeerExchange.CHANNEL, batch.build());
    }
}
