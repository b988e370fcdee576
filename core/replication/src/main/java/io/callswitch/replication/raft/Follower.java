package io.callswitch.replication.raft;

import io.callswitch.replication.StateMachine;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.SnapshotChunk;
import io.callswitch.replication.proto.VoteRequest;
import io.callswitch.replication.raft.CompletedSync.AppendSynced;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.EntryRecord;
import org.jspecify.annotations.Nullable;

/**
 * The role of a voter or learner that knows the leader of its term, and copies that leader's log.
 *
 * <p><b>Log matching.</b> An append is taken only if the log holds its {@code previousIndex} with {@code previousTerm}. One leader
 * creates at most one entry for an index and a term, so by induction the two logs are then equal through the append's last entry.
 * The commit index is raised only that far, because later local entries may be an earlier leader's. An acknowledgment names only
 * {@code syncedIndex}, so what the leader counts survives a power loss.
 */
final class Follower implements Role {
    /** No commit waits for a permanent learner, so its entries share a sync and an acknowledgment. */
    private static final long LEARNER_SYNC_INTERVAL_MICROS = 20_000;

    /** A learner that catches up syncs this many times within the sender's window. */
    private static final int LEARNER_SYNCS_PER_WINDOW = 8;

    /** After a long catch-up, the commit index of its start is itself far behind. */
    private static final long MAX_CATCH_UP_INDEX_AGE_MICROS = 300_000;

    private final Replica replica;
    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Peer leader;

    private final SnapshotInstaller installer;
    private final Relaying relaying;
    private final SnapshotReceiver snapshotReceiver;
    private final LeaderQueries queries;

    /** The last index known to match the leader's log. */
    private long matchIndex;

    /** The last index that matches the leader's log and is synced. */
    private long syncedIndex;

    /** The index to apply before the replica counts as caught up. */
    private long catchUpIndex = Long.MAX_VALUE;

    private long catchUpIndexMicros;

    /** The last index that the leader has synced while the two were a majority. See {@link Leader}. */
    private long conditionalCommitIndex;

    private long readSequence;
    private long deferredBytes;
    private Scheduler.@Nullable Timer syncTimer;
    private @Nullable RefusedPreVote refusedPreVote;

    /** The pre-vote of a voter that may have noticed the loss of the leader first. */
    private record RefusedPreVote(Peer sender, long term, VoteRequest request, long expiryMicros) {}

    Follower(Replica replica, GroupContext group, Peer leader, SnapshotInstaller installer, Relaying relaying) {
        this.replica = replica;
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.leader = leader;

        this.installer = installer;
        this.relaying = relaying;
        this.snapshotReceiver = new SnapshotReceiver(group, installer);
        this.queries = new LeaderQueries(group);
    }

    void start() {
        relaying.onLeaderFound(this::sendAcknowledgment);
        group.requestTicks();
    }

    Peer getLeader() {
        return leader;
    }

    /** Tells the leader that the log matches through {@code index}, once that is synced. */
    void acknowledgeSnapshot(long index) {
        acknowledgeIndex(leader, index);
    }

    @Override
    public void handleMessage(Peer sender, GroupMessage message) {
        if (message.hasSnapshotChunk()) {
            handleSnapshotChunk(message.getSnapshotChunk());
        } else {
            relaying.handleMessage(sender, message);
        }
    }

    @Override
    public void handleAppendReply(Peer sender, AppendReply reply) {
        relaying.handleAppendReply(sender, reply);
    }

    @Override
    public void onPreVoteRefused(Peer sender, long term, VoteRequest request) {
        long expiryMicros =
                node.scheduler.getMonotonicMicros() + node.settings.timing().getFailureMicros();
        refusedPreVote = new RefusedPreVote(sender, term, request, expiryMicros);
    }

    @Override
    public void handleSync(CompletedSync sync) {
        if (sync instanceof AppendSynced(Follower follower, Peer source, long index) && follower.equals(this)) {
            syncedIndex = index;
            commitSyncedEntries();
            sendAcknowledgment(source);
        }
    }

    @Override
    public void onPeersChanged() {
        if (isLeaderLost()) {
            startElection();
        }
    }

    @Override
    public boolean onTick() {
        if (isLeaderLost()) {
            return startElection().onTick();
        }
        if (replica.isCaughtUp()
                && log.getCommitIndex() > log.getRemovalPosition().index()) {
            return false;
        }
        queries.onTick();
        return true;
    }

    @Override
    public boolean isCaughtUp() {
        return group.isDesiredMember() && hasAppliedBacklog();
    }

    @Override
    public void checkInvariants() {
        if (syncedIndex > matchIndex || matchIndex > log.getLastIndex()) {
            throw new IllegalStateException("A follower needs syncedIndex %d <= matchIndex %d <= lastIndex: %s"
                    .formatted(syncedIndex, matchIndex, log));
        }
    }

    @Override
    public void close() {
        cancelSyncTimer();
        relaying.onLeaderLost();
    }

    /** Returns whether the leader's node is unreachable, or no longer announces its leadership of this term. */
    private boolean isLeaderLost() {
        return !leader.leadsGroup(group.getGroupId(), log.getTerm())
                || leader.leadsGroup(group.getGroupId(), log.getTerm() + 1);
    }

    private Leaderless startElection() {
        Leaderless leaderless = replica.becomeLeaderless();
        group.requestFlush();
        leaderless.scheduleCampaign();
        if (refusedPreVote != null && node.scheduler.getMonotonicMicros() < refusedPreVote.expiryMicros()) {
            leaderless.handlePreVote(refusedPreVote.sender(), refusedPreVote.term(), refusedPreVote.request());
        }
        return leaderless;
    }

    boolean hasAppliedBacklog() {
        return log.getAppliedIndex() >= catchUpIndex;
    }

    void handleAppend(Peer source, Append append) {
        if (!append.isRelayed()) {
            readSequence = Math.max(readSequence, append.getReadSequence());
            if (!hasAppliedBacklog()) {
                updateCatchUpIndex(append.getCommitIndex());
            }
        }
        if (installer.isInstalling()) {
            return;
        }
        if (append.getEntryBytes() > 0 && isRefusingEntries()) {
            node.incrementCounter(Counter.APPENDS_DROPPED);
            sendAcknowledgment(source);
        } else if (log.containsEntry(append.getPreviousIndex(), append.getPreviousTerm())) {
            acceptAppend(source, append);
        } else {
            rejectAppend(source, append);
        }
    }

    private void updateCatchUpIndex(long commitIndex) {
        long nowMicros = node.scheduler.getMonotonicMicros();
        if (catchUpIndex == Long.MAX_VALUE || nowMicros - catchUpIndexMicros > MAX_CATCH_UP_INDEX_AGE_MICROS) {
            catchUpIndex = commitIndex;
            catchUpIndexMicros = nowMicros;
        }
    }

    private boolean isRefusingEntries() {
        return node.storage.isBacklogged() || !group.getStateMachine().canAcceptEntries();
    }

    private boolean isPermanentLearner() {
        return !group.isVoter() && group.isDesiredMember();
    }

    private void acceptAppend(Peer source, Append append) {
        log.getStore().setSyncDeferred(isPermanentLearner());
        deferredBytes += append.getEntryBytes();
        long lastIndex = appendEntries(append);
        if (append.isCommitConditional()) {
            conditionalCommitIndex = Math.max(conditionalCommitIndex, append.getCommitIndex());
            commitSyncedEntries();
        } else {
            log.commitThrough(Math.min(append.getCommitIndex(), lastIndex));
        }
        if (log.getCommitIndex() - log.getAppliedIndex() >= getApplyThreshold(lastIndex)) {
            group.requestFlush();
        }
        group.requestTicks();
        if (!append.isCommitOnly()) {
            acknowledgeIndex(source, lastIndex);
        }
    }

    private void commitSyncedEntries() {
        if (log.commitThrough(Math.min(conditionalCommitIndex, syncedIndex))) {
            group.requestFlush();
        }
    }

    private void rejectAppend(Peer source, Append append) {
        long retryIndex = append.getPreviousIndex() > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
        addReply(source).setIndex(retryIndex).markRejected().setRewindCount(append.getRewindCount());
    }

    /** Returns the index of the message's last entry. */
    private long appendEntries(Append append) {
        long index = append.getPreviousIndex();
        for (int position = 0; position < append.getEntryBytes(); ) {
            EntryRecord entry = append.getEntryAt(position);
            position += entry.getRecordBytes();
            index++;
            // Only a conflict truncates. A late duplicate must not remove the acknowledged entries after it.
            if (log.containsEntry(index, entry.getTerm())) {
                continue;
            }
            if (index <= log.getLastIndex()) {
                node.incrementCounter(Counter.LOG_TRUNCATIONS);
                log.truncateAfter(index - 1);
            }
            log.appendRecord(entry);
        }
        return index;
    }

    /** Defers only while {@code lastIndex} is uncommitted, because another append then follows. */
    private int getApplyThreshold(long lastIndex) {
        boolean deferrable = log.getCommitIndex() < lastIndex && !relaying.hasLearners() && hasAppliedBacklog();
        return deferrable ? group.getPacing().getApplyBatchSize() : 1;
    }

    private void handleSnapshotChunk(SnapshotChunk chunk) {
        if (chunk.getIndex() > log.getCommitIndex()) {
            // The first append after the snapshot sets catchUpIndex.
            catchUpIndex = Long.MAX_VALUE;
            group.requestTicks();
        }
        if (installer.isInstalling()) {
            return;
        }
        if (log.containsEntry(chunk.getIndex(), chunk.getTerm())) {
            snapshotReceiver.discardChunks();
            acknowledgeSnapshot(chunk.getIndex());
        } else {
            snapshotReceiver.addChunk(leader, chunk);
        }
    }

    private void acknowledgeIndex(Peer source, long index) {
        if (index <= matchIndex) {
            sendAcknowledgment(source);
        } else {
            matchIndex = index;
            if (!isPermanentLearner()
                    || deferredBytes >= node.settings.flow().maxInFlightBytes() / LEARNER_SYNCS_PER_WINDOW) {
                syncEntries(source);
            } else if (syncTimer == null) {
                syncTimer = node.scheduler.schedule(LEARNER_SYNC_INTERVAL_MICROS, () -> syncEntries(source));
            }
        }
    }

    private void syncEntries(Peer source) {
        long index = matchIndex;
        deferredBytes = 0;
        cancelSyncTimer();
        group.getPacing().runAfterSync(() -> replica.handleSync(new AppendSynced(this, source, index)));
    }

    private void cancelSyncTimer() {
        if (syncTimer != null) {
            syncTimer.cancel();
            syncTimer = null;
        }
    }

    private void sendAcknowledgment(Peer source) {
        addReply(source).setIndex(syncedIndex);
    }

    private AppendReply addReply(Peer source) {
        StateMachine stateMachine = group.getStateMachine();
        boolean ready = hasAppliedBacklog()
                && stateMachine.canAcceptEntries()
                && (group.isVoter() || stateMachine.isReadyForPromotion());
        AppendReply reply = group.addAppendReply(source)
                .setCommitIndex(log.getCommitIndex())
                .setReadSequence(readSequence);
        if (isRefusingEntries()) {
            reply.markRefusing();
        }
        if (ready && stateMachine.hasPartialData()) {
            return reply.markLagging().markPartial();
        }
        return ready ? reply : reply.markLagging();
    }
}
