package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** This node's replica of one Raft group. */
public interface ReplicatedLog {
    int getGroupId();

    long getTerm();

    /** Returns true between {@link StateMachine#onLeadershipAcquired} and {@link StateMachine#onLeadershipLost}. */
    boolean isLeader();

    /** Returns whether this replica leads, is not transferring its leadership and has room for another entry. */
    boolean canPropose();

    /** If this leader cannot propose now, {@link StateMachine#onProposalsResumed} is called once it can. */
    void requestResumeCallback();

    /**
     * Appends a copy of a payload and returns its index. {@link #isLeader} must be true, and the caller stops soon after {@link #canPropose} is false. The payload is committed if that index
     * is applied before {@link StateMachine#onLeadershipLost}.
     */
    long propose(ByteString payload);

    long getAppliedIndex();

    /** Returns the size of the entries that are not compacted. */
    long getLogBytes();

    /**
     * Passes true once a majority has confirmed this leadership after this call, and every entry proposed before this
     * call is applied; a read of the applied state is then linearizable. Passes false if the leadership ends first.
     */
    void confirmLeadership(Consumer<Boolean> callback);

    /** Announces the commit of the last proposed entry to every voter at once, and not with the next entry. Only a leader does. */
    void requestPromptCommit();

    /** Reads about {@code maxBytes} of applied entries from {@code firstIndex}; none if that index is compacted. */
    void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback);

    /** Returns the last index that is compacted, or 0. */
    long getSnapshotIndex();

    /** Reads the snapshot at {@link #getSnapshotIndex}, which must be above 0. */
    void readSnapshot(Consumer<ByteString> callback);

    /** Takes a snapshot soon, whatever the size of the log. */
    void requestSnapshot();

    /**
     * Starts to hand the leadership to a reachable voter. Proposals pause until that succeeds or times out. After a
     * timeout, the same target is ignored for three times as long.
     */
    void transferLeadership(String nodeId);

    /** Returns whether this replica's latest leadership began with a transfer, and not with the loss of a leader. */
    default boolean wasElectedByTransfer() {
        return false;
    }

    /**
     * Makes the leader move the group, one change at a time, to these nodes. The goal is replicated with the members.
     * Idempotent, and ignored on a replica that does not lead.
     */
    void setDesiredMembers(List<String> voterNodeIds, List<String> learnerNodeIds);

    /** Returns the latest members. */
    List<MemberStatus> getMembers();

    /** Returns the nodes that vote once the current change of members has ended. */
    List<String> getDesiredVoterIds();

    /** Returns whether this replica is a voter or a desired learner, has caught up with a leader, and can sync. */
    boolean isCaughtUp();

    /** Like {@link #isCaughtUp}, but also true for a learner that awaits its promotion. */
    boolean hasAppliedBacklog();

    /** Returns whether {@link #isCaughtUp} is false only because this replica lacks entries of its leader. */
    boolean isApplyingBacklog();

    /** Returns whether the latest members have this replica, with its present disk, as a voter. */
    boolean isVoter();

    /** Returns whether this replica reaches neither a leader nor a majority of the voters. */
    boolean isIsolated();

    /**
     * One member of the group.
     *
     * @param caughtUp whether it is reachable under {@code storageId} and near the end of the log; known only to the leader
     */
    record MemberStatus(String nodeId, long storageId, boolean voter, boolean caughtUp) {}
}
