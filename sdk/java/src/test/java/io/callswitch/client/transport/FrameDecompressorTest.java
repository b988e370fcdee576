package io.callswitch.client.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.TooLongFrameException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FrameDecompressorTest {
    private final List<String> contents = new ArrayList<>();
    private final FrameDecompressor decompressor = new FrameDecompressor(
            new ChunkParser() {
                @Override
                int parseUnits(byte[] bytes, int start, int end) {
                    contents.add(new String(bytes, start, end - start, UTF_8));
                    return end;
                }
            },
            new DeferredInput(() -> {}));

    @Test
    void decodesFramesAtEveryChunkSize() {
        List<String> expected = List.of("a", "call ".repeat(60_000), "last frame");
        ByteBuf frames = Unpooled.buffer();
        expected.forEach(content -> frames.writeBytes(Zstd.compress(content.getBytes(UTF_8))));
        for (int chunkBytes = 1; chunkBytes <= frames.writerIndex(); chunkBytes++) {
            contents.clear();
            frames.readerIndex(0);
            while (frames.isReadable()) {
                decompressor.parseChunk(frames.readSlice(Math.min(chunkBytes, frames.readableBytes())));
            }
            assertThat(contents).isEqualTo(expected);
        }
    }

    @Test
    void rejectsContentAboveTheLimit() {
        byte[] frame = Zstd.compress(new byte[MessageConnection.MAX_MESSAGE_BYTES + 1]);
        assertThatThrownBy(() -> decompressor.parseChunk(Unpooled.wrappedBuffer(frame)))
                .hasMessageContaining("the limit is");
    }

    @Test
    void decodesOrCleanlyRejectsMutatedFrames() {
        byte[] frame =
                Zstd.compress("id: 12\ndata: {\"offset\":12}\n\n".repeat(40).getBytes(UTF_8));
        var random = new Random(1);
        int rejectionCount = 0;
        for (int run = 0; run < 20_000; run++) {
            ByteBuf frames =
                    Unpooled.copiedBuffer(frame, frame).setByte(random.nextInt(frame.length), random.nextInt());
            try {
                new FrameDecompressor(new ServerSentEventParser((bytes, start, end) -> {}), new DeferredInput(() -> {}))
                        .parseChunk(frames);
            } catch (ZstdException | TooLongFrameException exception) {
                rejectionCount++;
            }
        }
        assertThat(rejectionCount).isBetween(2000, 18_000);
    }

    @Test
    void rejectsUncompressedInput() {
        assertThatThrownBy(() -> decompressor.parseChunk(Unpooled.copiedBuffer("data: {}\n\n", UTF_8)))
                .isInstanceOf(ZstdException.class);
    }
}
