package io.callswitch.replication.raft;

import io.callswitch.replication.proto.GroupMember;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the next step from a group's members toward its desired members. A step changes at most one voter.
 *
 * @param reachableStorageIds gives the storage id under which a node is reachable, or 0
 * @param caughtUp tells whether a member is reachable, is near the end of the log, and has all data outside it
 * @param canVote tells the same, except for that data
 */
record MembershipPlanner(
        Members members,
        String leaderId,
        ToLongFunction<String> reachableStorageIds,
        Predicate<GroupMember> caughtUp,
        Predicate<GroupMember> canVote) {
    sealed interface Step {}

    record Change(Members members) implements Step {}

    /** The leader itself has to leave the voters, which its successor will do. */
    record Transfer(List<String> candidateIds) implements Step {}

    enum Idle implements Step {
        /** Nothing changes until the goal or a node's reachability does. */
        DONE,
        /** A step may become possible when a member catches up. */
        WAITING
    }

    Step planStep() {
        List<GroupMember> updated = updateLearners();
        if (!updated.equals(members.getAll())) {
            return new Change(createMembers(updated));
        }
        boolean waiting = false;
        for (GroupMember member : members.getAll()) {
            if (member.getVoter() != members.isDesiredVoter(member.getNodeId())) {
                Step step = member.getVoter() ? planDemotion(member) : planPromotion(member);
                if (step != null) {
                    return step;
                }
                waiting = true;
            }
        }
        return waiting ? Idle.WAITING : Idle.DONE;
    }

    /** Drops the learners that are undesired or have lost their disk, and adds each missing node as a learner. */
    private List<GroupMember> updateLearners() {
        Set<String> desiredNodeIds =
                new LinkedHashSet<>(members.getConfiguration().getDesiredVotersList());
        desiredNodeIds.addAll(members.getConfiguration().getDesiredLearnersList());
        List<GroupMember> updated = new ArrayList<>(members.getAll());
        updated.removeIf(
                member -> !member.getVoter() && (isReplaced(member) || !desiredNodeIds.contains(member.getNodeId())));
        for (String nodeId : desiredNodeIds) {
            long storageId = reachableStorageIds.applyAsLong(nodeId);
            if (storageId != 0 && members.findMember(nodeId, storageId) == null) {
                updated.add(GroupMember.newBuilder()
                        .setNodeId(nodeId)
                        .setStorageId(storageId)
                        .build());
            }
        }
        return updated;
    }

    private boolean isReplaced(GroupMember member) {
        long storageId = reachableStorageIds.applyAsLong(member.getNodeId());
        return storageId != 0 && storageId != member.getStorageId();
    }

    private @Nullable Step planPromotion(GroupMember learner) {
        if (!canVote.test(learner)) {
            return null;
        }
        for (GroupMember voter : members.getVoters()) {
            // A node never has two votes, so its earlier storage id leaves first.
            if (voter.getNodeId().equals(learner.getNodeId())) {
                return planReplacement(voter, null);
            }
        }
        return planReplacement(learner, learner.toBuilder().setVoter(true).build());
    }

    private @Nullable Step planDemotion(GroupMember voter) {
        List<GroupMember> desiredVoters = members.getVoters().stream()
                .filter(member -> members.isDesiredVoter(member.getNodeId()))
                .toList();
        if (desiredVoters.size() < members.getConfiguration().getDesiredVotersCount()) {
            return null;
        }
        if (voter.getNodeId().equals(leaderId)) {
            return new Transfer(desiredVoters.stream()
                    .filter(caughtUp)
                    .map(GroupMember::getNodeId)
                    .toList());
        }
        boolean staysLearner = members.isDesiredLearner(voter.getNodeId());
        return planReplacement(
                voter, staysLearner ? voter.toBuilder().setVoter(false).build() : null);
    }

    /** Returns the change, unless it would leave the group without a majority of voters that have caught up. */
    private @Nullable Step planReplacement(GroupMember member, @Nullable GroupMember replacement) {
        List<GroupMember> updated = new ArrayList<>(members.getAll());
        if (replacement == null) {
            updated.remove(member);
        } else {
            updated.set(updated.indexOf(member), replacement);
        }
        Members result = createMembers(updated);
        return result.withPair(List.of()).hasMajority(caughtUp) ? new Change(result) : null;
    }

    private Members createMembers(List<GroupMember> updated) {
        return new Members(members.getConfiguration().toBuilder()
                .clearMembers()
                .addAllMembers(updated)
                .build());
    }
}
