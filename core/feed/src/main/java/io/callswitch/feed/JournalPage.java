package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import java.util.List;

/**
 * Retained events of one call, in sequence order.
 *
 * @param hasMore whether a later event of the call is stored
 * @param truncated whether the feed lacks an event between the requested sequence and the end of this page
 * @param successors the calls that replaced this one by a join or split; set on the last page only
 */
public record JournalPage(
        List<Entry> entries, boolean hasMore, boolean truncated, List<String> successors, String tenant) {
    /** A page ends with the event that reaches this encoded size. */
    public static final int MAX_BYTES = 512 << 10;

    /** Returns the error for a call of which the feed has no event, or whose tenant the reader may not access. */
    public static Problem createNotFound(String callId) {
        return new Problem(ErrorCode.CALL_NOT_FOUND, "The feed retains no event of call '" + callId + "'");
    }

    /** An encoded {@code Event} and its offset. */
    public record Entry(long offset, ByteString event) {}
}
