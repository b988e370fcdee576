package io.callswitch.storage;

import io.callswitch.storage.proto.GroupMetadata;
import io.callswitch.storage.proto.SnapshotMetadata;
import java.util.HashMap;
import java.util.Map;

/** Rebuilds one group: first its metadata and index range, then the last record of each index in that range. */
final class RecoveredGroup {
    private final Map<Long, EntryRecord> configurationsByLocation = new HashMap<>();
    private GroupMetadata metadata;
    private SnapshotMetadata snapshot = SnapshotMetadata.getDefaultInstance();
    private long lastIndex;
    private long[] locations = new long[0];
    private long[] terms = new long[0];
    private int[] recordSizes = new int[0];

    RecoveredGroup(int groupId) {
        metadata = GroupMetadata.newBuilder().setGroupId(groupId).build();
    }

    GroupMetadata getMetadata() {
        return metadata.toBuilder()
                .clearSnapshotUnchanged()
                .setSnapshot(snapshot)
                .build();
    }

    void applyMetadata(GroupMetadata newMetadata) {
        metadata = newMetadata;
        if (!newMetadata.getSnapshotUnchanged()) {
            snapshot = newMetadata.getSnapshot();
        }
        lastIndex = newMetadata.getLastIndex();
    }

    /** Applies an append. A record that was copied forward lies inside the range and so changes nothing. */
    void extendRange(long index) {
        lastIndex = Math.max(lastIndex, index);
    }

    void allocateRange(long maxEntryCount) {
        long entryCount = lastIndex - getSnapshotIndex();
        if (entryCount < 0 || entryCount > maxEntryCount) {
            throw new CorruptionException("group %d has %d entries, but the log has room for %d"
                    .formatted(metadata.getGroupId(), entryCount, maxEntryCount));
        }
        locations = new long[Math.toIntExact(entryCount)];
        terms = new long[locations.length];
        recordSizes = new int[locations.length];
    }

    void addRecord(EntryRecord entryRecord, long location) {
        if (entryRecord.getIndex() > getSnapshotIndex() && entryRecord.getIndex() <= lastIndex) {
            int slot = (int) (entryRecord.getIndex() - getSnapshotIndex() - 1);

            locations[slot] = location;
            terms[slot] = entryRecord.getTerm();
            recordSizes[slot] = entryRecord.getRecordBytes();
            if (!entryRecord.hasPayload() && entryRecord.parseEntry().hasConfiguration()) {
                configurationsByLocation.put(location, entryRecord.copy());
            }
        }
    }

    void checkComplete() {
        for (int slot = 0; slot < locations.length; slot++) {
            if (locations[slot] == 0) {
                throw new CorruptionException("entry %d of group %d is in no segment"
                        .formatted(getSnapshotIndex() + 1 + slot, metadata.getGroupId()));
            }
        }
    }

    void copyEntriesTo(EntryIndex entries) {
        entries.reset(getSnapshotIndex(), snapshot.getTerm());
        for (int slot = 0; slot < locations.length; slot++) {
            long location = locations[slot];
            entries.addEntry(terms[slot], location, recordSizes[slot]);
            EntryRecord configuration = configurationsByLocation.get(location);
            if (configuration != null) {
                entries.pinRecord(configuration);
            }
        }
    }

    private long getSnapshotIndex() {
        return snapshot.getIndex();
    }
}
