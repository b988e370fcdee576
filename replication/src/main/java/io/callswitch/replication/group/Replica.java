package io.callswitch.replication.group;

import com.google.protobuf.ByteString;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.StateMachine;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.AppendReply;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One replica. It owns the transitions between roles, and passes each input to the component that handles it. */
final class Replica implements ReplicatedLog {
    final NodeContext node;
    final RaftLog log;
    final ReplicaScheduler.Registration work;
    final Applier applier;
    final Election election;
    final Follower follower;
    final Compactor compactor;
    final SnapshotReceiver snapshotReceiver;
    private final int groupId;
    private @Nullable StateMachine stateMachine;
    private @Nullable Leader leader;
    private boolean immediateCommits;
    private boolean voter;
    private boolean desiredRoleReached;
    private boolean removed;

    Replica(NodeContext node, int groupId, RaftLog log, Runnable membersListener) {
        this.node = node;
        this.groupId = groupId;
        this.log = log;
        this.work = node.replicaScheduler.registerReplica(this);
        this.applier = new Applier(this);
        this.election = new Election(this);
        this.follower = new Follower(this);
        this.compactor = new Compactor(this);
        this.snapshotReceiver = new SnapshotReceiver(this);
        log.setMembersListener(() -> {
            updateRole();
            membersListener.run();
        });
    }

    void start(StateMachine.Factory factory) {
        updateRole();
        stateMachine = factory.createStateMachine(this);
        immediateCommits = stateMachine.needsImmediateCommits();
        applier.start();
        election.start();
        work.requestFlush();
    }

    StateMachine getStateMachine() {
        return Objects.requireNonNull(stateMachine);
    }

    boolean needsImmediateCommits() {
        return immediateCommits;
    }

    boolean isVoter() {
        return voter;
    }

    boolean isRemoved() {
        return removed;
    }

    /** Returns whether this replica won its term, even if it has not applied an entry of that term yet. */
    boolean isElected() {
        return leader != null;
    }

    boolean isSendingEntriesThrough(long index) {
        return getReplicatedIndex() < index;
    }

    private long getReplicatedIndex() {
        return leader == null ? follower.getReplicatedIndex() : leader.getReplicatedIndex();
    }

    void sendMessage(Peer peer, GroupMessage.Builder message) {
        node.outbox.sendMessage(
                peer, message.setGroupId(groupId).setTerm(log.getTerm()).build());
    }

    void handleMessage(Peer sender, GroupMessage message) {
        long term = message.getTerm();
        if (term > log.getTerm() && !message.getVoteRequest().getPreVote()) {
            enterTerm(term);
        }
        if (message.hasVoteRequest()) {
            election.handleRequest(sender, term, message.getVoteRequest());
        } else if (message.hasVoteReply()) {
            election.handleReply(sender, message.getVoteReply());
        } else if (term == log.getTerm() || message.hasLeaderQuery()) {
            handleCurrentMessage(sender, message);
        } else if (message.hasAppend() || message.hasSnapshotChunk() || message.hasRemoval()) {
            deposeLeader(sender);
        }
    }

    /** Tells the leader of an earlier term the current one. */
    private void deposeLeader(Peer sender) {
        sendMessage(
                sender,
                GroupMessage.newBuilder()
                        .setAppendReply(
                                AppendReply.newBuilder().setRejected(true).setLagging(true)));
    }

    private void handleCurrentMessage(Peer sender, GroupMessage message) {
        if (leader != null && !message.hasAppend() && !message.hasSnapshotChunk()) {
            leader.handleMessage(sender, message);
            return;
        }
        switch (message.getBodyCase()) {
            case APPEND -> follower.handleAppend(sender, message.getAppend());
            case APPEND_REPLY -> follower.handleLearnerReply(sender, message.getAppendReply());
            case RELAY_PLAN -> follower.handleRelayPlan(sender, message.getRelayPlan());
            case RELAY_CANCEL -> follower.relay.removeLearner(sender);
            case SNAPSHOT_CHUNK -> snapshotReceiver.handleChunk(sender, message.getSnapshotChunk());
            case TIMEOUT_NOW -> election.handleTimeoutNow();
            case REMOVAL ->
                handleRemoval(
                        new LogPosition(log.getTerm(), message.getRemoval().getCommitIndex()));
            default -> {} // The other messages are for a leader.
        }
    }

    private void handleRemoval(LogPosition position) {
        // A log beyond the position means that the message was delayed, and this node has been added again.
        if (position.isBefore(log.getLastPosition()) || position.isBefore(log.getRemovalPosition())) {
            return;
        }
        if (!isWritingSnapshot()) {
            close();
            log.clear(position);
            node.incrementCounter(Counter.REPLICAS_REMOVED);
        }
    }

    /** Stops all activity and leaves the stored state as it is. */
    void close() {
        endLeadership();
        follower.relay.removeAllLearners();
        removed = true;
        election.cancelCampaign();
        log.saveCommitIndex();
    }

    boolean isWritingSnapshot() {
        return compactor.isSaving() || snapshotReceiver.isInstalling();
    }

    private void enterTerm(long term) {
        endLeadership();
        log.setTermAndVote(term, 0);
        follower.forgetLeader();
        election.onTermChanged();
    }

    void becomeLeader() {
        leader = new Leader(this);
        node.directory.announceLeadership(groupId, log.getTerm());
        leader.start();
    }

    /** Ends the leadership within its term. */
    void stepDown(Counter reason) {
        node.incrementCounter(reason);
        endLeadership();
        election.scheduleCampaign();
    }

    private void endLeadership() {
        Leader formerLeader = leader;
        if (formerLeader != null) {
            leader = null;
            node.directory.withdrawLeadership(groupId);
            work.requestTicks();
            formerLeader.close();
        }
    }

    void onEntryApplied(long index, LogEntry entry) {
        compactor.onEntryApplied(entry);
        if (leader != null) {
            leader.onEntryApplied(index, entry);
        }
    }

    void onPeersChanged() {
        if (leader != null) {
            leader.onPeersChanged();
        } else if (!removed) {
            follower.checkLeader();
            election.onPeersChanged();
        }
    }

    /** Does the work that the inputs of this cycle have caused. */
    void flush() {
        follower.relay.flush();
        applier.applyCommittedEntries();
        if (leader != null) {
            leader.flush();
        }
        releaseCachedEntries();
    }

    private void releaseCachedEntries() {
        log.getStore().releaseEntriesThrough(Math.min(getAppliedIndex(), getReplicatedIndex()));
    }

    /** Returns whether the replica needs another tick. */
    boolean onTick() {
        if (removed) {
            return false;
        }
        if (!node.storage.isBacklogged()) {
            log.saveCommitIndex();
        }
        if (getAppliedIndex() < log.getCommitIndex()) {
            work.requestFlush();
        }
        releaseCachedEntries();
        boolean compacting = compactor.onTick();
        boolean relaying = follower.relay.onTick();
        return (leader != null ? leader.onTick() : follower.onTick()) || compacting || relaying;
    }

    private void updateRole() {
        Members members = log.getMembers();
        GroupMember member = members.findMember(node.nodeId, node.storage.getStorageId());
        voter = member != null && member.getVoter();
        desiredRoleReached = member != null && (voter || members.isDesiredLearner(node.nodeId));
    }

    @Override
    public int getGroupId() {
        return groupId;
    }

    @Override
    public long getTerm() {
        return log.getTerm();
    }

    @Override
    public boolean isLeader() {
        return leader != null && leader.isEstablished();
    }

    @Override
    public boolean canPropose() {
        return leader != null && leader.canPropose();
    }

    @Override
    public long propose(ByteString payload) {
        if (leader == null || !leader.isEstablished()) {
            throw new IllegalStateException("%s cannot propose: it does not lead group %d in term %d"
                    .formatted(node.nodeId, groupId, getTerm()));
        }
        return leader.propose(payload);
    }

    @Override
    public long getAppliedIndex() {
        return applier.getAppliedIndex();
    }

    @Override
    public long getLogBytes() {
        return log.getStore().getLogBytes();
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
        if (leader != null) {
            leader.confirmLeadership(callback);
        } else {
            node.scheduler.execute(() -> callback.accept(false));
        }
    }

    @Override
    public void readAppliedEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        applier.readAppliedEntries(firstIndex, maxBytes, callback);
    }

    @Override
    public long getSnapshotIndex() {
        return log.getSnapshotIndex();
    }

    @Override
    public void readSnapshot(Consumer<ByteString> callback) {
        log.getStore().readSnapshot(callback);
    }

    @Override
    public void requestSnapshot() {
        compactor.requestSnapshot();
    }

    @Override
    public void transferLeadership(String nodeId) {
        if (leader != null) {
            leader.transfer.start(nodeId);
        }
    }

    @Override
    public void setDesiredMembers(List<String> voterNodeIds, List<String> learnerNodeIds) {
        if (voterNodeIds.isEmpty()) {
            throw new IllegalArgumentException("voterNodeIds of group " + groupId + " is empty");
        }
        if (leader != null) {
            leader.membership.setGoal(voterNodeIds, learnerNodeIds);
        }
    }

    @Override
    public List<MemberStatus> getMembers() {
        return log.getMembers().getAll().stream()
                .map(member -> new MemberStatus(
                        member.getNodeId(),
                        member.getStorageId(),
                        member.getVoter(),
                        leader != null && leader.isCaughtUp(member)))
                .toList();
    }

    @Override
    public boolean isIsolated() {
        return leader == null && !follower.hasLeader() && !log.getMembers().hasMajority(node::isReachable);
    }

    @Override
    public boolean isCaughtUp() {
        if (node.isDiskStalled()) {
            return false;
        }
        return leader != null ? leader.isEstablished() : desiredRoleReached && !removed && follower.isCaughtUp();
    }
}
