package io.callswitch.feed.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.runtime.Messages;

/** The payloads of the feed's log. A payload is a {@link FeedEntry}, which may hold only another one, compressed. */
public final class FeedEntries {
    private static final int FORMAT_VERSION = 3;
    private static final int ZSTD_LEVEL = 1;
    private static final int MAX_CONTENT_BYTES = 128 << 20;

    private FeedEntries() {}

    public static ByteString encodeEntry(FeedEntry.Builder entry) {
        return entry.setFormatVersion(FORMAT_VERSION).build().toByteString();
    }

    public static ByteString encodeCompressed(FeedEntry entry) {
        byte[] frame = Zstd.compress(entry.toByteArray(), ZSTD_LEVEL);
        return encodeEntry(FeedEntry.newBuilder().setCompressedEntry(UnsafeByteOperations.unsafeWrap(frame)));
    }

    public static FeedEntry decodeEntry(ByteString payload) {
        FeedEntry entry = Messages.parseMessage(FeedEntry.parser(), payload);
        if (entry.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("An entry of the feed has format version " + entry.getFormatVersion()
                    + ", expected " + FORMAT_VERSION);
        }
        return entry.getCompressedEntry().isEmpty()
                ? entry
                : Messages.parseMessage(
                        FeedEntry.parser(),
                        decompressFrame(entry.getCompressedEntry().toByteArray()));
    }

    private static ByteString decompressFrame(byte[] frame) {
        long contentBytes = Zstd.getFrameContentSize(frame);
        if (contentBytes < 0 || contentBytes > MAX_CONTENT_BYTES) {
            throw new IllegalStateException("A compressed entry of the feed has the invalid size " + contentBytes);
        }
        try {
            return UnsafeByteOperations.unsafeWrap(Zstd.decompress(frame, (int) contentBytes));
        } catch (ZstdException exception) {
            throw new IllegalStateException("A compressed entry of " + frame.length + " bytes is malformed", exception);
        }
    }
}
