package io.callswitch.client.transport;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.Arrays;

/**
 * Decompresses a sequence of independent Zstandard frames. Whole frames are decoded with one context per thread, because
 * a streaming decoder would keep several hundred KiB for each connection.
 */
final class FrameDecompressor extends ChunkParser {
    private static final FastThreadLocal<ThreadState> THREAD_STATE = new FastThreadLocal<>() {
        @Override
        protected ThreadState initialValue() {
            return new ThreadState(new ZstdDecompressCtx(), Unpooled.buffer(0, MessageConnection.MAX_MESSAGE_BYTES));
        }

        @Override
        protected void onRemoval(ThreadState state) {
            state.context().close();
        }
    };

    private final ChunkParser contentParser;
    private final DeferredInput deferredInput;

    private record ThreadState(ZstdDecompressCtx context, ByteBuf output) {}

    FrameDecompressor(ChunkParser contentParser, DeferredInput deferredInput) {
        this.deferredInput = deferredInput;
        this.contentParser = contentParser;
    }

    @Override
    int parseUnits(byte[] bytes, int start, int end) {
        int frameStart = start;
        for (int frameBytes = findFrameLength(bytes, frameStart, end);
                frameBytes > 0;
                frameBytes = findFrameLength(bytes, frameStart, end)) {
            if (deferredInput.acceptsInput()) {
                decompressFrame(bytes, frameStart, frameBytes);
            } else {
                byte[] frame = Arrays.copyOfRange(bytes, frameStart, frameStart + frameBytes);
                deferredInput.addTask(() -> decompressFrame(frame, 0, frame.length));
            }
            frameStart += frameBytes;
        }
        return frameStart;
    }

    private void decompressFrame(byte[] bytes, int frameStart, int frameBytes) {
        ThreadState state = THREAD_STATE.get();
        long contentBytes = Zstd.getFrameContentSize(bytes, frameStart, frameBytes);
        if (contentBytes < 0 || contentBytes > MessageConnection.MAX_MESSAGE_BYTES) {
            throw createLengthError("The content of a Zstandard frame", contentBytes);
        }
        byte[] content = state.output().ensureWritable((int) contentBytes).array();
        contentParser.parseBytes(
                content,
                0,
                state.context().decompressByteArray(content, 0, content.length, bytes, frameStart, frameBytes));
        deferredInput.countDecompressedBytes((int) contentBytes);
    }

    /** Returns the length of the frame at {@code start}, or 0 if that frame is incomplete. */
    private static int findFrameLength(byte[] bytes, int start, int end) {
        if (start == end) {
            return 0;
        }
        try {
            return (int) Zstd.findFrameCompressedSize(bytes, start, end - start);
        } catch (ZstdException exception) {
            if (exception.getErrorCode() == Zstd.errSrcSizeWrong()) {
                return 0;
            }
            throw exception;
        }
    }
}
