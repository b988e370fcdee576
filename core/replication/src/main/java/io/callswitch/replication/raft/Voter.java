package io.callswitch.replication.raft;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.VoteReply;
import io.callswitch.replication.proto.VoteRequest;
import io.callswitch.replication.raft.CompletedSync.VoteSynced;
import java.util.function.Consumer;

/**
 * Casts a replica's votes, in any role. Two of Raft's safety properties rest on this class.
 *
 * <p><b>At most one leader a term.</b> A replica votes for one storage id in a term, and syncs that vote before it tells anyone,
 * so a restart cannot make it vote again. Two majorities of one configuration share a voter, and so do those of two consecutive
 * configurations (see {@link MembershipChanger}). A node that lost its disk has a new storage id, and is no voter until a leader
 * has rebuilt and promoted it.
 *
 * <p><b>A leader holds every committed entry.</b> A committed entry is on a majority, so one of its holders is among the voters
 * that elect any later leader, and it refuses a candidate whose last position is before its own. A replica that dropped its log
 * when it was removed may still be asked by a candidate with an old configuration. It therefore also refuses every log that ends
 * before {@code removalPosition}, which is at or after all that it has acknowledged.
 *
 * <p>A learner votes too, because it may not have received its promotion yet. The candidate counts only its own voters.
 */
final class Voter {
    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Consumer<CompletedSync> syncHandler;

    private int unsyncedVoteCount;

    Voter(GroupContext group, Consumer<CompletedSync> syncHandler) {
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.syncHandler = syncHandler;
    }

    /** Returns whether the term and the log of a candidate are at least as recent as this replica's. */
    boolean isEligible(long term, VoteRequest request) {
        var position = new LogPosition(request.getLastTerm(), request.getLastIndex());
        return term >= log.getTerm()
                && !position.isBefore(log.getLastPosition())
                && !position.isBefore(log.getRemovalPosition());
    }

    boolean hasUnsyncedVote() {
        return unsyncedVoteCount > 0;
    }

    /** Returns whether {@code sender} gets the vote. A refusal is sent at once, and a grant after its sync. */
    boolean answerVoteRequest(Peer sender, long term, VoteRequest request) {
        long votedStorageId = log.getVotedStorageId();
        if (isEligible(term, request) && (votedStorageId == 0 || votedStorageId == sender.getStorageId())) {
            saveVote(new VoteSynced(term, sender, sender.getStorageId()));
            return true;
        }
        sendReply(sender, VoteReply.newBuilder().setRequestTerm(term));
        return false;
    }

    /** A pre-vote changes no stored state, so its answer needs no sync. */
    void answerPreVote(Peer sender, long term, boolean granted) {
        sendReply(
                sender,
                VoteReply.newBuilder().setRequestTerm(term).setPreVote(true).setGranted(granted));
    }

    /** Enters the next term as its candidate. */
    void voteForSelf() {
        saveVote(new VoteSynced(log.getTerm() + 1, null, node.storage.getStorageId()));
    }

    void handleSync(VoteSynced vote) {
        unsyncedVoteCount--;
        Peer candidate = vote.candidate();
        // The node may have returned with another disk meanwhile.
        if (candidate != null && candidate.getStorageId() == vote.candidateStorageId()) {
            sendReply(
                    candidate,
                    VoteReply.newBuilder().setRequestTerm(vote.term()).setGranted(true));
        }
    }

    private void saveVote(VoteSynced vote) {
        log.setTermAndVote(vote.term(), vote.candidateStorageId());
        unsyncedVoteCount++;
        node.storage.runAfterSync(() -> syncHandler.accept(vote));
    }

    private void sendReply(Peer peer, VoteReply.Builder reply) {
        group.sendMessage(peer, GroupMessage.newBuilder().setVoteReply(reply));
    }
}
