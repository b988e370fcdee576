package io.callswitch.assembly;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.storage.Storage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;

/** Ties a data directory to one node of one cluster. */
final class DirectoryOwner {
    private DirectoryOwner() {}

    /**
     * Records the owner in {@code storage}, which saves it only if it is activated.
     *
     * @throws UncheckedIOException if the directory has another owner
     */
    static void claimDirectory(Storage storage, String clusterId, String nodeId) {
        String owner = "node " + nodeId + " of cluster " + clusterId;
        ByteString storedOwner = storage.getValues().get(Storage.OWNER_KEY);
        Optional<String> otherOwner = storedOwner == null
                ? findOtherNodeId(storage, nodeId).map(otherId -> "node " + otherId)
                : Optional.of(storedOwner.toStringUtf8()).filter(stored -> !stored.equals(owner));
        if (otherOwner.isPresent()) {
            String message =
                    "The data directory belongs to %s, but this is %s. Start it with its own directory or an empty one."
                            .formatted(otherOwner.get(), owner);
            throw new UncheckedIOException(message, new IOException(message));
        }
        storage.putValue(Storage.OWNER_KEY, ByteString.copyFromUtf8(owner));
    }

    /** A directory that names no owner still has its storage id among the members of its groups. */
    private static Optional<String> findOtherNodeId(Storage storage, String nodeId) {
        return storage.getGroupIds().stream()
                .flatMap(groupId -> new RaftLog(groupId, storage.openGroup(groupId)).getMembers().getAll().stream())
                .filter(member -> member.getStorageId() == storage.getStorageId())
                .map(GroupMember::getNodeId)
                .filter(memberId -> !memberId.equals(nodeId))
                .findFirst();
    }
}
