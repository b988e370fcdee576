package io.callswitch.shard.state;

import io.callswitch.shard.proto.ShardEntry;
import java.util.ArrayDeque;

/** Tracks, by publication index, which of a replica's applied entries have events that the feed has not committed. */
public final class Backlog {
    private static final int BLOCK_BYTES = 16 << 10;

    private final ArrayDeque<Block> blocks = new ArrayDeque<>();

    private long lastEventIndex;
    private long publishedIndex;

    private long sizeBytes;
    private long logBytes;

    /** Starts after a snapshot, all of whose events are published. */
    Backlog(long lastEventIndex) {
        this.lastEventIndex = lastEventIndex;
        this.publishedIndex = lastEventIndex;
    }

    public long getLastEventIndex() {
        return lastEventIndex;
    }

    /** Returns the last index with events that the feed is known to have committed. */
    public long getPublishedIndex() {
        return publishedIndex;
    }

    /** Returns the size of the unpublished entries, overestimated by at most one block. */
    public long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns the size of all entries that the unpublished ones keep in the log, overestimated by at most one block. */
    public long getLogBytes() {
        return logBytes;
    }

    public void advancePublishedIndex(long index) {
        publishedIndex = Math.max(publishedIndex, index);

        while (!blocks.isEmpty() && blocks.getFirst().lastIndex <= publishedIndex) {
            Block block = blocks.removeFirst();
            sizeBytes -= block.sizeBytes;
            logBytes -= block.logBytes;
        }
    }

    void addEntry(long index, WireEntry entry) {
        long entryPublishedIndex = entry.getLong(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER);
        // After a recovery, the feed may have taken entries that this log has lost.
        lastEventIndex = Math.max(lastEventIndex, entryPublishedIndex);

        if (entry.getEventCount() > 0) {
            lastEventIndex = index;
            if (blocks.isEmpty() || blocks.getLast().sizeBytes >= BLOCK_BYTES) {
                blocks.add(new Block());
            }
            Block block = blocks.getLast();
            block.lastIndex = index;
            int eventBytes = entry.getFieldBytes(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
            block.sizeBytes += eventBytes;
            sizeBytes += eventBytes;
        }
        if (!blocks.isEmpty()) {
            blocks.getLast().logBytes += entry.getSizeBytes();
            logBytes += entry.getSizeBytes();
        }
        if (entryPublishedIndex > 0) {
            advancePublishedIndex(entryPublishedIndex);
        }
    }

    private static final class Block {
        long lastIndex;
        long sizeBytes;
        long logBytes;
    }
}
