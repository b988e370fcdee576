package io.callswitch.replication.group;

import com.google.protobuf.ByteString;
import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.SnapshotChunk;
import io.callswitch.replication.proto.SnapshotReply;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.GroupStore.SnapshotHeader;

/** Assembles the chunks of a leader's snapshot, and installs it. */
final class SnapshotReceiver {
    private final Replica replica;
    private final RaftLog log;
    private long transferId;
    private ByteString received = ByteString.EMPTY;
    private boolean installing;

    SnapshotReceiver(Replica replica) {
        this.replica = replica;
        this.log = replica.log;
    }

    /** Returns whether a received snapshot is being saved. The log must not change meanwhile. */
    boolean isInstalling() {
        return installing;
    }

    void discardChunks() {
        received = ByteString.EMPTY;
    }

    void handleChunk(Peer sender, SnapshotChunk chunk) {
        replica.follower.expectSnapshot(sender, chunk.getIndex());
        if (installing) {
            return;
        }
        if (log.containsEntry(chunk.getIndex(), chunk.getTerm())) {
            discardChunks();
            replica.follower.acknowledgeIndex(chunk.getIndex());
            return;
        }
        if (chunk.getTransferId() != transferId) {
            transferId = chunk.getTransferId();
            discardChunks();
        }
        if (chunk.getOffset() == received.size()) {
            received = received.concat(chunk.getData());
        }
        var reply = SnapshotReply.newBuilder().setTransferId(transferId).setReceivedBytes(received.size());
        replica.sendMessage(sender, GroupMessage.newBuilder().setSnapshotReply(reply));
        // If the store is busy with another snapshot, the sender's next probe retries the installation.
        if (received.size() == chunk.getTotalBytes()
                && !replica.compactor.isSaving()
                && !replica.applier.isRestoring()) {
            installSnapshot(
                    new SnapshotHeader(chunk.getIndex(), chunk.getTerm(), Messages.copyField(chunk.getConfiguration())),
                    received);
        }
    }

    private void installSnapshot(SnapshotHeader header, ByteString content) {
        installing = true;
        discardChunks();
        log.getStore().saveSnapshot(header, () -> content, () -> {
            installing = false;
            replica.node.incrementCounter(Counter.SNAPSHOTS_INSTALLED);
            log.adoptSnapshot();
            replica.applier.restoreSnapshot(header.index(), content);
            // The snapshot is committed, so it matches the log of a later leader too.
            replica.follower.acknowledgeIndex(header.index());
        });
    }
}
