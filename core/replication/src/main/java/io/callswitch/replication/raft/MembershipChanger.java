package io.callswitch.replication.raft;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupConfiguration;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.Removal;
import io.callswitch.replication.raft.MembershipPlanner.Change;
import io.callswitch.replication.raft.MembershipPlanner.Idle;
import io.callswitch.replication.raft.MembershipPlanner.Transfer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Carries out a leader's membership changes, one at a time, and tells former members to drop their replicas.
 *
 * <p><b>Safety.</b> A configuration is in effect as soon as it is appended. A change adds or removes at most one voter, so every
 * majority of the old voters shares a member with every majority of the new ones, and the two cannot elect different leaders or commit
 * different entries. That holds only between consecutive configurations, so a change needs two more conditions:
 *
 * <ul>
 *   <li>The previous change is committed. No candidate with an earlier configuration can then win.
 *   <li>An entry of this leader's term is committed. Otherwise an earlier leader's uncommitted change, which this log lacks, could
 *       still win an election, with voters that differ from the new ones by two.
 * </ul>
 *
 * <p><b>A move never needs more voters than before it.</b> Between the promotion and the removal, the new voter and the one that it
 * replaces are a pair, with one vote that needs both. Otherwise their site would have two of four votes, and its loss would stop the
 * group. Each majority of such votes contains a majority of the voters without either one of the pair, so the argument above holds
 * for a change that adds or removes one of the two. Any other change of voters first dissolves the pair. That is safe too, because
 * every majority of the single voters is also one with the pair.
 */
final class MembershipChanger {
    private final GroupContext group;
    private final Leader leader;
    private final LeadershipTransfer transfer;
    private final NodeContext node;
    private final RaftLog log;
    private final Set<String> formerNodeIds = new LinkedHashSet<>();
    private List<String> desiredVoters;
    private List<String> desiredLearners;
    private boolean checkRequested;
    private boolean done;

    MembershipChanger(GroupContext group, Leader leader, LeadershipTransfer transfer) {
        this.group = group;
        this.leader = leader;
        this.transfer = transfer;
        this.node = group.getNode();
        this.log = group.getLog();
        this.desiredVoters = log.getMembers().getConfiguration().getDesiredVotersList();
        this.desiredLearners = log.getMembers().getConfiguration().getDesiredLearnersList();
    }

    void setGoal(List<String> voterNodeIds, List<String> learnerNodeIds) {
        List<String> voters = voterNodeIds.stream().distinct().toList();
        List<String> learners = learnerNodeIds.stream()
                .distinct()
                .filter(nodeId -> !voters.contains(nodeId))
                .toList();
        if (!voters.equals(desiredVoters) || !learners.equals(desiredLearners)) {
            desiredVoters = voters;
            desiredLearners = learners;
            requestCheck();
        }
    }

    void requestCheck() {
        checkRequested = true;
        done = false;
        group.requestFlush();
    }

    void handleNonMemberMessage(Peer sender, GroupMessage message) {
        if (message.hasRemovalReply()) {
            formerNodeIds.remove(sender.getNodeId());
        } else if (message.hasLeaderQuery()) {
            formerNodeIds.add(sender.getNodeId());
            group.requestTicks();
        }
    }

    void flush() {
        if (!checkRequested || !isConfigurationStable() || transfer.isRunning() || node.storage.isBacklogged()) {
            return;
        }
        checkRequested = false;
        GroupConfiguration current = log.getMembers().getConfiguration();
        var members = new Members(current.toBuilder()
                .clearDesiredVoters()
                .addAllDesiredVoters(desiredVoters)
                .clearDesiredLearners()
                .addAllDesiredLearners(desiredLearners)
                .build());
        if (!members.getConfiguration().equals(current)) {
            proposeMembers(members);
            return;
        }
        switch (new MembershipPlanner(
                        members,
                        node.nodeId,
                        node::getReachableStorageId,
                        leader::isMemberCaughtUp,
                        leader::canMemberVote)
                .planStep()) {
            case Change change -> proposeChange(members, change.members());
            case Transfer step -> step.candidateIds().forEach(transfer::start);
            case Idle idle -> done = idle == Idle.DONE;
        }
    }

    /** Returns whether a change or a removal is outstanding. */
    boolean onTick() {
        if (!done) {
            requestCheck();
        }
        boolean removing = !formerNodeIds.isEmpty() && (!isConfigurationStable() || sendRemovals());
        return !done || removing;
    }

    private boolean isConfigurationStable() {
        return leader.isEstablished() && log.getMembersIndex() <= log.getCommitIndex();
    }

    /** Proposes {@code planned} with the pair that it needs, or only dissolves the pair of {@code current} if that must precede it. */
    private void proposeChange(Members current, Members planned) {
        List<GroupMember> changed = current.listChangedVoters(planned);
        if (changed.isEmpty()) {
            proposeMembers(planned);
        } else if (!current.hasPair()) {
            proposeMembers(planned.withPair(selectPair(planned, changed.getFirst())));
        } else if (current.isPaired(changed.getFirst())) {
            proposeMembers(planned.withPair(List.of()));
        } else if (current.withPair(List.of()).hasMajority(leader::isMemberCaughtUp)) {
            proposeMembers(current.withPair(List.of()));
        }
    }

    /** Returns the storage ids of {@code changed} and of a voter that it replaces, or none if it is no such replacement. */
    private List<Long> selectPair(Members planned, GroupMember changed) {
        List<GroupMember> voters = planned.getVoters();
        GroupMember leastPreferred = voters.getLast();
        return voters.contains(changed)
                        && voters.size() % 2 == 0
                        && !planned.isDesiredVoter(leastPreferred.getNodeId())
                        && node.formats.canWriteFormat4()
                ? List.of(changed.getStorageId(), leastPreferred.getStorageId())
                : List.of();
    }

    private void proposeMembers(Members members) {
        if (members.listChangedVoters(log.getMembers()).size() > 1) {
            throw new IllegalStateException("A change from voters %s to %s affects more than one: %s"
                    .formatted(log.getMembers().getVoters(), members.getVoters(), log));
        }
        for (GroupMember member : log.getMembers().getAll()) {
            if (members.findMember(member.getNodeId(), member.getStorageId()) == null) {
                formerNodeIds.add(member.getNodeId());
            }
        }
        node.incrementCounter(Counter.MEMBERSHIP_CHANGES);
        leader.proposeMembers(members);
    }

    /** Returns whether a former member is reachable. */
    private boolean sendRemovals() {
        formerNodeIds.removeIf(
                nodeId -> log.getMembers().findMember(nodeId, node.getReachableStorageId(nodeId)) != null);
        boolean sent = false;
        var removal = Removal.newBuilder().setCommitIndex(log.getCommitIndex()).build();
        for (String nodeId : formerNodeIds) {
            Peer peer = node.peers.getOrAddPeer(nodeId);
            if (peer.isReachable()) {
                group.sendMessage(peer, GroupMessage.newBuilder().setRemoval(removal));
                sent = true;
            }
        }
        return sent;
    }
}
