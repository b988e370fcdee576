package io.callswitch.replication.group;

import io.callswitch.replication.ReplicationSettings.Timing;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.VoteReply;
import io.callswitch.replication.proto.VoteRequest;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * Campaigns and votes. A timer runs only while the replica knows no leader. Voters campaign in their order of
 * preference instead of after random timeouts, so the first one starts at once and split votes are rare.
 */
final class Election {
    /** The campaign steps that a node which avoids leadership adds: more than the other voters' detection skew. */
    private static final int AVOIDANCE_STEPS = 8;

    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final Replica replica;
    private final NodeContext node;
    private final RaftLog log;
    private final Timing timing;

    /** The storage ids that granted the running pre-vote. Empty if there is none. */
    private final LongSet preVotes = new LongArraySet();

    /** The storage ids that voted for this replica in the current term. A later pre-vote does not discard them. */
    private final LongSet votes = new LongArraySet();

    private Scheduler.@Nullable Timer timer;
    private @Nullable EarlyPreVote earlyPreVote;
    private long earliestCampaignMicros;
    private int attemptCount;
    private int unsyncedVoteCount;
    private boolean blocked;
    private boolean transferred;

    /** A pre-vote that arrived while this replica still followed a leader. */
    private record EarlyPreVote(Peer sender, long term, VoteRequest request, long expiryMicros) {}

    Election(Replica replica) {
        this.replica = replica;
        this.node = replica.node;
        this.log = replica.log;
        this.timing = node.settings.timing();
    }

    /** Schedules the first campaign. The preferred leader gets time to start, so that a cluster starts balanced. */
    void start() {
        var voters = log.getMembers().getVoters();
        earliestCampaignMicros = node.scheduler.getMonotonicMicros();
        if (voters.isEmpty() || !node.isLocal(voters.getFirst())) {
            earliestCampaignMicros += log.getTerm() == 1 ? timing.genesisDelayMicros() : timing.getFailureMicros();
        }
        scheduleCampaign();
    }

    /** Schedules a campaign after those of the reachable voters that are preferred to this one. */
    void scheduleCampaign() {
        attemptCount = 0;
        setTimer(getRankDelayMicros());
    }

    /** Schedules a campaign, and answers again a voter that noticed the loss first. */
    void onLeaderLost() {
        scheduleCampaign();
        EarlyPreVote early = earlyPreVote;
        earlyPreVote = null;
        if (early != null && node.scheduler.getMonotonicMicros() < early.expiryMicros()) {
            handleRequest(early.sender(), early.term(), early.request());
        }
    }

    void cancelCampaign() {
        preVotes.clear();
        votes.clear();
        cancelTimer();
        earliestCampaignMicros = node.scheduler.getMonotonicMicros();
    }

    /** Gives the candidate of a new term time to win. */
    void onTermChanged() {
        cancelCampaign();
        setTimer(timing.getFailureMicros() / 2 + getRankDelayMicros());
    }

    void onPeersChanged() {
        if (blocked && canCampaign() && !hasAnnouncedLeader()) {
            scheduleCampaign();
        }
    }

    void handleTimeoutNow() {
        if (canCampaign()) {
            startVote(true);
        }
    }

    void handleRequest(Peer sender, long term, VoteRequest request) {
        var position = new LogPosition(request.getLastTerm(), request.getLastIndex());
        boolean eligible = term >= log.getTerm()
                && !position.isBefore(log.getLastPosition())
                && !position.isBefore(log.getRemovalPosition());
        if (request.getPreVote()) {
            if (replica.follower.hasLeader()) {
                earlyPreVote = new EarlyPreVote(
                        sender, term, request, node.scheduler.getMonotonicMicros() + timing.getFailureMicros());
            }
            handlePreVote(sender, term, eligible);
        } else {
            handleVote(sender, term, eligible);
        }
    }

    void handleReply(Peer sender, VoteReply reply) {
        LongSet grants = reply.getPreVote() ? preVotes : votes;
        if (reply.getGranted() && reply.getRequestTerm() == log.getTerm() && !grants.isEmpty()) {
            countGrant(sender.getStorageId(), reply.getPreVote());
        }
    }

    private void handlePreVote(Peer sender, long term, boolean eligible) {
        boolean leaderless = !replica.isElected() && !replica.follower.hasLeader();
        boolean granted = leaderless && eligible && unsyncedVoteCount == 0 && !node.isDiskStalled();
        sendReply(sender, term, true, granted);
        if (granted && (preVotes.isEmpty() || isPreferred(sender))) {
            // Of two simultaneous pre-votes, only that of the preferred voter continues.
            preVotes.clear();
            setTimer(getBackoffMicros());
        } else if (leaderless && !eligible && attemptCount == 0 && term >= log.getTerm() && !node.avoidLeadership) {
            // The sender's log is behind, so there is no reason to wait for it.
            setTimer(0);
        }
    }

    private void handleVote(Peer sender, long term, boolean eligible) {
        long votedStorageId = log.getVotedStorageId();
        if (eligible && (votedStorageId == 0 || votedStorageId == sender.getStorageId())) {
            long candidateStorageId = sender.getStorageId();
            saveVote(term, candidateStorageId, () -> {
                if (sender.getStorageId() == candidateStorageId) {
                    sendReply(sender, term, false, true);
                }
            });
            return;
        }
        sendReply(sender, term, false, false);
        if (term == log.getTerm() && votedStorageId == node.storage.getStorageId() && timer != null) {
            node.incrementCounter(Counter.SPLIT_VOTES);
            setTimer(getBackoffMicros());
        }
    }

    private void onTimer() {
        timer = null;
        preVotes.clear();
        attemptCount++;
        setTimer(getBackoffMicros());
        blocked = !canCampaign() || hasAnnouncedLeader();
        if (!blocked && unsyncedVoteCount == 0) {
            requestVotes(true);
        }
    }

    private void startVote(boolean byTransfer) {
        long term = log.getTerm() + 1;
        transferred = byTransfer;
        replica.follower.forgetLeader();
        onTermChanged();
        // The requests wait for the sync: after a crash, the same term must not be reused with a shorter log.
        saveVote(term, node.storage.getStorageId(), () -> {
            if (log.getTerm() == term && timer != null) {
                requestVotes(false);
            }
        });
    }

    /** Saves a vote. No pre-vote is started or granted meanwhile, so that an election completes on slow disks too. */
    private void saveVote(long term, long storageId, Runnable callback) {
        log.setTermAndVote(term, storageId);
        unsyncedVoteCount++;
        node.storage.runAfterSync(() -> {
            unsyncedVoteCount--;
            if (log.getTerm() == term && timer != null) {
                setTimer(getBackoffMicros() + timing.getFailureMicros() / 2);
            }
            callback.run();
        });
    }

    private void requestVotes(boolean preVote) {
        var request = VoteRequest.newBuilder()
                .setPreVote(preVote)
                .setLastIndex(log.getLastIndex())
                .setLastTerm(log.getLastTerm())
                .build();
        for (GroupMember voter : log.getMembers().getVoters()) {
            if (!node.isLocal(voter) && node.isReachable(voter)) {
                replica.sendMessage(
                        node.peers.getOrAddPeer(voter.getNodeId()),
                        GroupMessage.newBuilder().setVoteRequest(request));
            }
        }
        countGrant(node.storage.getStorageId(), preVote);
    }

    private void countGrant(long storageId, boolean preVote) {
        LongSet grants = preVote ? preVotes : votes;
        grants.add(storageId);
        if (!log.getMembers().hasMajority(voter -> grants.contains(voter.getStorageId())) || !canCampaign()) {
            return;
        }
        if (preVote) {
            startVote(false);
        } else {
            cancelCampaign();
            node.incrementCounter(transferred ? Counter.LEADERSHIP_TRANSFERS : Counter.ELECTIONS);
            replica.becomeLeader();
        }
    }

    private void sendReply(Peer peer, long requestTerm, boolean preVote, boolean granted) {
        var reply =
                VoteReply.newBuilder().setPreVote(preVote).setGranted(granted).setRequestTerm(requestTerm);
        replica.sendMessage(peer, GroupMessage.newBuilder().setVoteReply(reply));
    }

    private boolean canCampaign() {
        return replica.isVoter()
                && !log.getLastPosition().isBefore(log.getRemovalPosition())
                && !replica.snapshotReceiver.isInstalling()
                && !node.isDiskStalled()
                && replica.getStateMachine().canAcceptEntries()
                && log.getMembers().hasMajority(node::isReachable);
    }

    private boolean hasAnnouncedLeader() {
        Peer peer = replica.follower.findAnnouncedLeader();
        return peer != null && peer.leadsGroup(replica.getGroupId(), log.getTerm());
    }

    /** Returns whether {@code peer} precedes this node in the order of preference. */
    private boolean isPreferred(Peer peer) {
        var nodeIds = log.getMembers().getVoterNodeIds();
        return nodeIds.indexOf(peer.getNodeId()) < nodeIds.indexOf(node.nodeId);
    }

    private long getRankDelayMicros() {
        int steps = node.avoidLeadership ? AVOIDANCE_STEPS : 0;
        for (GroupMember voter : log.getMembers().getVoters()) {
            if (node.isLocal(voter)) {
                break;
            }
            steps += node.isReachable(voter) ? 1 : 0;
        }
        return steps * timing.campaignStepMicros();
    }

    private long getBackoffMicros() {
        long backoffMicros = timing.campaignStepMicros() << Math.clamp(attemptCount, 1, MAX_BACKOFF_EXPONENT);
        return backoffMicros + node.scheduler.getRandom().nextLong(backoffMicros / 4 + 1) + getRankDelayMicros();
    }

    private void setTimer(long delayMicros) {
        cancelTimer();
        long startDelayMicros = earliestCampaignMicros - node.scheduler.getMonotonicMicros();
        timer = node.scheduler.schedule(Math.max(0, startDelayMicros) + delayMicros, this::onTimer);
    }

    private void cancelTimer() {
        blocked = false;
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }
}
