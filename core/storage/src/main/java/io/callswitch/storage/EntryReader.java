package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads synced entries on a worker, with one read for records that lie close together. */
final class EntryReader {
    private static final int MAX_GAP_BYTES = 4096;
    /** A group whose entries form spans of this length has most of the log to itself, and its reads are large anyway. */
    private static final int MIN_UNPREFETCHED_SPAN = 16;

    private final Disk disk;
    private final Worker worker;
    private final WalPrefetcher prefetcher = new WalPrefetcher();
    private long readEntryCount;

    EntryReader(Disk disk, Worker worker) {
        this.disk = disk;
        this.worker = worker;
    }

    long getReadEntryCount() {
        return readEntryCount;
    }

    /** Passes one record per pointer to {@code callback}. The pointers must be current at this call. */
    void readRecords(List<EntryPointer> pointers, Consumer<List<EntryRecord>> callback) {
        readEntryCount += pointers.size();
        worker.submit(() -> readSpans(pointers), callback);
    }

    private List<EntryRecord> readSpans(List<EntryPointer> pointers) {
        List<EntryRecord> entries = new ArrayList<>(pointers.size());
        try (var segmentFile = new WalSegmentFile<>(disk, disk::openFile, DiskFile::close)) {
            while (entries.size() < pointers.size()) {
                List<EntryPointer> remaining = pointers.subList(entries.size(), pointers.size());
                List<EntryPointer> span = selectSpan(remaining);
                long start = span.getFirst().location();
                if (span.size() < MIN_UNPREFETCHED_SPAN) {
                    prefetcher.prefetchRegion(segmentFile.openSegment(start), remaining);
                }
                ByteBuffer bytes = ByteBuffer.allocate((int) (getEnd(span.getLast()) - start));
                DiskIo.readFully(segmentFile.openSegment(start), Locations.getOffset(start), bytes);
                for (EntryPointer pointer : span) {
                    entries.add(decodeRecord(pointer, bytes.position((int) (pointer.location() - start))));
                }
            }
        }
        return entries;
    }

    private static List<EntryPointer> selectSpan(List<EntryPointer> pointers) {
        long start = pointers.getFirst().location();
        int count = 1;
        for (; count < pointers.size(); count++) {
            long gapBytes = pointers.get(count).location() - getEnd(pointers.get(count - 1));
            if (gapBytes < 0 || gapBytes > MAX_GAP_BYTES || getEnd(pointers.get(count)) - start > DiskIo.CHUNK_BYTES) {
                break;
            }
        }
        return pointers.subList(0, count);
    }

    private static EntryRecord decodeRecord(EntryPointer pointer, ByteBuffer bytes) {
        EntryRecord entryRecord = EntryRecord.decode(bytes);
        int groupId = pointer.owner().getGroupId();
        if (entryRecord.getGroupId() != groupId || entryRecord.getIndex() != pointer.index()) {
            throw new CorruptionException("the record at %s is not entry %d of group %d"
                    .formatted(Locations.formatLocation(pointer.location()), pointer.index(), groupId));
        }
        return entryRecord;
    }

    private static long getEnd(EntryPointer pointer) {
        return pointer.location() + pointer.recordBytes();
    }
}
