package io.callswitch.replication.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.EntryRecord;
import java.nio.ByteBuffer;

/** Encodes the messages of one peer's next batch into a reused buffer. A new message's fields are all zero. */
public final class MessageWriter {
    private static final int INITIAL_BYTES = 1024;
    private static final int MAX_RETAINED_BYTES = 1024 * 1024;
    private static final byte[] ZEROS = new byte[Math.max(Append.FIXED_BYTES, AppendReply.FIXED_BYTES)];

    private final Append append = new Append();
    private final AppendReply reply = new AppendReply();
    private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_BYTES);

    public int getSize() {
        return buffer.position();
    }

    public Append addAppend(int groupId, long term) {
        startMessage(append, Append.FIXED_BYTES);
        append.putHeader(Append.KIND, groupId, term);
        return append;
    }

    /** Adds an entry to the last message, which is an append. */
    public void addEntry(EntryRecord entry) {
        reserveBytes(entry.getRecordBytes());
        entry.copyTo(buffer);
        append.updateLength();
    }

    public AppendReply addAppendReply(int groupId, long term) {
        startMessage(reply, AppendReply.FIXED_BYTES);
        reply.putHeader(AppendReply.KIND, groupId, term);
        return reply;
    }

    public void addMessage(GroupMessage message) {
        var encoded = new EncodedMessage();
        reserveBytes(MessageView.HEADER_BYTES + message.getSerializedSize());
        startMessage(encoded, MessageView.HEADER_BYTES);
        encoded.putHeader(EncodedMessage.KIND, message.getGroupId(), message.getTerm());
        Messages.putMessage(buffer, message);
        encoded.updateLength();
    }

    /** Removes and returns all messages. The result is valid until the next one is added. */
    public ByteString takeMessages() {
        ByteString messages = UnsafeByteOperations.unsafeWrap(buffer.array(), buffer.arrayOffset(), buffer.position());
        if (buffer.clear().capacity() > MAX_RETAINED_BYTES) {
            replaceBuffer(ByteBuffer.allocate(INITIAL_BYTES));
        }
        return messages;
    }

    private void startMessage(MessageView message, int byteCount) {
        reserveBytes(byteCount);
        int offset = buffer.position();
        message.wrap(buffer.put(ZEROS, 0, byteCount), offset);
        message.updateLength();
    }

    private void reserveBytes(int byteCount) {
        if (buffer.remaining() < byteCount) {
            int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount);
            replaceBuffer(ByteBuffer.allocate(capacity).put(buffer.flip()));
        }
    }

    private void replaceBuffer(ByteBuffer newBuffer) {
        buffer = newBuffer;
        append.buffer = newBuffer;
        reply.buffer = newBuffer;
    }
}
