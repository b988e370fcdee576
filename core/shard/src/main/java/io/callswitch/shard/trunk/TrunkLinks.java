package io.callswitch.shard.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.shard.routing.Outbox;
import org.jspecify.annotations.Nullable;

/** Writes messages to an instance's link, or to a switch node that relays them. It drops a message for a link that is not writable. */
final class TrunkLinks {
    private final String nodeId;
    private final Network network;
    private final LeaderView replication;
    private final Outbox<TrunkMessage.Builder> outbox;

    TrunkLinks(Environment environment, LeaderView replication) {
        this.nodeId = environment.nodeId();
        this.network = environment.network();
        this.replication = replication;
        this.outbox = new Outbox<>(
                environment.scheduler(),
                TrunkMessage::newBuilder,
                (peerId, message) -> network.send(peerId, TrunkEndpoint.CHANNEL, message.build()));
    }

    boolean isWritable(Instance instance) {
        return network.isWritable(instance.peerId);
    }

    /** Returns the message to which the caller adds an item. It is lost if the connection has changed its process in this cycle. */
    TrunkMessage.Builder obtainMessage(Instance instance, int itemBytes) {
        if (!instance.peerId.isEmpty()) {
            TrunkMessage.Builder message = outbox.obtainBuilder(instance.peerId, itemBytes);
            if (message.getInstanceId() == 0 || message.getInstanceId() == instance.key.id()) {
                return message.setInstanceId(instance.key.id());
            }
        }
        return TrunkMessage.newBuilder();
    }

    /** Returns the message to which the caller adds {@code directive}. */
    TrunkMessage.Builder prepareMessage(Instance instance, ByteString directive) {
        TrunkMessage.Builder message = obtainMessage(instance, directive.size());
        if (!message.hasDirectiveContext()) {
            message.setDirectiveContext(
                    DirectiveContext.newBuilder().setTimeMicros(replication.getClusterTimeMicros()));
        }
        return message;
    }

    void sendOverLink(Instance instance, ByteString directive) {
        if (isWritable(instance)) {
            prepareMessage(instance, directive).addDirectives(directive).setDirectiveAcksOptional(false);
        }
    }

    void sendOverLink(Instance instance, ProgressRequest request) {
        if (isWritable(instance)) {
            obtainMessage(instance, request.getSerializedSize()).addProgressRequests(request);
        }
    }

    void relayMessage(@Nullable String receiverId, InstanceKey instance, TrunkMessage.Builder message) {
        if (receiverId != null && !receiverId.equals(nodeId) && network.isWritable(receiverId)) {
            network.send(
                    receiverId,
                    TrunkEndpoint.CHANNEL,
                    message.setRelayedTrunk(instance.trunk())
                            .setInstanceId(instance.id())
                            .build());
        }
    }
}
