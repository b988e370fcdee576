package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupConfiguration;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One configuration of a group. A member is a node id with a storage id, so a node appears twice while it is rebuilt. */
public final class Members {
    private final GroupConfiguration configuration;
    private final List<GroupMember> voters;

    public Members(GroupConfiguration configuration) {
        this.configuration = configuration;
        List<String> preference = configuration.getDesiredVotersList();
        // As an unsigned number, the index -1 of an undesired voter sorts last.
        this.voters = configuration.getMembersList().stream()
                .filter(GroupMember::getVoter)
                .sorted(Comparator.comparingLong(
                        voter -> Integer.toUnsignedLong(preference.indexOf(voter.getNodeId()))))
                .toList();
    }

    static Members parseFrom(ByteString encoded) {
        return new Members(Messages.parseKnownMessage(GroupConfiguration.parser(), encoded));
    }

    public GroupConfiguration getConfiguration() {
        return configuration;
    }

    public LogEntry toEntry(long term) {
        return LogEntry.newBuilder()
                .setTerm(term)
                .setConfiguration(configuration.toByteString())
                .build();
    }

    public List<GroupMember> getAll() {
        return configuration.getMembersList();
    }

    /** Returns the voters in order of preference for the leadership. */
    public List<GroupMember> getVoters() {
        return voters;
    }

    public List<String> getVoterNodeIds() {
        return voters.stream().map(GroupMember::getNodeId).toList();
    }

    @Nullable
    GroupMember findMember(String nodeId, long storageId) {
        for (GroupMember member : getAll()) {
            if (member.getStorageId() == storageId && member.getNodeId().equals(nodeId)) {
                return member;
            }
        }
        return null;
    }

    boolean isDesiredVoter(String nodeId) {
        return configuration.getDesiredVotersList().contains(nodeId);
    }

    boolean isDesiredLearner(String nodeId) {
        return configuration.getDesiredLearnersList().contains(nodeId);
    }

    /** Returns the members that vote in exactly one of the two configurations. */
    List<GroupMember> listChangedVoters(Members other) {
        return Stream.concat(voters.stream(), other.voters.stream())
                .filter(voter -> voters.contains(voter) != other.voters.contains(voter))
                .toList();
    }

    Members withPair(List<Long> storageIds) {
        return new Members(configuration.toBuilder()
                .clearPairedStorageIds()
                .addAllPairedStorageIds(storageIds)
                .build());
    }

    /** Returns whether {@code voter} is one of the two that share a vote. See {@link MembershipChanger}. */
    boolean isPaired(GroupMember voter) {
        return configuration.getPairedStorageIdsList().contains(voter.getStorageId());
    }

    boolean hasPair() {
        return configuration.getPairedStorageIdsCount() > 0;
    }

    /** Returns whether {@code condition} holds for a majority of the votes. A pair's vote needs both of its voters. */
    boolean hasMajority(Predicate<GroupMember> condition) {
        int singleCount = 0;
        int pairedCount = 0;
        for (GroupMember voter : voters) {
            if (!condition.test(voter)) {
                continue;
            }
            if (hasPair() && isPaired(voter)) {
                pairedCount++;
            } else {
                singleCount++;
            }
        }
        return singleCount + pairedCount / 2 > (hasPair() ? voters.size() - 1 : voters.size()) / 2;
    }
}
