package io.callswitch.replication.raft;

import io.callswitch.replication.StateMachine;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the parts of one replica share in every role: its log, its state machine, and the means to send and to defer work. */
public final class GroupContext {
    private final NodeContext node;
    private final RaftLog log;
    private final int groupId;
    private final ReplicaScheduler.Registration registration;

    private @Nullable StateMachine stateMachine;
    private @Nullable Pacing pacing;
    private boolean voter;
    private boolean desiredMember;
    private boolean closed;

    GroupContext(NodeContext node, int groupId, RaftLog log, Replica replica) {
        this.node = node;
        this.groupId = groupId;
        this.log = log;
        this.registration = node.replicaScheduler.registerReplica(replica);
        updateMembership();
    }

    public NodeContext getNode() {
        return node;
    }

    public RaftLog getLog() {
        return log;
    }

    int getGroupId() {
        return groupId;
    }

    void setStateMachine(StateMachine stateMachine) {
        this.stateMachine = stateMachine;
        this.pacing = node.policies.getPacing(stateMachine);
    }

    StateMachine getStateMachine() {
        return Objects.requireNonNull(stateMachine);
    }

    Pacing getPacing() {
        return Objects.requireNonNull(pacing);
    }

    /** Reads this replica's membership from the latest configuration. */
    void updateMembership() {
        Members members = log.getMembers();
        GroupMember member = members.findMember(node.nodeId, node.storage.getStorageId());
        voter = member != null && member.getVoter();
        desiredMember = member != null && (voter || members.isDesiredLearner(node.nodeId));
    }

    boolean isVoter() {
        return voter;
    }

    /** Returns whether this replica is a voter, or a learner that is not waiting for its promotion. */
    boolean isDesiredMember() {
        return desiredMember;
    }

    void close() {
        closed = true;
    }

    /** Returns whether the replica has given up its store. Callbacks that were pending then must not use it. */
    boolean isClosed() {
        return closed;
    }

    /** Returns the peer whose heartbeats announce that it leads this group, in any term. */
    @Nullable
    Peer findAnnouncedLeader() {
        String leaderId = node.directory.getLeaderId(groupId);
        return leaderId == null ? null : node.peers.findPeer(leaderId);
    }

    /** Sends {@code message} under the current term. */
    public void sendMessage(Peer peer, GroupMessage.Builder message) {
        node.outbox.sendMessage(
                peer, message.setGroupId(groupId).setTerm(log.getTerm()).build());
    }

    /** Starts a reply under the current term. */
    AppendReply addAppendReply(Peer peer) {
        return node.outbox.getWriter(peer).addAppendReply(groupId, log.getTerm());
    }

    /** Flushes the replica at the end of this cycle, and ticks it until it is idle. */
    public void requestFlush() {
        registration.requestFlush();
    }

    /** Flushes the replica shortly, when a peer's buffer or the storage may have room again. */
    void requestRetry() {
        registration.requestRetry();
    }

    /** Ticks the replica until it is idle. */
    void requestTicks() {
        registration.requestTicks();
    }
}
