package io.callswitch.delivery.subscription;

import java.util.Map;

/** What a consumer has processed. */
public sealed interface Acknowledgment {
    long consumerEpoch();

    /** Every event up to {@code offset}. Heartbeats have told the consumer that the last {@code unmatchedEventCount} of them do not match. */
    record ThroughOffset(long consumerEpoch, long offset, long unmatchedEventCount) implements Acknowledgment {
        public ThroughOffset(long consumerEpoch, long offset) {
            this(consumerEpoch, offset, 0);
        }
    }

    /** The events of each call in {@code sequences}, up to its sequence. */
    record OfCalls(long consumerEpoch, Map<String, Long> sequences) implements Acknowledgment {}

    /** The gateway's own request to move the cursor over saved acknowledgments, and toward the offset of a pending change. It saves nothing otherwise, because a save counts as the consumer's activity. */
    record CursorCheck(long consumerEpoch) implements Acknowledgment {}
}
