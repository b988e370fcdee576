package io.callswitch.storage;

import com.google.protobuf.ByteString;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One group's part of a {@link Storage}: its vote, its snapshot and the entries after that. Indexes start at 1. */
public interface GroupStore {
    /** Returns the encoded term and vote, or an empty string if none was set. */
    ByteString getHardState();

    void setHardState(ByteString hardState);

    /** Returns the current snapshot, or one with index 0 if there is none. */
    SnapshotHeader getSnapshotHeader();

    /** Returns the index of the last entry, or of the snapshot if there is no entry. */
    long getLastIndex();

    /** Returns the term at {@code index}, which lies between the snapshot's index and the last index, inclusive. */
    long getTerm(long index);

    /** Returns the size of the entries after the snapshot. */
    long getLogBytes();

    /** Appends an entry at {@code getLastIndex() + 1}. */
    void appendEntry(LogEntry entry);

    /** Appends an entry with a copy of {@code payload}, and returns the size of its record. */
    int appendPayload(long term, ByteString payload);

    /** Appends a copy of another replica's record, which has this group's id and its next index. */
    void appendRecord(EntryRecord entry);

    /** While {@code deferred}, {@link #appendRecord} starts no sync, so its entries wait for the next one. */
    void setSyncDeferred(boolean deferred);

    /** Removes the entries after {@code index}. */
    void truncateAfter(long index);

    /**
     * Returns an entry if it is in memory. Unsynced entries and configuration entries always are. The result is valid
     * until the next call of any method of the storage.
     */
    @Nullable
    EntryRecord findCachedRecord(long index);

    /** Returns the indexes of the configuration entries after the snapshot, ascending. */
    List<Long> getConfigurationIndexes();

    /** Returns a copy of {@link #findCachedRecord}. */
    default @Nullable LogEntry getCachedEntry(long index) {
        EntryRecord entry = findCachedRecord(index);
        return entry == null ? null : entry.parseEntry();
    }

    /**
     * Reads consecutive entries from {@code firstIndex}: at least one, and about {@code maxBytes} at most. The result
     * is valid when {@code callback} runs; it is empty if compaction or truncation removed the entry meanwhile.
     */
    void readRecords(long firstIndex, int maxBytes, Consumer<List<EntryRecord>> callback);

    /** Like {@link #readRecords}, but parses each record. */
    default void readEntries(long firstIndex, int maxBytes, Consumer<List<LogEntry>> callback) {
        readRecords(
                firstIndex,
                maxBytes,
                records -> callback.accept(
                        records.stream().map(EntryRecord::parseEntry).toList()));
    }

    /**
     * Evaluates {@code content} on a worker and saves it durably. Then, in the same step as {@code callback}, it becomes
     * the current snapshot: the entries up to its index are dropped, and the later ones too unless the log has its term
     * at its index. Like any change, that step is durable only at the next {@link Storage#runAfterSync}. A group saves
     * one snapshot at a time, and {@link #clear} discards it.
     */
    void saveSnapshot(SnapshotHeader header, Supplier<ByteString> content, Runnable callback);

    /** Reads the snapshot that is current at this call. Corruption stops the node, which is rebuilt when it restarts. */
    void readSnapshot(Consumer<ByteString> callback);

    /** Removes the snapshot and all entries. The hard state stays, so that a replica that returns never votes twice. */
    void clear();

    /** The last entry that a snapshot covers, and the group's encoded members at that entry. */
    record SnapshotHeader(long index, long term, ByteString configuration) {}
}
