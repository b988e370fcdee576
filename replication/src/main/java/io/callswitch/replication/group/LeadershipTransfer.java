package io.callswitch.replication.group;

import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.TimeoutNow;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hands the leadership to another voter. Proposals pause, and the target is told to campaign once it holds the whole
 * log and the leader has applied it, so no proposal ends with an unknown outcome.
 */
final class LeadershipTransfer {
    /** Without a backoff, repeated transfers to a target that cannot campaign would pause proposals forever. */
    private static final int BACKOFF_TIMEOUTS = 3;

    private final Replica replica;
    private final Leader leader;
    private final Map<String, Long> retryMicrosByNodeId = new HashMap<>();
    private @Nullable Replicator target;
    private int remainingTicks;
    private long previousAppliedIndex;
    private boolean requestSent;

    LeadershipTransfer(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
    }

    boolean isRunning() {
        return target != null;
    }

    /** Has no effect during another transfer, or unless {@code nodeId} is a reachable voter that has not just failed one. */
    void start(String nodeId) {
        if (replica.node.scheduler.getMonotonicMicros() < retryMicrosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE)) {
            return;
        }
        GroupMember member = replica.log.getMembers().findMember(nodeId, replica.node.getReachableStorageId(nodeId));
        if (target == null && member != null && member.getVoter() && !replica.node.isLocal(member)) {
            target = leader.findReplicator(member.getStorageId());
            restartTimeout();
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
        // A backlog that is still being committed would delay new proposals anyway, so progress restarts the timeout.
        if (replica.getAppliedIndex() > previousAppliedIndex) {
            restartTimeout();
        }
        if (--remainingTicks <= 0 || !target.isReachable()) {
            long backoffMicros =
                    BACKOFF_TIMEOUTS * replica.node.settings.timing().getFailureMicros();
            retryMicrosByNodeId.put(
                    target.getPeer().getNodeId(), replica.node.scheduler.getMonotonicMicros() + backoffMicros);
            target = null;
            replica.node.incrementCounter(Counter.LEADERSHIP_TRANSFER_TIMEOUTS);
        }
        replica.work.requestFlush();
        return true;
    }

    private void restartTimeout() {
        remainingTicks = replica.node.settings.timing().failureTicks();
        previousAppliedIndex = replica.getAppliedIndex();
    }
}
