package io.callswitch.shard.owner;

import io.callswitch.shard.proto.JoinMessage;
import io.callswitch.shard.proto.LegLocation;
import io.callswitch.shard.proto.LegProbe;
import io.callswitch.shard.state.LegLocations;
import io.callswitch.shard.state.ShardState;
import java.util.TreeMap;

/** Expires the record of a leg that left this shard, once the shard that it moved to has expired its own. */
final class LegProbes {
    private final NodeContext node;
    private final Proposer proposer;
    private final ShardState state;

    LegProbes(NodeContext node, Proposer proposer) {
        this.node = node;
        this.proposer = proposer;
        this.state = proposer.getAppliedState();
    }

    void sendProbes() {
        var probesByShard = new TreeMap<Integer, LegProbe.Builder>();
        for (LegLocation leg : state.getLegLocations().listRemoteLegs(state.getShard())) {
            probesByShard
                    .computeIfAbsent(LegLocations.getShard(leg.getCallKey()), _ -> LegProbe.newBuilder())
                    .addLegs(leg);
        }
        probesByShard.forEach((shard, probe) -> node.joins()
                .sendToOwner(JoinMessage.newBuilder()
                        .setShard(shard)
                        .setSenderShard(state.getShard())
                        .setLegProbe(probe)));
    }

    /** Answers from the applied state. Even a deposed owner is right about a call whose creation it has applied. */
    void handleProbe(String senderId, JoinMessage message) {
        var expired = LegProbe.newBuilder();
        for (LegLocation leg : message.getLegProbe().getLegsList()) {
            boolean arrived = LegLocations.getCallNumber(leg.getCallKey())
                    <= state.getCalls().getLastCallNumber();
            if (arrived && !state.getLegLocations().containsLeg(leg.getLegKey())) {
                expired.addLegs(leg);
            }
        }
        if (expired.getLegsCount() > 0) {
            node.joins()
                    .sendToNode(
                            senderId,
                            JoinMessage.newBuilder()
                                    .setShard(message.getSenderShard())
                                    .setExpiredLegs(expired));
        }
    }

    void handleExpiredLegs(LegProbe expired) {
        proposer.getCleanup().addAllExpiredLegs(expired.getLegsList());
    }
}
