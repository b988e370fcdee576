package io.callswitch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Publication;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the entries of an encoded {@link Publication}. Each holds the events of one entry of a shard's log, and the feed takes
 * it only if its previous index is the last index that it took from that shard.
 */
public final class PublicationReader {
    public static final int LAST_FIELD = Publication.GAPS_FIELD_NUMBER;

    static final int REMOTE_SOURCE_FLAG = 1;
    static final int GAP_FLAG = 2;
    static final int FLAG_BITS = 2;

    private static final int EPOCH_TAG = Event.EPOCH_FIELD_NUMBER << 3;

    private final byte[] array;
    private final int fieldsEnd;
    private final int gapsEnd;
    private final byte[] eventArray;
    private final int lastEventEnd;
    private int fieldPosition;
    private int gapPosition;

    // The current entry.
    private int shard;
    private long previousIndex;
    private long index;
    private int countAndFlags;
    private int eventsStart;
    private int eventsEnd;
    private @Nullable Truncation gap;

    public PublicationReader(ByteString publication) {
        this(WireMessage.wrapContent(publication, LAST_FIELD), null);
    }

    /** Reads {@code publication}, with {@code separateEvents} in place of its own events unless that is null. */
    public PublicationReader(WireMessage publication, byte @Nullable [] separateEvents) {
        array = publication.getArray();
        fieldPosition = publication.getContentOffset(Publication.ENTRY_FIELDS_FIELD_NUMBER);
        fieldsEnd = publication.getEndOffset(Publication.ENTRY_FIELDS_FIELD_NUMBER);
        gapPosition = publication.getEndOffset(Publication.EVENTS_FIELD_NUMBER);
        gapsEnd = publication.getEndOffset(Publication.GAPS_FIELD_NUMBER);
        eventArray = separateEvents == null ? array : separateEvents;
        eventsEnd = separateEvents == null ? publication.getContentOffset(Publication.EVENTS_FIELD_NUMBER) : 0;
        lastEventEnd = separateEvents == null ? gapPosition : separateEvents.length;
    }

    /** Moves to the next entry, and returns false if there is none. */
    public boolean readEntry() {
        if (fieldPosition == fieldsEnd) {
            return false;
        }
        shard = (int) readField();
        previousIndex = readField();
        index = previousIndex + readField();
        countAndFlags = (int) readField();
        eventsStart = eventsEnd;
        eventsEnd += (int) readField();
        boolean isGap = (countAndFlags & GAP_FLAG) != 0;
        if (fieldPosition > fieldsEnd
                || eventsEnd < eventsStart
                || eventsEnd > lastEventEnd
                || (isGap && gapPosition == gapsEnd)) {
            throw new IllegalStateException(
                    "A publication lacks the fields, events or gap of entry " + index + " of shard " + shard);
        }
        gap = isGap ? readGap() : null;
        return true;
    }

    public int getShard() {
        return shard;
    }

    /** Returns the index of the shard's previous entry with events, or 0. */
    public long getPreviousIndex() {
        return previousIndex;
    }

    public long getIndex() {
        return index;
    }

    /** Returns the entry's term, which is the epoch of its events, or 0 for a gap or a probe. */
    public long readTerm() {
        if (gap != null || eventsStart == eventsEnd) {
            return 0;
        }
        int position = Wire.skipVarint(eventArray, eventsStart);
        int end = position + (int) Wire.readVarint(eventArray, eventsStart);
        while (position < end && Wire.readVarint(eventArray, position) != EPOCH_TAG) {
            position = Wire.skipField(eventArray, position);
        }
        return position < end ? Wire.readVarint(eventArray, position + 1) : 0;
    }

    /** Returns whether the entry only asks for the shard's progress. */
    public boolean isProbe() {
        return index == previousIndex;
    }

    /** Returns whether one of the events is a join with a source in another shard. */
    public boolean hasRemoteSource() {
        return (countAndFlags & REMOTE_SOURCE_FLAG) != 0;
    }

    /**
     * Returns null unless a recovered feed lacks entries that the shard has compacted. This entry then replaces all of them, with one
     * {@code CALL_RESYNCHRONIZED} for each call that was active after them.
     */
    public @Nullable Truncation getGap() {
        return gap;
    }

    public int getEventCount() {
        return countAndFlags >>> FLAG_BITS;
    }

    /** Returns the array with the events of all entries, in the format of {@link EventBlockBuilder}. */
    public byte[] getEventArray() {
        return eventArray;
    }

    public int getEventsStart() {
        return eventsStart;
    }

    public int getEventsEnd() {
        return eventsEnd;
    }

    public int getEventBytes() {
        return eventsEnd - eventsStart;
    }

    /** Returns a view of the entry's events. */
    public ByteString getEvents() {
        return UnsafeByteOperations.unsafeWrap(eventArray, eventsStart, getEventBytes());
    }

    private long readField() {
        long value = Wire.readVarint(array, fieldPosition);
        fieldPosition = Wire.skipVarint(array, fieldPosition);
        return value;
    }

    private Truncation readGap() {
        var encoded = new WireMessage(array, gapPosition, 0);
        gapPosition = Wire.skipField(array, gapPosition);
        return encoded.parseMessage(Truncation.parser());
    }
}
