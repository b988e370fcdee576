package io.callswitch.client.transport;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.function.Consumer;

/**
 * Decompresses a sequence of independent Zstandard frames. Whole frames are decoded with one context per thread, because
 * a streaming decoder would keep several hundred KiB for each connection.
 */
final class FrameDecompressor {
    private static final FastThreadLocal<ThreadState> THREAD_STATE = new FastThreadLocal<>() {
        @Override
        protected ThreadState initialValue() {
            return new ThreadState(new ZstdDecompressCtx(), createBuffer(), createBuffer());
        }

        @Override
        protected void onRemoval(ThreadState state) {
            state.context().close();
        }
    };

    private final Consumer<ByteBuf> listener;
    private byte[] partialFrame = {};

    private record ThreadState(ZstdDecompressCtx context, ByteBuf input, ByteBuf output) {}

    /** {@code listener} receives the content of each frame, which is valid until it returns. */
    FrameDecompressor(Consumer<ByteBuf> listener) {
        this.listener = listener;
    }

    void decompressChunk(ByteBuf chunk) {
        ThreadState state = THREAD_STATE.get();
        ByteBuf input = state.input().clear().writeBytes(partialFrame).writeBytes(chunk);
        for (int frameBytes = findFrameLength(input); frameBytes > 0; frameBytes = findFrameLength(input)) {
            long contentBytes = Zstd.getFrameContentSize(input.array(), input.readerIndex(), frameBytes);
            if (contentBytes < 0 || contentBytes > MessageConnection.MAX_MESSAGE_BYTES) {
                throw new TooLongFrameException("A Zstandard frame declares " + contentBytes + " bytes; the limit is "
                        + MessageConnection.MAX_MESSAGE_BYTES);
            }
            ByteBuf output = state.output().clear().ensureWritable((int) contentBytes);
            output.writerIndex(state.context()
                    .decompressByteArray(
                            output.array(), 0, output.capacity(), input.array(), input.readerIndex(), frameBytes));
            input.skipBytes(frameBytes);
            listener.accept(output);
        }
        partialFrame = ByteBufUtil.getBytes(input);
    }

    private static ByteBuf createBuffer() {
        return Unpooled.buffer(0, 2 * MessageConnection.MAX_MESSAGE_BYTES);
    }

    /** Returns the length of the first frame in {@code input}, or 0 if that frame is incomplete. */
    private static int findFrameLength(ByteBuf input) {
        if (!input.isReadable()) {
            return 0;
        }
        try {
            return (int) Zstd.findFrameCompressedSize(input.array(), input.readerIndex(), input.readableBytes());
        } catch (ZstdException exception) {
            if (exception.getErrorCode() == Zstd.errSrcSizeWrong()) {
                return 0;
            }
            throw exception;
        }
    }
}
