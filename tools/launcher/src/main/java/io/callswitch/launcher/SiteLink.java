package io.callswitch.launcher;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;

/** One direction between two sites, which all their connections share. Thread-safe. */
final class SiteLink {
    final LongAdder serverBytes = new LongAdder();

    /** Whether the servers of the sending site can send nothing over this link. */
    volatile boolean cutAtSender;

    /** Whether the servers of the receiving site can receive nothing over this link. */
    volatile boolean cutAtReceiver;

    private final double normalMbitPerSecond;
    private final Duration normalDelay;
    private volatile SlowLink speed;

    /** {@code mbitPerSecond} may be infinite. */
    SiteLink(double mbitPerSecond, Duration delay) {
        normalMbitPerSecond = mbitPerSecond;
        normalDelay = delay;
        speed = new SlowLink(mbitPerSecond, delay);
    }

    SlowLink getSpeed() {
        return speed;
    }

    /** Replaces an earlier slowdown. An infinite {@code mbitPerSecond} with no {@code extraDelay} is none. */
    void setSlowdown(double mbitPerSecond, Duration extraDelay) {
        speed = new SlowLink(Math.min(mbitPerSecond, normalMbitPerSecond), normalDelay.plus(extraDelay));
    }
}
