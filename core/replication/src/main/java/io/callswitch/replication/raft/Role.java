package io.callswitch.replication.raft;

import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.VoteRequest;

/**
 * What a replica does in its current term. Each role owns its state, which {@link Replica} discards at a transition.
 *
 * <pre>
 * Leaderless -- wins a majority of the votes ----------------------------------&gt; Leader
 * Leaderless -- receives a message from the leader of its term ----------------&gt; Follower
 * Follower   -- loses its leader, is told to campaign, or sees a higher term --&gt; Leaderless
 * Leader     -- loses its majority, cannot sync, or sees a higher term --------&gt; Leaderless
 * any        -- is removed from the group, or superseded by a recovery --------&gt; Closed
 * </pre>
 */
sealed interface Role permits Leaderless, Follower, Leader, Role.Closed {
    /** Handles a message of the current term, other than a vote request. */
    default void handleMessage(Peer sender, GroupMessage message) {}

    /** Handles a reply of the current term. */
    default void handleAppendReply(Peer sender, AppendReply reply) {}

    /** Called after the replica has refused a pre-vote because it leads or has a leader. */
    default void onPreVoteRefused(Peer sender, long term, VoteRequest request) {}

    /** Handles a completed sync, which an earlier role may have requested. */
    default void handleSync(CompletedSync sync) {}

    /** Called when a peer's reachability or its announced leaderships have changed. */
    default void onPeersChanged() {}

    /** Sends the messages that the inputs of this cycle have caused. */
    default void flush() {}

    /** Returns whether the role needs another tick. */
    default boolean onTick() {
        return false;
    }

    /** Returns whether the replica has applied what its leader had committed, and waits for no promotion. */
    default boolean isCaughtUp() {
        return false;
    }

    /** Throws an {@link IllegalStateException} if the role's state contradicts the log. */
    default void checkInvariants() {}

    /** Releases the role's timers and transfers. The next role is already in place. */
    default void close() {}

    /** The final role, which ignores every input. */
    record Closed() implements Role {}
}
