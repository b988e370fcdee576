package io.callswitch.shard.owner;

import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.shard.proto.JoinMessage;
import io.callswitch.shard.proto.TransactionId;
import io.callswitch.shard.routing.Outbox;
import io.callswitch.shard.stage.Lanes;
import java.util.function.BiConsumer;

/** Sends the messages between shard owners. */
public final class JoinChannel {
    public static final Channel<JoinBatch> CHANNEL = new Channel<>(Channel.Id.JOINS, JoinBatch.parser());

    private final Replication replication;
    private final Lanes lanes;
    private final Outbox<JoinBatch.Builder> outbox;

    public JoinChannel(
            Environment environment, Replication replication, Lanes lanes, BiConsumer<String, JoinMessage> handler) {
        this.replication = replication;
        this.lanes = lanes;
        Network network = environment.network();
        this.outbox = new Outbox<>(
                environment.scheduler(),
                JoinBatch::newBuilder,
                (nodeId, batch) -> network.send(nodeId, CHANNEL, batch.build()));
        network.registerReceiver(
                CHANNEL,
                (senderId, batch) -> batch.getMessagesList().forEach(message -> handler.accept(senderId, message)));
    }

    static JoinMessage.Builder createMessage(int shard, TransactionId transaction) {
        return JoinMessage.newBuilder().setShard(shard).setTransaction(transaction);
    }

    /** Sends {@code message} to the leader of its shard, or drops it if none is known. */
    void sendToOwner(JoinMessage.Builder message) {
        lanes.runEffect(() -> {
            String leaderId = replication.getLeaderId(message.getShard());
            if (leaderId != null) {
                sendToNode(leaderId, message);
            }
        });
    }

    void sendToNode(String nodeId, JoinMessage.Builder builder) {
        JoinMessage message = builder.build();
        lanes.runEffect(
                () -> outbox.obtainBuilder(nodeId, message.getSerializedSize()).addMessages(message));
    }
}
