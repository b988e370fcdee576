package io.callswitch.storage;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.SequentialFile;
import io.callswitch.runtime.Worker;
import io.callswitch.storage.Storage.Position;
import io.callswitch.storage.proto.BatchMetadata;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/** Group commit: one batch fills while the worker writes and syncs the previous one. */
final class WalWriter {
    private static final long NO_LOCATION = -1;
    /** A segment ends once less than this fraction is free. A larger last batch extends the file. */
    private static final int RESERVE_DIVISOR = 16;
    /** Bounds the share of checkpoints in the log, so that copying forward always reduces garbage. */
    private static final int MIN_CHECKPOINTS_PER_SEGMENT = 8;

    private final Scheduler scheduler;
    private final StorageSettings settings;
    private final SegmentSet segments;
    private final MetadataTracker metadata;
    private final Worker worker;
    private final WalTail tail;
    private final WalSegmentFile<SequentialFile> segmentFile;
    private final CycleEndTask flushTask;
    private final Runnable roundSyncTask = this::syncRound;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    private Runnable syncListener = () -> {};
    private int syncingBytes;
    private Position syncedPosition = new Position(0, 0);
    private long syncedLocation;
    /** The start of the open batch, or {@link #NO_LOCATION} if there is none. */
    private long openLocation = NO_LOCATION;

    private long storageId;
    private long bootCount;
    private boolean active;
    private boolean syncRequested;
    private boolean roundSyncRequested;
    private boolean syncing;
    private boolean sealScheduled;
    private long sealBatchNumber;
    private int checkpointBytes;
    private long syncStartMicros;
    private long lastSyncMicros;
    private long lastSyncEndMicros;
    private long syncCount;
    private long syncMicros;
    private long writtenBytes;

    WalWriter(Scheduler scheduler, Disk disk, StorageSettings settings, SegmentSet segments, MetadataTracker metadata) {
        this.scheduler = scheduler;
        this.settings = settings;
        this.segments = segments;
        this.metadata = metadata;
        worker = scheduler.createInlineWorker("wal-sync");
        tail = new WalTail(settings.cacheBytes());
        segmentFile = new WalSegmentFile<>(disk, disk::openSequentialFile, SequentialFile::close);
        flushTask = new CycleEndTask(scheduler, this::flush);
    }

    void registerMetrics(Metrics metrics) {
        metrics.registerCounter("wal_syncs", "Batches written and synced.", () -> (double) syncCount);
        metrics.registerCounter("wal_sync_seconds", "Time from closing to syncing batches.", () -> syncMicros / 1e6);
        metrics.registerCounter("wal_written_bytes", "Size of the synced batches.", () -> (double) writtenBytes);
    }

    void restorePosition(long recoveredStorageId, Position position) {
        storageId = recoveredStorageId;
        syncedPosition = position;
    }

    /** Starts the next boot in a new segment, so that a torn tail is never overwritten. A spare must be ready. */
    void activate(Runnable newSyncListener) {
        syncListener = newSyncListener;
        bootCount = syncedPosition.bootCount() + 1;
        active = true;
        segments.advanceToSpare();
        requestBatch();
    }

    long getBootCount() {
        return bootCount;
    }

    Position getSyncedPosition() {
        return syncedPosition;
    }

    /** Returns the end of the last batch that this process synced. */
    long getSyncedLocation() {
        return syncedLocation;
    }

    long getSyncDelayMicros() {
        return syncing ? scheduler.getMonotonicMicros() - syncStartMicros : 0;
    }

    long getRecentSyncMicros() {
        boolean recent = scheduler.getMonotonicMicros() - lastSyncEndMicros < lastSyncMicros;
        return Math.max(getSyncDelayMicros(), recent ? lastSyncMicros : 0);
    }

    boolean isBacklogged() {
        long openBytes = openLocation == NO_LOCATION ? 0 : tail.getEndLocation() - openLocation;
        return openBytes + syncingBytes >= settings.maxUnsyncedBytes();
    }

    void checkActive() {
        if (!active) {
            throw new IllegalStateException("storage " + storageId + " was changed before activate() completed");
        }
    }

    WalTail getTail() {
        return tail;
    }

    /** Adds a record to the open batch and returns its location. */
    long addRecord(EntryRecord entry) {
        requestRoundBatch();
        return addRecordWithoutSync(entry);
    }

    /** Like {@link #addRecord}, but leaves the batch open until something requests a sync. */
    long addRecordWithoutSync(EntryRecord entry) {
        startBatch();
        long location = tail.getEndLocation();
        entry.copyTo(tail.reserveBytes(entry.getRecordBytes()));
        return location;
    }

    /** Makes the open batch record the metadata that {@code group} has when the batch closes. */
    void addGroupMetadata(GroupLog group) {
        requestRoundBatch();
        metadata.markChanged(group);
    }

    void runAfterSync(Runnable callback) {
        if (hasUnsubmittedChanges()) {
            requestBatch();
        }
        addWaiter(callback);
    }

    void runAfterRoundSync(Runnable callback) {
        if (hasUnsubmittedChanges()) {
            requestRoundBatch();
        }
        addWaiter(callback);
    }

    /** Closes the open batch at the round's sync. */
    void requestRoundBatch() {
        startBatch();
        if (!roundSyncRequested) {
            roundSyncRequested = true;
            scheduler.runAtRoundSync(roundSyncTask);
        }
    }

    private void syncRound() {
        roundSyncRequested = false;
        if (openLocation != NO_LOCATION) {
            requestBatch();
        }
    }

    private boolean hasUnsubmittedChanges() {
        return openLocation != NO_LOCATION || (active && metadata.hasChangedValues());
    }

    private void addWaiter(Runnable callback) {
        boolean needsOpenBatch = openLocation != NO_LOCATION || metadata.hasChangedValues();
        long batchNumber = syncedPosition.batchNumber() + (syncing ? 1 : 0) + (needsOpenBatch ? 1 : 0);
        waiters.add(new Waiter(batchNumber, callback));
        if (batchNumber == syncedPosition.batchNumber()) {
            flushTask.requestRun();
        }
    }

    private void requestBatch() {
        startBatch();
        syncRequested = true;
        flushTask.requestRun();
    }

    /** Opens a batch unless one is open. If no spare segment is ready, the current file grows instead of waiting. */
    private void startBatch() {
        if (openLocation != NO_LOCATION) {
            return;
        }
        checkActive();
        WalSegment segment = segments.getCurrent();
        if (segment.preallocatedBytes - segment.writtenBytes < segment.preallocatedBytes / RESERVE_DIVISOR
                && segment.writtenBytes / MIN_CHECKPOINTS_PER_SEGMENT >= checkpointBytes) {
            segments.advanceToSpare();
            segment = segments.getCurrent();
        }
        openLocation = Locations.createLocation(segment.number, segment.writtenBytes);
        tail.startBatch(openLocation);
    }

    void closeFile() {
        worker.execute(segmentFile::close, () -> {});
    }

    private void flush() {
        runSyncedWaiters();
        if (syncRequested && !syncing) {
            submitBatch();
        }
    }

    private void submitBatch() {
        long location = openLocation;
        BatchMetadata changes = takeMetadata();
        int metadataBytes = changes.getSerializedSize();
        Messages.putMessage(tail.reserveBytes(metadataBytes), changes);
        ByteBuffer batch = tail.sliceBatch();
        BatchHeader.describeBatch(batch, syncedPosition.batchNumber() + 1, metadataBytes)
                .encode(batch, location, storageId);
        long endLocation = tail.getEndLocation();
        segments.addWrittenBytes(batch.limit());
        openLocation = NO_LOCATION;
        syncingBytes = batch.limit();
        syncRequested = false;
        syncing = true;
        syncStartMicros = scheduler.getMonotonicMicros();
        worker.execute(
                () -> segmentFile.openSegment(location).writeAndSync(batch), () -> handleSyncCompletion(endLocation));
    }

    private BatchMetadata takeMetadata() {
        if (Locations.getOffset(openLocation) > 0) {
            return metadata.takeChanges();
        }
        BatchMetadata checkpoint = metadata.takeCheckpoint(bootCount);
        checkpointBytes = checkpoint.getSerializedSize();
        return checkpoint;
    }

    private void handleSyncCompletion(long endLocation) {
        syncCount++;
        lastSyncMicros = getSyncDelayMicros();
        lastSyncEndMicros = syncStartMicros + lastSyncMicros;
        syncMicros += lastSyncMicros;
        writtenBytes += syncingBytes;
        syncingBytes = 0;
        syncing = false;
        syncedLocation = endLocation;
        syncedPosition = new Position(bootCount, syncedPosition.batchNumber() + 1);
        runSyncedWaiters();
        tail.evictChunks(endLocation);
        syncListener.run();
        if (syncRequested) {
            flushTask.requestRun();
        }
        scheduleSeal();
    }

    private void runSyncedWaiters() {
        while (!waiters.isEmpty() && waiters.getFirst().batchNumber() <= syncedPosition.batchNumber()) {
            waiters.removeFirst().callback().run();
        }
    }

    /** Only a later header shows that a batch was synced, so an idle log gets one empty batch. */
    private void scheduleSeal() {
        long batchNumber = syncedPosition.batchNumber();
        if (sealScheduled || batchNumber == sealBatchNumber) {
            return;
        }
        sealScheduled = true;
        scheduler.schedule(settings.sealDelayMicros(), () -> {
            sealScheduled = false;
            if (syncedPosition.batchNumber() != batchNumber) {
                scheduleSeal();
            } else if (!syncing && openLocation == NO_LOCATION) {
                sealBatchNumber = batchNumber + 1;
                requestBatch();
                submitBatch();
            }
        });
    }

    private record Waiter(long batchNumber, Runnable callback) {}
}
