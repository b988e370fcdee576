package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reusable buffer that packs {@link PublishedEntry entries} of any shards into one message. */
public final class PublicationBuilder {
    private final EventBlockBuilder block = new EventBlockBuilder();
    private Publication.Builder publication = Publication.newBuilder();

    // The part of the block that the entries so far describe.
    private int describedEventCount;
    private int describedByteCount;

    public boolean isEmpty() {
        return publication.getEntryFieldsCount() == 0;
    }

    public int getByteCount() {
        return describedByteCount;
    }

    public void addEntry(PublishedEntry entry) {
        block.addBlock(entry.events(), entry.eventCount());
        describeEntry(entry.shard(), entry.previousIndex(), entry.index(), entry.hasRemoteSource(), entry.gap());
    }

    public void addEntry(
            int shard, long previousIndex, long index, boolean hasRemoteSource, ByteString eventBlock, int eventCount) {
        block.addBlock(eventBlock, eventCount);
        describeEntry(shard, previousIndex, index, hasRemoteSource, null);
    }

    public void addGap(long previousIndex, long index, Truncation gap, List<ByteString> events) {
        events.forEach(block::addEvent);
        describeEntry(gap.getShard(), previousIndex, index, /* hasRemoteSource= */ false, gap);
    }

    /** Asks whether the feed has taken {@code shard} through exactly {@code index}. */
    public void addProbe(int shard, long index) {
        describeEntry(shard, index, index, /* hasRemoteSource= */ false, null);
    }

    /** Returns the entries, and empties this builder. */
    public Publication takePublication() {
        Publication result = publication
                .setEvents(UnsafeByteOperations.unsafeWrap(block.takeBlock()))
                .build();
        publication = Publication.newBuilder();
        describedEventCount = 0;
        describedByteCount = 0;
        return result;
    }

    private void describeEntry(
            int shard, long previousIndex, long index, boolean hasRemoteSource, @Nullable Truncation gap) {
        int flags = hasRemoteSource ? PublishedEntry.REMOTE_SOURCE_FLAG : 0;
        if (gap != null) {
            flags |= PublishedEntry.GAP_FLAG;
            publication.addGaps(gap);
        }
        long eventCount = (long) block.getEventCount() - describedEventCount;
        publication
                .addEntryFields(shard)
                .addEntryFields(previousIndex)
                .addEntryFields(index - previousIndex)
                .addEntryFields((eventCount << PublishedEntry.FLAG_BITS) | flags)
                .addEntryFields((long) block.getByteCount() - describedByteCount);
        describedEventCount = block.getEventCount();
        describedByteCount = block.getByteCount();
    }
}
