package io.callswitch.replication.group;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.AppendReply;
import io.callswitch.replication.proto.GroupMember;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Sends a follower's committed entries to the learners that the leader has directed to it. Committed entries are the same
 * in every log, so a learner may take them from any replica that follows the leader of its term.
 */
final class AppendRelay {
    private static final int SILENT_LEARNER_TICKS = 20;

    private final Replica replica;
    private final List<Replicator> replicators = new ArrayList<>();

    AppendRelay(Replica replica) {
        this.replica = replica;
    }

    /** A learner's first reply starts its replication. */
    void handleReply(Peer learner, AppendReply reply) {
        getOrAddReplicator(learner).handleReply(reply);
        replica.work.requestFlush();
    }

    boolean hasLearners() {
        return !replicators.isEmpty();
    }

    void removeLearner(Peer learner) {
        removeReplicators(replicator -> replicator.getPeer().equals(learner));
    }

    void removeAllLearners() {
        removeReplicators(_ -> true);
    }

    void flush() {
        for (int i = 0; i < replicators.size(); i++) {
            replicators.get(i).flush(/* currentReadRound= */ 0);
        }
    }

    /** Returns whether a learner has not confirmed everything. */
    boolean onTick() {
        // A learner acknowledges on every tick. Its cancellation can be lost, and a removed one sends none.
        removeReplicators(
                replicator -> !replicator.isReachable() || replicator.getSilentTicks() >= SILENT_LEARNER_TICKS);
        boolean busy = false;
        for (Replicator replicator : replicators) {
            busy |= replicator.onTick();
        }
        return busy;
    }

    private Replicator getOrAddReplicator(Peer learner) {
        for (Replicator replicator : replicators) {
            if (replicator.getStorageId() == learner.getStorageId()) {
                return replicator;
            }
        }
        GroupMember member = GroupMember.newBuilder()
                .setNodeId(learner.getNodeId())
                .setStorageId(learner.getStorageId())
                .build();
        replicators.add(new Replicator(replica, /* leader= */ null, member));
        return replicators.getLast();
    }

    private void removeReplicators(Predicate<Replicator> filter) {
        for (int i = replicators.size() - 1; i >= 0; i--) {
            if (filter.test(replicators.get(i))) {
                replicators.remove(i).close();
            }
        }
    }
}
