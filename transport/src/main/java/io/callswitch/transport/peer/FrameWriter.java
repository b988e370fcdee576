package io.callswitch.transport.peer;

import com.google.protobuf.MessageLite;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/** Serializes a cycle's frames for one socket into pooled buffers, and flushes them with one system call. */
final class FrameWriter {
    private static final int BUFFER_BYTES = 16 * 1024;

    private final Channel socket;
    private final FlushTask flushTask;
    private @Nullable ByteBuf buffer;
    private long unsentBytes;

    FrameWriter(Channel socket, EventLoopScheduler scheduler) {
        this.socket = socket;
        this.flushTask = new FlushTask(scheduler, () -> {
            submitBuffer();
            socket.flush();
        });
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getUnsentBytes() {
        return unsentBytes;
    }

    void writeFrame(int channelNumber, MessageLite message) {
        int frameBytes = Frames.HEADER_BYTES + message.getSerializedSize();
        if (buffer == null || buffer.writableBytes() < frameBytes) {
            // Behind a blocked socket, each cycle would otherwise pin a whole buffer for a few bytes.
            boolean blocked = unsentBytes > 0 && (buffer == null || buffer.capacity() < BUFFER_BYTES);
            submitBuffer();
            buffer = socket.alloc().directBuffer(blocked ? frameBytes : Math.max(BUFFER_BYTES, frameBytes));
        }
        Frames.writeFrame(buffer, channelNumber, message);
        unsentBytes += frameBytes;
        flushTask.requestFlush();
    }

    private void submitBuffer() {
        ByteBuf submitted = buffer;
        if (submitted != null) {
            buffer = null;
            int byteCount = submitted.readableBytes();
            socket.write(submitted).addListener(_ -> unsentBytes -= byteCount);
        }
    }
}
