package io.callswitch.checker;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content hashes and summaries of the latest events, in two rings. One thread at a time adds events, and any thread
 * reads those up to the head with no lock.
 */
final class EventWindow {
    private static final int CHUNK_SIZE = 1 << 13;

    private final int hashWindow;
    private final int[] @Nullable [] hashChunks;
    private final @Nullable EventSummary[] summaries;
    private volatile long feedStartOffset;
    private volatile long startOffset;
    /** Every consumer thread reads it, so it is written only once for many events. */
    private volatile long headOffset;

    private long addedOffset;
    private long eventCount;

    EventWindow(CheckerSettings settings) {
        hashWindow = settings.hashWindow();
        hashChunks = new int[hashWindow / CHUNK_SIZE + 2][];
        summaries = new EventSummary[settings.replayWindow()];
    }

    void setFeedStartOffset(long offset) {
        feedStartOffset = offset;
    }

    /** Declares that the recorded events start after {@code offset}. */
    void setStartOffset(long offset) {
        startOffset = offset;
        headOffset = offset;
        addedOffset = offset;
    }

    /** Returns whether the recorded events start at the feed's first, so that no call or leg is older. */
    boolean isComplete() {
        return startOffset == feedStartOffset;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getHeadOffset() {
        return headOffset;
    }

    /** Returns the offset after which hashes are available. */
    long getHashFloor() {
        return getHashFloor(headOffset);
    }

    long getHashFloor(long observedHeadOffset) {
        return Math.max(startOffset, observedHeadOffset - hashWindow);
    }

    /** Returns the offset after which summaries are available. */
    long getSummaryFloor() {
        return Math.max(startOffset, headOffset - summaries.length);
    }

    long getEventCount() {
        return eventCount;
    }

    /** Adds an event after all others, which readers see after {@link #publishHead}. A malformed event has no summary. */
    void addEvent(long offset, int contentHash, @Nullable EventSummary summary) {
        // The ring's spare chunks cover only this much above the head, from which readers compute the floor.
        if (offset - headOffset > CHUNK_SIZE) {
            headOffset = offset - 1;
        }
        addedOffset = offset;
        eventCount++;
        int[] chunk = hashChunks[getChunkIndex(offset)];
        if (chunk == null) {
            chunk = new int[CHUNK_SIZE];
            hashChunks[getChunkIndex(offset)] = chunk;
        }
        chunk[(int) (offset % CHUNK_SIZE)] = contentHash;
        summaries[(int) (offset % summaries.length)] = summary;
    }

    void publishHead() {
        headOffset = addedOffset;
    }

    /** The result is valid if {@code offset} is above {@link #getHashFloor} afterwards. */
    int getContentHash(long offset) {
        int[] chunk = hashChunks[getChunkIndex(offset)];
        return chunk == null ? 0 : chunk[(int) (offset % CHUNK_SIZE)];
    }

    @Nullable
    EventSummary findSummary(long offset) {
        EventSummary summary = summaries[(int) (offset % summaries.length)];
        return summary != null && summary.offset() == offset ? summary : null;
    }

    List<EventSummary> listSummariesAfter(long afterOffset) {
        List<EventSummary> result = new ArrayList<>();
        for (long offset = Math.max(afterOffset, getSummaryFloor()) + 1; offset <= headOffset; offset++) {
            EventSummary summary = findSummary(offset);
            if (summary != null) {
                result.add(summary);
            }
        }
        return result;
    }

    private int getChunkIndex(long offset) {
        return (int) (offset / CHUNK_SIZE % hashChunks.length);
    }
}
