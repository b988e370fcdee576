package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.SnapshotChunk;
import io.callswitch.replication.proto.SnapshotReply;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.GroupStore.SnapshotHeader;

/** Assembles the chunks of one leader's snapshots. */
final class SnapshotReceiver {
    private final GroupContext group;
    private final SnapshotInstaller installer;

    private long transferId;
    private ByteString received = ByteString.EMPTY;

    SnapshotReceiver(GroupContext group, SnapshotInstaller installer) {
        this.group = group;
        this.installer = installer;
    }

    void discardChunks() {
        received = ByteString.EMPTY;
    }

    void addChunk(Peer sender, SnapshotChunk chunk) {
        if (chunk.getTransferId() != transferId) {
            transferId = chunk.getTransferId();
            discardChunks();
        }
        if (chunk.getOffset() == received.size()) {
            received = received.concat(chunk.getData());
        }
        var reply = SnapshotReply.newBuilder().setTransferId(transferId).setReceivedBytes(received.size());
        group.sendMessage(sender, GroupMessage.newBuilder().setSnapshotReply(reply));
        // If the store is busy with another snapshot, the sender's next probe retries the installation.
        if (received.size() == chunk.getTotalBytes() && installer.canInstall()) {
            var header =
                    new SnapshotHeader(chunk.getIndex(), chunk.getTerm(), Messages.copyField(chunk.getConfiguration()));
            installer.installSnapshot(header, received);
            discardChunks();
        }
    }
}
