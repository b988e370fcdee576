package io.callswitch.delivery.partition;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageCalls;
import io.callswitch.delivery.stream.StreamSink;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Lets one stream pass its barriers, and tells its consumer which calls to delay instead. Each message replaces the whole list, so a consumer
 * needs no state for a reconnect, and the gateway may skip any message but the last.
 *
 * <p><b>Order.</b> The first matching event of a call is a barrier for each unacknowledged ancestor in another partition, however distant (see
 * {@link Barriers}). {@link #recordEvents} lists that call before the event is written, and every later list has it until those ancestors are
 * acknowledged. The consumer starts no event of a listed call, and keeps each call's own order. It acknowledges only handled events, so its
 * cursor and its stored offsets stay below a delayed one. After a reconnect, the new gateway derives the same barriers from the lowest cursor.
 *
 * <p><b>No deadlock.</b> Take the lowest unacknowledged matching event of all partitions. Its ancestors have lower offsets, so it is no barrier,
 * and no barrier precedes it. The window stops a stream only at or after its first barrier, so that event is sent. A list without its call follows
 * as soon as the sink is writable, and the consumer keeps reading while it has nothing to run. So the event is handled, and the cursor passes it.
 *
 * <p><b>Memory.</b> A consumer that keeps reading holds at most {@link #windowBytes} and one write from its oldest delayed event on. A barrier
 * that an earlier connection has sent closes the window, so reconnects do not add to that. See journal/decisions/client-barriers.md.
 */
final class ClientBarriers {
    /** The window closes at this many delayed calls too, which bounds a message to about 20 KB. */
    private static final int MAX_CALL_COUNT = 1024;

    /** A message lists at least this many barriers ahead of the stream, so that a backlog needs few messages. */
    private static final int MIN_LOOKAHEAD_COUNT = 64;

    /** A list that only frees calls waits this long for each call of the last one, which bounds those messages to about 500 KB/s. */
    private static final long DELAY_PER_CALL_MICROS = 20;

    private final StreamSink sink;
    private final int partition;
    private final long windowBytes;

    /** The writes from the one that has the first barrier on. */
    private final Queue<Write> writes = new ArrayDeque<>();

    private long writtenBytes;

    /** Null before the first message, which replaces the list of an earlier connection. */
    private @Nullable LongList listedCallKeys;

    /** The last message is complete through this offset. */
    private long completeOffset;

    /** Whether the last message ended before the stream's position. */
    private boolean awaitsCompleteList;

    private int delayedCallCount;
    private long nextListMicros = Long.MIN_VALUE;

    private record Write(long lastOffset, int byteCount) {}

    /** With {@code windowBytes} 0, the stream waits at each barrier, and only frees the calls of earlier connections. */
    ClientBarriers(StreamSink sink, int partition, long windowBytes) {
        this.sink = sink;
        this.partition = partition;
        this.windowBytes = windowBytes;
    }

    /** Returns whether a stream that started after {@code startOffset} may send the events after {@code clearOffset}, through which it has no barrier. */
    boolean isWindowOpen(long clearOffset, long startOffset) {
        while (!writes.isEmpty() && writes.element().lastOffset() <= clearOffset) {
            writtenBytes -= writes.remove().byteCount();
        }
        return clearOffset >= startOffset && writtenBytes < windowBytes && delayedCallCount < MAX_CALL_COUNT;
    }

    /** Must precede the write of {@code events}, which {@code barriers} has scanned. */
    void recordEvents(List<FeedEvent> events, Barriers barriers, long scannedOffset, long nowMicros) {
        long lastOffset = events.getLast().getOffset();
        if (lastOffset > completeOffset) {
            sendList(barriers, lastOffset, scannedOffset, nowMicros);
        }
        if (lastOffset > barriers.getLimitOffset(partition)) {
            int byteCount = events.stream().mapToInt(FeedEvent::getEncodedSize).sum();
            writes.add(new Write(lastOffset, byteCount));
            writtenBytes += byteCount;
        }
    }

    /** Returns whether {@link #sendList} could free a call. */
    boolean mayHaveDelayedCalls() {
        return listedCallKeys == null || !listedCallKeys.isEmpty() || awaitsCompleteList;
    }

    long getNextListMicros() {
        return nextListMicros;
    }

    /** Sends the list of a stream that has sent the events through {@code sentOffset}, if it has changed. */
    void sendList(Barriers barriers, long sentOffset, long scannedOffset, long nowMicros) {
        LongList callKeys = new LongArrayList();
        long previousOffset = completeOffset;
        completeOffset = scannedOffset;
        delayedCallCount = 0;
        for (Barriers.Barrier barrier : barriers.getBarriers(partition)) {
            if (!callKeys.isEmpty() && callKeys.getLong(callKeys.size() - 1) == barrier.callKey()) {
                continue;
            }
            if (barrier.offset() > sentOffset && callKeys.size() - delayedCallCount >= getLookaheadCount()) {
                completeOffset = barrier.offset() - 1;
                break;
            }
            if (!barriers.isCleared(barrier)) {
                callKeys.add(barrier.callKey());
                delayedCallCount += barrier.offset() <= sentOffset ? 1 : 0;
            }
        }
        nextListMicros = nowMicros + DELAY_PER_CALL_MICROS * callKeys.size();
        // A list that ends before the stream's start leaves the later calls of an earlier connection delayed.
        if (!callKeys.equals(listedCallKeys) || (awaitsCompleteList && completeOffset > previousOffset)) {
            listedCallKeys = callKeys;
            awaitsCompleteList = completeOffset < sentOffset;
            sink.sendBarriers(PageCalls.formatCallIds(callKeys), completeOffset);
        }
    }

    /** A gateway of 0.3.0 would never free a call that was listed ahead, and the window is closed while one may exist. */
    private int getLookaheadCount() {
        return windowBytes == 0 ? 0 : Math.max(MIN_LOOKAHEAD_COUNT, delayedCallCount);
    }
}
