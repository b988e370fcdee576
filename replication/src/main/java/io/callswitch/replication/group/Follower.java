package io.callswitch.replication.group;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.Append;
import io.callswitch.replication.proto.AppendReply;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.LeaderQuery;
import io.callswitch.replication.proto.RelayPlan;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import org.jspecify.annotations.Nullable;

/** The receiving side of log replication, for voters and learners alike. */
final class Follower {
    private static final int QUERY_INTERVAL_TICKS = 3;

    /** Entries that nobody waits for are applied together, to share cache misses: at the next tick, or at this count. */
    private static final int APPLY_BATCH_ENTRIES = 64;

    final AppendRelay relay;
    private final Replica replica;
    private final NodeContext node;
    private final RaftLog log;
    private @Nullable Session session;
    private int ticksUntilQuery;

    /** The last plan of the current or the last leader. */
    private RelayPlan relayPlan = RelayPlan.getDefaultInstance();

    /** What this replica has received from the leader that it follows. */
    private static final class Session {
        final Peer leader;

        @Nullable
        Peer relay;

        boolean relaySilent;
        /** The last index known to match the leader's log. */
        long matchIndex;
        /** The last index that matches the leader's log and is synced. */
        long syncedIndex;
        /** The index to apply before the replica counts as caught up. */
        long catchUpIndex = Long.MAX_VALUE;

        long readRound;

        Session(Peer leader) {
            this.leader = leader;
        }
    }

    Follower(Replica replica) {
        this.replica = replica;
        this.node = replica.node;
        this.log = replica.log;
        this.relay = new AppendRelay(replica);
    }

    boolean hasLeader() {
        return session != null;
    }

    boolean isCaughtUp() {
        return session != null && replica.applier.getAppliedIndex() >= session.catchUpIndex;
    }

    boolean hadRelaysWithLastLeader() {
        return relayPlan.hasReplicatedIndex();
    }

    /** Returns the last index that no learner will ask this replica for, or {@link Long#MAX_VALUE}. */
    long getReplicatedIndex() {
        return relayPlan.hasReplicatedIndex() ? relayPlan.getReplicatedIndex() : Long.MAX_VALUE;
    }

    void forgetLeader() {
        session = null;
        relay.removeAllLearners();
        ticksUntilQuery = 0;
        replica.snapshotReceiver.discardChunks();
        replica.work.requestFlush();
    }

    /** Starts an election if the leader's node is unreachable or no longer announces its leadership of this term. */
    void checkLeader() {
        if (session != null
                && (!session.leader.leadsGroup(replica.getGroupId(), log.getTerm())
                        || session.leader.leadsGroup(replica.getGroupId(), log.getTerm() + 1))) {
            forgetLeader();
            replica.election.onLeaderLost();
        }
    }

    @Nullable
    Peer findAnnouncedLeader() {
        String leaderId = node.directory.getLeaderId(replica.getGroupId());
        return leaderId == null ? null : node.peers.findPeer(leaderId);
    }

    /** Returns whether the replica needs another tick. */
    boolean onTick() {
        checkLeader();
        if (replica.isCaughtUp()
                && log.getCommitIndex() > log.getRemovalPosition().index()) {
            return false;
        }
        // The leader of an idle group sends nothing by itself, and none sends to a replica that was removed.
        Peer leader = findAnnouncedLeader();
        if (leader != null && --ticksUntilQuery <= 0) {
            ticksUntilQuery = QUERY_INTERVAL_TICKS;
            replica.sendMessage(leader, GroupMessage.newBuilder().setLeaderQuery(LeaderQuery.getDefaultInstance()));
        }
        return true;
    }

    void handleAppend(Peer sender, Append append) {
        if (append.getRelayed()) {
            handleRelayedAppend(sender, append);
        } else {
            handleLeaderAppend(sender, append);
        }
    }

    void handleLearnerReply(Peer learner, AppendReply reply) {
        if (session != null) {
            relay.handleReply(learner, reply);
        }
    }

    private void handleLeaderAppend(Peer sender, Append append) {
        Session current = followLeader(sender);
        current.readRound = Math.max(current.readRound, append.getReadRound());
        if (current.catchUpIndex == Long.MAX_VALUE) {
            current.catchUpIndex = append.getCommitIndex();
        }
        takeEntries(current, sender, append);
    }

    private void handleRelayedAppend(Peer sender, Append append) {
        if (session != null && sender.equals(session.relay)) {
            session.relaySilent = false;
            takeEntries(session, sender, append);
        } else {
            cancelRelay(sender);
        }
    }

    void handleRelayPlan(Peer sender, RelayPlan plan) {
        Session current = followLeader(sender);
        relayPlan = plan;
        Peer previousRelay = current.relay;
        current.relay = node.peers.findPeer(plan.getRelayId());
        if (previousRelay != null && !previousRelay.equals(current.relay)) {
            cancelRelay(previousRelay);
        } else if (previousRelay != null && current.relaySilent) {
            replica.sendMessage(sender, GroupMessage.newBuilder().setRelaySilent(true));
        }
        current.relaySilent = true;
        if (current.relay != null) {
            // This starts the relay, also after its restart or a lost message.
            sendAcknowledgment(current, current.relay);
        }
    }

    private void cancelRelay(Peer peer) {
        replica.sendMessage(peer, GroupMessage.newBuilder().setRelayCancel(true));
    }

    private void takeEntries(Session current, Peer sender, Append append) {
        if (replica.snapshotReceiver.isInstalling()) {
            return;
        }
        if (append.getEntriesCount() > 0
                && (node.storage.isBacklogged() || !replica.getStateMachine().canAcceptEntries())) {
            node.incrementCounter(Counter.APPENDS_DROPPED);
            return;
        }
        if (!log.containsEntry(append.getPreviousIndex(), append.getPreviousTerm())) {
            rejectAppend(current, sender, append);
            return;
        }
        long lastIndex = appendEntries(append);
        log.commitThrough(Math.min(append.getCommitIndex(), lastIndex));
        if (log.getCommitIndex() - replica.getAppliedIndex() >= getApplyThreshold(lastIndex)) {
            replica.work.requestFlush();
        }
        replica.work.requestTicks();
        if (!append.getCommitOnly()) {
            acknowledgeIndex(current, sender, lastIndex);
        }
    }

    /** Follows {@code sender}, which is sending the snapshot at {@code index}. */
    void expectSnapshot(Peer sender, long index) {
        Session current = followLeader(sender);
        if (index > log.getCommitIndex()) {
            // The first append after the snapshot sets the index.
            current.catchUpIndex = Long.MAX_VALUE;
            replica.work.requestTicks();
        }
    }

    /** Tells the leader, if there is one, that the log matches through {@code index}, once that is synced. */
    void acknowledgeIndex(long index) {
        if (session != null) {
            acknowledgeIndex(session, session.leader, index);
        }
    }

    private void acknowledgeIndex(Session current, Peer target, long index) {
        if (index <= current.matchIndex) {
            sendAcknowledgment(current, target);
            return;
        }
        current.matchIndex = index;
        node.storage.runAfterSync(() -> {
            current.syncedIndex = index;
            if (current.equals(session) && !replica.isRemoved()) {
                sendAcknowledgment(current, target);
            }
        });
    }

    /** Defers only while {@code lastIndex} is uncommitted, because another append then follows. */
    private int getApplyThreshold(long lastIndex) {
        boolean deferrable = log.getCommitIndex() < lastIndex
                && !replica.needsImmediateCommits()
                && !relay.hasLearners()
                && isCaughtUp();
        return deferrable ? APPLY_BATCH_ENTRIES : 1;
    }

    private Session followLeader(Peer sender) {
        Session current = session;
        if (replica.isElected() || (current != null && !current.leader.equals(sender))) {
            String leaderId = current == null ? node.nodeId : current.leader.getNodeId();
            throw new IllegalStateException("Both %s and %s lead group %d in term %d"
                    .formatted(leaderId, sender.getNodeId(), replica.getGroupId(), log.getTerm()));
        }
        if (current == null) {
            current = new Session(sender);
            relayPlan = RelayPlan.getDefaultInstance();
            session = current;
            replica.election.cancelCampaign();
            replica.work.requestTicks();
        }
        return current;
    }

    /** Returns the index of the message's last entry. */
    private long appendEntries(Append append) {
        long index = append.getPreviousIndex();
        for (int i = 0; i < append.getEntriesCount(); i++) {
            LogEntry entry = append.getEntries(i);
            index++;
            if (log.containsEntry(index, entry.getTerm())) {
                continue;
            }
            if (index <= log.getLastIndex()) {
                node.incrementCounter(Counter.LOG_TRUNCATIONS);
                log.truncateAfter(index - 1);
            }
            log.appendEntry(entry.hasConfiguration() ? copyConfiguration(entry) : entry);
        }
        return index;
    }

    /** A configuration stays in memory, and must not keep the received frame alive. */
    private static LogEntry copyConfiguration(LogEntry entry) {
        return entry.toBuilder()
                .setConfiguration(Messages.copyField(entry.getConfiguration()))
                .build();
    }

    private void rejectAppend(Session current, Peer target, Append append) {
        long retryIndex = append.getPreviousIndex() > log.getLastIndex() ? log.getLastIndex() : log.getCommitIndex();
        sendReply(current, target, retryIndex, /* rejected= */ true, append.getGeneration());
    }

    private void sendAcknowledgment(Session current, Peer target) {
        sendReply(current, target, current.syncedIndex, /* rejected= */ false, /* generation= */ 0);
    }

    private void sendReply(Session current, Peer target, long index, boolean rejected, int generation) {
        boolean ready = isCaughtUp()
                && replica.getStateMachine().canAcceptEntries()
                && (replica.isVoter() || replica.getStateMachine().isReadyForPromotion());
        var reply = AppendReply.newBuilder()
                .setIndex(index)
                .setCommitIndex(log.getCommitIndex())
                .setGeneration(generation)
                .setReadRound(current.readRound)
                .setRejected(rejected)
                .setLagging(!ready);
        replica.sendMessage(target, GroupMessage.newBuilder().setAppendReply(reply));
    }
}
