package io.callswitch.transport.peer;

import com.google.protobuf.MessageLite;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.nio.ByteBuffer;

/** Collects a cycle's frames for one socket, and flushes them with one system call. */
final class FrameWriter {
    private static final int BATCH_BYTES = ReusableBuffer.CAPACITY_BYTES;

    private final Channel socket;
    private final FlushTask flushTask;
    private final ByteBuffer batch = ByteBuffer.allocate(BATCH_BYTES);

    FrameWriter(Channel socket, EventLoopScheduler scheduler) {
        this.socket = socket;
        this.flushTask = new FlushTask(scheduler, this::flushFrames);
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getUnsentBytes() {
        return batch.position() + getQueuedBytes();
    }

    void writeFrame(int channelNumber, MessageLite message) {
        int frameBytes = Frames.HEADER_BYTES + message.getSerializedSize();
        if (batch.remaining() < frameBytes) {
            submitFrames(batch);
        }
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

    private long getQueuedBytes() {
        ChannelOutboundBuffer queue = socket.unsafe().outboundBuffer();
        return queue == null ? 0 : queue.totalPendingWriteBytes();
    }

    private void submitFrames(ByteBuffer frames) {
        int byteCount = frames.position();
        if (byteCount > 0 && socket.isActive()) {
            // Behind a queue, each small write would hold a whole reusable buffer.
            ByteBuf output = byteCount <= BATCH_BYTES && getQueuedBytes() == 0
                    ? ReusableBuffer.acquireBuffer()
                    : socket.alloc().directBuffer(byteCount);
            socket.write(output.writeBytes(frames.array(), frames.arrayOffset(), byteCount), socket.voidPromise());
        }
        frames.clear();
    }
}
