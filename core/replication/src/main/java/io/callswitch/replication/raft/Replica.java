package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.StateMachine;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.message.EncodedMessage;
import io.callswitch.replication.message.MessageView;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.VoteRequest;
import io.callswitch.replication.raft.CompletedSync.VoteSynced;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * One replica of a Raft group. It makes the transitions between {@link Role}s, passes each input to the current role, and
 * checks the invariants afterwards. The inputs are messages, completed syncs, changes of peers, ticks and the ends of cycles.
 */
final class Replica implements ReplicatedLog {
    private final NodeContext node;
    private final RaftLog log;
    private final GroupContext group;
    private final Voter voter;
    private final Applier applier;
    private final Compactor compactor;
    private final SnapshotInstaller installer;
    private final Relaying relaying;

    private Role role;
    private boolean electedByTransfer;

    Replica(NodeContext node, int groupId, RaftLog log, Runnable membersListener) {
        this.node = node;
        this.log = log;
        this.group = new GroupContext(node, groupId, log, this);
        this.voter = new Voter(group, this::handleSync);
        this.applier = new Applier(group, this);
        this.compactor = new Compactor(group, this::getReplicatedIndex);
        this.installer = new SnapshotInstaller(group, compactor, this::onSnapshotInstalled);
        this.relaying = node.policies.createRelaying(group);
        this.role = new Leaderless(this, group, voter);
        log.setMembersListener(() -> {
            group.updateMembership();
            membersListener.run();
        });
    }

    void start(StateMachine.Factory factory) {
        group.setStateMachine(factory.createStateMachine(this));
        installer.restoreStoredSnapshot();
        becomeLeaderless().scheduleFirstCampaign();
        group.requestFlush();
    }

    void handleMessage(Peer sender, MessageView message) {
        if (message instanceof Append append) {
            handleAppend(sender, append);
        } else if (message instanceof AppendReply reply) {
            handleAppendReply(sender, reply);
        } else {
            handleGroupMessage(sender, ((EncodedMessage) message).parseMessage());
        }
        checkInvariants();
    }

    private void handleAppend(Peer sender, Append append) {
        if (!append.hasIntactEntries()) {
            node.incrementCounter(Counter.CORRUPT_APPENDS);
            return;
        }
        enterTermIfLater(append.getTerm());
        if (!isCurrentTerm(append.getTerm())) {
            deposeLeader(sender);
        } else if (!append.isRelayed()) {
            followLeader(sender).handleAppend(sender, append);
        } else if (relaying.admitAppend(sender) && role instanceof Follower follower) {
            follower.handleAppend(sender, append);
        }
    }

    private void handleAppendReply(Peer sender, AppendReply reply) {
        enterTermIfLater(reply.getTerm());
        if (isCurrentTerm(reply.getTerm())) {
            role.handleAppendReply(sender, reply);
        }
    }

    private void handleGroupMessage(Peer sender, GroupMessage message) {
        long term = message.getTerm();
        boolean preVote = message.getVoteRequest().getPreVote();
        if (!preVote) {
            enterTermIfLater(term);
        }
        if (preVote) {
            handlePreVote(sender, term, message.getVoteRequest());
        } else if (message.hasVoteRequest()) {
            handleVoteRequest(sender, term, message.getVoteRequest());
        } else if (isCurrentTerm(term) || message.hasVoteReply() || message.hasLeaderQuery()) {
            // A replica of an earlier term may grant a pre-vote, and may ask whether it is still a member.
            handleCurrentMessage(sender, message);
        } else if (message.hasSnapshotChunk() || message.hasRemoval()) {
            deposeLeader(sender);
        }
    }

    void handleSync(CompletedSync sync) {
        if (sync instanceof VoteSynced vote) {
            voter.handleSync(vote);
        }
        role.handleSync(sync);
        checkInvariants();
    }

    void onPeersChanged() {
        role.onPeersChanged();
        checkInvariants();
    }

    /** Does the work that the inputs of this cycle have caused. */
    void flush() {
        relaying.flush();
        applier.applyCommittedEntries();
        role.flush();
        checkInvariants();
    }

    /** Returns whether the replica needs another tick. */
    boolean onTick() {
        if (isClosed()) {
            return false;
        }
        if (!node.storage.isBacklogged()) {
            log.saveCommitIndex();
        }
        if (log.getAppliedIndex() < log.getCommitIndex()) {
            group.requestFlush();
        }
        boolean busy = compactor.onTick();
        busy |= relaying.onTick();
        busy |= role.onTick();
        checkInvariants();
        return busy;
    }

    void requestTicks() {
        group.requestTicks();
    }

    private void handlePreVote(Peer sender, long term, VoteRequest request) {
        if (role instanceof Follower follower && term >= log.getTerm()) {
            // This ends the role if the leader has been silent for the shortest timeout.
            node.liveness.suspectPeer(follower.getLeader());
        }
        if (role instanceof Leaderless leaderless) {
            leaderless.handlePreVote(sender, term, request);
        } else {
            voter.answerPreVote(sender, term, /* granted= */ false);
            role.onPreVoteRefused(sender, term, request);
        }
    }

    private void handleVoteRequest(Peer sender, long term, VoteRequest request) {
        if (!voter.answerVoteRequest(sender, term, request) && role instanceof Leaderless leaderless) {
            leaderless.onVoteRefused(term);
        }
    }

    private void handleCurrentMessage(Peer sender, GroupMessage message) {
        if (message.hasRemoval()) {
            handleRemoval(new LogPosition(log.getTerm(), message.getRemoval().getCommitIndex()));
        } else if (message.hasTimeoutNow()) {
            if (canCampaign()) {
                becomeLeaderless().startVote(/* byTransfer= */ true);
            }
        } else {
            if (message.hasSnapshotChunk() || message.hasRelayPlan()) {
                followLeader(sender);
            }
            role.handleMessage(sender, message);
        }
    }

    /** Tells the leader of an earlier term the current one. */
    private void deposeLeader(Peer sender) {
        group.addAppendReply(sender).markRejected().markLagging();
    }

    private void handleRemoval(LogPosition position) {
        // A log beyond the position means that the message was delayed, and this node has been added again.
        if (position.isBefore(log.getLastPosition()) || position.isBefore(log.getRemovalPosition())) {
            return;
        }
        if (!log.isSavingSnapshot()) {
            close();
            log.clear(position);
            node.incrementCounter(Counter.REPLICAS_REMOVED);
        }
    }

    /** Called for each entry after the state machine, and also for the entries that have no payload. */
    void onEntryApplied(long index, int recordBytes, boolean hasPayload) {
        compactor.onEntryApplied(recordBytes);
        if (role instanceof Leader leader) {
            leader.onEntryApplied(index, recordBytes, hasPayload);
        }
    }

    private void onSnapshotInstalled(long index) {
        // The snapshot is committed, so it matches the log of a later leader too.
        if (role instanceof Follower follower) {
            follower.acknowledgeSnapshot(index);
        }
    }

    private long getReplicatedIndex() {
        return role instanceof Leader leader ? leader.getReplicatedIndex() : relaying.getReplicatedIndex();
    }

    private void checkInvariants() {
        if (!isClosed()) {
            log.checkInvariants();
            role.checkInvariants();
        }
    }

    /** Ends a leadership or forgets the leader, within the term. The caller then schedules a campaign. */
    Leaderless becomeLeaderless() {
        return role instanceof Leaderless leaderless ? leaderless : changeRole(new Leaderless(this, group, voter));
    }

    /** Returns whether this replica could win an election now, and could then append entries. */
    boolean canCampaign() {
        return group.isVoter()
                && !log.getLastPosition().isBefore(log.getRemovalPosition())
                && !installer.isInstalling()
                && !node.health.isDiskStalled()
                && group.getStateMachine().canLead(log.getMembers().getVoters().size())
                && log.getMembers().hasMajority(node::isReachable);
    }

    void becomeLeader(boolean byTransfer) {
        electedByTransfer = byTransfer;
        changeRole(new Leader(this, group, relaying)).start();
    }

    /** Stops all activity and leaves the stored state as it is. */
    void close() {
        changeRole(new Role.Closed());
        group.close();
        log.saveCommitIndex();
    }

    private boolean isCurrentTerm(long term) {
        return term == log.getTerm();
    }

    private void enterTermIfLater(long term) {
        if (term > log.getTerm()) {
            Leaderless leaderless = becomeLeaderless();
            log.setTermAndVote(term, 0);
            leaderless.onTermChanged();
        }
    }

    private Follower followLeader(Peer sender) {
        if (role instanceof Leaderless) {
            changeRole(new Follower(this, group, sender, installer, relaying)).start();
        }
        if (role instanceof Follower follower && follower.getLeader().equals(sender)) {
            return follower;
        }
        String leaderId = role instanceof Follower other ? other.getLeader().getNodeId() : node.nodeId;
        throw new IllegalStateException("Both %s and %s lead group %d in term %d"
                .formatted(leaderId, sender.getNodeId(), getGroupId(), log.getTerm()));
    }

    private <T extends Role> T changeRole(T nextRole) {
        Role previousRole = role;
        role = nextRole;
        previousRole.close();
        return nextRole;
    }

    /** Unlike {@link #isLeader}, it is true before the first entry of the term is applied. */
    boolean hasWonElection() {
        return role instanceof Leader;
    }

    boolean isClosed() {
        return group.isClosed();
    }

    RaftLog getLog() {
        return log;
    }

    StateMachine getStateMachine() {
        return group.getStateMachine();
    }

    @Override
    public int getGroupId() {
        return group.getGroupId();
    }

    @Override
    public long getTerm() {
        return log.getTerm();
    }

    @Override
    public boolean isLeader() {
        return role instanceof Leader leader && leader.isEstablished();
    }

    @Override
    public boolean canPropose() {
        return role instanceof Leader leader && leader.canPropose();
    }

    @Override
    public void requestResumeCallback() {
        if (role instanceof Leader leader) {
            leader.requestResumeCallback();
        }
    }

    @Override
    public long propose(ByteString payload) {
        if (role instanceof Leader leader && leader.isEstablished()) {
            return leader.propose(payload);
        }
        throw new IllegalStateException("%s cannot propose: it does not lead group %d in term %d"
                .formatted(node.nodeId, getGroupId(), getTerm()));
    }

    @Override
    public long getAppliedIndex() {
        return log.getAppliedIndex();
    }

    @Override
    public long getLogBytes() {
        return log.getStore().getLogBytes();
    }

    @Override
    public void confirmLeadership(Consumer<Boolean> callback) {
        if (role instanceof Leader leader) {
            leader.confirmLeadership(callback);
        } else {
            node.scheduler.execute(() -> callback.accept(false));
        }
    }

    @Override
    public void requestPromptCommit() {
        if (role instanceof Leader leader) {
            leader.requestPromptCommit();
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
    public boolean wasElectedByTransfer() {
        return electedByTransfer;
    }

    @Override
    public void transferLeadership(String nodeId) {
        if (role instanceof Leader leader) {
            leader.transferLeadership(nodeId);
        }
    }

    @Override
    public void setDesiredMembers(List<String> voterNodeIds, List<String> learnerNodeIds) {
        if (voterNodeIds.isEmpty()) {
            throw new IllegalArgumentException("voterNodeIds of group " + getGroupId() + " is empty");
        }
        if (role instanceof Leader leader) {
            leader.setDesiredMembers(voterNodeIds, learnerNodeIds);
        }
    }

    @Override
    public List<MemberStatus> getMembers() {
        return log.getMembers().getAll().stream()
                .map(member -> new MemberStatus(
                        member.getNodeId(),
                        member.getStorageId(),
                        member.getVoter(),
                        role instanceof Leader leader && leader.isMemberCaughtUp(member)))
                .toList();
    }

    @Override
    public List<String> getDesiredVoterIds() {
        return log.getMembers().getConfiguration().getDesiredVotersList();
    }

    @Override
    public boolean isIsolated() {
        return role instanceof Leaderless && !log.getMembers().hasMajority(node::isReachable);
    }

    @Override
    public boolean isApplyingBacklog() {
        return !node.health.isDiskStalled()
                && group.isDesiredMember()
                && role instanceof Follower follower
                && !follower.hasAppliedBacklog();
    }

    @Override
    public boolean hasAppliedBacklog() {
        return isCaughtUp()
                || (!node.health.isDiskStalled() && role instanceof Follower follower && follower.hasAppliedBacklog());
    }

    @Override
    public boolean isVoter() {
        return group.isVoter();
    }

    @Override
    public boolean isCaughtUp() {
        return !node.health.isDiskStalled() && role.isCaughtUp();
    }
}
