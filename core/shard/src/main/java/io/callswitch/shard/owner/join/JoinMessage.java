package io.callswitch.shard.owner.join;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Problem;
import io.callswitch.shard.proto.BudgetStatus;
import io.callswitch.shard.proto.LegProbe;
import io.callswitch.shard.state.Decision;
import io.callswitch.shard.state.TransactionId;

/** A message to the owner of a shard. Each one may be lost or repeated. */
public sealed interface JoinMessage {
    /** Returns the receiving shard. */
    int shard();

    /** From the participant of a join to its coordinator, which answers with its decision once it has one. */
    sealed interface Vote extends JoinMessage {
        TransactionId transaction();

        int senderShard();

        @Override
        default int shard() {
            return transaction().shard();
        }
    }

    /** Asks the participant to lock the call or conference {@code sourceId} of {@code tenant}. */
    record Prepare(int shard, TransactionId transaction, String sourceId, long startedAtMicros, String tenant)
            implements JoinMessage {}

    /**
     * Returns the other source, which is locked if it is active.
     *
     * @param source an encoded {@code CallState}
     * @param inheritance an encoded {@code StoredInheritance}
     * @param lastEventIndex as in {@code RelatedCall}
     */
    record Prepared(
            TransactionId transaction, int senderShard, ByteString source, ByteString inheritance, long lastEventIndex)
            implements Vote {}

    /** The participant has taken no lock. */
    record PrepareFailure(TransactionId transaction, int senderShard, Problem problem) implements Vote {}

    /** Asks about an old lock. */
    record Inquiry(TransactionId transaction, int senderShard) implements Vote {}

    /** Tells the participant to supersede its call. */
    record Commit(Decision decision) implements JoinMessage {
        @Override
        public int shard() {
            return CallIds.parseShard(decision.sourceId());
        }
    }

    /** The participant has superseded its call. */
    record Committed(TransactionId transaction) implements JoinMessage {
        @Override
        public int shard() {
            return transaction.shard();
        }
    }

    /** Tells the participant to unlock its call. */
    record Abort(int shard, TransactionId transaction) implements JoinMessage {}

    /** The coordinator was recovered, and may have lost its decision. */
    record InDoubt(int shard, TransactionId transaction) implements JoinMessage {}

    /** Asks which of the legs that moved to the receiver it has forgotten. */
    record Probe(int shard, int senderShard, LegProbe legs) implements JoinMessage {}

    /** Answers a {@link Probe}. */
    record ExpiredLegs(int shard, LegProbe legs) implements JoinMessage {}

    /** From a node with a replica of the shard. */
    record Budget(int shard, BudgetStatus status) implements JoinMessage {}
}
