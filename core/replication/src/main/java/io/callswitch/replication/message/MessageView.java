package io.callswitch.replication.message;

import java.nio.ByteBuffer;

/**
 * A movable view of one group's message in a batch. It is valid until its reader or writer moves to the next message.
 * Each message starts with its length, its kind, its flags, the group id and the sender's current term.
 */
public abstract sealed class MessageView permits Append, AppendReply, EncodedMessage {
    static final int KIND_OFFSET = 4;
    static final int HEADER_BYTES = 18;

    private static final int FLAGS_OFFSET = 5;
    private static final int GROUP_ID_OFFSET = 6;
    private static final int TERM_OFFSET = 10;
    private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

    ByteBuffer buffer = NO_BYTES;
    int offset;

    public int getGroupId() {
        return buffer.getInt(offset + GROUP_ID_OFFSET);
    }

    public long getTerm() {
        return buffer.getLong(offset + TERM_OFFSET);
    }

    public int getMessageBytes() {
        return buffer.getInt(offset);
    }

    void wrap(ByteBuffer newBuffer, int newOffset) {
        buffer = newBuffer;
        offset = newOffset;
    }

    void putHeader(byte kind, int groupId, long term) {
        buffer.put(offset + KIND_OFFSET, kind)
                .putInt(offset + GROUP_ID_OFFSET, groupId)
                .putLong(offset + TERM_OFFSET, term);
    }

    /** Makes the message end at the buffer's position. */
    void updateLength() {
        buffer.putInt(offset, buffer.position() - offset);
    }

    boolean hasFlag(int flag) {
        return (buffer.get(offset + FLAGS_OFFSET) & flag) != 0;
    }

    void addFlag(int flag) {
        buffer.put(offset + FLAGS_OFFSET, (byte) (buffer.get(offset + FLAGS_OFFSET) | flag));
    }
}
