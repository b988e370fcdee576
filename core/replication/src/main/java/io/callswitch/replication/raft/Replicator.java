package io.callswitch.replication.raft;

import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.SnapshotReply;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one member up to date for the leader, with appends or a snapshot. A learner with a relay gets only probes and snapshots
 * from the leader.
 */
public final class Replicator implements AppendSender.Source {
    private final GroupContext group;
    private final Leader leader;
    private final AppendSender appends;
    private final FollowerProgress progress;

    /** The end of the log at creation. Acknowledgments below it may date from an earlier membership of the node. */
    private final long creationIndex;

    private boolean voter;
    private boolean relayed;
    private @Nullable SnapshotSender snapshotSender;

    Replicator(GroupContext group, Leader leader, GroupMember member) {
        this.group = group;
        this.leader = leader;
        this.voter = member.getVoter();
        this.creationIndex = group.getLog().getLastIndex();
        Peer peer = group.getNode().peers.getOrAddPeer(member.getNodeId());
        this.appends = new AppendSender(group, peer, member.getStorageId(), getSendLimit(), this);
        this.progress = appends.getProgress();
    }

    public Peer getPeer() {
        return appends.getPeer();
    }

    long getStorageId() {
        return appends.getStorageId();
    }

    long getMatchIndex() {
        return progress.getMatchIndex();
    }

    /** Returns the commit index in the member's latest acknowledgment, which waits for no sync. */
    public long getConfirmedCommitIndex() {
        return progress.getConfirmedCommitIndex();
    }

    long getConfirmedReadSequence() {
        return progress.getConfirmedReadSequence();
    }

    void setVoter(boolean voter) {
        this.voter = voter;
    }

    /** Sets whether another member sends the entries. */
    public void setRelayed(boolean relayed) {
        if (this.relayed != relayed) {
            this.relayed = relayed;
            requestProbe();
        }
    }

    boolean isRelayed() {
        return relayed;
    }

    /** Assumes that the member has caught up until it first replies, so that a new leader uses relays at once. */
    public boolean canRelay() {
        return isReachable() && !(progress.hasReplied() && progress.isLagging());
    }

    public boolean isReachable() {
        return appends.isReachable();
    }

    boolean hasCaughtUpWith(long index, boolean allowsPartialData) {
        return isReachable()
                && !appends.hasNewSession()
                && (!progress.isLagging() || (allowsPartialData && progress.isPartial()))
                && getMatchIndex() >= Math.max(index, creationIndex);
    }

    boolean hasUnsentMessages() {
        return appends.isProbeRequested()
                || (!relayed && progress.getSentIndex() < getSendLimit())
                || appends.hasNewSession();
    }

    public void requestProbe() {
        appends.requestProbe();
        group.requestFlush();
    }

    void close() {
        appends.close();
        stopSnapshot();
    }

    /** Sends what the member lacks. A voter is also asked to confirm {@code readSequence}. */
    void flush(long readSequence) {
        if (!isReachable()) {
            stopSnapshot();
            return;
        }
        if (appends.hasNewSession()) {
            appends.resetSession();
            stopSnapshot();
        }
        if (voter && readSequence > progress.getReadSequence()) {
            progress.setReadSequence(readSequence);
            appends.requestProbe();
        }
        if (appends.needsSnapshot()) {
            if (snapshotSender == null) {
                snapshotSender = new SnapshotSender(group, this);
            }
        } else if (relayed) {
            appends.flushProbe();
        } else {
            appends.flush();
        }
    }

    void handleReply(AppendReply reply) {
        appends.handleReply(reply);
        if (getMatchIndex() > group.getLog().getLastIndex()) {
            throw new IllegalStateException("%s has acknowledged index %d, after the end of its leader's log: %s"
                    .formatted(getPeer().getNodeId(), getMatchIndex(), group.getLog()));
        }
        if (!reply.isRejected() && snapshotSender != null && snapshotSender.isCoveredBy(reply.getIndex())) {
            stopSnapshot();
            appends.requestProbe();
        }
    }

    void handleSnapshotReply(SnapshotReply reply) {
        if (snapshotSender != null) {
            snapshotSender.handleReply(reply);
        }
    }

    /** Returns whether the member is reachable and has not confirmed everything. */
    boolean onTick() {
        boolean sent = appends.pollSent();
        if (!isReachable()) {
            return false;
        }
        if (snapshotSender == null) {
            return appends.probeIfUnconfirmed(/* replyExpected= */ sent && !relayed);
        }
        if (!snapshotSender.onTick()) {
            stopSnapshot();
            requestProbe();
        }
        return true;
    }

    /** A learner gets only committed entries, so one message brings it an entry and the right to apply it. */
    @Override
    public long getSendLimit() {
        return voter ? leader.getReleasedIndex() : group.getLog().getCommitIndex();
    }

    @Override
    public long getConditionalCommitIndex() {
        return voter ? leader.getConditionalCommitIndex() : 0;
    }

    /** Only a distant voter for which no commit waits is limited. */
    @Override
    public boolean isRateLimited() {

        return voter
                && progress.getSentIndex() < group.getLog().getCommitIndex()
                && group.getNode().peers.getSites().isDistant(getPeer().getNodeId())
                && leader.commitsWithout(getStorageId());
    }

    @Override
    public boolean hasPromptEntry() {
        return leader.hasPromptEntry();
    }

    private void stopSnapshot() {
        if (snapshotSender != null) {
            snapshotSender.stop();
            snapshotSender = null;
        }
    }
}
