package io.callswitch.replication.relay;

import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.raft.AppendSender;
import io.callswitch.replication.raft.Counter;
import io.callswitch.replication.raft.GroupContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Sends a follower's committed entries to the learners that the leader has directed to it. */
final class AppendRelay {
    private static final int LEARNER_TIMEOUT_TICKS = 20;

    /** A read takes 10 ms on a busy gateway, in which a fast feed grows by more than one append. */
    private static final int APPENDS_PER_READ = 4;

    private final GroupContext group;
    private final List<Learner> learners = new ArrayList<>();

    AppendRelay(GroupContext group) {
        this.group = group;
    }

    /** A learner's first reply starts its replication. */
    void handleReply(Peer sender, AppendReply reply) {
        Learner learner = getOrAddLearner(sender, reply.getCommitIndex());
        learner.ticksSinceReply = 0;
        learner.appends.handleReply(reply);
        group.requestFlush();
    }

    boolean hasLearners() {
        return !learners.isEmpty();
    }

    void removeLearner(Peer peer) {
        removeLearners(learner -> learner.appends.getPeer().equals(peer));
    }

    void removeAllLearners() {
        removeLearners(_ -> true);
    }

    void flush() {
        for (int i = 0; i < learners.size(); i++) {
            learners.get(i).flush();
        }
    }

    /** Returns whether a learner has not confirmed everything. */
    boolean onTick() {
        // A learner acknowledges on every tick. Its cancellation can be lost, and a removed one sends none.
        removeLearners(learner -> !learner.appends.isReachable() || learner.ticksSinceReply >= LEARNER_TIMEOUT_TICKS);
        boolean busy = false;
        for (Learner learner : learners) {
            learner.ticksSinceReply++;
            busy |= learner.appends.probeIfUnconfirmed(learner.appends.pollSent());
        }
        return busy;
    }

    private Learner getOrAddLearner(Peer peer, long learnerCommitIndex) {
        for (Learner learner : learners) {
            if (learner.appends.getStorageId() == peer.getStorageId()) {
                return learner;
            }
        }
        learners.add(new Learner(peer, learnerCommitIndex));
        return learners.getLast();
    }

    private void removeLearners(Predicate<Learner> filter) {
        for (int i = learners.size() - 1; i >= 0; i--) {
            if (filter.test(learners.get(i))) {
                learners.remove(i).appends.close();
            }
        }
    }

    private final class Learner implements AppendSender.Source {
        final AppendSender appends;
        int ticksSinceReply;

        /** Committed entries match, so the first append needs no probe before it. */
        Learner(Peer peer, long learnerCommitIndex) {
            long firstIndex = Math.max(group.getLog().getSnapshotIndex(), Math.min(learnerCommitIndex, getSendLimit()));
            this.appends = new AppendSender(group, peer, peer.getStorageId(), firstIndex, this);
        }

        @Override
        public long getSendLimit() {
            return group.getLog().getCommitIndex();
        }

        @Override
        public int getAppendsPerRead() {
            return APPENDS_PER_READ;
        }

        @Override
        public void onAppendAdded(Append append) {
            group.getNode().incrementCounter(Counter.APPENDS_RELAYED);
            append.markRelayed();
        }

        void flush() {
            if (!appends.isReachable()) {
                return;
            }
            if (appends.hasNewSession()) {
                appends.resetSession();
            }
            // An earlier source may have brought the learner further than this relay. Snapshots come from the leader.
            if (appends.getProgress().getSentIndex() <= getSendLimit() && !appends.needsSnapshot()) {
                appends.flush();
            }
        }
    }
}
