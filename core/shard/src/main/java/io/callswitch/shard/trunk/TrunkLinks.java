package io.callswitch.shard.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.routing.Outbox;
import org.jspecify.annotations.Nullable;

/** Writes messages to a trunk's link, or to a switch node that relays them. It drops a message for a link that is not writable. */
final class TrunkLinks {
    private final String nodeId;
    private final Scheduler scheduler;
    private final Network network;
    private final LeaderView replication;
    private final Outbox<TrunkMessage.Builder> outbox;

    TrunkLinks(Environment environment, LeaderView replication, Outbox<TrunkMessage.Builder> outbox) {
        this.nodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.network = environment.network();
        this.replication = replication;
        this.outbox = outbox;
    }

    /** Returns the message to which the caller adds {@code directive}. */
    TrunkMessage.Builder prepareMessage(Trunk trunk, ByteString directive) {
        TrunkMessage.Builder message = outbox.obtainBuilder(trunk.peerId, directive.size());
        if (!message.hasDirectiveContext()) {
            message.setDirectiveContext(
                    trunk.createDirectiveContext(replication.getClusterTimeMicros(), scheduler.getMonotonicMicros()));
        }
        return message;
    }

    void sendOverLink(Trunk trunk, ByteString directive) {
        if (network.isWritable(trunk.peerId)) {
            prepareMessage(trunk, directive).addDirectives(directive).setDirectiveAcksOptional(false);
        }
    }

    void sendOverLink(Trunk trunk, ProgressRequest request) {
        if (network.isWritable(trunk.peerId)) {
            outbox.obtainBuilder(trunk.peerId, request.getSerializedSize()).addProgressRequests(request);
        }
    }

    void relayMessage(@Nullable String receiverId, Trunk trunk, TrunkMessage.Builder message) {
        if (receiverId != null && !receiverId.equals(nodeId) && network.isWritable(receiverId)) {
            network.send(
                    receiverId,
                    TrunkEndpoint.CHANNEL,
                    message.setRelayedTrunk(trunk.name).build());
        }
    }
}
