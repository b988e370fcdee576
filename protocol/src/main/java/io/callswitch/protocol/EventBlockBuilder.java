package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.Wire;
import java.util.Arrays;

/** A reusable buffer for an event block: encoded {@code Event} messages, each after its length as a varint. */
public final class EventBlockBuilder {
    private static final int INITIAL_BYTES = 1 << 10;
    private static final int MAX_RETAINED_BYTES = 2 << 20;
    private static final int MAX_VARINT_BYTES = 5;

    private byte[] buffer = new byte[INITIAL_BYTES];
    private int byteCount;
    private int eventCount;

    public int getEventCount() {
        return eventCount;
    }

    public int getByteCount() {
        return byteCount;
    }

    public void addEvent(ByteString event) {
        reserveBytes(MAX_VARINT_BYTES);
        byteCount = Wire.writeVarint(buffer, byteCount, event.size());
        addBlock(event, 1);
    }

    /** Appends another block, which holds {@code blockEventCount} events. */
    public void addBlock(ByteString block, int blockEventCount) {
        reserveBytes(block.size());
        block.copyTo(buffer, byteCount);
        byteCount += block.size();
        eventCount += blockEventCount;
    }

    /** Returns a copy of the block, and empties this builder. */
    public byte[] takeBlock() {
        byte[] block = Arrays.copyOf(buffer, byteCount);
        byteCount = 0;
        eventCount = 0;
        if (buffer.length > MAX_RETAINED_BYTES) {
            buffer = new byte[INITIAL_BYTES];
        }
        return block;
    }

    private void reserveBytes(int addedBytes) {
        if (byteCount + addedBytes > buffer.length) {
            buffer = Arrays.copyOf(buffer, Math.max(2 * buffer.length, byteCount + addedBytes));
        }
    }
}
