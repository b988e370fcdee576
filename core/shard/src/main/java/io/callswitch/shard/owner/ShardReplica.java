package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.owner.join.JoinParticipant;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.publication.FollowerPublisher;
import io.callswitch.shard.recovery.PublicationIndexes;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.CallTable;
import io.callswitch.shard.state.Lock;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's state machine, which has a {@link ShardOwner} while it leads. */
public final class ShardReplica implements StateMachine {
    private final SwitchContext node;
    private final ShardLog log;
    private final Listener listener;
    private final DeferredEntries deferredEntries;
    /** Lacks the deferred entries, which {@link #applyDeferredEntries} applies. */
    private ShardState state;

    private @Nullable ShardOwner owner;
    private @Nullable FollowerPublisher followerPublisher;
    private boolean followsDistantOwner;
    private long capturedEventIndex;

    /** A term in which the shard is not recovering, so that deferring an entry reads nothing of the state. */
    private long recoveredTerm;

    public ShardReplica(SwitchContext node, ShardLog log, Listener listener) {
        this.node = node;
        this.log = log;
        this.listener = listener;
        this.deferredEntries = new DeferredEntries(node, this::getState);
        this.state = new ShardState(log.getGroupId(), node.settings().retention());
    }

    /** Returns the state, which then includes every entry that {@link #applyEntry} has received. */
    public ShardState applyDeferredEntries() {
        if (owner != null) {
            owner.applyCommittedEntries();
        }
        deferredEntries.applyEntries();
        return state;
    }

    /** Returns the state without the deferred entries, for metrics, whose scrape must not pause the node. */
    public ShardState getState() {
        return state;
    }

    /** Returns false while the disk is full or stalled, which the other replicas tolerate like a crash. */
    public boolean isFollowingLog() {
        return !node.budget().isDiskExhausted() && log.isCaughtUp();
    }

    /** Runs once a tick. */
    public void checkTimeout(long nowMicros) {
        deferredEntries.checkTimeout(nowMicros);
        followsDistantOwner = isOwnerDistant();
        if (!followsDistantOwner || !isInSiteOfLeader(Groups.FEED)) {
            followerPublisher = null;
        } else if (followerPublisher == null) {
            long lastEventIndex = applyDeferredEntries().getBacklog().getLastEventIndex();
            followerPublisher = new FollowerPublisher(node.feed(), log.getGroupId(), lastEventIndex);
        }
    }

    public void handleProgress(ShardProgress progress) {
        if (owner != null) {
            owner.handleProgress(progress);
        } else if (followerPublisher != null && progress.hasResendAfterIndex()) {
            followerPublisher.resendAfter(progress.getResendAfterIndex());
        }
    }

    /** Returns the applied state of a call or conference, which may be out of date. */
    public @Nullable CallRead readCall(String targetId) {
        CallTable calls = applyDeferredEntries().getCalls();
        CallRecord call = calls.findCall(calls.resolveCallNumber(targetId));
        return call == null
                ? null
                : CallRead.newBuilder()
                        .setCall(call.wrapState().decodeState())
                        .setEpoch(log.getTerm())
                        .build();
    }

    @Override
    public void applyEntry(long index, long term, ByteString payload) {
        boolean recovering = term != recoveredTerm && state.getGenerations().isRecovering(term);
        recoveredTerm = recovering ? 0 : term;
        long publicationIndex = PublicationIndexes.fromLogIndex(term, index);
        if (owner != null) {
            owner.commitEntry(index, publicationIndex, payload);
        } else {
            followEntry(publicationIndex, payload, recovering);
        }
        if (recovering && !applyDeferredEntries().getGenerations().isRecovering(term)) {
            // The log lacks the lost entries, so a recovered feed must not be rebuilt from it as if it were complete.
            log.requestSnapshot();
            log.setReconciledGeneration(state.getGenerations().getGeneration());
        }
    }

    @Override
    public Supplier<ByteString> captureSnapshot() {
        capturedEventIndex = applyDeferredEntries().getBacklog().getLastEventIndex();
        return state.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        deferredEntries.discardEntries();
        followerPublisher = null;
        state = ShardState.restoreSnapshot(log.getGroupId(), node.settings().retention(), content);
        log.setReconciledGeneration(state.getGenerations().getGeneration());
    }

    @Override
    public void onLeadershipAcquired(long term) {
        followerPublisher = null;
        owner = new ShardOwner(node, log, applyDeferredEntries(), term);
        listener.onOwnerChanged(log.getGroupId(), owner);
    }

    @Override
    public void onLeadershipLost() {
        if (owner != null) {
            owner.endEpoch();
            owner = null;
            listener.onOwnerChanged(log.getGroupId(), null);
        }
    }

    @Override
    public void onProposalsResumed() {
        if (owner != null) {
            owner.resumeProposals();
        }
    }

    @Override
    public boolean canCompactThrough(long index) {
        return capturedEventIndex <= applyDeferredEntries().getBacklog().getPublishedIndex();
    }

    @Override
    public void onRemoved() {
        onLeadershipLost();
        deferredEntries.discardEntries();
        listener.onReplicaRemoved(log.getGroupId());
    }

    /** Acts on a commit where that saves a round trip to the owner: it publishes near the feed's leader, and votes near a join's coordinator. */
    private void followEntry(long publicationIndex, ByteString payload, boolean recovering) {
        deferredEntries.addEntry(publicationIndex, payload);
        if (recovering || !followsDistantOwner) {
            followerPublisher = null;
            return;
        }
        // The publisher retains the entry, and the core thread reuses the memory of payload.
        WireEntry entry = WireEntry.wrapPayload(Messages.copyField(payload));
        if (followerPublisher != null) {
            followerPublisher.publishEntry(publicationIndex, entry);
        }
        if (entry.getJoinStep() instanceof Lock lock
                && isInSiteOfLeader(lock.transaction().shard())) {
            node.incrementCounter(OwnerCounters.Name.FOLLOWER_VOTES);
            JoinParticipant.sendFollowerVote(node.joins(), applyDeferredEntries(), lock);
        }
    }

    private boolean isOwnerDistant() {
        String ownerId = node.replication().getLeaderId(log.getGroupId());
        return owner == null
                && ownerId != null
                && node.cluster().getSites().isDistant(ownerId)
                && log.isCaughtUp()
                && node.formats().canWriteFormat4();
    }

    private boolean isInSiteOfLeader(int groupId) {
        return node.cluster()
                .getSites()
                .isInSiteOf(node.nodeId(), node.replication().getLeaderId(groupId));
    }

    /** Keeps the node's index of replicas and owners. */
    public interface Listener {
        void onOwnerChanged(int shard, @Nullable ShardOwner owner);

        void onReplicaRemoved(int shard);
    }
}
