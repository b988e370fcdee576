package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.proto.GroupConfiguration;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.raft.Members;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.replication.recovery.RecoveryState;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.Storage;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the first state of a group. Every member's active storage must get the same arguments. The first voter is the
 * preferred leader.
 */
public final class GroupGenesis {
    private static final long TERM = 1;

    /** One initial member. */
    public record Member(String nodeId, long storageId, boolean voter) {}

    private GroupGenesis() {}

    /**
     * Writes the members as the committed entry 1 and {@code firstPayload}, if any, as entry 2. They are durable after
     * {@link Storage#runAfterSync}.
     */
    public static void writeGroup(
            Storage storage, int groupId, List<Member> members, @Nullable ByteString firstPayload) {
        RaftLog log = createLog(storage, groupId, members, TERM);
        if (firstPayload != null) {
            log.appendEntry(
                    LogEntry.newBuilder().setTerm(TERM).setPayload(firstPayload).build());
        }
        log.commitThrough(log.getLastIndex());
        log.saveCommitIndex();
    }

    /**
     * Writes a group of a restored cluster, which continues as after a recovery to {@code generation}. Its state is {@code
     * snapshot}, or empty. Every node also needs {@link RecoveryState#storeRestoredSeeds}.
     */
    public static void writeRestoredGroup(
            Storage storage, int groupId, List<Member> members, Generation generation, @Nullable ByteString snapshot) {
        RaftLog log = createLog(storage, groupId, members, generation.getFirstTerm());
        log.commitThrough(log.getLastIndex());
        log.saveCommitIndex();
        if (snapshot != null) {
            var header = new GroupStore.SnapshotHeader(
                    log.getLastIndex(),
                    log.getLastTerm(),
                    log.getMembers().getConfiguration().toByteString());
            log.getStore().saveSnapshot(header, () -> snapshot, () -> {});
        }
    }

    private static RaftLog createLog(Storage storage, int groupId, List<Member> members, long term) {
        LogEntry configurationEntry = createMembers(groupId, members).toEntry(term);
        var log = new RaftLog(groupId, storage.openGroup(groupId));
        if (log.getTerm() != 0) {
            throw new IllegalStateException("Group %d already exists, in term %d".formatted(groupId, log.getTerm()));
        }
        log.setTermAndVote(term, 0);
        log.appendEntry(configurationEntry);
        return log;
    }

    private static Members createMembers(int groupId, List<Member> members) {
        if (members.stream().noneMatch(Member::voter)
                || members.stream().map(Member::nodeId).distinct().count() != members.size()
                || members.stream()
                                .mapToLong(Member::storageId)
                                .filter(id -> id != 0)
                                .distinct()
                                .count()
                        != members.size()) {
            throw new IllegalArgumentException(
                    "Group %d needs a voter, distinct node ids and distinct non-zero storage ids, but has %s"
                            .formatted(groupId, members));
        }
        var configuration = GroupConfiguration.newBuilder();
        for (Member member : members) {
            configuration.addMembers(GroupMember.newBuilder()
                    .setNodeId(member.nodeId())
                    .setStorageId(member.storageId())
                    .setVoter(member.voter()));
            if (member.voter()) {
                configuration.addDesiredVoters(member.nodeId());
            } else {
                configuration.addDesiredLearners(member.nodeId());
            }
        }
        return new Members(configuration.build());
    }
}
