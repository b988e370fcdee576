package io.callswitch.storage;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Scheduler;
import io.callswitch.storage.proto.GroupMetadata;
import io.callswitch.storage.proto.LogEntry;
import io.callswitch.storage.proto.SnapshotMetadata;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's view of the shared write-ahead log. */
final class GroupLog implements GroupStore {
    private final Services services;
    private final WalWriter writer;
    private final WalTail tail;
    private final EntryIndex entries;
    private ByteString hardState = ByteString.EMPTY;
    private SnapshotMetadata snapshot = SnapshotMetadata.getDefaultInstance();
    private SnapshotHeader snapshotHeader = new SnapshotHeader(0, 0, ByteString.EMPTY);
    private boolean savingSnapshot;
    private boolean snapshotChanged;
    private boolean syncDeferred;
    private long clearCount;

    GroupLog(Services services, EntryIndex entries) {
        this.services = services;
        this.entries = entries;
        writer = services.writer();
        tail = writer.getTail();
    }

    @Override
    public ByteString getHardState() {
        return hardState;
    }

    @Override
    public void setHardState(ByteString hardState) {
        writer.addGroupMetadata(this);
        this.hardState = hardState;
    }

    @Override
    public SnapshotHeader getSnapshotHeader() {
        return snapshotHeader;
    }

    @Override
    public long getLastIndex() {
        return entries.getLastIndex();
    }

    @Override
    public long getTerm(long index) {
        return entries.getTerm(index);
    }

    @Override
    public long getLogBytes() {
        return entries.getTotalBytes();
    }

    @Override
    public void appendEntry(LogEntry entry) {
        appendRecord(EntryRecord.encode(getGroupId(), getLastIndex() + 1, entry));
    }

    @Override
    public int appendPayload(long term, ByteString payload) {
        writer.requestRoundBatch();
        long location = tail.getEndLocation();
        int recordBytes = EntryRecord.computeRecordBytes(term, payload);
        EntryRecord.encodePayload(tail.reserveBytes(recordBytes), getGroupId(), getLastIndex() + 1, term, payload);
        entries.addEntry(term, location, recordBytes);
        return recordBytes;
    }

    @Override
    public void appendRecord(EntryRecord entry) {
        if (entry.getGroupId() != getGroupId() || entry.getIndex() != getLastIndex() + 1) {
            throw new IllegalArgumentException(
                    "%s cannot follow index %d of group %d".formatted(entry, getLastIndex(), getGroupId()));
        }
        long location = syncDeferred ? writer.addRecordWithoutSync(entry) : writer.addRecord(entry);
        entries.addEntry(entry.getTerm(), location, entry.getRecordBytes());
        if (!entry.hasPayload() && entry.parseEntry().hasConfiguration()) {
            entries.pinRecord(entry.copy());
        }
    }

    @Override
    public void setSyncDeferred(boolean deferred) {
        syncDeferred = deferred;
    }

    @Override
    public void truncateAfter(long index) {
        if (index < getLastIndex()) {
            writer.addGroupMetadata(this);
            entries.removeAfter(index);
        }
    }

    @Override
    public @Nullable EntryRecord findCachedRecord(long index) {
        if (!entries.contains(index)) {
            return null;
        }
        EntryRecord entry = tail.findRecord(entries.getLocation(index), services.recordView());
        return entry != null ? entry : entries.findPinnedRecord(index);
    }

    @Override
    public List<Long> getConfigurationIndexes() {
        return entries.getPinnedIndexes();
    }

    @Override
    public void readRecords(long firstIndex, int maxBytes, Consumer<List<EntryRecord>> callback) {
        List<RequestedEntry> requested = new ArrayList<>();
        List<EntryPointer> uncached = new ArrayList<>();
        long byteCount = 0;
        for (long index = firstIndex; entries.contains(index) && byteCount < Math.max(1, maxBytes); index++) {
            EntryRecord cached = findCachedRecord(index);
            var entry = new RequestedEntry(entries.getPointer(index), cached == null ? null : cached.copy());
            requested.add(entry);
            byteCount += entry.pointer().recordBytes();
            if (entry.cachedEntry() == null) {
                uncached.add(entry.pointer());
            }
        }
        Consumer<List<EntryRecord>> completion = diskEntries -> {
            List<EntryRecord> result = mergeCurrentEntries(requested, diskEntries.iterator());
            if (result.isEmpty() && entries.contains(firstIndex)) {
                // The first entry was copied forward or replaced meanwhile.
                readRecords(firstIndex, maxBytes, callback);
            } else {
                callback.accept(result);
            }
        };
        if (uncached.isEmpty()) {
            services.scheduler().execute(() -> completion.accept(List.of()));
        } else {
            services.reader().readRecords(uncached, completion);
        }
    }

    @Override
    public void saveSnapshot(SnapshotHeader header, Supplier<ByteString> content, Runnable callback) {
        writer.checkActive();
        if (savingSnapshot || header.index() < snapshot.getIndex()) {
            throw new IllegalStateException("group %d cannot save snapshot %d: current snapshot %d, savingSnapshot %b"
                    .formatted(getGroupId(), header.index(), snapshot.getIndex(), savingSnapshot));
        }
        savingSnapshot = true;
        long expectedClearCount = clearCount;
        String namePrefix = "group" + getGroupId() + "." + writer.getBootCount() + ".";
        services.snapshotFiles().writeSnapshot(namePrefix, header, content, savedSnapshot -> {
            if (clearCount == expectedClearCount) {
                installSnapshot(savedSnapshot);
            } else {
                services.snapshotFiles().deleteSnapshot(savedSnapshot);
            }
            callback.run();
        });
    }

    @Override
    public void readSnapshot(Consumer<ByteString> callback) {
        services.snapshotFiles().readSnapshot(snapshot, callback);
    }

    @Override
    public void clear() {
        replaceSnapshot(SnapshotMetadata.getDefaultInstance());
        entries.reset(0, 0);
        clearCount++;
    }

    int getGroupId() {
        return entries.getGroupId();
    }

    EntryIndex getEntries() {
        return entries;
    }

    String getSnapshotFileName() {
        return snapshot.getFileName();
    }

    boolean hasState() {
        return !hardState.isEmpty() || getLastIndex() > 0 || snapshot.getSerializedSize() > 0;
    }

    /** Returns the metadata for the next batch. Only a {@code checkpoint} repeats an unchanged snapshot. */
    GroupMetadata takeMetadata(boolean checkpoint) {
        var metadata = GroupMetadata.newBuilder()
                .setGroupId(getGroupId())
                .setHardState(hardState)
                .setLastIndex(getLastIndex());
        if (checkpoint || snapshotChanged) {
            metadata.setSnapshot(snapshot);
        } else {
            metadata.setSnapshotUnchanged(true);
        }
        snapshotChanged = false;
        return metadata.build();
    }

    void restoreState(RecoveredGroup recovered) {
        hardState = recovered.getMetadata().getHardState();
        setSnapshot(recovered.getMetadata().getSnapshot());
        recovered.copyEntriesTo(entries);
    }

    private void installSnapshot(SnapshotMetadata newSnapshot) {
        long index = newSnapshot.getIndex();
        if (index <= getLastIndex() && getTerm(index) == newSnapshot.getTerm()) {
            entries.removeThrough(index);
        } else {
            entries.reset(index, newSnapshot.getTerm());
        }
        replaceSnapshot(newSnapshot);
    }

    private void replaceSnapshot(SnapshotMetadata newSnapshot) {
        SnapshotMetadata oldSnapshot = snapshot;
        writer.addGroupMetadata(this);
        writer.runAfterSync(() -> services.snapshotFiles().deleteSnapshot(oldSnapshot));
        setSnapshot(newSnapshot);
        savingSnapshot = false;
    }

    private void setSnapshot(SnapshotMetadata newSnapshot) {
        snapshot = newSnapshot;
        snapshotChanged = true;
        snapshotHeader = new SnapshotHeader(snapshot.getIndex(), snapshot.getTerm(), snapshot.getConfiguration());
    }

    /** Returns the requested entries up to the first one that is no longer current. */
    private static List<EntryRecord> mergeCurrentEntries(
            List<RequestedEntry> requested, Iterator<EntryRecord> diskEntries) {
        List<EntryRecord> result = new ArrayList<>(requested.size());
        for (RequestedEntry entry : requested) {
            if (!entry.pointer().isCurrent()) {
                break;
            }
            EntryRecord cachedEntry = entry.cachedEntry();
            result.add(cachedEntry == null ? diskEntries.next() : cachedEntry);
        }
        return result;
    }

    /** What all groups of a node share. */
    record Services(
            Scheduler scheduler,
            WalWriter writer,
            EntryRecord recordView,
            EntryReader reader,
            SnapshotFiles snapshotFiles) {}

    private record RequestedEntry(
            EntryPointer pointer, @Nullable EntryRecord cachedEntry) {}
}
