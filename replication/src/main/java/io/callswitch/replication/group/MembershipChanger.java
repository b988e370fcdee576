package io.callswitch.replication.group;

import io.callswitch.replication.group.MembershipPlanner.Change;
import io.callswitch.replication.group.MembershipPlanner.Idle;
import io.callswitch.replication.group.MembershipPlanner.Transfer;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupConfiguration;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.Removal;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Carries out a leader's membership changes, one at a time, and tells former members to drop their replicas. */
final class MembershipChanger {
    private final Replica replica;
    private final Leader leader;
    private final NodeContext node;
    private final RaftLog log;
    private final Set<String> formerNodeIds = new LinkedHashSet<>();
    private List<String> desiredVoters;
    private List<String> desiredLearners;
    private boolean checkRequested;
    private boolean done;

    MembershipChanger(Replica replica, Leader leader) {
        this.replica = replica;
        this.leader = leader;
        this.node = replica.node;
        this.log = replica.log;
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
        replica.work.requestFlush();
    }

    void handleNonMemberMessage(Peer sender, GroupMessage message) {
        if (message.hasRemovalReply()) {
            formerNodeIds.remove(sender.getNodeId());
        } else if (message.hasLeaderQuery()) {
            formerNodeIds.add(sender.getNodeId());
        }
    }

    void flush() {
        if (!checkRequested || !isConfigurationStable() || leader.transfer.isRunning() || node.storage.isBacklogged()) {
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
        switch (new MembershipPlanner(members, node.nodeId, node::getReachableStorageId, leader::isCaughtUp)
                .planStep()) {
            case Change change -> proposeMembers(change.members());
            case Transfer transfer -> transfer.candidateIds().forEach(leader.transfer::start);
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

    /** A change is safe only after the previous one, and an entry of the leader's own term, are committed. */
    private boolean isConfigurationStable() {
        return leader.isEstablished() && log.getMembersIndex() <= log.getCommitIndex();
    }

    private void proposeMembers(Members members) {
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
                replica.sendMessage(peer, GroupMessage.newBuilder().setRemoval(removal));
                sent = true;
            }
        }
        return sent;
    }
}
