package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.DiskPosition;
import io.callswitch.replication.proto.StoredPendingWitnesses;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.Storage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The peers that have not answered since some start of this disk, each with the disk's position at that start. Such a peer is
 * sent no position, so a later one in its answer proves a rollback, however many batches and boots have followed.
 */
final class PendingWitnesses {
    private static final String STORAGE_KEY = "replication/pending-witnesses";

    private final Storage storage;
    private final Map<String, Storage.Position> positionsByNodeId = new TreeMap<>();
    private long bootCount;

    PendingWitnesses(Storage storage) {
        this.storage = storage;
        var stored = Messages.parseMessage(
                StoredPendingWitnesses.parser(), storage.getValues().getOrDefault(STORAGE_KEY, ByteString.EMPTY));
        // Otherwise release 0.2.0 has run since, and has sent its positions to every peer.
        if (stored.getBootCount() == storage.getRecoveredPosition().bootCount()) {
            for (StoredPendingWitnesses.Witness witness : stored.getWitnessesList()) {
                DiskPosition position = witness.getPosition();
                positionsByNodeId.put(
                        witness.getNodeId(), new Storage.Position(position.getBootCount(), position.getBatchNumber()));
            }
        }
    }

    /** Returns the highest position that {@code peer} may have been sent, or null if it is not pending. */
    Storage.@Nullable Position findPosition(Peer peer) {
        return positionsByNodeId.get(peer.getNodeId());
    }

    /** Call it before {@link Storage#activate}, so that the boot's first batch has the list. */
    void setPeers(List<Peer> pendingPeers) {
        positionsByNodeId
                .keySet()
                .retainAll(pendingPeers.stream().map(Peer::getNodeId).toList());
        for (Peer peer : pendingPeers) {
            positionsByNodeId.putIfAbsent(peer.getNodeId(), storage.getRecoveredPosition());
            peer.pendingWitness = true;
        }
        bootCount = storage.getRecoveredPosition().bootCount() + 1;
        saveList();
    }

    /** Takes a peer whose answer has shown no rollback. */
    void removePeer(Peer peer) {
        if (peer.pendingWitness && positionsByNodeId.remove(peer.getNodeId()) != null) {
            saveList();
            storage.runAfterSync(() -> peer.pendingWitness = false);
        }
    }

    private void saveList() {
        var stored = StoredPendingWitnesses.newBuilder().setBootCount(bootCount);
        positionsByNodeId.forEach((nodeId, position) -> stored.addWitnesses(StoredPendingWitnesses.Witness.newBuilder()
                .setNodeId(nodeId)
                .setPosition(WitnessedPositions.encodePosition(position))));
        storage.putValue(
                STORAGE_KEY,
                positionsByNodeId.isEmpty() ? ByteString.EMPTY : stored.build().toByteString());
    }
}
