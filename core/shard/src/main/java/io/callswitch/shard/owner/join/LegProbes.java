package io.callswitch.shard.owner.join;

import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.join.JoinMessage.ExpiredLegs;
import io.callswitch.shard.owner.join.JoinMessage.Probe;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.proto.CallSuccessor;
import io.callswitch.shard.proto.LegLocation;
import io.callswitch.shard.proto.LegProbe;
import io.callswitch.shard.state.LegLocations;
import io.callswitch.shard.state.ShardState;
import java.util.TreeMap;

/** Expires the record of a leg or an expired call that left this shard, once the shard that it moved to has expired its own. */
public final class LegProbes {
    private final SwitchContext node;
    private final Proposer proposer;
    private final ShardState state;

    public LegProbes(SwitchContext node, Proposer proposer) {
        this.node = node;
        this.proposer = proposer;
        this.state = proposer.getAppliedState();
    }

    public void sendProbes() {
        var probesByShard = new TreeMap<Integer, LegProbe.Builder>();
        for (LegLocation leg : state.getLegLocations().listRemoteLegs(state.getShard())) {
            probesByShard
                    .computeIfAbsent(LegLocations.getShard(leg.getCallKey()), _ -> LegProbe.newBuilder())
                    .addLegs(leg);
        }
        for (CallSuccessor successor : state.getSuccessors().listRemoteSuccessors()) {
            probesByShard
                    .computeIfAbsent(LegLocations.getShard(successor.getSuccessorKey()), _ -> LegProbe.newBuilder())
                    .addSuccessors(successor);
        }
        if (state.getSuccessors().getSize() > 0) {
            proposer.getCleanup().setCompactsSuccessors(true);
        }
        probesByShard.forEach(
                (shard, probe) -> node.joins().sendToOwner(new Probe(shard, state.getShard(), probe.build())));
    }

    /** Answers from the applied state. Even a deposed owner is right about a call whose creation it has applied. */
    public void handleProbe(String senderId, Probe message) {
        var expired = LegProbe.newBuilder();
        for (LegLocation leg : message.legs().getLegsList()) {
            boolean arrived = LegLocations.getCallNumber(leg.getCallKey())
                    <= state.getCalls().getLastCallNumber();
            if (arrived && !state.getLegLocations().containsLeg(leg.getLegKey())) {
                expired.addLegs(leg);
            }
        }
        for (CallSuccessor successor : message.legs().getSuccessorsList()) {
            long number = LegLocations.getCallNumber(successor.getSuccessorKey());
            if (number <= state.getCalls().getLastCallNumber()
                    && !state.getSuccessors().canResolve(number)) {
                expired.addSuccessors(successor);
            }
        }
        if (expired.getLegsCount() + expired.getSuccessorsCount() > 0) {
            node.joins().sendToNode(senderId, new ExpiredLegs(message.senderShard(), expired.build()));
        }
    }

    public void handleExpiredLegs(LegProbe expired) {
        proposer.getCleanup()
                .addAllExpiredLegs(expired.getLegsList())
                .addAllExpiredSuccessors(expired.getSuccessorsList());
    }
}
