package io.callswitch.testkit;

/** One direction between two sites. All machines of the sending site share its delay, its bandwidth and its cuts. */
public final class SiteLink {
    public static final long UNLIMITED_BYTES_PER_SECOND = Long.MAX_VALUE;

    private static final long SECOND_MICROS = 1_000_000;

    /** The queueing delay at which the senders' socket buffers are full. */
    private static final long UNWRITABLE_QUEUE_MICROS = 200_000;

    /** The queueing delay at which the senders drop further messages. */
    private static final long MAX_QUEUE_MICROS = 2_000_000;

    private final Simulation simulation;
    private long delayMicros;
    private long bytesPerSecond = UNLIMITED_BYTES_PER_SECOND;
    private long busyUntilMicros;
    private long sentBytes;
    private int cutCount;

    SiteLink(Simulation simulation) {
        this.simulation = simulation;
    }

    public long getDelayMicros() {
        return delayMicros;
    }

    /** Returns the serialized size of all messages that this link has accepted. */
    public long getSentBytes() {
        return sentBytes;
    }

    /** Messages that are already queued keep their arrival times. */
    public void setBytesPerSecond(long newBytesPerSecond) {
        if (newBytesPerSecond <= 0) {
            throw new IllegalArgumentException("bytesPerSecond must be positive, got " + newBytesPerSecond);
        }
        bytesPerSecond = newBytesPerSecond;
    }

    /** Drops all messages, including those in transit, until each {@code cut} has had its {@link #restore}. */
    public void cut() {
        cutCount++;
    }

    public void restore() {
        if (cutCount == 0) {
            throw new IllegalStateException("the link is not cut");
        }
        cutCount--;
        simulation.getNetwork().connectAllPeers();
    }

    void setDelayMicros(long newDelayMicros) {
        delayMicros = newDelayMicros;
    }

    boolean isCut() {
        return cutCount > 0;
    }

    boolean isWritable() {
        return getQueueMicros() < UNWRITABLE_QUEUE_MICROS;
    }

    /** Queues a message of {@code byteCount} bytes, or returns false if the queue is full. */
    boolean tryQueueMessage(int byteCount) {
        long queueMicros = getQueueMicros();
        if (queueMicros >= MAX_QUEUE_MICROS) {
            return false;
        }
        busyUntilMicros = simulation.getNowMicros() + queueMicros + byteCount * SECOND_MICROS / bytesPerSecond;
        sentBytes += byteCount;
        return true;
    }

    /** Returns the time until the last queued message reaches the other site. */
    long getTransitMicros() {
        return getQueueMicros() + delayMicros;
    }

    private long getQueueMicros() {
        return Math.max(0, busyUntilMicros - simulation.getNowMicros());
    }
}
