package io.callswitch.transport.peer;

import com.google.protobuf.MessageLite;
import io.callswitch.runtime.Messages;
import io.callswitch.transport.DirectOutput;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.FlushTask;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Collects a cycle's frames for one socket, and flushes them with one system call. */
final class FrameWriter {
    private static final int INITIAL_BATCH_BYTES = 4096;
    private static final int MAX_BATCH_BYTES = ReusableBuffer.CAPACITY_BYTES;
    private static final int MAX_RETAINED_BYTES = 1024 * 1024;

    private final Channel socket;
    private final FlushTask flushTask;
    private ByteBuffer batch = ByteBuffer.allocate(INITIAL_BATCH_BYTES);
    private @Nullable DirectOutput directOutput;
    private @Nullable LinkCompressor compressor;

    FrameWriter(Channel socket, EventLoopScheduler scheduler) {
        this.socket = socket;
        this.flushTask = new FlushTask(scheduler, this::flushFrames);
    }

    /** Returns the bytes that the kernel has not accepted yet. */
    long getUnsentBytes() {
        return batch.position() + getQueuedBytes();
    }

    /** Bypasses the pipeline from now on. The TLS handshake, if any, must have finished. */
    void enableDirectOutput() {
        directOutput = new DirectOutput(socket);
    }

    /** Compresses the batches from now on. The peer must read format 4. */
    void enableCompression() {
        if (compressor == null && socket.isActive()) {
            compressor = new LinkCompressor();
        }
    }

    /** Frees the native memory, once the socket has closed. */
    void releaseCompressor() {
        if (compressor != null) {
            compressor.close();
            compressor = null;
        }
    }

    void writeFrame(int channelNumber, MessageLite message) {
        Messages.putMessage(startFrame(channelNumber, message.getSerializedSize()), message);
    }

    /** Returns the heap buffer to which the caller appends the {@code payloadBytes} of a new frame. */
    ByteBuffer startFrame(int channelNumber, int payloadBytes) {
        int frameBytes = Frames.HEADER_BYTES + payloadBytes;
        if (batch.position() + frameBytes > MAX_BATCH_BYTES) {
            flushFrames();
        }
        if (batch.remaining() < frameBytes) {
            batch = ByteBuffer.allocate(Math.max(2 * batch.capacity(), batch.position() + frameBytes))
                    .put(batch.flip());
        }
        flushTask.requestFlush();
        return batch.putInt(payloadBytes).put((byte) channelNumber);
    }

    void flushFrames() {
        int byteCount = batch.position();
        if (byteCount == 0) {
            return;
        }
        // Behind a queue, each small write would hold a whole reusable buffer.
        ByteBuf bytes = byteCount <= MAX_BATCH_BYTES && getQueuedBytes() == 0
                ? ReusableBuffer.acquireBuffer()
                : socket.alloc().directBuffer(byteCount);
        bytes.writeBytes(batch.array(), batch.arrayOffset(), byteCount);
        batch = batch.capacity() > MAX_RETAINED_BYTES ? ByteBuffer.allocate(INITIAL_BATCH_BYTES) : batch.clear();
        if (compressor != null && LinkCompressor.isCompressible(byteCount)) {
            bytes = compressor.compressBatch(bytes);
        }
        if (directOutput != null) {
            directOutput.sendBytes(bytes, bytes::retain);
            directOutput.completeSend();
        } else if (socket.isActive()) {
            socket.writeAndFlush(bytes.retain(), socket.voidPromise());
        }
        bytes.release();
    }

    private long getQueuedBytes() {
        ChannelOutboundBuffer queue = socket.unsafe().outboundBuffer();
        return queue == null ? 0 : queue.totalPendingWriteBytes();
    }
}
