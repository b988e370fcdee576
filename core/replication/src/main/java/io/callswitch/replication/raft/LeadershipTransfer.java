package io.callswitch.replication.raft;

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

    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Replicators replicators;
    private final Runnable startListener;
    private final Map<String, Long> retryMicrosByNodeId = new HashMap<>();
    private @Nullable Replicator target;
    private int remainingTicks;
    private long previousAppliedIndex;
    private boolean requestSent;
    private long transferCount;
    /** The latest transfer for which the state machine has stopped proposing. */
    private long stoppedTransferNumber;

    LeadershipTransfer(GroupContext group, Replicators replicators, Runnable startListener) {
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.replicators = replicators;
        this.startListener = startListener;
    }

    boolean isRunning() {
        return target != null;
    }

    /** Has no effect during another transfer, or unless {@code nodeId} is a reachable voter that has not just failed one. */
    void start(String nodeId) {
        if (node.scheduler.getMonotonicMicros() < retryMicrosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE)) {
            return;
        }
        GroupMember member = log.getMembers().findMember(nodeId, node.getReachableStorageId(nodeId));
        if (target == null && member != null && member.getVoter() && !node.isLocal(member)) {
            target = replicators.findReplicator(member.getStorageId());
            restartTimeout();
            requestSent = false;
            startListener.run();
            long transferNumber = ++transferCount;
            group.getStateMachine().stopProposals(() -> {
                stoppedTransferNumber = transferNumber;
                group.requestFlush();
            });
        }
    }

    void flush() {
        if (target == null || requestSent || stoppedTransferNumber != transferCount) {
            return;
        }
        long lastIndex = log.getLastIndex();
        if (target.isReachable() && target.getMatchIndex() == lastIndex && log.getAppliedIndex() == lastIndex) {
            requestSent = true;
            group.sendMessage(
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
        if (log.getAppliedIndex() > previousAppliedIndex) {
            restartTimeout();
        }
        if (--remainingTicks <= 0 || !target.isReachable()) {
            long backoffMicros = BACKOFF_TIMEOUTS * node.settings.timing().getFailureMicros();
            retryMicrosByNodeId.put(target.getPeer().getNodeId(), node.scheduler.getMonotonicMicros() + backoffMicros);
            target = null;
            node.incrementCounter(Counter.LEADERSHIP_TRANSFER_TIMEOUTS);
        }
        group.requestFlush();
        return true;
    }

    private void restartTimeout() {
        remainingTicks = node.settings.timing().failureTicks();
        previousAppliedIndex = log.getAppliedIndex();
    }
}
