package io.callswitch.transport.peer;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/** Reads the stream of a peer's {@link LinkCompressor}. */
final class LinkDecompressor implements AutoCloseable {
    private final ZstdDecompressCtx context = new ZstdDecompressCtx();

    /** Returns a new buffer with the batch in {@code payload}, which is direct. The caller releases that buffer. */
    ByteBuf decompressBatch(ByteBuf payload) throws ProtocolException {
        int contentBytes = payload.readableBytes() < Integer.BYTES ? -1 : payload.readInt();
        if (contentBytes <= 0 || contentBytes > LinkCompressor.MAX_CONTENT_BYTES) {
            throw new ProtocolException("a compressed batch has the invalid content length " + contentBytes);
        }
        ByteBuf content = payload.alloc().directBuffer(contentBytes);
        ByteBuffer output = content.nioBuffer(0, contentBytes);
        ByteBuffer input = payload.nioBuffer();
        try {
            context.decompressDirectByteBufferStream(output, input);
        } catch (ZstdException exception) {
            content.release();
            throw new ProtocolException("a compressed batch is malformed: " + exception.getMessage());
        }
        if (output.hasRemaining() || input.hasRemaining()) {
            content.release();
            throw new ProtocolException("a compressed batch does not have its content length of " + contentBytes);
        }
        return content.writerIndex(contentBytes);
    }

    /** The garbage collector does not free a context's native memory. */
    @Override
    public void close() {
        context.close();
    }
}
