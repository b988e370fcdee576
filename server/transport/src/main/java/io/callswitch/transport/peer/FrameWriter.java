package io.callswitch.transport.peer;

import com.google.protobuf.MessageLite;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;

/** Collects a cycle's frames for one socket, and flushes them with one system call. */
final class FrameWriter {
    private static final int BATCH_BYTES = 32 * 1024;

    private final Channel socket;
    private final FlushTask flushTask;
    private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);
    private long unsentBytes;

    FrameWriter(Channel socket, EventLoopScheduler scheduler) {
        this.socket = socket;
        this.flushTask = new FlushTask(scheduler, this::flushFrames);
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getUnsentBytes() {
        return unsentBytes;
    }

    void writeFrame(int channelNumber, MessageLite message) {
        int frameBytes = Frames.HEADER_BYTES + message.getSerializedSize();
        if (batch.remaining() < frameBytes) {
            submitFrames(batch);
        }
        unsentBytes += frameBytes;
        flushTask.requestFlush();
        if (frameBytes <= BATCH_BYTES) {
            Frames.writeFrame(batch, channelNumber, message);
        } else {
            ByteBuffer frame = ByteBuffer.allocate(frameBytes);
            Frames.writeFrame(frame, channelNumber, message);
            submitFrames(frame);
        }
    }

    void flushFrames() {
        submitFrames(batch);
        socket.flush();
    }

    private void submitFrames(ByteBuffer frames) {
        int byteCount = frames.position();
        if (byteCount > 0) {
            socket.write(socket.alloc().directBuffer(byteCount).writeBytes(frames.flip()))
                    .addListener(_ -> unsentBytes -= byteCount);
            frames.clear();
        }
    }
}
