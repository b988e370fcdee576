package io.callswitch.feed.codec;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.protocol.PublicationBuilder;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.wire.WireWriter;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A reusable buffer that collects the content of one {@link FeedEntry}, and encodes it. */
public final class FeedEntryBuilder {
    private static final int ZSTD_LEVEL = 1;

    /** Room for the time, and for the tag and length of the publication or of the compressed events. */
    private static final int MAX_HEADER_BYTES = 32;

    private final long maxHoldbackBytes;
    private final PublicationBuilder publication = new PublicationBuilder();

    /** The fields after the publication. It holds only operation batches until the entry is taken. */
    private final WireWriter laterFields = new WireWriter(0);

    private final Set<RecoveryStep> recoverySteps = new LinkedHashSet<>();
    private @Nullable Retention retention;

    public FeedEntryBuilder(long maxHoldbackBytes) {
        this.maxHoldbackBytes = maxHoldbackBytes;
    }

    /** Returns {@code payload} with the compressed form of its {@code plainEvents}, from {@link #takeEvents}. Runs on any thread. */
    public static ByteString appendCompressedEvents(ByteString payload, byte[] plainEvents) {
        byte[] frame = Zstd.compress(plainEvents, ZSTD_LEVEL);
        var output = new WireWriter(payload.size() + frame.length + MAX_HEADER_BYTES);
        output.appendBytes(payload);
        output.writeContent(FeedEntry.COMPRESSED_EVENTS_FIELD_NUMBER, UnsafeByteOperations.unsafeWrap(frame));
        return output.toByteString();
    }

    public boolean isEmpty() {
        return publication.isEmpty() && laterFields.getSizeBytes() == 0 && retention == null && recoverySteps.isEmpty();
    }

    /** Returns the size of the shards' entries and of the operations. */
    public int getByteCount() {
        return publication.getByteCount() + laterFields.getSizeBytes();
    }

    /** Copies the current entry of {@code entry}. */
    public void addShardEntry(PublicationReader entry) {
        publication.addEntry(entry);
    }

    public void addOperations(OperationBatch batch) {
        laterFields.writeMessage(FeedEntry.OPERATION_BATCHES_FIELD_NUMBER, batch);
    }

    public void setRetention(Retention nextRetention) {
        retention = nextRetention;
    }

    /** Adds {@code step}, unless the entry has an equal one. */
    public void addRecoveryStep(RecoveryStep step) {
        recoverySteps.add(step);
    }

    /** Removes the events, so that {@link #takePayload} omits them. */
    public byte[] takeEvents() {
        return publication.takeEvents();
    }

    /** Returns the encoded entry, and empties this builder. */
    public ByteString takePayload(long timeMicros) {
        if (retention != null) {
            laterFields.writeMessage(FeedEntry.RETENTION_FIELD_NUMBER, retention);
            retention = null;
        }
        laterFields.writeVarint(FeedEntry.MAX_HOLDBACK_BYTES_FIELD_NUMBER, maxHoldbackBytes);
        if (!recoverySteps.isEmpty()) {
            recoverySteps.forEach(step -> laterFields.writeMessage(FeedEntry.RECOVERY_STEPS_FIELD_NUMBER, step));
            recoverySteps.clear();
        }
        laterFields.writeVarint(FeedEntry.FORMAT_VERSION_FIELD_NUMBER, WireFeedEntry.FORMAT_VERSION);

        var output = new WireWriter(getByteCount() + MAX_HEADER_BYTES);
        output.writeFixed64(FeedEntry.TIME_MICROS_FIELD_NUMBER, timeMicros);
        output.writeHeader(FeedEntry.PUBLICATION_FIELD_NUMBER, publication.getByteCount());
        publication.movePublicationTo(output);
        output.appendBytes(laterFields.toByteString());
        laterFields.clear();
        return output.toByteString();
    }
}
