package io.callswitch.replication.group;

import io.callswitch.replication.peer.LogMessage;
import io.callswitch.replication.peer.LogMessageCodec;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.peer.PeerExchange;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.LogMessages;
import io.callswitch.replication.proto.RelayRequest;
import io.callswitch.replication.proto.RelayedAppend;
import java.util.List;

/**
 * The two hops after a {@link RelayRouter}. They use no state of the group, so a relayed append is equivalent to one that
 * the network delayed.
 */
final class AppendRelay {
    private AppendRelay() {}

    /** Sends the appends of a relay request to their targets, in the leader's term. */
    static void forwardAppends(NodeContext node, Peer leader, GroupMessage message) {
        RelayRequest request = message.getRelayRequest();
        for (RelayRequest.Target target : request.getTargetsList()) {
            Peer learner = node.peers.findPeer(target.getNodeId());
            if (learner != null && learner.getStorageId() == target.getStorageId()) {
                var relayed = RelayedAppend.newBuilder()
                        .setLeaderId(leader.getNodeId())
                        .setLeaderStorageId(leader.getStorageId())
                        .setAppend(LogMessages.newBuilder()
                                .setHeaders(target.getAppendHeader())
                                .addAllContents(request.getContentsList()));
                node.incrementCounter(Counter.APPENDS_RELAYED);
                node.outbox.sendMessage(
                        learner, message.toBuilder().setRelayedAppend(relayed).build());
            }
        }
    }

    /** Passes a relayed append to {@code listener} as a message from its leader. */
    static void deliverAppend(NodeContext node, GroupMessage message, PeerExchange.Listener listener) {
        RelayedAppend relayed = message.getRelayedAppend();
        Peer leader = node.peers.findPeer(relayed.getLeaderId());
        List<LogMessage> appends = LogMessageCodec.decodeMessages(relayed.getAppend());
        if (appends != null && leader != null && leader.getStorageId() == relayed.getLeaderStorageId()) {
            appends.forEach(append -> listener.onLogMessage(leader, append));
        }
    }
}
