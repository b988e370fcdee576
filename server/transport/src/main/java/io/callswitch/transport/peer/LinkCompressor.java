package io.callswitch.transport.peer;

import com.github.luben.zstd.EndDirective;
import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * Compresses the batches of one connection as one Zstandard stream. A batch has only a few events, so most of the gain comes from the
 * earlier batches in the window. See journal/decisions/site-data-path.md.
 */
final class LinkCompressor implements AutoCloseable {
    /** A larger batch is one message, and is sent as it is. That bounds the receiver's buffer. */
    static final int MAX_CONTENT_BYTES = 1 << 20;

    /** A smaller batch has only heartbeats, markers or acknowledgments, and would hardly shrink. */
    private static final int MIN_CONTENT_BYTES = 96;

    private static final int LEVEL = 1;
    private static final int WINDOW_LOG = 18;

    private final ZstdCompressCtx context =
            new ZstdCompressCtx().setLevel(LEVEL).setWindowLog(WINDOW_LOG);

    static boolean isCompressible(int contentBytes) {
        return contentBytes >= MIN_CONTENT_BYTES && contentBytes <= MAX_CONTENT_BYTES;
    }

    /** Returns a new buffer with one frame of {@link Frames#COMPRESSED_CHANNEL}, and releases {@code content}, which is direct. */
    ByteBuf compressBatch(ByteBuf content) {
        int contentBytes = content.readableBytes();
        int capacity = (int) Zstd.compressBound(contentBytes);
        ByteBuf frame = content.alloc().directBuffer(Frames.HEADER_BYTES + Integer.BYTES + capacity);
        frame.writeInt(0).writeByte(Frames.COMPRESSED_CHANNEL).writeInt(contentBytes);
        ByteBuffer output = frame.nioBuffer(frame.writerIndex(), capacity);
        if (!context.compressDirectByteBufferStream(output, content.nioBuffer(), EndDirective.FLUSH)) {
            throw new IllegalStateException(contentBytes + " bytes exceed their compression bound of " + capacity);
        }
        content.release();
        frame.writerIndex(frame.writerIndex() + output.position());
        return frame.setInt(0, frame.writerIndex() - Frames.HEADER_BYTES);
    }

    /** The garbage collector does not free a context's native memory. */
    @Override
    public void close() {
        context.close();
    }
}
