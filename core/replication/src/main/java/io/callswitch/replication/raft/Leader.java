package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.raft.CompletedSync.ProposalsSynced;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/**
 * The role of the replica that won its term: it appends entries, has them replicated and decides when they are committed.
 *
 * <p><b>Commit rule.</b> An index is committed once a majority of the voters has synced it, and it is at least {@code firstIndex}.
 * The leader counts itself only through {@code syncedIndex}, so it may send an entry before its own sync. An entry of an earlier term
 * is never committed by counting its copies: a candidate whose last entry has a term in between could still win and overwrite it.
 * Once an entry of this term is on a majority, that majority refuses such a candidate, and all earlier entries are committed with it.
 *
 * <p><b>Conditional commits.</b> Where the leader and one voter are a majority, that voter can evaluate the same rule a round trip
 * earlier: the leader tells it {@code syncedIndex}, and it commits the entries that it has synced too. The leader does so only once
 * {@code firstIndex} and its configuration are committed. A later configuration follows those entries in the log, so it cannot commit
 * without them.
 */
final class Leader implements Role {
    private static final int COMMIT_STALL_TICKS = 3;

    private final Replica replica;
    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Pacing pacing;
    private final Replicators replicators = new Replicators();
    private final PendingReads reads = new PendingReads();
    private final LeadershipTransfer transfer;
    private final MembershipChanger membership;
    private final Relaying.Router router;

    /** The index of this term's first entry, which is empty. */
    private final long firstIndex;

    /** The last index that has been released to the followers and to the disk. */
    private long releasedIndex;

    private long syncedIndex;
    private long unappliedBytes;

    /** Until this index is committed, each sync is announced to every voter. */
    private long promptIndex;

    private long previousTickCommitIndex;

    /** The commit index of one to two ticks ago, which a member that keeps up has acknowledged. */
    private long recentCommitIndex;

    /** A tick older than {@code recentCommitIndex}, because a learner with a relay reports only once a tick. */
    private long relayedCommitIndex;

    private int ticksWithoutCommit;
    private boolean established;
    private boolean proposalsPaused;
    private boolean closed;

    Leader(Replica replica, GroupContext group, Relaying relaying) {
        this.replica = replica;
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.pacing = group.getPacing();
        this.firstIndex = log.getLastIndex() + 1;
        this.releasedIndex = log.getLastIndex();
        this.router = relaying.createRouter(replicators::getReplicatedIndex);
        this.transfer = new LeadershipTransfer(group, replicators, this::pauseProposals);
        this.membership = new MembershipChanger(group, this, transfer);
    }

    void start() {
        node.directory.announceLeadership(group.getGroupId(), log.getTerm());
        updateReplicators();
        log.appendEntry(LogEntry.newBuilder().setTerm(log.getTerm()).build());
        releaseEntries();
    }

    /** Returns whether an entry of this term is applied. */
    boolean isEstablished() {
        return established;
    }

    boolean canPropose() {
        return established
                && !transfer.isRunning()
                && unappliedBytes < node.settings.flow().maxUnappliedBytes()
                && !node.storage.isBacklogged();
    }

    void requestResumeCallback() {
        if (!canPropose()) {
            pauseProposals();
        }
    }

    long propose(ByteString payload) {
        unappliedBytes += log.appendProposal(payload);
        long index = log.getLastIndex();
        router.addProposedBytes(payload.size());
        node.catchUpBudget.addProposedBytes(payload.size());
        if (index == releasedIndex + 1) {
            pacing.scheduleRelease(this::releaseEntries);
        }
        return index;
    }

    void proposeMembers(Members members) {
        log.appendEntry(members.toEntry(log.getTerm()));
        updateReplicators();
        releaseEntries();
    }

    void confirmLeadership(Consumer<Boolean> callback) {
        reads.addRead(log.getLastIndex(), callback);
        group.requestFlush();
    }

    void requestPromptCommit() {
        promptIndex = log.getLastIndex();
    }

    boolean hasPromptEntry() {
        return promptIndex > log.getCommitIndex();
    }

    void transferLeadership(String nodeId) {
        transfer.start(nodeId);
    }

    void setDesiredMembers(List<String> voterNodeIds, List<String> learnerNodeIds) {
        membership.setGoal(voterNodeIds, learnerNodeIds);
    }

    /** Returns whether a member is reachable, has a warm state machine and holds what was committed a tick ago. */
    boolean isMemberCaughtUp(GroupMember member) {
        return isMemberCaughtUp(member, /* allowsPartialData= */ false);
    }

    /** Like {@link #isMemberCaughtUp}, but the member may still copy old data outside the log. */
    boolean canMemberVote(GroupMember member) {
        return isMemberCaughtUp(member, /* allowsPartialData= */ true);
    }

    private boolean isMemberCaughtUp(GroupMember member, boolean allowsPartialData) {
        if (node.isLocal(member)) {
            return established && (allowsPartialData || !group.getStateMachine().hasPartialData());
        }
        Replicator replicator = replicators.findReplicator(member.getStorageId());
        return replicator != null
                && replicator.hasCaughtUpWith(
                        Math.max(replicator.isRelayed() ? relayedCommitIndex : recentCommitIndex, firstIndex),
                        allowsPartialData);
    }

    /** Returns the last index that is committed as soon as any one other voter has synced it, or 0. */
    long getConditionalCommitIndex() {
        boolean pairIsMajority = replicators.getVoters().size() <= 2 && log.getMembersIndex() <= log.getCommitIndex();
        return pairIsMajority && established ? syncedIndex : 0;
    }

    /** Returns whether the voters other than {@code storageId} are a majority that keeps committing. */
    boolean commitsWithout(long storageId) {
        return ticksWithoutCommit < COMMIT_STALL_TICKS
                && log.getMembers()
                        .hasMajority(member -> member.getStorageId() != storageId && node.isReachable(member));
    }

    long getReleasedIndex() {
        return releasedIndex;
    }

    long getReplicatedIndex() {
        return replicators.getReplicatedIndex();
    }

    void onEntryApplied(long index, int recordBytes, boolean hasPayload) {
        if (index > firstIndex) {
            unappliedBytes -= hasPayload ? recordBytes : 0;
        } else if (index == firstIndex) {
            established = true;
            node.directory.announceEstablishment(group.getGroupId());
            group.getStateMachine().onLeadershipAcquired(log.getTerm());
        }
        if (!hasPayload) {
            membership.requestCheck();
        }
    }

    @Override
    public void handleMessage(Peer sender, GroupMessage message) {
        Replicator replicator = replicators.findReplicator(sender.getStorageId());
        if (replicator == null) {
            membership.handleNonMemberMessage(sender, message);
            return;
        }
        switch (message.getBodyCase()) {
            case SNAPSHOT_REPLY -> replicator.handleSnapshotReply(message.getSnapshotReply());
            case RELAY_STALLED -> router.onRelayStalled(replicator);
            case LEADER_QUERY -> replicator.requestProbe();
            default -> {} // A late reply to a vote request or to a removal.
        }
    }

    @Override
    public void handleSync(CompletedSync sync) {
        if (sync instanceof ProposalsSynced(Leader leader, long index) && leader.equals(this)) {
            syncedIndex = index;
            if (index > log.getCommitIndex()) {
                advanceCommitIndex();
                if (hasPromptEntry() || replicators.hasPromptVoter()) {
                    group.requestFlush();
                } else {
                    pacing.offerCommitAnnouncement(group::requestFlush);
                }
            }
        }
    }

    @Override
    public void onPeersChanged() {
        if (log.getMembers().hasMajority(node::isReachable)) {
            membership.requestCheck();
        } else {
            stepDown(Counter.QUORUM_LOSSES);
        }
    }

    @Override
    public void flush() {
        if (!reads.isEmpty()) {
            long confirmedSequence = replicators.getQuorumValue(Long.MAX_VALUE, Replicator::getConfirmedReadSequence);
            reads.completeReads(confirmedSequence, log.getAppliedIndex());
        }
        if (proposalsPaused) {
            resumeProposals();
        }
        membership.flush();
        replicators.flush(reads.closeBatch());
        transfer.flush();
    }

    @Override
    public boolean onTick() {
        if (node.health.isDiskStalled() && !replicators.getVoters().isEmpty()) {
            stepDown(Counter.DISK_STALL_STEP_DOWNS);
            return true;
        }
        if (!log.getMembers().hasMajority(node::isReachable)) {
            stepDown(Counter.QUORUM_LOSSES);
            return true;
        }
        boolean waiting = log.getCommitIndex() == previousTickCommitIndex && log.getCommitIndex() < releasedIndex;
        ticksWithoutCommit = waiting ? ticksWithoutCommit + 1 : 0;
        relayedCommitIndex = recentCommitIndex;
        recentCommitIndex = previousTickCommitIndex;
        previousTickCommitIndex = log.getCommitIndex();
        boolean busy = syncedIndex < log.getLastIndex() || recentCommitIndex < log.getLastIndex();
        busy |= router.onTick();
        busy |= replicators.onTick();
        busy |= transfer.onTick();
        busy |= membership.onTick();
        return busy;
    }

    @Override
    public boolean isCaughtUp() {
        return established;
    }

    @Override
    public void checkInvariants() {
        if (Math.max(syncedIndex, log.getCommitIndex()) > releasedIndex
                || releasedIndex > log.getLastIndex()
                || !group.isVoter()) {
            throw new IllegalStateException(
                    "A leader must be a voter (%b), with syncedIndex %d and commitIndex <= releasedIndex %d <= lastIndex: %s"
                            .formatted(group.isVoter(), syncedIndex, releasedIndex, log));
        }
    }

    @Override
    public void close() {
        closed = true;
        router.close();
        node.directory.withdrawLeadership(group.getGroupId());
        group.requestTicks();
        replicators.getAll().forEach(Replicator::close);
        if (established) {
            group.getStateMachine().onLeadershipLost();
        }
        reads.failAll();
    }

    /** Sends and syncs the entries that have been appended since the previous call. */
    void releaseEntries() {
        long index = log.getLastIndex();
        if (!closed && index > releasedIndex) {
            releasedIndex = index;
            group.requestFlush();
            pacing.runAfterSync(() -> replica.handleSync(new ProposalsSynced(this, index)));
        }
    }

    @Override
    public void handleAppendReply(Peer sender, AppendReply reply) {
        Replicator replicator = replicators.findReplicator(sender.getStorageId());
        if (replicator == null) {
            return;
        }
        // An elected leader holds every entry that a follower knows to be committed. A follower that has only a
        // snapshot of them may need their applied effects before it can acknowledge an entry of this term.
        boolean committed = log.commitThrough(Math.min(reply.getCommitIndex(), firstIndex - 1));
        replicator.handleReply(reply);
        if (reply.getIndex() > log.getCommitIndex()) {
            advanceCommitIndex();
        }
        if (committed || replicator.hasUnsentMessages() || !reads.isEmpty() || transfer.isRunning()) {
            group.requestFlush();
        }
        group.requestTicks();
    }

    private void advanceCommitIndex() {
        long index = replicators.getQuorumValue(syncedIndex, Replicator::getMatchIndex);
        if (index >= firstIndex && log.commitThrough(index)) {
            group.requestFlush();
            node.replicaScheduler.onCommitted();
        }
    }

    private void stepDown(Counter reason) {
        node.incrementCounter(reason);
        replica.becomeLeaderless().scheduleCampaign();
    }

    /** Arranges for the state machine to be told when it can propose again. */
    private void pauseProposals() {
        if (established && !proposalsPaused) {
            proposalsPaused = true;
            group.requestFlush();
        }
    }

    private void resumeProposals() {
        if (canPropose()) {
            proposalsPaused = false;
            group.getStateMachine().onProposalsResumed();
        } else if (node.storage.isBacklogged()) {
            group.requestRetry();
        }
    }

    private void updateReplicators() {
        replicators.setMembers(log.getMembers(), node.nodeId, member -> new Replicator(group, this, member));
        router.setMembers(replicators.getAll(), replicators.getVoters());
    }
}
