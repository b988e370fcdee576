package io.callswitch.feed;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.protocol.EventBlockBuilder;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Encoded {@code Event} messages with consecutive offsets, in one array. Immutable, so it may be passed to any thread.
 */
public final class EventBatch {
    private final long firstOffset;
    private final byte[] array;

    /** Elements {@code 2i} to {@code 2i + 2} are the positions of event i's length prefix, first byte and end. */
    private final int[] positions;

    private final int firstIndex;
    private final int eventCount;
    private final @Nullable EventBlock compressedBlock;

    private EventBatch(
            long firstOffset,
            byte[] array,
            int[] positions,
            int firstIndex,
            int eventCount,
            @Nullable EventBlock compressedBlock) {
        this.compressedBlock = compressedBlock;
        this.firstOffset = firstOffset;
        this.array = array;
        this.positions = positions;
        this.firstIndex = firstIndex;
        this.eventCount = eventCount;
    }

    /** Takes ownership of {@code block}, which has the format of {@link EventBlockBuilder}. */
    public EventBatch(long firstOffset, int eventCount, byte[] block) {
        this(firstOffset, eventCount, block, 0, block.length);
    }

    /** Shares the block from {@code start} to {@code end} of {@code array}, which must not change. */
    public EventBatch(long firstOffset, int eventCount, byte[] array, int start, int end) {
        this(firstOffset, array, findPositions(array, start, end, eventCount), 0, eventCount, null);
    }

    public EventBatch(long firstOffset, List<ByteString> events) {
        this(firstOffset, events.size(), encodeBlock(events));
    }

    /** Joins {@code batches}, which continue from {@code firstOffset} with no gap. */
    public static EventBatch concatenateBatches(long firstOffset, List<EventBatch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        long blockBytes = 0;
        for (EventBatch batch : batches) {
            blockBytes += batch.countBytes();
        }
        byte[] block = new byte[Math.toIntExact(blockBytes)];
        int position = 0;
        int eventCount = 0;
        for (EventBatch batch : batches) {
            batch.getBlock().copyTo(block, position);
            position += (int) batch.countBytes();
            eventCount += batch.eventCount;
        }
        return new EventBatch(firstOffset, eventCount, block);
    }

    public long getFirstOffset() {
        return firstOffset;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Returns the offset of the last event, or {@code firstOffset - 1} if there is none. */
    public long getLastOffset() {
        return firstOffset + eventCount - 1;
    }

    /** Returns the size of {@link #getBlock}. */
    public long countBytes() {
        return (long) getPrefixPosition(eventCount) - getPrefixPosition(0);
    }

    /** Returns a view of the event at {@code index}, whose highest readable field is {@code lastField}. */
    public WireMessage wrapEvent(int index, int lastField) {
        return new WireMessage(array, getStart(index), getPrefixPosition(index + 1), lastField);
    }

    /** Like {@link #wrapEvent(int, int)}, but overwrites {@code fieldIndex}, a result of {@link WireMessage#createIndex}. */
    public WireMessage wrapEvent(int index, int[] fieldIndex) {
        return new WireMessage(array, getStart(index), getPrefixPosition(index + 1), fieldIndex);
    }

    /** Returns the highest time of any event, or 0 if there is none. */
    public long findMaxTimeMicros() {
        long maxMicros = 0;
        for (int index = 0; index < eventCount; index++) {
            maxMicros = Math.max(maxMicros, readHeader(index).readTimeMicros());
        }
        return maxMicros;
    }

    public EventHeader readHeader(int index) {
        return new EventHeader(array, getStart(index), getPrefixPosition(index + 1));
    }

    /** Returns the position of the length of the event at {@code index} in the array, or the block's end for the event count. */
    public int getPrefixPosition(int index) {
        return positions[2 * (firstIndex + index)];
    }

    public ByteString getEvent(int index) {
        return UnsafeByteOperations.unsafeWrap(array, getStart(index), getLength(index));
    }

    /** Returns a view of the events. */
    public List<ByteString> getEvents() {
        return new ComputedList<>(eventCount, this::getEvent);
    }

    /** Returns a view of the events, each after its length. */
    public ByteString getBlock() {
        return UnsafeByteOperations.unsafeWrap(array, getPrefixPosition(0), (int) countBytes());
    }

    /** Returns the events from {@code fromIndex} to before {@code toIndex}, with no copy. */
    public EventBatch slice(int fromIndex, int toIndex) {
        Objects.checkFromToIndex(fromIndex, toIndex, eventCount);
        return toIndex - fromIndex == eventCount
                ? this
                : new EventBatch(
                        firstOffset + fromIndex, array, positions, firstIndex + fromIndex, toIndex - fromIndex, null);
    }

    /** Returns the events whose offset is above {@code offset}. */
    public EventBatch sliceAfter(long offset) {
        return slice(countEventsThrough(offset), eventCount);
    }

    /** Returns the events whose offset is at most {@code offset}. */
    public EventBatch sliceThrough(long offset) {
        return slice(0, countEventsThrough(offset));
    }

    /** Returns the shortest prefix of at least {@code byteCount} bytes, or else the whole batch. */
    public EventBatch slicePrefix(long byteCount) {
        int count = countBytes() <= byteCount ? eventCount : 0;
        while (count < eventCount && getPrefixPosition(count) - getPrefixPosition(0) < byteCount) {
            count++;
        }
        return slice(0, count);
    }

    /** Returns the same events, numbered from {@code offset}. */
    public EventBatch withFirstOffset(long offset) {
        return offset == firstOffset
                ? this
                : new EventBatch(offset, array, positions, firstIndex, eventCount, compressedBlock);
    }

    /** Returns the same events, with a compressed form of {@link #getBlock} that a segment can store. */
    public EventBatch withCompressedBlock(@Nullable EventBlock block) {
        return new EventBatch(firstOffset, array, positions, firstIndex, eventCount, block);
    }

    public @Nullable EventBlock getCompressedBlock() {
        return compressedBlock;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof EventBatch batch
                && firstOffset == batch.firstOffset
                && getBlock().equals(batch.getBlock());
    }

    @Override
    public int hashCode() {
        return Objects.hash(firstOffset, eventCount);
    }

    private int countEventsThrough(long offset) {
        return offset >= getLastOffset() ? eventCount : (int) Math.max(0, offset + 1 - firstOffset);
    }

    private int getStart(int index) {
        return positions[2 * (firstIndex + index) + 1];
    }

    private int getLength(int index) {
        return getPrefixPosition(index + 1) - getStart(index);
    }

    private static byte[] encodeBlock(List<ByteString> events) {
        var block = new EventBlockBuilder();
        events.forEach(block::addEvent);
        return block.takeBlock();
    }

    private static int[] findPositions(byte[] array, int start, int end, int eventCount) {
        int[] positions = new int[2 * Math.min(eventCount, end - start) + 1];
        positions[0] = start;
        long position = start;
        int index = 0;
        for (; index < eventCount && position < end; index++) {
            int eventStart = Wire.skipVarint(array, (int) position);
            position = eventStart + Integer.toUnsignedLong((int) Wire.readVarint(array, (int) position));
            positions[2 * index + 1] = eventStart;
            positions[2 * index + 2] = (int) position;
        }
        if (index != eventCount || position != end) {
            throw new IllegalStateException(
                    "A block of " + (end - start) + " bytes does not hold exactly " + eventCount + " events");
        }
        return positions;
    }
}
