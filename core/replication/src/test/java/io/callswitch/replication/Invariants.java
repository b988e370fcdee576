package io.callswitch.replication;

import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.MessageInterceptor;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The safety properties of replication, checked against what all state machines and all messages show. */
final class Invariants implements MessageInterceptor {
    private final Map<Record, Object> observations = new HashMap<>();
    private final Map<Integer, Long> highestAppliedIndexes = new HashMap<>();

    /** At most one node leads a term. */
    private record SingleLeader(int groupId, long term) {}

    /** A storage id votes for at most one candidate per term. */
    private record SingleVote(int groupId, long term, long storageId) {}

    /** Every replica has applied the same payloads through an index. */
    private record StateMachineSafety(int groupId, long index) {}

    long getHighestAppliedIndex(int groupId) {
        return highestAppliedIndexes.getOrDefault(groupId, 0L);
    }

    void recordState(int groupId, long index, long hash) {
        checkUnique(new StateMachineSafety(groupId, index), hash);
        highestAppliedIndexes.merge(groupId, index, Math::max);
    }

    void recordLeader(int groupId, long term, String nodeId) {
        checkUnique(new SingleLeader(groupId, term), nodeId);
    }

    @Override
    public boolean shouldDeliver(Envelope envelope) {
        var batch = (PeerBatch) envelope.message();
        for (SentMessage sent : SentMessage.readMessages(envelope)) {
            GroupMessage message = sent.parseBody();
            var reply = message.getVoteReply();
            if (reply.getGranted() && !reply.getPreVote()) {
                checkUnique(
                        new SingleVote(message.getGroupId(), reply.getRequestTerm(), batch.getStorageId()),
                        batch.getTargetStorageId());
            } else if (message.hasVoteRequest() && !message.getVoteRequest().getPreVote()) {
                checkUnique(
                        new SingleVote(message.getGroupId(), message.getTerm(), batch.getStorageId()),
                        batch.getStorageId());
            }
        }
        return true;
    }

    static void check(boolean condition, String name, Object... values) {
        if (!condition) {
            throw new AssertionError(name + ": " + Arrays.toString(values));
        }
    }

    private void checkUnique(Record invariant, Object value) {
        Object firstValue = observations.putIfAbsent(invariant, value);
        check(firstValue == null || firstValue.equals(value), "Two values", invariant, firstValue, value);
    }
}
