package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedSnapshot;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The last applied index of each of the feed's latest terms. It describes one cluster's log, so it is not part of
 * {@link FeedState}, which a backup carries to another cluster.
 */
final class TermEnds {
    /** Far more elections than one backfill lasts. */
    private static final int MAX_TERM_COUNT = 4096;

    private final NavigableMap<Long, Long> lastIndexesByTerm;

    TermEnds(FeedSnapshot snapshot) {
        lastIndexesByTerm = new TreeMap<>(snapshot.getLastIndexByTermMap());
    }

    void recordEntry(long index, long term) {
        lastIndexesByTerm.put(term, index);
        if (lastIndexesByTerm.size() > MAX_TERM_COUNT) {
            lastIndexesByTerm.pollFirstEntry();
        }
    }

    /** Returns the encoded fields, which can be appended to an encoded {@link FeedSnapshot}. */
    ByteString encodeFields() {
        return FeedSnapshot.newBuilder()
                .putAllLastIndexByTerm(lastIndexesByTerm)
                .build()
                .toByteString();
    }
}
