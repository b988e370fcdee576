package io.callswitch.feed.codec;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Messages;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An encoded {@link FeedEntry}, which {@link FeedEntryBuilder} writes. A read throws if it meets a field of a later release. */
public final class WireFeedEntry extends WireMessage {
    static final int FORMAT_VERSION = 4;

    private static final int MAX_CONTENT_BYTES = 128 << 20;

    public WireFeedEntry(ByteString payload) {
        super(wrapContent(payload, FeedEntry.COMPRESSED_EVENTS_FIELD_NUMBER));
        requireKnownFields("FeedEntry", this);
        long formatVersion = getLong(FeedEntry.FORMAT_VERSION_FIELD_NUMBER);
        if (formatVersion != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "An entry of the feed has format version " + formatVersion + ", expected " + FORMAT_VERSION);
        }
    }

    public long getTimeMicros() {
        return getLong(FeedEntry.TIME_MICROS_FIELD_NUMBER);
    }

    public long getMaxHoldbackBytes() {
        return getLong(FeedEntry.MAX_HOLDBACK_BYTES_FIELD_NUMBER);
    }

    /** Returns the shards' entries. Compressed events are decompressed, unless the caller still has them as {@code plainEvents}. */
    public PublicationReader readPublication(byte @Nullable [] plainEvents) {
        WireMessage publication = getMessage(FeedEntry.PUBLICATION_FIELD_NUMBER, PublicationReader.LAST_FIELD);
        requireKnownFields("Publication", publication);
        var _ = parseKnownElements(publication, Publication.GAPS_FIELD_NUMBER, Truncation.parser());
        boolean needsDecompression = plainEvents == null && hasField(FeedEntry.COMPRESSED_EVENTS_FIELD_NUMBER);
        return new PublicationReader(
                publication, needsDecompression ? decompressEvents(getCompressedEvents()) : plainEvents);
    }

    /** Returns the Zstandard frame of the events, which is empty if they are plain. */
    public ByteString getCompressedEvents() {
        return getContent(FeedEntry.COMPRESSED_EVENTS_FIELD_NUMBER);
    }

    public List<OperationBatch> getOperationBatches() {
        return parseKnownElements(this, FeedEntry.OPERATION_BATCHES_FIELD_NUMBER, OperationBatch.parser());
    }

    public List<RecoveryStep> getRecoverySteps() {
        return parseKnownElements(this, FeedEntry.RECOVERY_STEPS_FIELD_NUMBER, RecoveryStep.parser());
    }

    public @Nullable Retention getRetention() {
        return hasField(FeedEntry.RETENTION_FIELD_NUMBER)
                ? Messages.requireKnownFields(parseField(FeedEntry.RETENTION_FIELD_NUMBER, Retention.parser()))
                : null;
    }

    static byte[] decompressEvents(ByteString compressedEvents) {
        byte[] frame = compressedEvents.toByteArray();
        long contentBytes = Zstd.getFrameContentSize(frame);
        if (contentBytes < 0 || contentBytes > MAX_CONTENT_BYTES) {
            throw new IllegalStateException("A compressed entry of the feed has the invalid size " + contentBytes);
        }
        try {
            return Zstd.decompress(frame, (int) contentBytes);
        } catch (ZstdException exception) {
            throw new IllegalStateException("A compressed entry of " + frame.length + " bytes is malformed", exception);
        }
    }

    private static <M extends Message> List<M> parseKnownElements(WireMessage message, int field, Parser<M> parser) {
        return message.listElements(
                field,
                (array, offset) ->
                        Messages.parseKnownMessage(parser, new WireMessage(array, offset, 0).toByteString()));
    }

    private static void requireKnownFields(String messageName, WireMessage message) {
        if (message.findUnknownField() != 0) {
            throw Messages.createUnknownFieldError(messageName, message.findUnknownField());
        }
    }
}
