package io.callswitch.replication;

import io.callswitch.protocol.Sites;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All Raft groups of one node, and what its heartbeats tell it about the other nodes. */
public interface Replication extends LeaderView {
    /** Checks the disk against its witnesses and then opens the stored groups, after this call has returned. */
    void start(StateMachine.Factory factory);

    /** Sets the nodes that this one exchanges heartbeats with, besides the members of its groups. */
    void setClusterNodes(Collection<String> nodeIds);

    /**
     * Sets the members' sites, so that a distant learner takes its entries from a member of its own site.
     *
     * @param promptFollowerIds the nodes that learn of each commit of this node's groups at once, and not with the next entry
     */
    void setSites(Sites sites, Set<String> promptFollowerIds);

    /** Returns the local replica of a group, if there is one. */
    @Nullable
    ReplicatedLog getLog(int groupId);

    /** Returns the local replicas in a deterministic order. */
    Collection<? extends ReplicatedLog> getLogs();

    /** Returns whether this node and {@code nodeId} have recently received each other's heartbeats. True for the local node. */
    boolean isReachable(String nodeId);

    /** Returns the shortest recent round trip to {@code nodeId}. It is 0 for the local node, and until the first measurement. */
    long getRoundTripMicros(String nodeId);

    /** Returns the other nodes that vote in any local group. */
    List<String> getPeerVoterIds();

    /** While true, this node campaigns later than its peers, so it wins only where no other replica can. */
    void setAvoidLeadership(boolean avoidLeadership);

    /** Starts an election although {@code leaderId} is reachable. Has no effect unless the local replica is a voter that follows it. */
    void replaceLeader(int groupId, String leaderId);

    /** Returns whether the disk has passed its witness check and every local replica has caught up. */
    default boolean isReady() {
        return isReady(_ -> false);
    }

    /** Like {@link #isReady()}, but a replica that satisfies {@code isExempt} need not have caught up. */
    boolean isReady(Predicate<ReplicatedLog> isExempt);

    /** Estimates what {@link #getClusterTimeMicros} returns on {@code nodeId} now, to measure a latency with no skew. Thread-safe. */
    long estimateClusterTimeMicros(String nodeId);

    GroupRecovery getRecovery();
}
