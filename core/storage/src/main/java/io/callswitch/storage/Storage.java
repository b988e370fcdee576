package io.callswitch.storage;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.SortedMap;
import java.util.function.IntConsumer;

/**
 * A node's durable replication state: the logs of all its groups, on one write-ahead log. A change is visible to
 * readers at once and becomes durable no later than with the sync of the node's round. A crash keeps a prefix of the
 * changes, in the order in which they were made.
 */
public interface Storage {
    /** The value that names the directory's cluster and node. It is the only one that {@link #quarantine} keeps. */
    String OWNER_KEY = "storage/owner";

    /** Returns the random, non-zero id of this data directory. An empty or corrupt directory gets a new one. */
    long getStorageId();

    /** Takes a new storage id with the next batch, and keeps the data. Valid after {@link #activate}. */
    void replaceStorageId();

    /** Returns the position that recovery found on disk, before this process wrote anything. */
    Position getRecoveredPosition();

    /** Returns the latest durable position. */
    Position getSyncedPosition();

    /**
     * Raises the boot count and allows changes. Until then the position on disk stays at {@link
     * #getRecoveredPosition}, so that an old disk cannot overtake its witnesses by restarting repeatedly.
     */
    void activate(Runnable callback);

    /** Moves the whole directory's content to quarantine and takes a new storage id. Valid before {@link #activate}. */
    void quarantine(String reason, Runnable callback);

    /** Returns the ids of the stored groups in ascending order. */
    List<Integer> getGroupIds();

    /** Returns a group's store, which is empty if the group is new. */
    GroupStore openGroup(int groupId);

    /** Returns a copy of the small node-wide values, such as the positions witnessed for peers. */
    SortedMap<String, ByteString> getValues();

    /** Saves a value with the next batch, without causing a batch. An empty {@code value} removes the key. */
    void putValue(String key, ByteString value);

    /**
     * Runs {@code callback} once every change made so far, values included, is durable. Callbacks run in the order of
     * these calls, and never from inside one.
     */
    void runAfterSync(Runnable callback);

    /** Like {@link #runAfterSync}, but shares the sync of the node's round instead of starting one in this cycle. */
    void runAfterRoundSync(Runnable callback);

    /** Returns how long the running write and sync has taken so far, or 0 if there is none. */
    long getSyncDelayMicros();

    /** Returns the age of the running sync, or the duration of the previous one if that is longer and has only just ended. */
    long getRecentSyncMicros();

    /** Returns whether the unsynced changes have reached their bound, so that callers must not append entries. */
    boolean isBacklogged();

    /** Sets the listener that gets the id of a group whose entries pin an old segment, and which should snapshot. */
    void setCompactionListener(IntConsumer listener);

    /** A point in the history of one storage id. It never decreases unless the disk is rolled back. */
    record Position(long bootCount, long batchNumber) {}
}
