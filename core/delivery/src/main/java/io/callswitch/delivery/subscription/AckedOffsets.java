package io.callswitch.delivery.subscription;

import io.callswitch.feed.Subscription;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Collections;

/**
 * The offsets that a stream must not send.
 *
 * @param aboveCursor ascending
 * @param expired whether retention has removed an event after the cursor
 */
public record AckedOffsets(long cursor, LongList aboveCursor, boolean expired) {
    public static final AckedOffsets NONE = new AckedOffsets(0, LongList.of(), /* expired= */ false);

    public static AckedOffsets of(Subscription subscription) {
        return new AckedOffsets(
                subscription.ackedOffset(), subscription.ackedOffsetsAboveCursor(), subscription.expired());
    }

    public long getHighestOffset() {
        return aboveCursor.isEmpty() ? cursor : aboveCursor.getLong(aboveCursor.size() - 1);
    }

    public boolean containsOffset(long offset) {
        return offset <= cursor || (offset <= getHighestOffset() && Collections.binarySearch(aboveCursor, offset) >= 0);
    }
}
