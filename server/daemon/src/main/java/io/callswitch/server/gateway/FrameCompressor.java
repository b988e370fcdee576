package io.callswitch.server.gateway;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Writes independent Zstandard frames (RFC 8878). No state outlives a frame, so streams share frames, and a thread needs
 * one context for all its streams.
 */
final class FrameCompressor {
    private static final int LEVEL = 1;

    /** Compressing less costs more CPU time than its socket write, and saves under half. */
    private static final int MIN_COMPRESSED_BYTES = 1536;

    private static final int MAGIC_NUMBER = 0xFD2FB528;

    /** The frame header descriptor of a single segment with a 4-byte content size. */
    private static final int RAW_FRAME_DESCRIPTOR = 0xA0;

    private static final int LAST_RAW_BLOCK = 1;
    private static final int BLOCK_SIZE_SHIFT = 3;

    static final FastThreadLocal<ZstdCompressCtx> CONTEXT = new FastThreadLocal<>() {
        @Override
        protected ZstdCompressCtx initialValue() {
            return new ZstdCompressCtx().setLevel(LEVEL);
        }

        // The garbage collector does not free a context's native memory.
        @Override
        protected void onRemoval(ZstdCompressCtx context) {
            context.close();
        }
    };

    private FrameCompressor() {}

    /** Appends {@code content} as one frame. Both buffers are direct. */
    static void writeFrame(ByteBuf target, ByteBuf content) {
        int length = content.readableBytes();
        if (length < MIN_COMPRESSED_BYTES) {
            target.writeIntLE(MAGIC_NUMBER)
                    .writeByte(RAW_FRAME_DESCRIPTOR)
                    .writeIntLE(length)
                    .writeMediumLE((length << BLOCK_SIZE_SHIFT) | LAST_RAW_BLOCK)
                    .writeBytes(content);
            return;
        }
        int start = target.writerIndex();
        int capacity = target.ensureWritable(Math.toIntExact(Zstd.compressBound(length)))
                .writableBytes();
        int frameBytes = CONTEXT.get()
                .compressDirectByteBuffer(
                        target.nioBuffer(start, capacity), 0, capacity, content.nioBuffer(), 0, length);
        target.writerIndex(start + frameBytes);
    }
}
