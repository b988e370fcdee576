package io.callswitch.client.consumer;

import java.util.concurrent.TimeUnit;

/** Limits the acknowledgments on a WebSocket while the last one is unconfirmed, so a slow gateway gets fewer of them. */
final class AckPacer {
    // A confirmation can wait behind a slow handler's backlog, which must not hold back the cursor.
    private static final long NEWER_OFFSET_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
    // Only a refusal makes a resend necessary, because a lost connection changes the epoch.
    private static final long RESEND_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

    private long sentEpoch;
    private long sentOffset;
    private long sentNanos;

    boolean isAckDue(long consumerEpoch, long offset, long ackedOffset, long requestedOffset, long nowNanos) {
        return consumerEpoch != sentEpoch
                || ackedOffset >= sentOffset
                || Math.min(offset, requestedOffset) > sentOffset
                || nowNanos - sentNanos >= (offset > sentOffset ? NEWER_OFFSET_DELAY_NANOS : RESEND_DELAY_NANOS);
    }

    void recordSend(long consumerEpoch, long offset, long nowNanos) {
        sentEpoch = consumerEpoch;
        sentOffset = offset;
        sentNanos = nowNanos;
    }
}
