package io.callswitch.feed.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.runtime.Messages;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;

/**
 * The payloads of the feed's log. A payload is a {@link FeedEntry}, or a zero byte, the entry's size and an LZ4 block. No
 * protobuf message starts with a zero byte.
 */
public final class FeedEntries {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
    private static final int FORMAT_VERSION = 2;
    private static final byte LZ4_MARKER = 0;
    private static final int HEADER_BYTES = 1 + Integer.BYTES;
    private static final int MIN_COMPRESSION_INPUT_BYTES = 2048;

    private FeedEntries() {}

    public static ByteString encodeEntry(FeedEntry.Builder entry, boolean compress) {
        byte[] content = entry.setFormatVersion(FORMAT_VERSION).build().toByteArray();
        if (!compress || content.length < MIN_COMPRESSION_INPUT_BYTES) {
            return UnsafeByteOperations.unsafeWrap(content);
        }
        byte[] payload = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(content.length)];
        ByteBuffer.wrap(payload).put(LZ4_MARKER).putInt(content.length);
        int compressedBytes = LZ4.fastCompressor().compress(content, 0, content.length, payload, HEADER_BYTES);
        return ByteString.copyFrom(payload, 0, HEADER_BYTES + compressedBytes);
    }

    public static FeedEntry decodeEntry(ByteString payload) {
        FeedEntry entry = Messages.parseMessage(FeedEntry.parser(), decompressPayload(payload));
        if (entry.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("An entry of the feed has format version " + entry.getFormatVersion()
                    + ", expected " + FORMAT_VERSION);
        }
        return entry;
    }

    private static ByteString decompressPayload(ByteString payload) {
        if (payload.isEmpty() || payload.byteAt(0) != LZ4_MARKER) {
            return payload;
        }
        byte[] encoded = payload.toByteArray();
        byte[] content = new byte[ByteBuffer.wrap(encoded).getInt(1)];
        LZ4.safeDecompressor().decompress(encoded, HEADER_BYTES, encoded.length - HEADER_BYTES, content, 0);
        return UnsafeByteOperations.unsafeWrap(content);
    }
}
