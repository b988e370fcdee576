package io.callswitch.feed.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.runtime.Messages;
import org.jspecify.annotations.Nullable;

/** The payloads of the feed's log. A payload is a {@link FeedEntry}, whose events may be compressed. */
public final class FeedEntries {
    private static final int FORMAT_VERSION = 4;
    private static final int ZSTD_LEVEL = 1;
    private static final int MAX_CONTENT_BYTES = 128 << 20;

    private FeedEntries() {}

    public static ByteString encodeEntry(FeedEntry.Builder entry) {
        return entry.setFormatVersion(FORMAT_VERSION).build().toByteString();
    }

    public static ByteString encodeCompressed(FeedEntry entry) {
        byte[] frame = Zstd.compress(entry.getPublication().getEvents().toByteArray(), ZSTD_LEVEL);
        return encodeEntry(
                replaceEvents(entry, ByteString.EMPTY).setCompressedEvents(UnsafeByteOperations.unsafeWrap(frame)));
    }

    /** Returns the entry with its plain events. It also keeps the compressed ones, if it has any. */
    public static FeedEntry decodeEntry(ByteString payload) {
        return decodeEntry(payload, null);
    }

    /** The same, but skips the decompression if the caller still has the entry's {@code plainEvents}. */
    public static FeedEntry decodeEntry(ByteString payload, @Nullable ByteString plainEvents) {
        FeedEntry entry = Messages.parseKnownMessage(FeedEntry.parser(), payload);
        if (entry.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("An entry of the feed has format version " + entry.getFormatVersion()
                    + ", expected " + FORMAT_VERSION);
        }
        if (entry.getCompressedEvents().isEmpty()) {
            return entry;
        }
        return replaceEvents(entry, plainEvents == null ? decompressEvents(entry.getCompressedEvents()) : plainEvents)
                .build();
    }

    private static FeedEntry.Builder replaceEvents(FeedEntry entry, ByteString events) {
        return entry.toBuilder()
                .setPublication(entry.getPublication().toBuilder().setEvents(events));
    }

    static ByteString decompressEvents(ByteString compressedEvents) {
        byte[] frame = compressedEvents.toByteArray();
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
