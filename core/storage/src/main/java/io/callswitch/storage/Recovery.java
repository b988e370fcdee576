package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.storage.SegmentScanner.Batch;
import io.callswitch.storage.Storage.Position;
import io.callswitch.storage.proto.BatchMetadata;
import io.callswitch.storage.proto.StoredValue;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads and verifies a data directory. The newest segment alone gives every group's metadata and index range; a second
 * pass over all segments then locates the entries.
 */
final class Recovery {
    private final Disk disk;
    private final long storageId;
    private final SegmentScanner scanner;
    private final SortedMap<Integer, RecoveredGroup> groups = new TreeMap<>();
    private final List<StoredValue> valueChanges = new ArrayList<>();
    private long bootCount;
    private long lastBatchNumber;

    private Recovery(Disk disk) {
        this.disk = disk;
        storageId = DataDirectory.readStorageId(disk);
        scanner = new SegmentScanner(disk, storageId);
    }

    /** Returns the content, which is then durable, or throws a {@link CorruptionException}. */
    static Result recover(Disk disk) {
        return new Recovery(disk).readDirectory();
    }

    private Result readDirectory() {
        DataDirectory.checkExists(disk, DataDirectory.WAL);
        DataDirectory.checkExists(disk, DataDirectory.SNAPSHOTS);
        List<Long> usedSegmentNumbers = replayNewestSegment(DataDirectory.listSegmentNumbers(disk));
        List<WalSegment> segments = locateEntries(usedSegmentNumbers);
        for (RecoveredGroup group : groups.values()) {
            group.checkComplete();
            SnapshotFiles.verifySnapshot(disk, group.getMetadata().getSnapshot());
        }
        disk.syncDirectory(DataDirectory.WAL);
        disk.syncDirectory("");
        var position = new Position(bootCount, lastBatchNumber);
        return new Result(storageId, position, segments, List.copyOf(groups.values()), valueChanges);
    }

    /** Replays the last segment that starts with an intact batch, and returns the segment numbers up to that one. */
    private List<Long> replayNewestSegment(List<Long> segmentNumbers) {
        long highestSyncedBatchNumber = 0;
        for (int count = segmentNumbers.size(); count > 0; count--) {
            scanner.loadSegment(segmentNumbers.get(count - 1));
            Batch lastBatch = null;
            for (Batch batch = scanner.readBatch(); batch != null; batch = scanner.readBatch()) {
                replayBatch(batch);
                lastBatch = batch;
            }
            highestSyncedBatchNumber = Math.max(highestSyncedBatchNumber, scanner.findHighestSyncedBatchNumber());
            if (lastBatch != null) {
                if (highestSyncedBatchNumber > lastBatchNumber) {
                    throw new CorruptionException("batch %d was synced, but the intact log ends with batch %d at %s"
                            .formatted(
                                    highestSyncedBatchNumber,
                                    lastBatchNumber,
                                    Locations.formatLocation(lastBatch.location())));
                }
                rewriteBatch(lastBatch);
                return segmentNumbers.subList(0, count);
            }
        }
        throw new CorruptionException("none of " + segmentNumbers.size() + " segments starts with an intact batch");
    }

    private void replayBatch(Batch batch) {
        batch.visitEntries(
                (entryRecord, _) -> getGroup(entryRecord.getGroupId()).extendRange(entryRecord.getIndex()));
        BatchMetadata metadata = batch.parseMetadata();
        metadata.getGroupsList().forEach(group -> getGroup(group.getGroupId()).applyMetadata(group));
        valueChanges.addAll(metadata.getValuesList());
        bootCount = Math.max(bootCount, metadata.getBootCount());
        lastBatchNumber = batch.header().batchNumber();
    }

    /** The batch may be only in the page cache, and even marked clean there if its sync failed. */
    private void rewriteBatch(Batch batch) {
        String path = DataDirectory.getSegmentPath(Locations.getSegmentNumber(batch.location()));
        try (DiskFile file = disk.openFile(path)) {
            file.write(Locations.getOffset(batch.location()), batch.bytes());
            file.sync();
        }
    }

    private List<WalSegment> locateEntries(List<Long> segmentNumbers) {
        long maxEntryCount =
                segmentNumbers.stream().mapToLong(this::getFileBytes).sum() / EntryRecord.HEADER_BYTES;
        groups.values().forEach(group -> group.allocateRange(maxEntryCount));
        List<WalSegment> segments = new ArrayList<>();
        long expectedBatchNumber = -1;
        for (long segmentNumber : segmentNumbers) {
            scanner.loadSegment(segmentNumber);
            for (Batch batch = scanner.readBatch(); batch != null; batch = scanner.readBatch()) {
                long batchNumber = batch.header().batchNumber();
                if (expectedBatchNumber >= 0 && batchNumber != expectedBatchNumber) {
                    throw new CorruptionException("batch %d is damaged or missing before batch %d at %s"
                            .formatted(expectedBatchNumber, batchNumber, Locations.formatLocation(batch.location())));
                }
                expectedBatchNumber = batchNumber + 1;
                batch.visitEntries((entryRecord, location) ->
                        getGroup(entryRecord.getGroupId()).addRecord(entryRecord, location));
            }
            if (scanner.getScannedBytes() == 0) {
                throw new CorruptionException(
                        "the first batch of " + DataDirectory.getSegmentPath(segmentNumber) + " is damaged");
            }
            segments.add(new WalSegment(segmentNumber, scanner.getFileBytes(), scanner.getScannedBytes()));
        }
        return segments;
    }

    private long getFileBytes(long segmentNumber) {
        try (DiskFile file = disk.openFile(DataDirectory.getSegmentPath(segmentNumber))) {
            return file.getSize();
        }
    }

    private RecoveredGroup getGroup(int groupId) {
        return groups.computeIfAbsent(groupId, RecoveredGroup::new);
    }

    /** The content of a data directory. */
    record Result(
            long storageId,
            Position position,
            List<WalSegment> segments,
            List<RecoveredGroup> groups,
            List<StoredValue> valueChanges) {}
}
