package io.callswitch.shard.routing;

import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.proto.RequestBatch;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers attempts and replies at most once. The network may duplicate a message, and a duplicate that ran after its
 * original was refused would make that refusal false.
 */
public final class RequestChannel {
    public static final Channel<RequestBatch> CHANNEL = new Channel<>(Channel.Id.REQUESTS, RequestBatch.parser());

    private static final int MAX_WINDOW_COUNT = 4096;
    private static final int ESTIMATED_REPLY_BYTES = 256;

    private final Environment environment;
    private final Replication replication;
    private final long instanceId;
    private final Outbox<Batch> outbox;
    private final Queue<Runnable> localReplies = new ArrayDeque<>();
    private final CycleEndTask localReplyTask;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Long2ObjectLinkedOpenHashMap<ReplayWindow> windowsByInstance = new Long2ObjectLinkedOpenHashMap<>();
    private ReplyHandler replyHandler = (_, _, _, _) -> {};
    private @Nullable LocalShards localShards;

    public RequestChannel(Environment environment, Replication replication) {
        this.environment = environment;
        this.replication = replication;
        this.instanceId = environment.scheduler().getRandom().nextLong() | 1;
        this.outbox = new Outbox<>(
                environment.scheduler(), () -> new Batch(new WireWriter(0), new WireWriter(0)), this::sendBatch);
        this.localReplyTask = new CycleEndTask(environment.scheduler(), this::deliverLocalReplies);
        environment.network().registerReceiver(CHANNEL, this::handleBatch);
    }

    public void setLocalShards(LocalShards localShards) {
        this.localShards = localShards;
    }

    /** Passes what this node knows of a call of {@code tenant} without asking its owner, which is at least the id. */
    public void readLocalReplica(String tenant, String targetId, Consumer<CallRead> callback) {
        CallRead unknown = CallRead.newBuilder()
                .setCall(CallState.newBuilder().setCallId(targetId))
                .build();
        if (localShards == null) {
            callback.accept(unknown);
        } else {
            localShards.readReplica(
                    targetId,
                    read -> callback.accept(
                            read != null
                                            && Tenants.canAccess(
                                                    tenant, read.getCall().getTenant())
                                    ? read
                                    : unknown));
        }
    }

    void setReplyHandler(ReplyHandler replyHandler) {
        this.replyHandler = replyHandler;
    }

    /** Sends one attempt. A local one runs at once, to join this cycle's log batch; its reply still comes later. */
    void sendRequest(String nodeId, long number, ShardRequest request) {
        if (nodeId.equals(environment.nodeId())) {
            runAttempt(nodeId, new RoutedAttempt(this, nodeId, number, request));
            return;
        }
        WireWriter output = outbox.obtainBuilder(nodeId, request.estimateSizeBytes()).requests;
        output.appendFixed64(number);
        output.appendVarint(request.getShard());
        RequestCodec.writeRequest(output, request);
    }

    void sendReply(String nodeId, long number, int shard, Reply reply) {
        if (nodeId.equals(environment.nodeId())) {
            localReplies.add(() -> replyHandler.handleReply(nodeId, number, shard, reply));
            localReplyTask.requestRun();
            return;
        }
        int sizeBytes = reply instanceof Reply.Read(CallRead read) ? read.getSerializedSize() : ESTIMATED_REPLY_BYTES;
        WireWriter output = outbox.obtainBuilder(nodeId, sizeBytes).replies;
        output.appendFixed64(number);
        output.appendVarint(shard);
        RequestCodec.writeReply(output, reply);
    }

    void sendBackpressure(String nodeId, long number, int shard) {
        if (nodeId.equals(environment.nodeId())
                || environment.network().getFormats().canWriteFormat4()) {
            sendReply(nodeId, number, shard, Reply.QUEUED);
        }
    }

    String getLeaderHint(int shard) {
        return Objects.requireNonNullElse(replication.getLeaderId(shard), "");
    }

    private void deliverLocalReplies() {
        for (int remaining = localReplies.size(); remaining > 0; remaining--) {
            localReplies.remove().run();
        }
    }

    private void sendBatch(String nodeId, Batch batch) {
        Peer peer = getPeer(nodeId);
        RequestBatch message = RequestBatch.newBuilder()
                .setSenderInstance(instanceId)
                .setReceiverInstance(peer.instanceId)
                .setBatchNumber(++peer.sentBatchCount)
                .setRequests(batch.requests.toByteString())
                .setReplies(batch.replies.toByteString())
                .build();
        environment.network().send(nodeId, CHANNEL, message);
    }

    private void handleBatch(String senderId, RequestBatch batch) {
        if (!getWindow(batch.getSenderInstance()).acceptNumber(batch.getBatchNumber())) {
            return;
        }
        getPeer(senderId).instanceId = batch.getSenderInstance();
        WireReader requests = WireReader.wrapContent(batch.getRequests());
        while (requests.getRemainingBytes() > 0) {
            var attempt = new RoutedAttempt(
                    this, senderId, requests.readRawFixed64(), RequestCodec.readRequest(requests, (int)
                            requests.readRawVarint()));
            if (batch.getReceiverInstance() == instanceId) {
                runAttempt(senderId, attempt);
            } else if (batch.getReceiverInstance() == 0) {
                attempt.sendRedirect();
            } else {
                // An earlier process of this node may have run another copy of the batch.
                attempt.sendReply(Reply.INTERRUPTED);
            }
        }
        WireReader replies = WireReader.wrapContent(batch.getReplies());
        while (replies.getRemainingBytes() > 0 && batch.getReceiverInstance() == instanceId) {
            replyHandler.handleReply(
                    senderId, replies.readRawFixed64(), (int) replies.readRawVarint(), RequestCodec.readReply(replies));
        }
    }

    /** Sends an empty batch, so that the peer knows this process before it has a request for it. */
    void announceInstance(String nodeId) {
        outbox.obtainBuilder(nodeId, 0);
    }

    private void runAttempt(String originId, Attempt attempt) {
        if (localShards == null) {
            attempt.sendRedirect();
        } else {
            localShards.handleAttempt(originId, attempt);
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

    interface ReplyHandler {
        void handleReply(String senderId, long number, int shard, Reply reply);
    }

    private record Batch(WireWriter requests, WireWriter replies) {}
}
