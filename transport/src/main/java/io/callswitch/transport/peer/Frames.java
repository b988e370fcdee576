package io.callswitch.transport.peer;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The frame format: a big-endian 32-bit payload length, an 8-bit channel number and a Protocol Buffers payload. */
final class Frames {
    static final int HEADER_BYTES = Integer.BYTES + 1;

    /** Carries the handshake, and afterwards pings. */
    static final int CONTROL_CHANNEL = 0;

    private Frames() {}

    static void writeFrame(ByteBuf target, int channelNumber, MessageLite message) {
        int length = message.getSerializedSize();
        target.ensureWritable(HEADER_BYTES + length).writeInt(length).writeByte(channelNumber);
        try {
            CodedOutputStream output = CodedOutputStream.newInstance(target.nioBuffer(target.writerIndex(), length));
            message.writeTo(output);
            output.checkNoSpaceLeft();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        target.writerIndex(target.writerIndex() + length);
    }
}
