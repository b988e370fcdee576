package io.callswitch.replication.raft;

import io.callswitch.replication.ReplicationSettings.Timing;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.VoteReply;
import io.callswitch.replication.proto.VoteRequest;
import io.callswitch.replication.raft.CompletedSync.VoteSynced;
import io.callswitch.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * The role of a replica that knows no leader. It is the only role with an election timer, and the only one that campaigns.
 *
 * <p>A campaign starts with a pre-vote, so that a replica that cannot win never raises the term. Voters campaign in their order of
 * preference instead of after random timeouts, so the first one starts at once and split votes are rare. All of that affects only
 * how soon a leader is elected; {@link Voter} has the safety argument.
 */
final class Leaderless implements Role {
    /** The campaign steps that a node which avoids leadership adds: more than the other voters' detection skew. */
    private static final int AVOIDANCE_STEPS = 8;

    private static final int MAX_BACKOFF_EXPONENT = 4;

    private final Replica replica;
    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Timing timing;
    private final Voter voter;
    private final LeaderQueries queries;

    /** The storage ids that granted the running pre-vote. Empty if there is none. */
    private final LongSet preVotes = new LongArraySet();

    /** The storage ids that voted for this replica in the current term. A later pre-vote does not discard them. */
    private final LongSet votes = new LongArraySet();

    private Scheduler.@Nullable Timer timer;
    private long earliestCampaignMicros;
    private int attemptCount;

    /** Whether the last timeout started no campaign, so that a change of the peers should start one. */
    private boolean blocked;

    private boolean byTransfer;

    Leaderless(Replica replica, GroupContext group, Voter voter) {
        this.replica = replica;
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.timing = node.settings.timing();
        this.voter = voter;
        this.queries = new LeaderQueries(group);
        this.earliestCampaignMicros = node.scheduler.getMonotonicMicros();
    }

    /** Gives the preferred leader time to start, so that a cluster starts balanced. */
    void scheduleFirstCampaign() {
        var voters = log.getMembers().getVoters();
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

    /** Discards the grants of the previous term, and gives the candidate of the new one time to win. */
    void onTermChanged() {
        preVotes.clear();
        votes.clear();
        queries.resetInterval();
        group.requestFlush();
        earliestCampaignMicros = node.scheduler.getMonotonicMicros();
        setTimer(timing.getFailureMicros() / 2 + getRankDelayMicros());
    }

    /** Backs off after refusing another candidate of this term, and campaigns soon after refusing one for its shorter log. */
    void onVoteRefused(long term) {
        if (term == log.getTerm() && log.getVotedStorageId() == node.storage.getStorageId()) {
            node.incrementCounter(Counter.SPLIT_VOTES);
            setTimer(getBackoffMicros());
        } else if (term == log.getTerm() && log.getVotedStorageId() == 0) {
            setTimer(timing.campaignStepMicros() + getRoundTripMicros());
        }
    }

    /** Campaigns in the next term. {@code byTransfer} is true if the leader asked for it, and false after a pre-vote. */
    void startVote(boolean byTransfer) {
        this.byTransfer = byTransfer;
        onTermChanged();
        voter.voteForSelf();
    }

    @Override
    public void handleMessage(Peer sender, GroupMessage message) {
        VoteReply reply = message.getVoteReply();
        LongSet grants = reply.getPreVote() ? preVotes : votes;
        if (reply.getGranted() && reply.getRequestTerm() == log.getTerm() && !grants.isEmpty()) {
            countGrant(sender.getStorageId(), reply.getPreVote());
        }
    }

    /** No pre-vote is started or granted while a vote is being synced, so that an election completes on slow disks too. */
    void handlePreVote(Peer sender, long term, VoteRequest request) {
        boolean eligible = voter.isEligible(term, request);
        boolean granted = eligible && !voter.hasUnsyncedVote() && !node.health.isDiskStalled();
        voter.answerPreVote(sender, term, granted);
        if (granted && (preVotes.isEmpty() || isPreferred(sender))) {
            // Of two simultaneous pre-votes, only that of the preferred voter continues.
            preVotes.clear();
            setTimer(getBackoffMicros());
        } else if (!eligible && attemptCount == 0 && term >= log.getTerm() && !node.health.avoidsLeadership()) {
            // The sender's log is behind, so there is no reason to wait for it.
            setTimer(0);
        }
    }

    @Override
    public void handleSync(CompletedSync sync) {
        if (sync instanceof VoteSynced vote && vote.term() == log.getTerm()) {
            setTimer(getBackoffMicros() + timing.getFailureMicros() / 2);
            // Had the requests preceded the sync, a crash could let this replica win the same term again with a shorter
            // log.
            if (vote.candidate() == null) {
                requestVotes(/* preVote= */ false);
            }
        }
    }

    @Override
    public void onPeersChanged() {
        if (blocked && replica.canCampaign() && !hasAnnouncedLeader()) {
            scheduleCampaign();
        }
    }

    @Override
    public boolean onTick() {
        queries.onTick();
        return true;
    }

    @Override
    public void checkInvariants() {
        if (timer == null || (!votes.isEmpty() && log.getVotedStorageId() != node.storage.getStorageId())) {
            throw new IllegalStateException(
                    "A replica with no leader needs a timer, and counts votes only after its own: timer %s, votes %s, %s"
                            .formatted(timer, votes, log));
        }
    }

    @Override
    public void close() {
        cancelTimer();
    }

    private void onTimeout() {
        preVotes.clear();
        attemptCount++;
        setTimer(getBackoffMicros());
        blocked = !replica.canCampaign() || hasAnnouncedLeader();
        if (!blocked && !voter.hasUnsyncedVote()) {
            requestVotes(/* preVote= */ true);
        }
    }

    private void requestVotes(boolean preVote) {
        var request = VoteRequest.newBuilder()
                .setPreVote(preVote)
                .setLastIndex(log.getLastIndex())
                .setLastTerm(log.getLastTerm())
                .build();
        for (GroupMember member : log.getMembers().getVoters()) {
            if (!node.isLocal(member) && node.isReachable(member)) {
                group.sendMessage(
                        node.peers.getOrAddPeer(member.getNodeId()),
                        GroupMessage.newBuilder().setVoteRequest(request));
            }
        }
        countGrant(node.storage.getStorageId(), preVote);
    }

    private void countGrant(long storageId, boolean preVote) {
        LongSet grants = preVote ? preVotes : votes;
        grants.add(storageId);
        if (!log.getMembers().hasMajority(member -> grants.contains(member.getStorageId())) || !replica.canCampaign()) {
            return;
        }
        if (preVote) {
            startVote(/* byTransfer= */ false);
        } else {
            node.incrementCounter(byTransfer ? Counter.LEADERSHIP_TRANSFERS : Counter.ELECTIONS);
            replica.becomeLeader(byTransfer);
        }
    }

    private boolean hasAnnouncedLeader() {
        Peer peer = group.findAnnouncedLeader();
        return peer != null && peer.leadsGroup(group.getGroupId(), log.getTerm());
    }

    /** Returns whether {@code peer} precedes this node in the order of preference. */
    private boolean isPreferred(Peer peer) {
        var nodeIds = log.getMembers().getVoterNodeIds();
        return nodeIds.indexOf(peer.getNodeId()) < nodeIds.indexOf(node.nodeId);
    }

    private long getRankDelayMicros() {
        int rank = 0;
        for (GroupMember member : log.getMembers().getVoters()) {
            if (node.isLocal(member)) {
                break;
            }
            rank += node.isReachable(member) ? 1 : 0;
        }
        long roundTripMicros = getRoundTripMicros();
        long avoidanceMicros = AVOIDANCE_STEPS * timing.campaignStepMicros() + roundTripMicros;
        return rank * (timing.campaignStepMicros() + roundTripMicros)
                + (node.health.avoidsLeadership() ? avoidanceMicros : 0);
    }

    /** Returns the longest round trip to a voter. Each delay includes it, so that one campaign's replies arrive before the next starts. */
    private long getRoundTripMicros() {
        long roundTripMicros = 0;
        for (GroupMember member : log.getMembers().getVoters()) {
            if (!node.isLocal(member) && node.isReachable(member)) {
                roundTripMicros = Math.max(
                        roundTripMicros,
                        node.peers.getOrAddPeer(member.getNodeId()).getRoundTripMicros());
            }
        }
        return Math.min(roundTripMicros, timing.getFailureMicros() / 2);
    }

    private long getBackoffMicros() {
        long backoffMicros = timing.campaignStepMicros() << Math.clamp(attemptCount, 1, MAX_BACKOFF_EXPONENT);
        backoffMicros += getRoundTripMicros();
        return backoffMicros + node.scheduler.getRandom().nextLong(backoffMicros / 4 + 1) + getRankDelayMicros();
    }

    private void setTimer(long delayMicros) {
        cancelTimer();
        blocked = false;
        long startDelayMicros = earliestCampaignMicros - node.scheduler.getMonotonicMicros();
        timer = node.scheduler.schedule(Math.max(0, startDelayMicros) + delayMicros, this::onTimeout);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }
}
