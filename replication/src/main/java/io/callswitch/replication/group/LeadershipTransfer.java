package io.callswitch.replication.group;

import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.TimeoutNow;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leadership to another voter. Proposals pause, and the target is told to campaign once it holds the whole
 * log and the leader has applied it, so no proposal ends with an unknown outcome.
 */
final class LeadershipTransfer {
    private final Replica replica;
    private final Leader leader;
    private @Nullable Replicator target;
    private int remainingTicks;
    private boolean requestSent;

    LeadershipTransfer(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
    }

    boolean isRunning() {
        return target != null;
    }

    /** Has no effect during another transfer, or unless {@code nodeId} is another voter and reachable. */
    void start(String nodeId) {
        GroupMember member = replica.log.getMembers().findMember(nodeId, replica.node.getReachableStorageId(nodeId));
        if (target == null && member != null && member.getVoter() && !replica.node.isLocal(member)) {
            target = leader.findReplicator(member.getStorageId());
            remainingTicks = replica.node.settings.timing().failureTicks();
            requestSent = false;
            leader.pauseProposals();
            replica.work.requestFlush();
        }
    }

    void flush() {
        if (target == null || requestSent) {
            return;
        }
        long lastIndex = replica.log.getLastIndex();
        if (target.isReachable() && target.getMatchIndex() == lastIndex && replica.getAppliedIndex() == lastIndex) {
            requestSent = true;
            replica.sendMessage(
                    target.getPeer(), GroupMessage.newBuilder().setTimeoutNow(TimeoutNow.getDefaultInstance()));
        }
    }

    /** Repeats the request or abandons the transfer, and returns whether one was running. */
    boolean onTick() {
        if (target == null) {
            return false;
        }
        requestSent = false;
        if (--remainingTicks <= 0 || !target.isReachable()) {
            target = null;
            replica.node.incrementCounter(Counter.LEADERSHIP_TRANSFER_TIMEOUTS);
        }
        replica.work.requestFlush();
        return true;
    }
}
