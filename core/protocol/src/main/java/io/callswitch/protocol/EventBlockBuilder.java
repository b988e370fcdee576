package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireWriter;

/** A reusable buffer for an event block: encoded {@code Event} messages, each after its length as a varint. */
public final class EventBlockBuilder {
    private static final int INITIAL_BYTES = 1 << 10;
    private static final int MAX_RETAINED_BYTES = 2 << 20;

    private WireWriter buffer = new WireWriter(INITIAL_BYTES);
    private int eventCount;

    public int getEventCount() {
        return eventCount;
    }

    public int getByteCount() {
        return buffer.getSizeBytes();
    }

    public void addEvent(ByteString event) {
        buffer.appendDelimited(event);
        eventCount++;
    }

    /** Appends another block, which holds {@code blockEventCount} events. */
    public void addBlock(ByteString block, int blockEventCount) {
        buffer.appendBytes(block);
        eventCount += blockEventCount;
    }

    /** Returns a copy of the block, and empties this builder. */
    public byte[] takeBlock() {
        byte[] block = buffer.toByteArray();
        buffer.clear();
        eventCount = 0;
        if (block.length > MAX_RETAINED_BYTES) {
            buffer = new WireWriter(INITIAL_BYTES);
        }
        return block;
    }
}
