package io.callswitch.storage;

import io.callswitch.runtime.Disk;
import io.callswitch.runtime.SequentialFile;
import io.callswitch.runtime.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** The segments in use, and the spare ones that a worker prepares by writing zeros or by renaming an old segment. */
final class SegmentSet {
    /** One snapshot can release this many segments together. Each that is deleted must later be written with zeros. */
    private static final int MAX_SPARE_COUNT = 16;

    /** Zeros are synced in pieces, because the log's own syncs queue behind each one. */
    private static final int ZERO_CHUNK_BYTES = 512 * 1024;

    /** Groups that take their snapshots in turn keep about 2.5 times their live entries, and need no copying. */
    private static final int MAX_BYTES_PER_LIVE_BYTE = 3;

    private final Disk disk;
    private final Worker worker;
    private final StorageSettings settings;
    private final List<WalSegment> segments = new ArrayList<>();
    private final ArrayDeque<WalSegment> spares = new ArrayDeque<>();
    private long lastPreparedNumber;
    private int nextPreallocatedBytes;
    private long totalBytes;
    private long liveBytes;
    private long recycledCount;

    /** {@code worker} also runs the reads, so a read that was submitted earlier finds its segment. */
    SegmentSet(Disk disk, Worker worker, StorageSettings settings) {
        this.disk = disk;
        this.worker = worker;
        this.settings = settings;
        nextPreallocatedBytes = settings.initialSegmentBytes();
    }

    /** Replaces all segments. No entry may be live. */
    void restoreSegments(List<WalSegment> recoveredSegments) {
        segments.clear();
        segments.addAll(recoveredSegments);
        totalBytes = segments.stream().mapToLong(SegmentSet::getFileBytes).sum();
        lastPreparedNumber = getCurrent().number;
    }

    /** Replaces the previous process's spare segments, of which one may hold a torn batch, with a new one. */
    void prepareFirstSpare(Runnable callback) {
        long currentNumber = getCurrent().number;
        Runnable deleteOldSpares = () -> {
            for (long number : DataDirectory.listSegmentNumbers(disk)) {
                if (number > currentNumber) {
                    disk.delete(DataDirectory.getSegmentPath(number));
                }
            }
        };
        worker.execute(deleteOldSpares, () -> createSpare(/* fillWithZeros= */ true, callback));
    }

    WalSegment getOldest() {
        return segments.getFirst();
    }

    WalSegment getCurrent() {
        return segments.getLast();
    }

    long getTotalBytes() {
        return totalBytes;
    }

    long getLiveBytes() {
        return liveBytes;
    }

    long getRecycledCount() {
        return recycledCount;
    }

    boolean hasExcessGarbage() {
        return totalBytes - getFileBytes(getCurrent())
                > MAX_BYTES_PER_LIVE_BYTE * liveBytes + settings.garbageSlackBytes();
    }

    void addLiveBytes(long location, int deltaBytes) {
        segments.get((int) (Locations.getSegmentNumber(location) - getOldest().number)).liveBytes += deltaBytes;
        liveBytes += deltaBytes;
    }

    void addWrittenBytes(int byteCount) {
        WalSegment current = getCurrent();
        totalBytes -= getFileBytes(current);
        current.writtenBytes += byteCount;
        current.batchCount++;
        totalBytes += getFileBytes(current);
    }

    /** Makes a spare segment the current one, if one is ready. */
    void advanceToSpare() {
        WalSegment spare = spares.poll();
        if (spare != null) {
            boolean hadLargeBatches = hasLargeBatches(getCurrent());
            segments.add(spare);
            totalBytes += getFileBytes(spare);
            if (spare.number == lastPreparedNumber) {
                createSpare(/* fillWithZeros= */ !hadLargeBatches, () -> {});
            }
        }
    }

    /** Recycles or deletes the oldest segment. The changes that made its entries obsolete must be durable. */
    void releaseOldest() {
        WalSegment segment = segments.removeFirst();
        int fileBytes = getFileBytes(segment);
        totalBytes -= fileBytes;
        String path = DataDirectory.getSegmentPath(segment.number);
        boolean hasFullSize = fileBytes >= settings.maxSegmentBytes() && fileBytes <= 2 * settings.maxSegmentBytes();
        if (hasFullSize && lastPreparedNumber - getCurrent().number < MAX_SPARE_COUNT) {
            recycledCount++;
            var spare = new WalSegment(++lastPreparedNumber, fileBytes, 0);
            changeDirectory(
                    () -> disk.rename(path, DataDirectory.getSegmentPath(spare.number)), () -> spares.add(spare));
        } else {
            changeDirectory(() -> disk.delete(path), () -> {});
        }
    }

    /** Zeros save a fixed time in each sync, but double the bytes that a growing log writes, which delays large batches more. */
    private boolean hasLargeBatches(WalSegment segment) {
        return segment.batchCount > 0 && segment.writtenBytes / segment.batchCount >= settings.initialSegmentBytes();
    }

    private void createSpare(boolean fillWithZeros, Runnable callback) {
        var spare = new WalSegment(++lastPreparedNumber, nextPreallocatedBytes, 0);
        nextPreallocatedBytes = Math.min(2 * nextPreallocatedBytes, settings.maxSegmentBytes());
        int zeroCount = fillWithZeros ? spare.preallocatedBytes : settings.initialSegmentBytes();
        changeDirectory(() -> writeZeros(spare.number, zeroCount), () -> {
            spares.add(spare);
            callback.run();
        });
    }

    /** Syncs each change by itself, so that the segments on disk stay consecutive. */
    private void changeDirectory(Runnable change, Runnable callback) {
        Runnable task = () -> {
            change.run();
            disk.syncDirectory(DataDirectory.WAL);
        };
        worker.execute(task, callback);
    }

    private void writeZeros(long segmentNumber, int byteCount) {
        ByteBuffer zeros = ByteBuffer.allocate(Math.min(ZERO_CHUNK_BYTES, byteCount));
        try (SequentialFile file = disk.openSequentialFile(DataDirectory.getSegmentPath(segmentNumber))) {
            for (int position = 0; position < byteCount; position += zeros.capacity()) {
                file.writeAndSync(zeros.slice(0, Math.min(zeros.capacity(), byteCount - position)));
            }
        }
    }

    private static int getFileBytes(WalSegment segment) {
        return Math.max(segment.preallocatedBytes, segment.writtenBytes);
    }
}
