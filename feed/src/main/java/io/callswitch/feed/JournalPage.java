package io.callswitch.feed;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * Retained events of one call, in sequence order.
 *
 * @param hasMore whether a later event of the call is stored
 * @param successors the calls that replaced this one by a join or split; set on the last page only
 */
public record JournalPage(List<Entry> entries, boolean hasMore, List<String> successors) {
    /** An encoded {@code Event} and its offset. */
    public record Entry(long offset, ByteString event) {}
}
