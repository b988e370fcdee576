package io.callswitch.replication.peer;

import io.callswitch.replication.message.MessageWriter;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Collects the messages of all groups into one batch per peer and cycle. */
public final class PeerOutbox {
    /** The size at which a batch is sent before the cycle ends, so that the network's backpressure covers it. */
    private static final int MAX_BATCH_BYTES = 96 * 1024;

    private final Network network;
    private final Function<Peer, PeerBatch.Builder> headerFactory;
    private final CycleEndTask flushTask;
    private final List<Peer> openPeers = new ArrayList<>();
    private long batchCount;

    PeerOutbox(Environment environment, Function<Peer, PeerBatch.Builder> headerFactory) {
        this.network = environment.network();
        this.headerFactory = headerFactory;
        this.flushTask = new CycleEndTask(environment.scheduler(), this::flushBatches);
        environment.metrics().registerCounter("replication_batches", "Batches sent to peers.", () -> batchCount);
    }

    /** Returns the writer of this cycle's messages for the peer's current storage id. */
    public MessageWriter getWriter(Peer peer) {
        openBatch(peer);
        return peer.messages;
    }

    public void sendMessage(Peer peer, GroupMessage message) {
        getWriter(peer).addMessage(message);
        sendBatchIfFull(peer);
    }

    /** Called after a message that may be large. */
    public void sendBatchIfFull(Peer peer) {
        if (peer.messages.getSize() >= MAX_BATCH_BYTES) {
            sendBatch(peer);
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
        peer.messages.takeMessages();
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
            if (peer.heartbeatQueued || peer.messages.getSize() > 0) {
                sendBatch(peer);
            }
        }
        openPeers.clear();
    }

    private void sendBatch(Peer peer) {
        PeerBatch.Builder batch = headerFactory.apply(peer).setMessages(peer.messages.takeMessages());
        peer.heartbeatQueued = false;
        batchCount++;
        network.send(peer.getNodeId(), PeerExchange.CHANNEL, batch.build());
    }
}
