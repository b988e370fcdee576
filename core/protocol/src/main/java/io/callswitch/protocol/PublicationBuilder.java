package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable buffer that encodes entries of any shards as one {@link Publication}. {@link PublicationReader} reads them. */
public final class PublicationBuilder {
    private static final int MAX_RETAINED_BYTES = 2 << 20;

    private final WireWriter entryFields = new WireWriter(0);
    private final WireWriter gapFields = new WireWriter(0);
    private WireWriter events = new WireWriter(0);

    /** The size of the events that {@code entryFields} describes. */
    private int describedByteCount;

    public boolean isEmpty() {
        return entryFields.getSizeBytes() == 0;
    }

    /** Returns the size of the encoded publication. */
    public int getByteCount() {
        return countFieldBytes(entryFields) + countFieldBytes(events) + gapFields.getSizeBytes();
    }

    /** Copies the current entry of {@code entry}. */
    public void addEntry(PublicationReader entry) {
        events.appendRange(entry.getEventArray(), entry.getEventsStart(), entry.getEventsEnd());
        describeEntry(
                entry.getShard(),
                entry.getPreviousIndex(),
                entry.getIndex(),
                entry.hasRemoteSource(),
                entry.getEventCount(),
                entry.getGap());
    }

    public void addEntry(
            int shard, long previousIndex, long index, boolean hasRemoteSource, ByteString eventBlock, int eventCount) {
        events.appendBytes(eventBlock);
        describeEntry(shard, previousIndex, index, hasRemoteSource, eventCount, null);
    }

    public void addGap(long previousIndex, long index, Truncation gap, List<ByteString> gapEvents) {
        gapEvents.forEach(events::appendDelimited);
        describeEntry(gap.getShard(), previousIndex, index, /* hasRemoteSource= */ false, gapEvents.size(), gap);
    }

    /** Asks whether the feed has taken {@code shard} through exactly {@code index}. */
    public void addProbe(int shard, long index) {
        describeEntry(shard, index, index, /* hasRemoteSource= */ false, 0, null);
    }

    /** Removes the events and returns them. The publication that is taken next still describes them. */
    public byte[] takeEvents() {
        byte[] block = events.toByteArray();
        clearEvents();
        return block;
    }

    /** Returns the encoded publication, and empties this builder. */
    public ByteString takePublication() {
        var output = new WireWriter(getByteCount() + WireWriter.MAX_VARINT_BYTES);
        movePublicationTo(output);
        return output.toByteString();
    }

    /** Appends the encoded publication to {@code output}, and empties this builder. */
    public void movePublicationTo(WireWriter output) {
        output.writeContent(Publication.ENTRY_FIELDS_FIELD_NUMBER, entryFields);
        output.writeContent(Publication.EVENTS_FIELD_NUMBER, events);
        output.appendBytes(gapFields.toByteString());
        entryFields.clear();
        gapFields.clear();
        clearEvents();
    }

    private void clearEvents() {
        if (events.getSizeBytes() > MAX_RETAINED_BYTES) {
            events = new WireWriter(0);
        }
        events.clear();
        describedByteCount = 0;
    }

    private void describeEntry(
            int shard,
            long previousIndex,
            long index,
            boolean hasRemoteSource,
            int eventCount,
            @Nullable Truncation gap) {
        int flags = hasRemoteSource ? PublicationReader.REMOTE_SOURCE_FLAG : 0;
        if (gap != null) {
            flags |= PublicationReader.GAP_FLAG;
            gapFields.writeMessage(Publication.GAPS_FIELD_NUMBER, gap);
        }
        entryFields.appendVarint(shard);
        entryFields.appendVarint(previousIndex);
        entryFields.appendVarint(index - previousIndex);
        entryFields.appendVarint(((long) eventCount << PublicationReader.FLAG_BITS) | flags);
        entryFields.appendVarint((long) events.getSizeBytes() - describedByteCount);
        describedByteCount = events.getSizeBytes();
    }

    /** Includes the tag, which has one byte, and the length. */
    private static int countFieldBytes(WireWriter content) {
        return 1 + CodedOutputStream.computeUInt32SizeNoTag(content.getSizeBytes()) + content.getSizeBytes();
    }
}
