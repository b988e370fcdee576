package io.callswitch.shard.owner;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.Generations;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.StateMachine;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.state.CallRecord;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.WireEntry;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One shard's state machine, which has a {@link ShardOwner} while it leads. */
public final class ShardReplica implements StateMachine {
    private final NodeContext node;
    private final ReplicatedLog log;
    private final Listener listener;
    private ShardState state;
    private @Nullable ShardOwner owner;
    private long capturedEventIndex;

    public ShardReplica(NodeContext node, ReplicatedLog log, Listener listener) {
        this.node = node;
        this.log = log;
        this.listener = listener;
        this.state = new ShardState(log.getGroupId(), node.settings().retention());
    }

    public ShardState getState() {
        return state;
    }

    /** Returns the applied state of a call or conference, which may be out of date. */
    public @Nullable CallRead readCall(String targetId) {
        CallRecord call = state.getCalls().findCall(state.getCalls().resolveCallNumber(targetId));
        return call == null
                ? null
                : CallRead.newBuilder()
                        .setCall(call.wrapState().decodeState())
                        .setEpoch(log.getTerm())
                        .build();
    }

    @Override
    public void applyEntry(long index, long term, ByteString payload) {
        int generation = state.getGeneration();
        if (owner != null) {
            owner.applyEntry(index);
        } else {
            state.applyEntry(Generations.toPublicationIndex(term, index), WireEntry.wrapPayload(payload));
        }
        if (state.getGeneration() != generation) {
            // The log lacks the lost entries, so a recovered feed must not be rebuilt from it as if it were complete.
            log.requestSnapshot();
        }
    }

    @Override
    public Supplier<ByteString> captureSnapshot() {
        capturedEventIndex = state.getBacklog().getLastEventIndex();
        return state.captureSnapshot();
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        state = ShardState.restoreSnapshot(log.getGroupId(), node.settings().retention(), content);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        owner = new ShardOwner(node, log, state, term);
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
        return capturedEventIndex <= state.getBacklog().getPublishedIndex();
    }

    @Override
    public void onRemoved() {
        onLeadershipLost();
        listener.onReplicaRemoved(log.getGroupId());
    }

    /** Keeps the node's index of replicas and owners. */
    public interface Listener {
        void onOwnerChanged(int shard, @Nullable ShardOwner owner);

        void onReplicaRemoved(int shard);
    }
}
