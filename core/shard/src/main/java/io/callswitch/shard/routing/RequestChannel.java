package io.callswitch.shard.routing;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;
import io.callswitch.shard.proto.RequestBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers attempts and replies at most once. The network may duplicate a message, and a duplicate that ran after its
 * original was refused would make that refusal false.
 */
public final class RequestChannel {
    public static final Channel<RequestBatch> CHANNEL = new Channel<>(Channel.Id.REQUESTS, RequestBatch.parser());

    private static final int MAX_WINDOW_COUNT = 4096;

    private final Environment environment;
    private final Replication replication;
    private final long instanceId;
    private final Outbox<RequestBatch.Builder> outbox;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Long2ObjectLinkedOpenHashMap<ReplayWindow> windowsByInstance = new Long2ObjectLinkedOpenHashMap<>();
    private BiConsumer<String, Reply> replyHandler = (_, _) -> {};
    private @Nullable LocalShards localShards;

    public RequestChannel(Environment environment, Replication replication) {
        this.environment = environment;
        this.replication = replication;
        this.instanceId = environment.scheduler().getRandom().nextLong() | 1;
        this.outbox = new Outbox<>(environment.scheduler(), RequestBatch::newBuilder, this::sendBatch);
        environment.network().registerReceiver(CHANNEL, this::handleBatch);
    }

    public void setLocalShards(LocalShards localShards) {
        this.localShards = localShards;
    }

    /** Returns what this node knows of a call without asking its owner, which is at least the id. */
    public CallRead readLocalReplica(String targetId) {
        CallRead read = localShards == null ? null : localShards.readReplica(targetId);
        return read != null
                ? read
                : CallRead.newBuilder()
                        .setCall(CallState.newBuilder().setCallId(targetId))
                        .build();
    }

    void setReplyHandler(BiConsumer<String, Reply> replyHandler) {
        this.replyHandler = replyHandler;
    }

    /** Sends one attempt. A local one runs at once, to join this cycle's log batch; its reply still comes later. */
    void sendRequest(String nodeId, Request request) {
        if (nodeId.equals(environment.nodeId())) {
            runAttempt(new RoutedAttempt(this, nodeId, request));
        } else {
            outbox.obtainBuilder(nodeId, request.getSerializedSize()).addRequests(request);
        }
    }

    void sendReply(String nodeId, Reply reply) {
        outbox.obtainBuilder(nodeId, reply.getSerializedSize()).addReplies(reply);
    }

    String getLeaderHint(int shard) {
        return Objects.requireNonNullElse(replication.getLeaderId(shard), "");
    }

    private void sendBatch(String nodeId, RequestBatch.Builder batch) {
        if (nodeId.equals(environment.nodeId())) {
            batch.getRepliesList().forEach(reply -> replyHandler.accept(nodeId, reply));
            return;
        }
        Peer peer = getPeer(nodeId);
        batch.setSenderInstance(instanceId).setReceiverInstance(peer.instanceId).setBatchNumber(++peer.sentBatchCount);
        environment.network().send(nodeId, CHANNEL, batch.build());
    }

    private void handleBatch(String senderId, RequestBatch batch) {
        if (!getWindow(batch.getSenderInstance()).acceptNumber(batch.getBatchNumber())) {
            return;
        }
        getPeer(senderId).instanceId = batch.getSenderInstance();
        if (batch.getReceiverInstance() != instanceId) {
            for (Request request : batch.getRequestsList()) {
                Attempt attempt = new RoutedAttempt(this, senderId, request);
                if (batch.getReceiverInstance() == 0) {
                    attempt.sendRedirect();
                } else {
                    // An earlier process of this node may have run another copy of the batch.
                    attempt.sendReply(Reply.newBuilder().setInterrupted(true));
                }
            }
            return;
        }
        batch.getRequestsList().forEach(request -> runAttempt(new RoutedAttempt(this, senderId, request)));
        batch.getRepliesList().forEach(reply -> replyHandler.accept(senderId, reply));
    }

    /** Sends an empty batch, so that the peer knows this process before it has a request for it. */
    void announceInstance(String nodeId) {
        outbox.obtainBuilder(nodeId, 0);
    }

    private void runAttempt(Attempt attempt) {
        if (localShards == null) {
            attempt.sendRedirect();
        } else {
            localShards.handleAttempt(attempt);
        }
    }

    private Peer getPeer(String nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }

    private ReplayWindow getWindow(long senderInstance) {
        ReplayWindow window = windowsByInstance.getAndMoveToLast(senderInstance);
        if (window == null) {
            window = new ReplayWindow();
            windowsByInstance.put(senderInstance, window);
            if (windowsByInstance.size() > MAX_WINDOW_COUNT) {
                windowsByInstance.removeFirst();
            }
        }
        return window;
    }

    private static final class Peer {
        long instanceId;
        long sentBatchCount;
    }
}
