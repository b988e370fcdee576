package io.callswitch.delivery;

import io.callswitch.feed.Subscription;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;

/**
 * The offsets that a stream must not send.
 *
 * @param aboveCursor ascending
 */
record AckedOffsets(long cursor, LongList aboveCursor) {
    static final AckedOffsets NONE = new AckedOffsets(0, LongList.of());

    static AckedOffsets of(Subscription subscription) {
        return new AckedOffsets(subscription.ackedOffset(), subscription.ackedOffsetsAboveCursor());
    }

    long getHighestOffset() {
        return aboveCursor.isEmpty() ? cursor : aboveCursor.getLong(aboveCursor.size() - 1);
    }

    boolean containsOffset(long offset) {
        return offset <= cursor || (offset <= getHighestOffset() && Collections.binarySearch(aboveCursor, offset) >= 0);
    }
}
