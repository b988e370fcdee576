package io.callswitch.storage;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;

/** Releases segments, oldest first. When most of the log is garbage, it copies the oldest one's live entries forward. */
final class SegmentReclaimer {
    private final GroupLog.Services services;
    private final StorageSettings settings;
    private final SegmentSet segments;
    private final MetadataTracker metadata;
    private IntConsumer compactionListener = _ -> {};
    private boolean running;
    private long copiedEntryCount;

    SegmentReclaimer(
            GroupLog.Services services, StorageSettings settings, SegmentSet segments, MetadataTracker metadata) {
        this.services = services;
        this.settings = settings;
        this.segments = segments;
        this.metadata = metadata;
    }

    void setCompactionListener(IntConsumer listener) {
        compactionListener = listener;
    }

    long getCopiedEntryCount() {
        return copiedEntryCount;
    }

    void reclaimSegments() {
        WalSegment oldest = segments.getOldest();
        if (running
                || oldest.number >= Locations.getSegmentNumber(services.writer().getSyncedLocation())) {
            return;
        }
        if (oldest.liveBytes == 0) {
            running = true;
            releaseOldestAfterSync();
        } else if (segments.hasExcessGarbage()) {
            running = true;
            Queue<EntryPointer> pointers = new ArrayDeque<>();
            for (GroupLog group : List.copyOf(metadata.getGroups())) {
                if (group.getEntries().collectPointers(oldest.number, pointers)) {
                    compactionListener.accept(group.getGroupId());
                }
            }
            scheduleCopyStep(pointers);
        }
    }

    private void releaseOldestAfterSync() {
        WalSegment oldest = segments.getOldest();
        if (oldest.liveBytes != 0) {
            throw new IllegalStateException("segment " + oldest.number + " still has liveBytes " + oldest.liveBytes);
        }
        services.writer().runAfterSync(() -> {
            segments.releaseOldest();
            running = false;
            reclaimSegments();
        });
    }

    private void scheduleCopyStep(Queue<EntryPointer> remaining) {
        services.scheduler().schedule(settings.copyIntervalMicros(), () -> {
            List<EntryPointer> pointers = takeStep(remaining);
            services.reader().readRecords(pointers, entries -> {
                appendCopies(pointers, entries);
                if (remaining.isEmpty()) {
                    releaseOldestAfterSync();
                } else {
                    services.writer().runAfterSync(() -> scheduleCopyStep(remaining));
                }
            });
        });
    }

    private List<EntryPointer> takeStep(Queue<EntryPointer> remaining) {
        List<EntryPointer> pointers = new ArrayList<>();
        long byteCount = 0;
        while (!remaining.isEmpty() && byteCount < settings.copyStepBytes()) {
            EntryPointer pointer = remaining.remove();
            if (pointer.isCurrent()) {
                pointers.add(pointer);
                byteCount += pointer.recordBytes();
            }
        }
        return pointers;
    }

    private void appendCopies(List<EntryPointer> pointers, List<EntryRecord> entries) {
        for (int slot = 0; slot < pointers.size(); slot++) {
            EntryPointer pointer = pointers.get(slot);
            if (pointer.isCurrent()) {
                EntryIndex owner = pointer.owner();
                EntryRecord entry = entries.get(slot);
                owner.relocateEntry(pointer.index(), services.writer().addRecord(entry), entry.getRecordBytes());
                copiedEntryCount++;
            }
        }
    }
}
