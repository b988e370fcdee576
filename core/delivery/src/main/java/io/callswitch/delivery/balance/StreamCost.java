package io.callswitch.delivery.balance;

/** Estimates what one stream costs its gateway per second, in units of one delivered event. */
public final class StreamCost {
    /**
     * A stream with a higher rate needs a large part of a link, and so takes long to recover from a reconnect. It is not moved for
     * balance, and its cost counts only up to this rate, or it would displace every other stream of its gateway.
     */
    static final long MAX_MOVABLE_EVENT_RATE = 50_000;

    /** Heartbeats, acknowledgments and memory. */
    private static final long IDLE_COST = 50;

    private static final long WRITE_COST = 8;
    /** The actual writes are not counted, because a busy gateway makes fewer of them and would look less loaded. */
    private static final long MAX_WRITES_PER_SECOND = 200;

    private long eventCount;
    private long scannedOffset;
    private double matchFraction;
    private long eventRate;
    private int blockedSampleCount;

    public void recordEvents(int count) {
        eventCount += count;
    }

    /**
     * Returns the cost while the stream is live. Its actual rate would make a gateway that falls behind look less loaded.
     *
     * @param newScannedOffset the offset through which the stream has sent its events, or 0 before its start
     */
    long sampleCost(long newScannedOffset, double feedEventsPerSecond) {
        if (newScannedOffset > scannedOffset) {
            matchFraction = (double) eventCount / (double) (newScannedOffset - scannedOffset);
            scannedOffset = newScannedOffset;
            eventCount = 0;
        }
        eventRate = Math.round(matchFraction * feedEventsPerSecond);
        return IDLE_COST
                + Math.min(eventRate, MAX_MOVABLE_EVENT_RATE)
                + WRITE_COST * Math.min(eventRate, MAX_WRITES_PER_SECOND);
    }

    /** Returns the events per second of the live stream, as of the last sample. */
    long getEventRate() {
        return eventRate;
    }

    /** Returns for how many consecutive samples, including this one, the stream has been behind its socket. */
    int sampleSocket(boolean behindSocket) {
        blockedSampleCount = behindSocket ? blockedSampleCount + 1 : 0;
        return blockedSampleCount;
    }
}
