package io.callswitch.replication.raft;

import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Lets the learners of one group take committed entries from other members than the leader.
 *
 * <p>Any route is safe: a committed entry is the same in every log, a learner checks each append against its own log, and
 * no majority counts a learner.
 */
public interface Relaying {
    /** Called when the replica becomes the leader. {@code replicatedIndex} is the last index that all reachable members hold. */
    Router createRouter(LongSupplier replicatedIndex);

    /** Called when the replica starts to follow a leader. {@code acknowledger} sends its synced index to a peer. */
    void onLeaderFound(Consumer<Peer> acknowledger);

    void onLeaderLost();

    /** Returns whether {@code sender} is this replica's relay. If it is not, tells it to stop. */
    boolean admitAppend(Peer sender);

    /** Handles a follower's message of the current term that is not part of Raft. */
    void handleMessage(Peer sender, GroupMessage message);

    /** Handles a learner's reply to this follower. */
    void handleAppendReply(Peer sender, AppendReply reply);

    /** Returns whether any learner takes its entries from this follower. */
    boolean hasLearners();

    /** Returns the last index that no learner will ask this follower for, or {@link Long#MAX_VALUE}. */
    long getReplicatedIndex();

    void flush();

    /** Returns whether it needs another tick. */
    boolean onTick();

    /** Chooses each learner's source during one term of leadership, through {@link Replicator#setRelayed}. */
    interface Router {
        void setMembers(List<Replicator> members, List<Replicator> voters);

        void addProposedBytes(int byteCount);

        void onRelayStalled(Replicator learner);

        /** Returns whether it needs another tick. */
        boolean onTick();

        void close();
    }
}
