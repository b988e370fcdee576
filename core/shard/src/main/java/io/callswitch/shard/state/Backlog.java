package io.callswitch.shard.state;

import java.util.ArrayDeque;

/** Tracks, by publication index, which of a replica's applied entries have events that the feed has not committed. */
public final class Backlog {
    private static final int BLOCK_BYTES = 16 << 10;

    /** The oldest unpublished entries. While the feed keeps up, there are too few to fill a block. */
    private final ArrayDeque<Block> fullBlocks = new ArrayDeque<>();

    /** The sizes of the entries after the full blocks, and the last index with events among them. */
    private long openSizeBytes;

    private long openLogBytes;
    private long openLastIndex;

    private long lastEventIndex;
    private long publishedIndex;

    private long sizeBytes;
    private long logBytes;

    /** Starts after a snapshot, all of whose events are published. */
    Backlog(long lastEventIndex) {
        this.lastEventIndex = lastEventIndex;
        this.publishedIndex = lastEventIndex;
    }

    /** Returns the last event index once {@code entry} is applied. After a recovery, the feed may have taken entries that this log has lost. */
    public static long computeLastEventIndex(long previousIndex, long index, WireEntry entry) {
        return entry.getEventCount() > 0 ? index : Math.max(previousIndex, entry.getPublishedIndex());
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

        while (sizeBytes > openSizeBytes && fullBlocks.getFirst().lastIndex() <= publishedIndex) {
            Block block = fullBlocks.removeFirst();
            sizeBytes -= block.sizeBytes();
            logBytes -= block.logBytes();
        }
        if (openLastIndex <= publishedIndex) {
            sizeBytes = 0;
            logBytes = 0;
            openSizeBytes = 0;
            openLogBytes = 0;
        }
    }

    void addEntry(long index, WireEntry entry) {
        long entryPublishedIndex = entry.getPublishedIndex();
        lastEventIndex = computeLastEventIndex(lastEventIndex, index, entry);
        if (entry.getEventCount() > 0) {
            if (openSizeBytes >= BLOCK_BYTES) {
                fullBlocks.add(new Block(openLastIndex, openSizeBytes, openLogBytes));
                openSizeBytes = 0;
                openLogBytes = 0;
            }
            openLastIndex = index;
            openSizeBytes += entry.getEventBytes();
            sizeBytes += entry.getEventBytes();
        }
        if (sizeBytes > 0) {
            openLogBytes += entry.getSizeBytes();
            logBytes += entry.getSizeBytes();
        }
        if (entryPublishedIndex > 0) {
            advancePublishedIndex(entryPublishedIndex);
        }
    }

    private record Block(long lastIndex, long sizeBytes, long logBytes) {}
}
