package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupConfiguration;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.proto.LogEntry;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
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

    /** Returns how many members vote in exactly one of the two configurations. */
    long countChangedVoters(Members other) {
        long sharedCount = voters.stream().filter(other.voters::contains).count();
        return voters.size() + other.voters.size() - 2 * sharedCount;
    }

    /** Returns whether {@code condition} holds for a majority of the voters. */
    boolean hasMajority(Predicate<GroupMember> condition) {
        int count = 0;
        for (GroupMember voter : voters) {
            if (condition.test(voter)) {
                count++;
            }
        }
        return count > voters.size() / 2;
    }
}
