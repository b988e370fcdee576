package io.callswitch.replication.relay;

import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.RelayPlan;
import io.callswitch.replication.raft.GroupContext;
import io.callswitch.replication.raft.Relaying;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One replica's part in the leader's {@link RelayTree}: the relay that it takes entries from, and the learners that it serves. */
public final class TreeRelaying implements Relaying {
    private final GroupContext group;
    private final AppendRelay learners;

    /** The last plan of the current or the last leader. */
    private RelayPlan plan = RelayPlan.getDefaultInstance();

    private Consumer<Peer> acknowledger = _ -> {};
    private @Nullable Peer relay;
    private boolean receivedSincePlan;

    public TreeRelaying(GroupContext group) {
        this.group = group;
        this.learners = new AppendRelay(group);
    }

    @Override
    public Relaying.Router createRouter(LongSupplier replicatedIndex) {
        return new RelayTree(group, replicatedIndex, /* previouslyRelayed= */ plan.hasReplicatedIndex());
    }

    @Override
    public void onLeaderFound(Consumer<Peer> acknowledger) {
        this.acknowledger = acknowledger;
        plan = RelayPlan.getDefaultInstance();
    }

    @Override
    public void onLeaderLost() {
        acknowledger = _ -> {};
        relay = null;
        learners.removeAllLearners();
    }

    @Override
    public boolean admitAppend(Peer sender) {
        if (!sender.equals(relay)) {
            cancelRelay(sender);
            return false;
        }
        receivedSincePlan = true;
        return true;
    }

    @Override
    public void handleMessage(Peer sender, GroupMessage message) {
        switch (message.getBodyCase()) {
            case RELAY_CANCEL -> learners.removeLearner(sender);
            case RELAY_PLAN -> handlePlan(sender, message.getRelayPlan());
            default -> {} // The other messages are for a leader or a candidate.
        }
    }

    @Override
    public void handleAppendReply(Peer sender, AppendReply reply) {
        learners.handleReply(sender, reply);
    }

    @Override
    public boolean hasLearners() {
        return learners.hasLearners();
    }

    @Override
    public long getReplicatedIndex() {
        return plan.hasReplicatedIndex() ? plan.getReplicatedIndex() : Long.MAX_VALUE;
    }

    @Override
    public void flush() {
        learners.flush();
    }

    @Override
    public boolean onTick() {
        return learners.onTick();
    }

    private void handlePlan(Peer leader, RelayPlan newPlan) {
        plan = newPlan;
        Peer previousRelay = relay;
        relay = group.getNode().peers.findPeer(plan.getRelayId());
        if (previousRelay != null && !previousRelay.equals(relay)) {
            cancelRelay(previousRelay);
        } else if (previousRelay != null && !receivedSincePlan) {
            group.sendMessage(leader, GroupMessage.newBuilder().setRelayStalled(true));
        }
        receivedSincePlan = false;
        if (relay != null) {
            // This starts the relay, also after its restart or a lost message.
            acknowledger.accept(relay);
        }
    }

    private void cancelRelay(Peer peer) {
        group.sendMessage(peer, GroupMessage.newBuilder().setRelayCancel(true));
    }
}
