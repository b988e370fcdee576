package io.callswitch.storage;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Disk;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** The {@link Storage} of one data directory. {@code docs/contributors/storage.md} describes its files. */
public final class WalStorage implements Storage {
    /** The subdirectory with the segments. */
    public static final String LOG_DIRECTORY = DataDirectory.WAL;

    /** Overrides the id in the directory's identity, which every batch's checksum includes. */
    private static final String STORAGE_ID_KEY = "storage/id";

    private final Scheduler scheduler;
    private final Disk disk;
    private final Worker segmentWorker;
    private final MetadataTracker metadata = new MetadataTracker();
    private final SegmentSet segments;
    private final WalWriter writer;
    private final GroupLog.Services services;
    private final SegmentReclaimer reclaimer;
    private Position recoveredPosition = new Position(0, 0);
    private State state = State.RECOVERED;
    private long storageId;
    private long quarantineCount;

    private WalStorage(Scheduler scheduler, Disk disk, StorageSettings settings) {
        this.scheduler = scheduler;
        this.disk = disk;
        segmentWorker = scheduler.createWorker("wal-segments");
        segments = new SegmentSet(disk, segmentWorker, settings);
        writer = new WalWriter(scheduler, disk, settings, segments, metadata);
        services = new GroupLog.Services(
                scheduler,
                writer,
                new EntryRecord(),
                new EntryReader(disk, segmentWorker),
                new SnapshotFiles(disk, scheduler.createWorker("snapshots")));
        reclaimer = new SegmentReclaimer(services, settings, segments, metadata);
    }

    /** Recovers the data directory, blocking meanwhile. It formats an empty one, and quarantines a corrupt one first. */
    public static WalStorage open(Environment environment, StorageSettings settings) {
        var storage = new WalStorage(environment.scheduler(), environment.disk(), settings);
        try {
            storage.restoreState(storage.recoverOrFormat());
        } catch (CorruptionException corruption) {
            storage.quarantineCount++;
            storage.restoreState(storage.replaceDirectory(corruption.toString(), storage.drawStorageId()));
        }
        storage.registerMetrics(environment.metrics());
        return storage;
    }

    /** Formats an empty data directory with a non-zero {@code storageId}. */
    public static void format(Disk disk, long storageId) {
        DataDirectory.format(disk, storageId);
    }

    /** Returns the top-level files and directories that a node has written, except its quarantine. */
    public static List<String> listDataNames(Disk disk) {
        return DataDirectory.listDataNames(disk);
    }

    /**
     * Passes the active storage of a stopped node to {@code editor}, on the calling thread. On return all callbacks have
     * run and all changes are durable. An empty directory is formatted first.
     *
     * @return the storage id
     * @throws CorruptionException if the directory is corrupt, which leaves it unchanged
     */
    public static long editOffline(
            Disk disk, RandomGenerator random, StorageSettings settings, Consumer<Storage> editor) {
        var scheduler = new OfflineScheduler(random);
        var storage = new WalStorage(scheduler, disk, settings);
        storage.restoreState(storage.recoverOrFormat());
        storage.activate(() -> editor.accept(storage));
        scheduler.runUntilIdle();
        storage.runAfterSync(() -> {});
        scheduler.runUntilIdle();
        storage.writer.closeFile();
        scheduler.runUntilIdle();
        return storage.getStorageId();
    }

    @Override
    public long getStorageId() {
        return storageId;
    }

    @Override
    public void replaceStorageId() {
        writer.checkActive();
        storageId = drawStorageId();
        putValue(STORAGE_ID_KEY, ByteString.copyFromUtf8(Long.toString(storageId)));
    }

    @Override
    public Position getRecoveredPosition() {
        return recoveredPosition;
    }

    @Override
    public Position getSyncedPosition() {
        return writer.getSyncedPosition();
    }

    @Override
    public void activate(Runnable callback) {
        leaveRecoveredState(State.ACTIVATED);
        Set<String> snapshotFileNames =
                metadata.getGroups().stream().map(GroupLog::getSnapshotFileName).collect(Collectors.toSet());
        services.snapshotFiles().deleteAllExcept(snapshotFileNames);
        segments.prepareFirstSpare(() -> {
            writer.activate(reclaimer::reclaimSegments);
            writer.runAfterSync(callback);
        });
    }

    @Override
    public void quarantine(String reason, Runnable callback) {
        leaveRecoveredState(State.QUARANTINING);
        quarantineCount++;
        long newStorageId = drawStorageId();
        segmentWorker.submit(() -> replaceDirectory(reason, newStorageId), recovered -> {
            ByteString owner = getValues().getOrDefault(OWNER_KEY, ByteString.EMPTY);
            restoreState(recovered);
            putValue(OWNER_KEY, owner);
            callback.run();
        });
    }

    @Override
    public List<Integer> getGroupIds() {
        return metadata.getGroups().stream()
                .filter(GroupLog::hasState)
                .map(GroupLog::getGroupId)
                .toList();
    }

    @Override
    public GroupStore openGroup(int groupId) {
        return openGroupLog(groupId);
    }

    @Override
    public SortedMap<String, ByteString> getValues() {
        return metadata.getValues();
    }

    @Override
    public void putValue(String key, ByteString value) {
        metadata.putValue(key, value);
    }

    @Override
    public void runAfterSync(Runnable callback) {
        writer.runAfterSync(callback);
    }

    @Override
    public void runAfterRoundSync(Runnable callback) {
        writer.runAfterRoundSync(callback);
    }

    @Override
    public long getSyncDelayMicros() {
        return writer.getSyncDelayMicros();
    }

    @Override
    public long getRecentSyncMicros() {
        return writer.getRecentSyncMicros();
    }

    @Override
    public boolean isBacklogged() {
        return writer.isBacklogged();
    }

    @Override
    public void setCompactionListener(IntConsumer listener) {
        reclaimer.setCompactionListener(listener);
    }

    private GroupLog openGroupLog(int groupId) {
        return metadata.openGroup(groupId, id -> new GroupLog(services, new EntryIndex(id, segments)));
    }

    private void leaveRecoveredState(State newState) {
        if (state != State.RECOVERED) {
            throw new IllegalStateException(
                    "storage " + getStorageId() + " cannot go from " + state + " to " + newState);
        }
        state = newState;
    }

    private long drawStorageId() {
        return scheduler.getRandom().nextLong(1, Long.MAX_VALUE);
    }

    private Recovery.Result recoverOrFormat() {
        DataDirectory.rejectForeignDirectory(disk);
        if (DataDirectory.isEmpty(disk)) {
            format(disk, drawStorageId());
        }
        return Recovery.recover(disk);
    }

    private Recovery.Result replaceDirectory(String reason, long newStorageId) {
        DataDirectory.quarantine(disk, reason);
        format(disk, newStorageId);
        return Recovery.recover(disk);
    }

    private void restoreState(Recovery.Result recovered) {
        metadata.getGroups().forEach(group -> group.restoreState(new RecoveredGroup(group.getGroupId())));
        segments.restoreSegments(recovered.segments());
        recovered
                .groups()
                .forEach(group -> openGroupLog(group.getMetadata().getGroupId()).restoreState(group));
        metadata.restoreValues(recovered.valueChanges());
        writer.restorePosition(recovered.storageId(), recovered.position());
        ByteString replacedId = getValues().get(STORAGE_ID_KEY);
        storageId = replacedId == null ? recovered.storageId() : Long.parseLong(replacedId.toStringUtf8());
        recoveredPosition = recovered.position();
        state = State.RECOVERED;
    }

    private void registerMetrics(Metrics metrics) {
        writer.registerMetrics(metrics);
        metrics.registerGauge("wal_bytes", "Size of the segments in use.", segments::getTotalBytes);
        metrics.registerGauge("wal_live_bytes", "Size of the entries after the snapshots.", segments::getLiveBytes);
        metrics.registerGauge(
                "wal_cache_bytes", "Heap size of the cached batches.", writer.getTail()::getAllocatedBytes);
        metrics.registerCounter("wal_recycled_segments", "Segment files reused.", segments::getRecycledCount);
        metrics.registerCounter("wal_copied_entries", "Entries copied forward.", reclaimer::getCopiedEntryCount);
        metrics.registerCounter("wal_read_entries", "Entries read from disk.", services.reader()::getReadEntryCount);
        metrics.registerCounter("storage_snapshots", "Snapshots written.", services.snapshotFiles()::getWriteCount);
        metrics.registerCounter(
                "storage_quarantines", "Corrupt or old directories set aside.", () -> (double) quarantineCount);
    }

    private enum State {
        RECOVERED,
        QUARANTINING,
        ACTIVATED
    }
}
