package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.DiskPosition;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.Storage;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;

/** The highest position that this node has seen for each storage id of its peers. */
final class WitnessedPositions {
    private static final String KEY_PREFIX = "replication/witness/";

    private final Storage storage;
    private final Long2ObjectMap<Slot> slots = new Long2ObjectOpenHashMap<>();
    private boolean saving;

    private static final class Slot {
        final String key;
        DiskPosition position = DiskPosition.getDefaultInstance();

        Slot(long storageId) {
            key = KEY_PREFIX + Long.toHexString(storageId);
        }
    }

    WitnessedPositions(Storage storage) {
        this.storage = storage;
    }

    /** Saves the positions seen so far, and each later one. The storage must be active. */
    void startSaving() {
        saving = true;
        slots.values().forEach(this::saveSlot);
    }

    static DiskPosition.Builder encodePosition(Storage.Position position) {
        return DiskPosition.newBuilder().setBootCount(position.bootCount()).setBatchNumber(position.batchNumber());
    }

    DiskPosition getPosition(long storageId) {
        return getSlot(storageId).position;
    }

    void recordPosition(long storageId, DiskPosition position) {
        Slot slot = getSlot(storageId);
        int addedGenerations = position.getRestoreGeneration() - slot.position.getRestoreGeneration();
        long addedBoots = position.getBootCount() - slot.position.getBootCount();
        long addedBatches = position.getBatchNumber() - slot.position.getBatchNumber();
        // If either part is lower, the message was delayed or the disk was rolled back, so the higher position is kept.
        if (addedGenerations > 0
                || (addedGenerations == 0 && addedBoots >= 0 && addedBatches >= 0 && addedBoots + addedBatches > 0)) {
            slot.position = position;
            saveSlot(slot);
        }
    }

    private void saveSlot(Slot slot) {
        if (saving) {
            storage.putValue(slot.key, slot.position.toByteString());
        }
    }

    private Slot getSlot(long storageId) {
        Slot slot = slots.get(storageId);
        if (slot == null) {
            slot = new Slot(storageId);
            slots.put(storageId, slot);
            slot.position = Messages.parseMessage(
                    DiskPosition.parser(), storage.getValues().getOrDefault(slot.key, ByteString.EMPTY));
        }
        return slot;
    }
}
