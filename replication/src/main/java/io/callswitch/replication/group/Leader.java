package io.callswitch.replication.group;

import com.google.protobuf.ByteString;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.AppendReply;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.storage.proto.LogEntry;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One term of leadership: appends entries, decides when they are committed and drives the followers' replicators. */
final class Leader {
    /** With immediate commits, the least interval between releases of entries while earlier ones are uncommitted. */
    private static final long PIPELINE_INTERVAL_MICROS = 1_000;

    final LeadershipTransfer transfer;
    final MembershipChanger membership;
    private final Replica replica;
    private final NodeContext node;
    private final RaftLog log;
    private final PendingReads reads = new PendingReads();
    private final RelayTree relayTree;
    private final CommitSampler commitSampler;
    private final long firstIndex;
    private List<Replicator> replicators = List.of();
    private List<Replicator> voters = List.of();
    private long[] quorumValues = new long[0];

    /** The last index that a round has released to the followers and to the disk. */
    private long releasedIndex;

    private long syncedIndex;
    private long unappliedBytes;
    private long previousTickCommitIndex;
    private long recentCommitIndex;

    /** A tick older than {@code recentCommitIndex}, because a learner with a relay reports only once a tick. */
    private long relayedCommitIndex;

    private long nextReleaseMicros = Long.MIN_VALUE;
    private boolean established;
    private boolean proposalsPaused;
    private boolean closed;

    Leader(Replica replica) {
        this.replica = replica;
        this.node = replica.node;
        this.log = replica.log;
        this.firstIndex = log.getLastIndex() + 1;
        this.releasedIndex = log.getLastIndex();
        this.relayTree = new RelayTree(replica, this::getReplicatedIndex);
        this.commitSampler = new CommitSampler(node);
        this.transfer = new LeadershipTransfer(replica, this);
        this.membership = new MembershipChanger(replica, this);
    }

    void start() {
        updateReplicators();
        log.appendEntry(LogEntry.newBuilder().setTerm(log.getTerm()).build());
        releaseAndSync();
    }

    void close() {
        closed = true;
        replicators.forEach(Replicator::close);
        if (established) {
            replica.getStateMachine().onLeadershipLost();
        }
        reads.failAll();
    }

    /** Returns whether an entry of this term is applied. */
    boolean isEstablished() {
        return established;
    }

    boolean canPropose() {
        boolean allowed = established
                && !transfer.isRunning()
                && unappliedBytes < node.settings.flow().maxUnappliedBytes()
                && !node.storage.isBacklogged();
        if (!allowed) {
            pauseProposals();
        }
        return allowed;
    }

    /** Arranges for the state machine to be told when it can propose again. */
    void pauseProposals() {
        if (established && !proposalsPaused) {
            proposalsPaused = true;
            replica.work.requestFlush();
        }
    }

    long propose(ByteString payload) {
        log.appendProposal(payload);
        unappliedBytes += payload.size();
        relayTree.addProposedBytes(payload.size());
        if (replica.needsImmediateCommits()) {
            commitSampler.onProposed(log.getLastIndex());
            replica.work.requestFlush();
        } else if (log.getLastIndex() == releasedIndex + 1) {
            node.rounds.addLeader(this, /* needsLocalSync= */ voters.size() < 2);
        }
        return log.getLastIndex();
    }

    long getReleasedIndex() {
        return releasedIndex;
    }

    /** Releases the appended entries to the followers, and returns the index to pass to {@link #onSynced}. */
    long releaseEntries() {
        if (!closed) {
            releasedIndex = log.getLastIndex();
            replica.work.requestFlush();
        }
        return releasedIndex;
    }

    void onSynced(long index) {
        syncedIndex = index;
        if (!closed && index > log.getCommitIndex()) {
            advanceCommitIndex();
        }
    }

    void proposeMembers(Members members) {
        log.appendEntry(members.toEntry(log.getTerm()));
        updateReplicators();
        releaseAndSync();
    }

    void confirmLeadership(Consumer<Boolean> callback) {
        reads.addRead(log.getLastIndex(), callback);
        replica.work.requestFlush();
    }

    void handleMessage(Peer sender, GroupMessage message) {
        if (message.hasAppendReply()) {
            handleReply(sender, message.getAppendReply());
            return;
        }
        replica.work.requestFlush();
        Replicator replicator = findReplicator(sender.getStorageId());
        if (replicator == null) {
            membership.handleNonMemberMessage(sender, message);
        } else if (message.hasSnapshotReply()) {
            replicator.handleSnapshotReply(message.getSnapshotReply());
        } else if (message.hasRelaySilent()) {
            relayTree.onRelaySilent(replicator);
        } else if (message.hasLeaderQuery()) {
            replicator.requestProbe();
        }
    }

    private void handleReply(Peer sender, AppendReply reply) {
        Replicator replicator = findReplicator(sender.getStorageId());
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
            replica.work.requestFlush();
        }
        replica.work.requestTicks();
    }

    void onEntryApplied(long index, LogEntry entry) {
        if (index > firstIndex) {
            unappliedBytes -= entry.getPayload().size();
            commitSampler.onApplied(index);
        } else if (index == firstIndex) {
            established = true;
            node.directory.announceEstablishment(replica.getGroupId());
            replica.getStateMachine().onLeadershipAcquired(log.getTerm());
        }
        if (!entry.hasPayload()) {
            membership.requestCheck();
        }
    }

    void onPeersChanged() {
        if (checkQuorum()) {
            membership.requestCheck();
        }
    }

    void flush() {
        if (!reads.isEmpty()) {
            long confirmedRound = getQuorumValue(Long.MAX_VALUE, Replicator::getConfirmedReadRound);
            reads.completeReads(confirmedRound, replica.getAppliedIndex());
        }
        if (proposalsPaused) {
            resumeProposals();
        }
        membership.flush();
        if (replica.needsImmediateCommits() && releasedIndex < log.getLastIndex()) {
            releaseIfPipelineHasRoom();
        }
        long readRound = reads.closeRound();
        for (int i = 0; i < replicators.size(); i++) {
            replicators.get(i).flush(readRound);
        }
        transfer.flush();
    }

    /** Returns whether the replica needs another tick. */
    boolean onTick() {
        if (node.isDiskStalled() && !voters.isEmpty()) {
            replica.stepDown(Counter.DISK_STALL_STEP_DOWNS);
            return true;
        }
        if (!checkQuorum()) {
            return true;
        }
        commitSampler.onTick(hasSpareVoter());
        relayedCommitIndex = recentCommitIndex;
        recentCommitIndex = previousTickCommitIndex;
        previousTickCommitIndex = log.getCommitIndex();
        boolean busy = syncedIndex < log.getLastIndex() || recentCommitIndex < log.getLastIndex();
        busy |= relayTree.onTick(relayedCommitIndex);
        for (Replicator replicator : replicators) {
            busy |= replicator.onTick();
        }
        busy |= transfer.onTick();
        busy |= membership.onTick();
        return busy;
    }

    /** Returns whether a member is reachable, has a warm state machine and holds what was committed a tick ago. */
    boolean isCaughtUp(GroupMember member) {
        if (node.isLocal(member)) {
            return established;
        }
        Replicator replicator = findReplicator(member.getStorageId());
        return replicator != null
                && replicator.hasCaughtUpWith(
                        Math.max(replicator.isRelayed() ? relayedCommitIndex : recentCommitIndex, firstIndex));
    }

    /** Returns the last index that every reachable follower holds, or {@link Long#MAX_VALUE} if there is none. */
    long getReplicatedIndex() {
        long index = Long.MAX_VALUE;
        for (int i = 0; i < replicators.size(); i++) {
            if (replicators.get(i).isReachable()) {
                index = Math.min(index, replicators.get(i).getMatchIndex());
            }
        }
        return index;
    }

    @Nullable
    Replicator findReplicator(long storageId) {
        for (int i = 0; i < replicators.size(); i++) {
            if (replicators.get(i).getStorageId() == storageId) {
                return replicators.get(i);
            }
        }
        return null;
    }

    /** Steps down unless a majority is reachable, and returns whether the leadership continues. */
    private boolean checkQuorum() {
        if (!log.getMembers().hasMajority(node::isReachable)) {
            replica.stepDown(Counter.QUORUM_LOSSES);
        }
        return !closed;
    }

    private boolean hasSpareVoter() {
        int reachableCount = 0;
        for (Replicator voter : voters) {
            reachableCount += voter.isReachable() ? 1 : 0;
        }
        return reachableCount > (voters.size() + 1) / 2;
    }

    private void resumeProposals() {
        if (canPropose()) {
            proposalsPaused = false;
            replica.getStateMachine().onProposalsResumed();
        } else if (node.storage.isBacklogged()) {
            replica.work.requestRetry();
        }
    }

    private void releaseAndSync() {
        long index = releaseEntries();
        node.storage.runAfterSync(() -> onSynced(index));
    }

    /** Followers sync one batch at a time, so an earlier release would add messages and save no time. */
    private void releaseIfPipelineHasRoom() {
        long nowMicros = node.scheduler.getMonotonicMicros();
        if (log.getCommitIndex() == releasedIndex || nowMicros >= nextReleaseMicros) {
            nextReleaseMicros = nowMicros + PIPELINE_INTERVAL_MICROS;
            releaseAndSync();
        }
    }

    private void advanceCommitIndex() {
        long index = getQuorumValue(syncedIndex, Replicator::getMatchIndex);
        // An entry of an earlier term commits only together with one of this term.
        if (index >= firstIndex && log.commitThrough(index)) {
            replica.work.requestFlush();
        }
    }

    /** Returns the highest value that a majority of the voters has reached. */
    private long getQuorumValue(long localValue, ToLongFunction<Replicator> followerValue) {
        // Arrays.sort would call a native SIMD sort for these three values.
        quorumValues[0] = localValue;
        for (int i = 0; i < voters.size(); i++) {
            quorumValues[i + 1] = followerValue.applyAsLong(voters.get(i));
        }
        LongArrays.quickSort(quorumValues);
        return quorumValues[voters.size() / 2];
    }

    private void updateReplicators() {
        List<Replicator> obsolete = new ArrayList<>(replicators);
        List<Replicator> updated = new ArrayList<>();
        voters = new ArrayList<>();
        for (GroupMember member : log.getMembers().getAll()) {
            // An earlier storage id of this node is at most a learner, and can receive nothing.
            if (member.getNodeId().equals(node.nodeId)) {
                continue;
            }
            Replicator replicator = findReplicator(member.getStorageId());
            if (replicator == null) {
                replicator = new Replicator(replica, this, member);
            }
            replicator.setVoter(member.getVoter());
            obsolete.remove(replicator);
            updated.add(replicator);
            if (member.getVoter()) {
                voters.add(replicator);
            }
        }
        obsolete.forEach(Replicator::close);
        replicators = updated;
        relayTree.setMembers(replicators, voters);
        quorumValues = new long[voters.size() + 1];
    }
}
