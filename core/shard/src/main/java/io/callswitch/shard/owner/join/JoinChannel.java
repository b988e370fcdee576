package io.callswitch.shard.owner.join;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.routing.Outbox;
import java.util.function.BiConsumer;

/** Sends the messages between shard owners. */
public final class JoinChannel {
    public static final Channel<JoinBatch> CHANNEL = new Channel<>(Channel.Id.JOINS, JoinBatch.parser());

    private final LeaderView replication;
    private final Scheduler scheduler;
    private final Network network;

    private final Outbox<WireWriter> outbox;

    public JoinChannel(Environment environment, LeaderView replication, BiConsumer<String, JoinMessage> handler) {
        this.replication = replication;
        this.scheduler = environment.scheduler();

        this.network = environment.network();
        this.outbox = new Outbox<>(
                environment.scheduler(),
                () -> new WireWriter(0),
                (nodeId, batch) -> network.send(
                        nodeId,
                        CHANNEL,
                        JoinBatch.newBuilder().setMessages(batch.toByteString()).build()));
        network.registerReceiver(
                CHANNEL,
                (senderId, batch) ->
                        JoinCodec.decodeBatch(batch).forEach(message -> handler.accept(senderId, message)));
    }

    /** Sends {@code message} to the leader of its shard, or drops it if none is known. */
    public void sendToOwner(JoinMessage message) {
        String ownerId = replication.getLeaderId(message.shard());
        if (ownerId != null) {
            sendToNode(ownerId, message);
        }
    }

    /** Returns whether the connection to {@code nodeId} has a queue, in which an earlier copy of a message may still wait. */
    boolean isCongested(String nodeId) {
        return !network.isWritable(nodeId);
    }

    /** Keeps no reference to the memory of {@code message}. */
    void sendToNode(String nodeId, JoinMessage message) {
        ByteString encoded = JoinCodec.encodeMessage(message);
        Runnable addToBatch = () -> outbox.obtainBuilder(nodeId, encoded.size()).appendBytes(encoded);
        // A join's events do not wait for the messages after its decision, so those share the next round's write.
        if (message instanceof JoinMessage.Commit || message instanceof JoinMessage.Committed) {
            scheduler.runAtRoundEnd(addToBatch);
        } else {
            addToBatch.run();
        }
    }
}
