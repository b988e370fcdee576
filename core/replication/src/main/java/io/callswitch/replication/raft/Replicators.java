package io.callswitch.replication.raft;

import io.callswitch.replication.proto.GroupMember;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators, one for each other member of the latest configuration, and the majorities among them. */
final class Replicators {
    private List<Replicator> all = List.of();
    private List<Replicator> voters = List.of();
    private long[] quorumValues = new long[0];

    List<Replicator> getAll() {
        return all;
    }

    List<Replicator> getVoters() {
        return voters;
    }

    /** Adds the replicators of new members, and closes those of former ones. */
    void setMembers(Members members, String localNodeId, Function<GroupMember, Replicator> factory) {
        List<Replicator> updated = new ArrayList<>();
        voters = new ArrayList<>();
        for (GroupMember member : members.getAll()) {
            // An earlier storage id of this node is at most a learner, and can receive nothing.
            if (member.getNodeId().equals(localNodeId)) {
                continue;
            }
            Replicator replicator = findReplicator(member.getStorageId());
            if (replicator == null) {
                replicator = factory.apply(member);
            }
            replicator.setVoter(member.getVoter());
            updated.add(replicator);
            if (member.getVoter()) {
                voters.add(replicator);
            }
        }
        all.stream().filter(replicator -> !updated.contains(replicator)).forEach(Replicator::close);
        all = updated;
        quorumValues = new long[voters.size() + 1];
    }

    @Nullable
    Replicator findReplicator(long storageId) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).getStorageId() == storageId) {
                return all.get(i);
            }
        }
        return null;
    }

    /** Returns the highest value that a majority of the voters has reached. The leader is always one of the voters. */
    long getQuorumValue(long localValue, ToLongFunction<Replicator> followerValue) {
        quorumValues[0] = localValue;
        for (int i = 0; i < voters.size(); i++) {
            quorumValues[i + 1] = followerValue.applyAsLong(voters.get(i));
        }
        // Arrays.sort would call a native SIMD sort for these three values.
        LongArrays.quickSort(quorumValues);
        return quorumValues[voters.size() / 2];
    }

    /** Returns the last index that every reachable member holds, or {@link Long#MAX_VALUE} if there is none. */
    long getReplicatedIndex() {
        long index = Long.MAX_VALUE;
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).isReachable()) {
                index = Math.min(index, all.get(i).getMatchIndex());
            }
        }
        return index;
    }

    void flush(long readSequence) {
        for (int i = 0; i < all.size(); i++) {
            all.get(i).flush(readSequence);
        }
    }

    /** Returns whether a reachable member has not confirmed everything. */
    boolean onTick() {
        boolean busy = false;
        for (Replicator replicator : all) {
            busy |= replicator.onTick();
        }
        return busy;
    }
}
