package io.callswitch.replication.raft;

import io.callswitch.replication.peer.Peer;
import org.jspecify.annotations.Nullable;

/** The input that tells a replica that its earlier writes are durable. Nothing that depends on a write is sent before it. */
sealed interface CompletedSync {
    /** The vote for {@code candidateStorageId} in {@code term}. {@code candidate} is null for the replica's own vote. */
    record VoteSynced(long term, @Nullable Peer candidate, long candidateStorageId) implements CompletedSync {}

    /** The entries through {@code index} that {@code leader} has appended. */
    record ProposalsSynced(Leader leader, long index) implements CompletedSync {}

    /** The entries through {@code index} that {@code follower} has received from {@code source}. */
    record AppendSynced(Follower follower, Peer source, long index) implements CompletedSync {}
}
