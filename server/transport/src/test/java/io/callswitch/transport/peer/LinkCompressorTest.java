package io.callswitch.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.net.ProtocolException;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkCompressorTest {
    private final Random random = new Random(1);

    @AutoClose
    private final LinkCompressor compressor = new LinkCompressor();

    @AutoClose
    private final LinkDecompressor decompressor = new LinkDecompressor();

    @Test
    void restoresBatchesOfAnySizeAndEntropy() throws ProtocolException {
        for (int batchIndex = 0; batchIndex < 200; batchIndex++) {
            int maxBytes = LinkCompressor.MAX_CONTENT_BYTES >> random.nextInt(14);
            byte[] content = createContent(
                    random.nextBoolean() ? maxBytes : random.nextInt(1, maxBytes), 1 << random.nextInt(9));
            ByteBuf payload = compressContent(content);
            ByteBuf batch = decompressor.decompressBatch(payload);
            assertThat(ByteBufUtil.getBytes(batch)).isEqualTo(content);
            payload.release();
            batch.release();
        }
    }

    @Test
    void refersToEarlierBatches() {
        byte[] content = createContent(1000, 256);
        compressContent(content).release();
        ByteBuf payload = compressContent(content);
        assertThat(payload.readableBytes()).isLessThan(100);
        payload.release();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1001, LinkCompressor.MAX_CONTENT_BYTES + 1})
    void refusesAWrongContentLength(int contentBytes) {
        ByteBuf payload = compressContent(createContent(1000, 4));
        payload.setInt(payload.readerIndex(), contentBytes);
        assertThatThrownBy(() -> decompressor.decompressBatch(payload)).isInstanceOf(ProtocolException.class);
        payload.release();
    }

    @Test
    void refusesAMalformedStream() {
        ByteBuf payload = compressContent(createContent(1000, 4));
        payload.setInt(payload.readerIndex() + Integer.BYTES, 0);
        assertThatThrownBy(() -> decompressor.decompressBatch(payload)).hasMessageContaining("malformed");
        payload.release();
    }

    private ByteBuf compressContent(byte[] content) {
        return compressor
                .compressBatch(ByteBufAllocator.DEFAULT.directBuffer().writeBytes(content))
                .skipBytes(Frames.HEADER_BYTES);
    }

    private byte[] createContent(int byteCount, int valueCount) {
        byte[] content = new byte[byteCount];
        for (int index = 0; index < byteCount; index++) {
            content[index] = (byte) random.nextInt(valueCount);
        }
        return content;
    }
}
