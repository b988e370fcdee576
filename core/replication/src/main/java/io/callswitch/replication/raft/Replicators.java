package io.callswitch.replication.raft;

import io.callswitch.replication.proto.GroupMember;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A leader's replicators, one for each other member of the latest configuration, and the majorities among them. */
final class Replicators {
    /** The voters come first. */
    private Replicator[] all = new Replicator[0];

    private int voterCount;
    private long[] quorumValues = new long[0];

    /** The indexes in {@code quorumValues} of the two voters that share a vote, if there are such. */
    private final IntList pairedIndexes = new IntArrayList();

    List<Replicator> getAll() {
        return Arrays.asList(all);
    }

    List<Replicator> getVoters() {
        return getAll().subList(0, voterCount);
    }

    /** Adds the replicators of new members, and closes those of former ones. */
    void setMembers(Members members, String localNodeId, Function<GroupMember, Replicator> factory) {
        List<Replicator> updated = new ArrayList<>();
        voterCount = 0;
        pairedIndexes.clear();
        for (GroupMember member : members.getAll()) {
            if (members.isPaired(member)) {
                pairedIndexes.add(member.getNodeId().equals(localNodeId) ? 0 : voterCount + 1);
            }
            // An earlier storage id of this node is at most a learner, and can receive nothing.
            if (member.getNodeId().equals(localNodeId)) {
                continue;
            }
            Replicator replicator = findReplicator(member.getStorageId());
            if (replicator == null) {
                replicator = factory.apply(member);
            }
            replicator.setVoter(member.getVoter());
            updated.add(member.getVoter() ? voterCount++ : updated.size(), replicator);
        }
        Arrays.stream(all).filter(replicator -> !updated.contains(replicator)).forEach(Replicator::close);
        all = updated.toArray(Replicator[]::new);
        quorumValues = new long[voterCount + 1];
    }

    @Nullable
    Replicator findReplicator(long storageId) {
        for (Replicator replicator : all) {
            if (replicator.getStorageId() == storageId) {
                return replicator;
            }
        }
        return null;
    }

    /** Returns the highest value that a majority of the voters has reached. The leader is always one of the voters. */
    long getQuorumValue(long localValue, ToLongFunction<Replicator> followerValue) {
        quorumValues[0] = localValue;
        for (int i = 0; i < voterCount; i++) {
            quorumValues[i + 1] = followerValue.applyAsLong(all[i]);
        }
        if (!pairedIndexes.isEmpty()) {
            int first = pairedIndexes.getInt(0);
            int second = pairedIndexes.getInt(1);
            quorumValues[first] = Math.min(quorumValues[first], quorumValues[second]);
            quorumValues[second] = Long.MIN_VALUE;
        }
        // Arrays.sort would call a native SIMD sort for these three values.
        LongArrays.quickSort(quorumValues);
        return quorumValues[voterCount / 2 + pairedIndexes.size() / 2];
    }

    /** Returns the last index that every reachable member holds, or {@link Long#MAX_VALUE} if there is none. */
    long getReplicatedIndex() {
        long index = Long.MAX_VALUE;
        for (Replicator replicator : all) {
            if (replicator.isReachable()) {
                index = Math.min(index, replicator.getMatchIndex());
            }
        }
        return index;
    }

    boolean hasPromptVoter() {
        for (int i = 0; i < voterCount; i++) {
            if (all[i].getPeer().needsPromptCommits()) {
                return true;
            }
        }
        return false;
    }

    void flush(long readSequence) {
        for (Replicator replicator : all) {
            replicator.flush(readSequence);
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
