package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The events of one entry of a shard's log. The feed takes it only if {@code previousIndex} is the last index that it
 * took from the shard.
 *
 * @param previousIndex the index of the shard's previous entry with events, or 0
 * @param hasRemoteSource whether one of the events is a join with a source in another shard
 * @param events a block in the format of {@link EventBlockBuilder}
 * @param gap set if a recovered feed lacks entries that the shard has compacted. This entry then replaces all of them,
 *     with one {@code CALL_RESYNCHRONIZED} for each call that was active after them
 */
public record PublishedEntry(
        int shard,
        long previousIndex,
        long index,
        boolean hasRemoteSource,
        int eventCount,
        ByteString events,
        @Nullable Truncation gap) {
    static final int REMOTE_SOURCE_FLAG = 1;
    static final int GAP_FLAG = 2;
    static final int FLAG_BITS = 2;
    private static final int FIELD_COUNT = 5;

    /** Returns the entries of {@code publication}, which share its memory. */
    public static List<PublishedEntry> decodeEntries(Publication publication) {
        if (publication.getEntryFieldsCount() % FIELD_COUNT != 0) {
            throw new IllegalStateException("A publication has " + publication.getEntryFieldsCount()
                    + " entry fields, which is not a multiple of " + FIELD_COUNT);
        }
        List<PublishedEntry> entries = new ArrayList<>(publication.getEntryFieldsCount() / FIELD_COUNT);
        int position = 0;
        int gapCount = 0;
        for (int field = 0; field < publication.getEntryFieldsCount(); field += FIELD_COUNT) {
            long previousIndex = publication.getEntryFields(field + 1);
            int countAndFlags = (int) publication.getEntryFields(field + 3);
            int endPosition = position + (int) publication.getEntryFields(field + 4);
            boolean isGap = (countAndFlags & GAP_FLAG) != 0;
            if (endPosition < position
                    || endPosition > publication.getEvents().size()
                    || (isGap && gapCount == publication.getGapsCount())) {
                throw new IllegalStateException("A publication lacks the events or the gap of entry " + entries.size());
            }
            entries.add(new PublishedEntry(
                    (int) publication.getEntryFields(field),
                    previousIndex,
                    previousIndex + publication.getEntryFields(field + 2),
                    (countAndFlags & REMOTE_SOURCE_FLAG) != 0,
                    countAndFlags >>> FLAG_BITS,
                    publication.getEvents().substring(position, endPosition),
                    isGap ? publication.getGaps(gapCount++) : null));
            position = endPosition;
        }
        return entries;
    }

    /** Returns whether this only asks for the shard's progress. */
    public boolean isProbe() {
        return index == previousIndex;
    }
}
